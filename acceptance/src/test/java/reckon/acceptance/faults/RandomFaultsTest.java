package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.api.ApiJson;

/** Nights under random faults. bin/faults runs it with another seed and count. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("RandomFaultsTest")
class RandomFaultsTest {
    private static final long SEED = Long.getLong("faults.seed", 1);
    /** With 5, every cluster has the same kind of store. */
    private static final long STEP = Long.getLong("faults.step", 1);

    private static final int NIGHTS = Integer.getInteger("faults.nights", 6);
    private static final int NIGHTS_A_CLUSTER = 20;
    private static final int NIGHTS_AN_EPISODE = 2;

    // These take long, so only campaigns get so far. CheckpointFaultsTest and UnattendedRecoveryTest have single cases.
    private static final int NIGHT_OF_CHECKPOINTS = 6;
    private static final int NIGHT_WITHOUT_A_PERSON = 8;

    /** Two decks of faults or so. It tells a project that cannot number from one that the faults have missed. */
    private static final int MOST_ADDED_EPISODES = 25;

    @TestFactory
    Stream<DynamicTest> noPromiseIsBroken() {
        return IntStream.range(0, Math.ceilDiv(NIGHTS, NIGHTS_A_CLUSTER))
                .mapToObj(index -> DynamicTest.dynamicTest(
                        "seed " + (SEED + index * STEP),
                        () -> run(SEED + index * STEP, Math.min(NIGHTS_A_CLUSTER, NIGHTS - index * NIGHTS_A_CLUSTER))));
    }

    private static void run(long seed, int nights) throws IOException {
        Setup setup = Setup.of(seed);
        try (Trial trial = new Trial("seed-" + seed, setup, 3, false)) {
            trial.start();
            trial.cluster.gateways.ifPresent(gateways -> gateways.spoilAtRandom(new Random(seed)));
            Wait.millis(setup.idleMillis());
            Random seeds = new Random(seed);
            RandomFaults faults = new RandomFaults(trial, new Random(seeds.nextLong()));
            RandomClients clients = new RandomClients(trial, new Random(seeds.nextLong()));
            trial.clients.dealPriorities(seed);
            Tenants.declare(trial);
            Bookkeepers bookkeepers = new Bookkeepers(trial, new Random(seeds.nextLong()));
            DryRuns dryRuns = new DryRuns(trial, new Random(seeds.nextLong()));
            Rounds preparers = Preparers.begin(trial, new Random(seeds.nextLong()));
            Tenants tenants = new Tenants(trial, new Random(seeds.nextLong()));
            Rounds spoiler = StoredWorkFaults.begin(trial, new Random(seeds.nextLong()));
            Random ofAddedEpisode = new Random(seeds.nextLong());
            Spills spills = new Spills(trial);
            long calmMillis = 0;
            for (int first = 0; first < nights; first += NIGHTS_AN_EPISODE) {
                if (first == NIGHT_OF_CHECKPOINTS) {
                    tenants.addCostlyNights();
                }
                if (first == NIGHT_WITHOUT_A_PERSON) {
                    leaveTwoToThemselves(trial, faults, ofAddedEpisode);
                }
                List<CompletableFuture<Void>> begun = IntStream.range(
                                first, Math.min(nights, first + NIGHTS_AN_EPISODE))
                        .mapToObj(clients::begin)
                        .collect(Collectors.toCollection(ArrayList::new));
                begun.add(dryRuns.begin());
                faults.episode(leader -> begun.add(clients.beginLate(leader)));
                long calmAt = trial.history.now();
                begun.forEach(Wait::resultOf);
                calmMillis = Math.max(calmMillis, (trial.history.now() - calmAt) / 1000);
                spills.look();
            }
            int added = nights > NIGHT_OF_CHECKPOINTS ? strikeUntilProjectsNumber(trial, faults, clients, tenants) : 0;
            tenants.stop();
            SortedMap<Book.Story, Integer> books = bookkeepers.finish();
            int tried = dryRuns.check();
            int prepared = preparers.finish() + tenants.finish();
            int spoilt = spoiler.finish();
            long yields = sumOverRuns(trial, "yields");
            long reused = sumOverRuns(trial, "reused_files");
            long resumed = tenants.reusedTasks();
            List<Event> events = trial.check();
            assertThat(faults.struck()).isNotEmpty();
            assertThat(prepared).as("prepared files").isPositive();
            spills.check();
            System.out.println(ApiJson.MAPPER.writeValueAsString(new Summary(
                    seed,
                    setup,
                    nights,
                    HistoryCheck.jobsOf(events).size(),
                    History.only(Event.Refused.class, events).size(),
                    books,
                    tried,
                    yields,
                    prepared,
                    reused,
                    resumed,
                    spoilt,
                    spills.ofTasks(),
                    spills.ofBlocks(),
                    HistoryCheck.jobsOf(events).values().stream()
                            .filter(job -> !job.prefix().isEmpty())
                            .count(),
                    added,
                    runsStruck(events).size(),
                    keysSentInOutages(events),
                    failures(events),
                    events.size(),
                    calmMillis,
                    faults.droppedPackets(),
                    trial.cluster.gateways.map(FaultyGateways::spoiltRequests).orElse(0),
                    faults.struck())));
        }
    }

    /** It has nights and dice of its own, so that the random episodes are the same with it and without. */
    private static void leaveTwoToThemselves(Trial trial, RandomFaults faults, Random random) {
        RandomClients clients = new RandomClients(trial, new Random(random.nextLong()), "unattended-");
        List<CompletableFuture<Void>> begun = IntStream.range(0, NIGHTS_AN_EPISODE)
                .mapToObj(clients::begin)
                .collect(Collectors.toCollection(ArrayList::new));
        Runnable awaitWork = () -> begun.forEach(Wait::resultOf);
        faults.leaveTwoToThemselves(random, leader -> begun.add(clients.beginLate(leader)), awaitWork);
        awaitWork.run();
    }

    /** The projects number late, so the faults go on until each has drawn numbers with a run that was struck. Returns the episodes. */
    private static int strikeUntilProjectsNumber(
            Trial trial, RandomFaults faults, RandomClients clients, Tenants tenants) {
        tenants.awaitBilling();
        int added = 0;
        for (; !tenants.haveNumberedWith(runsStruck(trial.history.events())); added++) {
            tenants.keepToNumbers();
            assertThat(added)
                    .as("episodes until each project numbers under faults")
                    .isLessThan(MOST_ADDED_EPISODES);
            List<CompletableFuture<Void>> begun = new ArrayList<>();
            faults.episode(leader -> begun.add(clients.beginLate(leader)));
            begun.forEach(Wait::resultOf);
            tenants.awaitOpenBooks();
        }
        return added;
    }

    private static long sumOverRuns(Trial trial, String field) {
        return trial.cluster
                .status()
                .path("runs")
                .valueStream()
                .mapToLong(run -> run.path(field).asLong(0))
                .sum();
    }

    private record Summary(
            long seed,
            Setup setup,
            int nights,
            int published,
            int refused,
            SortedMap<Book.Story, Integer> books,
            int tried,
            long yields,
            int preparedFiles,
            long reusedFiles,
            long reusedTasks,
            int spoiltWork,
            long bytesSpilledByTasks,
            long bytesSpilledInBlocks,
            long publishedInProjects,
            int episodesAddedForProjects,
            long runsStruck,
            long keysSentInOutages,
            List<String> failures,
            int events,
            long longestMillisAfterFaults,
            long droppedPackets,
            int spoiltRequests,
            SortedMap<RandomFaults.Kind, Integer> faults) {}

    /** The ids of those that had been admitted, and had not ended, when a node was killed, paused or cut off. */
    private static Set<String> runsStruck(List<Event> events) {
        Set<String> open = new HashSet<>();
        Set<String> ended = new HashSet<>();
        Set<String> struck = new HashSet<>();
        for (Event event : events) {
            if (event instanceof Event.Told told) {
                (told.run().committed() || told.run().state().equals("failed") ? ended : open)
                        .add(told.run().id());
                open.removeAll(ended);
            } else if (event instanceof Event.Fault fault && fault.what().matches("(kill|pause|cut) .*")) {
                struck.addAll(open);
            }
        }
        return struck;
    }

    private static long keysSentInOutages(List<Event> events) {
        List<Event.Outage> outages = History.only(Event.Outage.class, events);
        return HistoryCheck.firstSent(events).values().stream()
                .filter(at -> outages.stream().anyMatch(outage -> outage.span().contains(new Event.Span(at, at))))
                .count();
    }

    static List<String> failures(List<Event> events) {
        List<String> refusals = History.only(Event.Refused.class, events).stream()
                .map(Event.Refused::reason)
                .toList();
        return History.only(Event.Told.class, events).stream()
                .map(Event.Told::run)
                .filter(run -> run.state().equals("failed") && !refusals.contains(run.error()))
                .distinct()
                .map(run -> run.key() + ": " + run.error())
                .toList();
    }
}
