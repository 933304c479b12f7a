package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import tools.jackson.databind.JsonNode;

/** What befalls a cluster's disks and warehouse, each with the way on that the manual gives its operator. */
final class Mishaps {
    enum Kind {
        DAMAGED_COORDINATOR,
        FULL_COORDINATOR,
        REPLACED_COORDINATOR,
        RESTORED_LEDGER,
        LOST_MAJORITY,
        DEADLINE,
        LEADER_PAUSED_FOR_A_MINUTE,
        LOST_STAGING,
        MADE_AGAIN,
        VOID,
        RESTORED_WAREHOUSE;

        boolean needsAFolder() {
            return compareTo(LOST_STAGING) >= 0;
        }
    }

    /** After a pause of a minute, the Raft library shuts its server down. */
    private static final int LONG_PAUSE_MILLIS = 65_000;

    private final Trial trial;
    private final Cluster cluster;
    private final Faults faults;
    private final Operator operator;
    private final Random random;
    private final Supplier<CompletableFuture<?>> clients;
    private final List<CompletableFuture<?>> begun = new ArrayList<>();
    private int played;

    /** @param clients begins some nights beside the mishap */
    Mishaps(Trial trial, Random random, Supplier<CompletableFuture<?>> clients) {
        this.trial = trial;
        this.random = random;
        this.clients = clients;
        cluster = trial.cluster;
        faults = trial.faults;
        operator = new Operator(trial);
    }

    /** Begins and ends with a cluster at rest. */
    void play(Kind kind) throws IOException {
        played++;
        trial.history.add(new Event.Fault(trial.history.now(), kind.name()));
        switch (kind) {
            case DAMAGED_COORDINATOR -> {
                beginNights();
                faults.damage(leaderOrAny(), random);
            }
            case FULL_COORDINATOR -> {
                beginNights();
                faults.fillDisks(leaderOrAny(), 500 + random.nextInt(6000));
            }
            case REPLACED_COORDINATOR -> {
                beginNights();
                operator.replace(leaderOrAny());
            }
            case RESTORED_LEDGER -> {
                cluster.coordinators.forEach(faults::backUp);
                var _ = trial.submit(job("forgotten")).published();
                beginNights();
                operator.recoverAfter(() -> {
                    faults.kill(cluster.coordinators);
                    cluster.coordinators.forEach(faults::rollBack);
                });
            }
            case LOST_MAJORITY -> {
                beginNights();
                List<Node> lost = new ArrayList<>(cluster.coordinators);
                Collections.shuffle(lost, random);
                int count = random.nextInt(lost.size() / 2, lost.size()) + 1;
                operator.recoverAfter(() -> faults.wipe(lost.subList(0, count)));
            }
            case DEADLINE -> meetOrMissADeadline();
            case LEADER_PAUSED_FOR_A_MINUTE -> {
                beginNights();
                faults.pause(List.of(cluster.leader()));
                Wait.millis(LONG_PAUSE_MILLIS);
            }
            case LOST_STAGING -> {
                beginNights();
                loseStaging();
            }
            case MADE_AGAIN -> loseACommittedRun(false);
            case VOID -> loseACommittedRun(true);
            case RESTORED_WAREHOUSE -> restoreAnOldWarehouse();
        }
        faults.calm();
        begun.forEach(Wait::resultOf);
        begun.clear();
    }

    private void beginNights() {
        begun.add(clients.get());
        Wait.millis(random.nextInt(4000));
    }

    /** The run is published in time or fails by name, and its key then runs without a deadline. */
    private void meetOrMissADeadline() {
        beginNights();
        Job job = job("due");
        int millis = 2000 + random.nextInt(6000);
        long dueAt = trial.history.now() + millis * 1000L;
        Instant deadline = Instant.now().plusMillis(millis + 1).truncatedTo(ChronoUnit.MILLIS);
        trial.history.add(new Event.Due(dueAt, job.key(), deadline));
        Clients.Submission run = trial.clients.submit(job, trial.input, cluster.coordinators, deadline);
        Wait.millis(random.nextInt(millis));
        List<List<Node>> choices =
                List.of(List.of(), cluster.workers, cluster.coordinators, cluster.followersOf(cluster.leader()));
        faults.pause(choices.get(random.nextInt(choices.size())));
        Wait.millis(Math.max(0, dueAt - trial.history.now()) / 1000 + random.nextInt(8000));
        faults.calm();
        var _ = run.result();
        assertThat(trial.clients.settle(job, trial.input, cluster.coordinators)).isTrue();
    }

    private void loseACommittedRun(boolean withItsInput) throws IOException {
        Path input = trial.folder.resolve("nodes/input-" + played);
        FileUtils.copyDirectory(
                trial.input.resolve("orders").toFile(), input.resolve("orders").toFile());
        Caught run = Caught.atProgress(trial, job("lost"), input, 0.1);
        String key = run.job().key();
        // A file in the place of its folder holds the run between its commit and its publication.
        Path obstacle = Files.createFile(cluster.warehouse().resolve(key));
        run.goOnWithout(List.of());
        Wait.until(key + " is committed", () -> run.submission().state().equals("committed"));
        if (withItsInput) {
            FileUtils.deleteDirectory(input.toFile());
        }
        loseStaging();
        Files.delete(obstacle);
        beginNights();
        if (random.nextBoolean()) {
            List<Node> leader = List.of(cluster.leader());
            faults.kill(leader);
            faults.revive(leader);
        }
        if (withItsInput) {
            operator.makeVoid(key);
            JsonNode voided = run.submission().result();
            assertThat(voided.path("state").asString()).isEqualTo("void");
            assertThat(trial.clients.settle(
                            run.job().named(key + "-again", run.job().night()), trial.input, cluster.coordinators))
                    .as("the night of a void run is billed under a new key")
                    .isTrue();
        } else {
            var _ = run.published();
        }
    }

    /** At one stroke, as when its disk is lost. */
    private void loseStaging() throws IOException {
        if (Files.exists(cluster.staging())) {
            Files.move(cluster.staging(), trial.folder.resolve("nodes/staging-" + played));
        }
    }

    /** Under the running cluster, which must publish nothing until the operator has put the right copy back. */
    private void restoreAnOldWarehouse() throws IOException {
        Path old = trial.folder.resolve("nodes/old-warehouse-" + played);
        Path current = trial.folder.resolve("nodes/current-warehouse");
        operator.copyWarehouse(old);
        var _ = trial.submit(job("newer")).published();
        List<String> before = namesIn(old);

        long start = trial.history.now();
        Files.move(cluster.warehouse(), current);
        Files.move(old, cluster.warehouse());
        beginNights();
        Wait.millis(2000);
        Files.move(cluster.warehouse(), old);
        Files.move(current, cluster.warehouse());

        assertThat(namesIn(old)).as("the runs of an old copy").isEqualTo(before);
        Wait.until(
                "no run is missing",
                () -> cluster.status()
                        .path("runs")
                        .valueStream()
                        .noneMatch(run -> run.path("state").asString().equals("missing")));
        trial.history.add(new Event.OldWarehouse(trial.history.since(start)));
    }

    private static List<String> namesIn(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        }
    }

    private Job job(String name) {
        return Job.of(name + "-" + played, random.nextBoolean() ? Pipeline.RECEIPTS : Pipeline.BILLING);
    }

    private Node leaderOrAny() {
        return random.nextBoolean()
                ? cluster.leader()
                : cluster.coordinators.get(random.nextInt(cluster.coordinators.size()));
    }
}
