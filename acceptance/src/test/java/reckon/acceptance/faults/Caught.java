package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import reckon.api.ApiJson;
import reckon.api.RunDetail;
import reckon.client.Client;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * A run that is held at a chosen moment, with every worker paused, so that a fault is certain to land inside it.
 *
 * @param busy a worker that was in the middle of an attempt, which it had not reported
 */
record Caught(Trial trial, Job job, Clients.Submission submission, String runId, Node busy) {
    static Caught atProgress(Trial trial, Job job, double progress) {
        return atProgress(trial, job, trial.input, progress);
    }

    static Caught atProgress(Trial trial, Job job, Path input, double progress) {
        return when(
                trial,
                job,
                input,
                Trap.Place.BEFORE_THE_REPORT,
                (run, _) -> run.path("progress").asDouble() >= progress);
    }

    /** The last wave can hold more than the rest of the progress, and pass the trap before the leader has heard of any of it. */
    static Caught atProgressOrLastTask(Trial trial, Job job, double progress) {
        Client client = trial.cluster.client(Wait.LIMIT);
        AtomicInteger passed = new AtomicInteger();
        return when(trial, job, trial.input, Trap.Place.BEFORE_THE_REPORT, (run, _) -> {
            List<RunDetail.Stage> stages = client.get(Client.runPath(job.key()) + "/detail").stream()
                    .flatMap(Caught::stagesOf)
                    .toList();
            int tasks = stages.stream().mapToInt(RunDetail.Stage::tasks).sum();
            boolean isLast = tasks > 0
                    && passed.incrementAndGet() >= tasks
                    && stages.stream().allMatch(stage -> stage.finished() + stage.running() >= stage.tasks());
            return run.path("progress").asDouble() >= progress || isLast;
        });
    }

    /** Once output has been begun. In these pipelines every table depends on the numbering or on the draws. */
    static Caught afterWriting(Trial trial, Job job) {
        Path staging = trial.cluster.staging();
        return when(
                trial,
                job,
                trial.input,
                Trap.Place.BEFORE_THE_REPORT,
                (run, _) -> LiveFiles.under(staging.resolve(run.path("run_id").asString()))
                        .findAny()
                        .isPresent());
    }

    /** While the busy worker has an output file open. */
    static Caught whileWriting(Trial trial, Job job) {
        return when(
                trial,
                job,
                trial.input,
                Trap.Place.BEFORE_THE_FOOTER,
                (_, worker) -> worker.writesUnder(trial.cluster.staging()));
    }

    /** At the first output file, wherever the warehouse is. */
    static Caught asWritingBegins(Trial trial, Job job) {
        return when(trial, job, trial.input, Trap.Place.BEFORE_THE_FOOTER, (_, _) -> true);
    }

    /**
     * At the attempt with which this share of a stage's tasks has come to the place, or at its first.
     *
     * @param stageName a part of it
     */
    static Caught inStage(Trial trial, Job job, Trap.Place place, String stageName, double share) {
        Client client = trial.cluster.client(Wait.LIMIT);
        AtomicInteger passed = new AtomicInteger();
        return when(trial, job, trial.input, place, (_, worker) -> {
            JsonNode detail = client.get(Client.runPath(job.key()) + "/detail").orElse(MissingNode.getInstance());
            return stagesOf(detail)
                    .filter(stage -> stage.name().contains(stageName))
                    .filter(stage -> openAttempts(detail, worker).anyMatch(attempt -> attempt.stage() == stage.id()))
                    .anyMatch(stage -> passed.incrementAndGet() >= share * stage.tasks());
        });
    }

    /** Wakes the paused workers, but for these. */
    void goOnWithout(List<Node> nodes) {
        trial.faults.revive(trial.cluster.workers.stream()
                .filter(worker -> worker.isPaused() && !nodes.contains(worker))
                .toList());
    }

    /** Wakes the paused workers, and waits until this very run is published. */
    JsonNode published() {
        return publishedWithout(List.of());
    }

    JsonNode publishedWithout(List<Node> nodes) {
        goOnWithout(nodes);
        JsonNode run = submission.published();
        assertThat(run.path("run_id").asString()).isEqualTo(runId);
        return run;
    }

    private static Caught when(Trial trial, Job job, Path input, Trap.Place place, BiPredicate<JsonNode, Node> moment) {
        try (Trap trap = new Trap(trial.cluster.workers, place)) {
            Clients.Submission submission = trial.clients.submitAfresh(job, input);
            Node busy = hold(trial, trap, job.key(), moment, submission::isDone);
            Wait.until(
                    "the client has heard of its run", () -> !submission.state().isEmpty());
            return new Caught(trial, job, submission, submission.runId(), busy);
        }
    }

    /** Pauses every worker at the moment, and returns the one that was in the trap. */
    static Node hold(Trial trial, Trap trap, String key, BiPredicate<JsonNode, Node> moment, BooleanSupplier hasEnded) {
        Client client = trial.cluster.client(Wait.LIMIT);
        Node busy = trap.await(
                worker -> client.get(Client.runPath(key))
                                .filter(run -> moment.test(run, worker))
                                .isPresent()
                        && hasAnAttempt(client, key, worker),
                hasEnded);
        trial.faults.pause(trial.cluster.workers);
        assertThat(client.get(Client.runPath(key)).map(run -> run.path("state").asString()))
                .as("no copy of the held attempt has finished the run")
                .contains("running");
        return busy;
    }

    /** A worker that is warming up passes the same places. */
    private static boolean hasAnAttempt(Client client, String key, Node worker) {
        return client.get(Client.runPath(key) + "/detail").stream()
                .anyMatch(detail -> openAttempts(detail, worker).findAny().isPresent());
    }

    private static Stream<RunDetail.Stage> stagesOf(JsonNode detail) {
        return detail.path("stages")
                .valueStream()
                .map(stage -> ApiJson.MAPPER.treeToValue(stage, RunDetail.Stage.class));
    }

    private static Stream<RunDetail.Attempt> openAttempts(JsonNode detail, Node worker) {
        return detail.path("attempts")
                .valueStream()
                .map(attempt -> ApiJson.MAPPER.treeToValue(attempt, RunDetail.Attempt.class))
                .filter(attempt -> attempt.worker().equals(worker.id) && attempt.endMillis() < 0);
    }
}
