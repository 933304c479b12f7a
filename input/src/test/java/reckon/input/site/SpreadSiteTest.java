package reckon.input.site;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reckon.input.Input;
import reckon.input.InputFixture;
import reckon.input.catalog.Catalog;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.store.Store;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;

class SpreadSiteTest extends InputFixture {
    private static final int FILES = 96;

    private final AtomicInteger opened = new AtomicInteger();
    private final AtomicInteger surveyed = new AtomicInteger();
    /** A clock by which each answer takes its worker's delay and no longer. */
    private final AtomicLong answeredNanos = new AtomicLong();

    private LongSupplier clockNanos = System::nanoTime;

    @BeforeEach
    void write() throws IOException {
        for (int file = 0; file < FILES; file++) {
            input.write("in/" + file + ".csv", "id\n" + file + "\n");
        }
    }

    @Test
    void theLeaderOpensNoFileWhileOneWorkerAnswers() {
        Source source = pin(Map.of("a", new Worker("in", -1), "b", new Worker("missing", 0), "c", new Worker("in", 0)));
        assertThat(source.files()).hasSize(FILES);
        assertThat(opened).hasValue(0);
    }

    @Test
    void aShareOfATableNamesOnlyItsOwnFiles() {
        var table = new SourceSpec.TableFiles(List.of("own.parquet", "other.parquet"));
        var own = InputSite.ListedFile.of(new Store.Entry("own.parquet", 9, 0, ""));
        assertThat(new SurveyRequest("in", table).of(List.of(own)).toString())
                .contains("own.parquet")
                .doesNotContain("other.parquet");
    }

    @Test
    void aShareThatTakesTwiceTheUsualTimeIsNotDealtAgain() {
        // The clock is read as each share starts, at the first answer, and then to look for late shares.
        Iterator<Integer> millis = List.of(0, 0, 700).iterator();
        var slow = new CompletableFuture<Optional<String>>();
        List<String> dealt = new ArrayList<>();
        var dealer = new Dealer<String, String>(
                List.of(new Worker("in", 0), new Worker("in", 0)),
                List.of(),
                (_, share) -> {
                    dealt.add(share);
                    return share.equals("slow") ? slow : CompletableFuture.completedFuture(Optional.of(share));
                },
                (_, _) -> 0,
                () -> {
                    if (!millis.hasNext()) {
                        slow.complete(Optional.of("slow"));
                    }
                    return TimeUnit.MILLISECONDS.toNanos(millis.hasNext() ? millis.next() : 1400);
                });
        assertThat(dealer.deal(List.of("quick", "slow"), Duration.ZERO, List::of))
                .allMatch(Optional::isPresent);
        assertThat(dealt).containsExactly("quick", "slow");
    }

    @Test
    void aWorkerThatJoinsLaterTakesSharesAndAQuickOneTakesMoreAtOnce() {
        RemoteSite paused = new Worker("in", -1);
        RemoteSite late = new Worker("in", 0) {
            @Override
            public int mostAtOnce() {
                return 4;
            }
        };
        // Once it has answered twice, the late one answers only when it holds four.
        List<Runnable> held = new ArrayList<>();
        List<Integer> shares = IntStream.range(0, 10).boxed().toList();
        var dealer = new Dealer<Integer, Integer>(
                List.of(paused),
                List.of(),
                (worker, share) -> {
                    var answer = new CompletableFuture<Optional<Integer>>();
                    if (worker.equals(late)) {
                        held.add(() -> answer.complete(Optional.of(share)));
                        if (held.size() <= 2 || held.size() >= 6) {
                            held.forEach(Runnable::run);
                        }
                    }
                    return answer;
                },
                (_, _) -> 0,
                clockNanos);
        assertThat(Lists.map(dealer.deal(shares, Duration.ZERO, () -> List.of(paused, late)), Optional::orElseThrow))
                .isEqualTo(shares);
        assertThat(dealer.laggards()).containsExactly(paused);
    }

    @Test
    void theShareOfAWorkerWithoutHeartbeatsIsLateHoweverLongItMayTake() {
        RemoteSite lost = new Worker("in", -1) {
            @Override
            public boolean sendsHeartbeats() {
                return false;
            }
        };
        var dealer = new Dealer<String, String>(
                List.of(lost, new Worker("in", 0)),
                List.of(),
                (worker, share) ->
                        worker.equals(lost) ? new CompletableFuture<>() : completedFuture(Optional.of(share)),
                (_, _) -> 0,
                clockNanos);
        assertThat(dealer.deal(List.of("large"), Duration.ofDays(1), List::of)).containsExactly(Optional.of("large"));
    }

