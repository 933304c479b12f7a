package reckon.acceptance.faults;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.api.ApiJson;
import reckon.testing.Tool;

/** Nights under {@link Mishaps}, and random faults between them. bin/faults --mishaps runs it with another seed and count. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("RandomMishapsTest")
class RandomMishapsTest {
    private static final long SEED = Long.getLong("faults.seed", 1);
    private static final int NIGHTS = Integer.getInteger("faults.nights", 4);

    /** Names of {@link Mishaps.Kind} between commas, or nothing for all. */
    private static final String KINDS = System.getProperty("faults.kinds", "");

    private static final int NIGHTS_A_CLUSTER = 26;
    private static final int NIGHTS_AN_EPISODE = 2;

    @TestFactory
    Stream<DynamicTest> noPromiseIsBroken() {
        return IntStream.range(0, Math.ceilDiv(NIGHTS, NIGHTS_A_CLUSTER))
                .mapToObj(index -> DynamicTest.dynamicTest(
                        "seed " + (SEED + index),
                        () -> run(SEED + index, Math.min(NIGHTS_A_CLUSTER, NIGHTS - index * NIGHTS_A_CLUSTER))));
    }

    private static void run(long seed, int nights) throws IOException {
        int coordinators = seed % 2 == 0 ? 3 : 5;
        Setup.Store store = seed % 3 == 0 && Tool.MINIO.isPresent() ? Setup.Store.BUCKET : Setup.Store.FOLDER;
        try (Trial trial = new Trial(
                "mishaps-" + seed, new Setup(List.of(1, 2, 3), "auto", false, store, 0), coordinators, true)) {
            trial.start();
            Random seeds = new Random(seed);
            Random random = new Random(seeds.nextLong());
            RandomClients clients = new RandomClients(trial, new Random(seeds.nextLong()));
            RandomFaults faults = new RandomFaults(trial, new Random(seeds.nextLong()));
            AtomicInteger night = new AtomicInteger();
            Supplier<CompletableFuture<?>> twoNightsAndABook = () -> {
                Book book = new Book(trial, night.get(), new Random(random.nextLong()));
                // Every other story retires a run, since a restore must not undo that.
                Book.Story story = random.nextBoolean()
                        ? Book.Story.RETIRED
                        : Book.Story.values()[random.nextInt(Book.Story.values().length)];
                return CompletableFuture.allOf(
                        clients.begin(night.getAndIncrement()),
                        clients.begin(night.getAndIncrement()),
                        Wait.inBackground(() -> book.play(story)));
            };
            Mishaps mishaps = new Mishaps(trial, new Random(seeds.nextLong()), twoNightsAndABook);
            List<Mishaps.Kind> deck = new ArrayList<>();
            List<Mishaps.Kind> played = new ArrayList<>();
            boolean wasOrdinary = true;
            while (night.get() + NIGHTS_AN_EPISODE <= nights) {
                if (deck.isEmpty()) {
                    deck.addAll(kindsFor(store));
                    Collections.shuffle(deck, random);
                }
                if (played.size() % 4 == 0 && !wasOrdinary) {
                    wasOrdinary = true;
                    List<CompletableFuture<?>> begun = new ArrayList<>(List.of(twoNightsAndABook.get()));
                    faults.episode(leader -> begun.add(clients.beginLate(leader)));
                    begun.forEach(Wait::resultOf);
                } else {
                    wasOrdinary = false;
                    played.add(deck.removeLast());
                    mishaps.play(played.getLast());
                }
            }
            List<Event> events = trial.check();
            System.out.println(ApiJson.MAPPER.writeValueAsString(Map.of(
                    "seed",
                    seed,
                    "coordinators",
                    coordinators,
                    "store",
                    store,
                    "nights",
                    night.get(),
                    "published",
                    HistoryCheck.jobsOf(events).size(),
                    "failures",
                    RandomFaultsTest.failures(events),
                    "mishaps",
                    played,
                    "faults",
                    faults.struck())));
        }
    }

    private static List<Mishaps.Kind> kindsFor(Setup.Store store) {
        return Stream.of(Mishaps.Kind.values())
                .filter(kind -> KINDS.isEmpty() || List.of(KINDS.split(",")).contains(kind.name()))
                .filter(kind -> !kind.needsAFolder() || store == Setup.Store.FOLDER)
                .toList();
    }
}