    @Test
    void theSharesOfWorkersThatAreAllSlowAreReadOnce() {
        clockNanos = answeredNanos::get;
        assertThat(pin(Map.of("a", new Worker("in", 700), "b", new Worker("in", 1400)))
                        .files())
                .hasSize(FILES);
        assertThat(surveyed).hasValue(FILES);
        assertThat(opened).hasValue(0);
    }

    @Test
    void aWorkerThatSeesOtherFilesUnderTheSameNamesIsNotBelieved() throws IOException {
        for (int file = 0; file < FILES; file++) {
            Files.setLastModifiedTime(
                    input.write("stale/" + file + ".csv", "ID\n" + file + "\n"), FileTime.fromMillis(1));
        }
        assertThat(pin(Map.of("a", new Worker("stale", 0), "b", new Worker("in", 0)))
                        .files())
                .isEqualTo(pin(Map.of()).files());
        assertFails(DATA, () -> pin(Map.of("a", new Worker("stale", 0))), "another version");
    }

    @Test
    void theTypesAreThoseOfOneSiteThoughMostFilesHaveNoRecords() throws IOException {
        for (int fraction = 0; fraction < FILES; fraction += 12) {
            for (int file = 0; file < FILES; file++) {
                input.write(
                        "in/" + file + ".csv",
                        "id\n" + (file % 12 > 0 ? "" : file + (file == fraction ? ".5\n" : "\n")));
            }
            assertThat(pin(Map.of("a", new Worker("in", 0), "b", new Worker("in", 0)))
                            .fields()
                            .getFirst()
                            .type())
                    .isEqualTo(pin(Map.of()).fields().getFirst().type())
                    .isNotEqualTo(Type.BIGINT);
        }
    }

    @Test
    void aBrokenFileIsRefusedAsWithoutWorkers() throws IOException {
        input.write("in/broken.csv.gz", "no gzip");
        assertFails(DATA, () -> pin(Map.of("a", new Worker("in", 0), "b", new Worker("in", 0))), "broken.csv.gz");
        assertFails(DATA, () -> pin(Map.of("a", new Worker("in", 0), "b", new Worker("missing", 0))), "broken.csv.gz");
        assertFails(DATA, () -> pin(Map.of("a", new Worker("missing", 0), "b", new Worker("in", 0))), "broken.csv.gz");
        assertThat(opened).hasValue(0);
    }

    @Test
    void oneFitWorkerAmongManyIsEnough() {
        Map<String, RemoteSite> workers = new TreeMap<>(Map.of("c", new Worker("in", 0)));
        for (int unfit = 0; unfit < 5; unfit++) {
            workers.put("a" + unfit, new Worker("missing", 0));
        }
        assertThat(pin(workers).files()).hasSize(FILES);
        assertThat(opened).hasValue(0);
    }

    private Source pin(Map<String, RemoteSite> workers) {
        try (LocalSite leader = new LocalSite((root, published) -> counted(Store.at(root, published)));
                Catalog catalog = Catalog.shared(
                        workers.isEmpty() ? leader : new SpreadSite(leader, () -> new TreeMap<>(workers), clockNanos),
                        input.root.resolve("in").toString(),
                        "")) {
            Source source = catalog.pin(Input.spec("*.csv*"));
            if (workers.containsKey("c")) {
                assertThat(catalog.sample(source)).isNotEmpty();
            }
            return source;
        }
    }

    private Store counted(Store store) {
        return (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    opened.addAndGet(method.getName().equals("open") ? 1 : 0);
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private class Worker implements RemoteSite {
        private final String root;
        private final long delayMillis;

        /** @param delayMillis negative if it is paused */
        Worker(String folder, long delayMillis) {
            this.root = input.root.resolve(folder).toString();
            this.delayMillis = delayMillis;
        }

        @Override
        public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
            return answer(() -> Lists.map(requests, asked -> {
                Survey survey = input.site.survey(
                        new SurveyRequest(root, asked.spec(), List.of(), asked.listed(), null, asked.voters(), null));
                surveyed.addAndGet(survey.files().size());
                return survey;
            }));
        }

        @Override
        public CompletableFuture<Optional<Sample>> sample(SampleRequest asked) {
            return answer(() -> input.site.sample(new SampleRequest(
                    root, false, asked.pin(), asked.fields(), asked.piece(), asked.rows(), asked.bytes())));
        }

        @Override
        public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
            return completedFuture(Optional.empty());
        }

        @Override
        public boolean sendsHeartbeats() {
            return true;
        }

        private <T> CompletableFuture<Optional<T>> answer(Supplier<T> work) {
            long dueNanos = answeredNanos.get() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
            return delayMillis < 0
                    ? new CompletableFuture<>()
                    : CompletableFuture.supplyAsync(work)
                            .thenApplyAsync(
                                    done -> {
                                        answeredNanos.accumulateAndGet(dueNanos, Math::max);
                                        return Optional.of(done);
                                    },
                                    CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS));
        }
    }
}
