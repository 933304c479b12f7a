package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.sql.Sql;

/** Spoils the history or the warehouse of a real, sound trial in one way at a time. The checks must notice each. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("PlantedFaultsTest")
class PlantedFaultsTest {
    private static final long MUCH_LATER = FailureCheck.micros(100_000);

    private static Trial trial;
    private static List<Event> sound;

    @BeforeAll
    static void record() throws IOException {
        trial = new Trial("planted");
        trial.start(1, 2);
        Caught first = Caught.atProgress(trial, Job.of("first", Pipeline.RECEIPTS), 0.1);
        Wait.until(
                "a reader has seen the run unfinished",
                () -> unfinished(trial.history.events(), first.job().key()).isPresent());
        var _ = first.published();
        Stream.of(Book.Story.values())
                .map(story -> Wait.inBackground(() -> new Book(trial, story.ordinal(), new Random(0)).play(story)))
                .toList()
                .forEach(Wait::resultOf);
        var _ = trial.submit(Job.of("second", Pipeline.RECEIPTS)).published();
        var _ = trial.submit(Job.of("draws", Pipeline.DRAWS)).published();
        sound = trial.check(trial.finish());
    }

    @AfterAll
    static void close() throws IOException {
        trial.close();
    }

    @Test
    void aNumberRepeatedInTheRows(@TempDir Path copy) throws IOException {
        assertThat(withRows(copy, "second", "receipts", "SELECT * REPLACE (no - 1 AS no) FROM sound"))
                .contains(Violation.Promise.NEVER_CHANGES_OR_REPEATS);
    }

    @Test
    void aRangeOfNumbersGivenToTwoRuns() {
        Event.Status last = History.only(Event.Status.class, sound).getLast();
        Event.Run twin = last.runs().getFirst();
        List<Event.Run> runs = new ArrayList<>(last.runs());
        runs.add(new Event.Run("twin", "twin", "published", twin.series(), ""));
        assertThat(HistoryCheck.of(with(new Event.Status(last.span(), "c1", runs, last.series()))))
                .anyMatch(violation -> violation.detail().contains("a gap or a repeat"));
    }

    @ParameterizedTest
    @ValueSource(strings = {Event.Run.WITHHELD, "committed", "void"})
    void numbersOfARunThatIsNotVisible(String state) {
        Event.Status last = History.only(Event.Status.class, sound).getLast();
        Event.Run second = last.runs().stream()
                .filter(run -> run.key().equals("second"))
                .findFirst()
                .orElseThrow();
        Function<SortedMap<String, Event.Numbers>, List<Violation>> withheld = shown -> {
            List<Event.Run> runs = new ArrayList<>(last.runs());
            runs.set(runs.indexOf(second), new Event.Run(second.key(), second.id(), state, shown, ""));
            return HistoryCheck.of(with(new Event.Status(last.span(), "c1", runs, last.series())));
        };
        assertThat(withheld.apply(second.series()))
                .anyMatch(violation -> violation.detail().contains("has numbers, and is not published"));
        assertThat(withheld.apply(new TreeMap<>()))
                .anyMatch(violation -> violation.detail().contains("do not end where their runs do"));
    }

    @ParameterizedTest
    @ValueSource(strings = {Event.Run.WITHHELD, "committed"})
    void aPublishedRunThatIsTakenBack(String state) {
        Event.Status last = History.only(Event.Status.class, sound).getLast();
        List<Event.Run> runs = last.runs().stream()
                .map(run ->
                        run.key().equals("draws") ? new Event.Run(run.key(), run.id(), state, run.series(), "") : run)
                .toList();
        assertThat(HistoryCheck.of(with(new Event.Status(last.span(), "c1", runs, last.series()))))
                .anyMatch(violation -> violation.detail().contains("draws was published, and is " + state));
    }

    @Test
    void numbersFromTheSeriesOfAnotherProject() {
        SortedMap<String, Event.Numbers> told = new TreeMap<>();
        told.put("acme/REC", new Event.Numbers(1, 100));
        Path run = trial.cluster.warehouse().resolve("first");
        assertThat(RowCheck.of(Job.of("first", Pipeline.RECEIPTS), told, run, trial.input))
                .anyMatch(violation -> violation.detail().contains("acme/REC, which is not its project's"));
    }

    @Test
    void aSeriesThatHasMovedWithoutARunOrBegunUnasked() {
        Event.Status last = History.only(Event.Status.class, sound).getLast();
        BiFunction<Long, Long, List<Violation>> standingAt = (number, askedAt) -> {
            SortedMap<String, Long> series = new TreeMap<>(last.series());
            series.put("NEW", number);
            List<Event> events = new ArrayList<>(with(new Event.Status(last.span(), "c1", last.runs(), series)));
            events.addFirst(new Event.Asked(askedAt, "series start NEW"));
            return HistoryCheck.of(events);
        };
        assertThat(standingAt.apply(0L, 0L)).isEmpty();
        assertThat(List.of(
                        standingAt.apply(1L, 0L),
                        standingAt.apply(0L, last.span().end() + 1)))
                .allSatisfy(violations -> assertThat(violations)
                        .anyMatch(violation -> violation.detail().contains("do not end where")));
    }

    @Test
    void aLostRow(@TempDir Path copy) throws IOException {
        assertThat(withRows(copy, "second", "copies", "FROM sound WHERE id <> 5"))
                .containsExactly(Violation.Promise.EQUAL_TO_ONE_MACHINE);
    }

    @Test
    void oneRowLostAndAnotherDoubled(@TempDir Path copy) throws IOException {
        assertThat(withRows(copy, "draws", "draws", "FROM sound WHERE id <> 5 UNION ALL FROM sound WHERE id = 6"))
                .contains(Violation.Promise.EQUAL_TO_ONE_MACHINE);
    }

    @Test
    void aDrawThatDiffersBetweenTwoTables(@TempDir Path copy) throws IOException {
        assertThat(withRows(
                        copy, "draws", "routed", "SELECT * REPLACE (if(id = 5, uuid(), token) AS token) FROM sound"))
                .containsExactly(Violation.Promise.EQUAL_TO_ONE_MACHINE);
    }

    @Test
    void anEarlyPublication() {
        String key = History.only(Event.Submitted.class, sound).getFirst().job().key();
        long before = History.only(Event.Status.class, sound).stream()
                        .filter(status -> status.runs().stream().anyMatch(run -> !run.committed()))
                        .findFirst()
                        .orElseThrow()
                        .span()
                        .start()
                - 1;
        Event.Listing early =
                new Event.Listing(new Event.Span(before, before), new TreeMap<>(Map.of(key, filesOf(key))));
        assertThat(HistoryCheck.of(with(early)))
                .anyMatch(violation -> violation.detail().contains("visible, yet is not committed"));
    }

    @Test
    void aPartOfARun() {
        Event.Listing last = History.only(Event.Listing.class, sound).getLast();
        SortedMap<String, SortedMap<String, Long>> runs = new TreeMap<>(last.runs());
        runs.put("second", filesOf("second").tailMap("receipts"));
        assertThat(broken(new Event.Listing(last.span(), runs)))
                .containsExactly(Violation.Promise.WHOLE_AND_AFTER_COMMIT);
    }

    @Test
    void aCommitThatIsForgotten() {
        Event.Span end = History.only(Event.Status.class, sound).getLast().span();
        assertThat(broken(new Event.Status(end, "c1", List.of(), new TreeMap<>())))
                .contains(Violation.Promise.NEVER_CHANGES_OR_REPEATS);
    }

    @Test
    void aFailedRunThatGoesOn() {
        Event.Run running = History.only(Event.Told.class, sound).getFirst().run();
        Event.Run failed = new Event.Run(running.key(), running.id(), "failed", new TreeMap<>(), "Cancelled");
        assertThat(HistoryCheck.of(with(new Event.Cancelled(new Event.Span(0, 1), failed))))
                .anyMatch(violation -> violation.detail().contains("had failed, and goes on"));
    }

    @Test
    void aMinorityCommit() {
        long sent = History.only(Event.Submitted.class, sound).getLast().at();
        long told = History.only(Event.Told.class, sound).getLast().span().end();
        assertThat(broken(new Event.Outage(new Event.Span(sent, told))))
                .containsExactly(Violation.Promise.NO_MINORITY_COMMIT);
    }

    @Test
    void anAnswerFromALeaderThatIsAlone() {
        Event.Status answer = History.only(Event.Status.class, sound).getFirst();
        assertThat(broken(new Event.Alone(answer.span(), answer.coordinator())))
                .containsExactly(Violation.Promise.NO_MINORITY_COMMIT);
    }

    @Test
    void outputFromALeaderThatIsAlone() {
        Event.Span span = new Event.Span(0, 1);
        assertThat(broken(new Event.Alone(span, "c1"), new Event.Output(span, "c1", "second", new TreeSet<>())))
                .containsExactly(Violation.Promise.NO_MINORITY_COMMIT);
    }

    @Test
    void aCancellationThatDecidesNothing() {
        Event.Told first = History.only(Event.Told.class, sound).stream()
                .filter(told -> !told.run().committed())
                .findFirst()
                .orElseThrow();
        assertThat(broken(new Event.Cancelled(first.span(), first.run())))
                .containsExactly(Violation.Promise.BILLED_ONCE);
    }

    @Test
    void aNightBilledUnderTwoKeys() {
        Event.Told told = History.only(Event.Told.class, sound).getLast();
        Job job = told.job().named(told.job().key(), "second");
        assertThat(broken(new Event.Told(told.span(), job, told.run()))).contains(Violation.Promise.BILLED_ONCE);
    }

    @Test
    void aShipmentBilledByTwoOverlappingNights() {
        Job job = jobOf(Book.Story.OVERLAP_WITHOUT_NUMBERS, "b");
        Job other = jobOf(Book.Story.OVERLAP_WITHOUT_NUMBERS, "a");
        List<Violation> found = BillCheck.of(
                inBookOf(job, sound),
                each -> each.equals(job) || each.equals(other) ? delivered(each) : trial.chargesOf(each));
        assertThat(found).anyMatch(violation -> violation.detail().contains("shipments twice"));
        assertThat(promisesOf(found)).containsExactly(Violation.Promise.BILLED_ONCE);
    }

    @Test
    void aKeyThatTwoRunsReallyClaim() throws IOException {
        try (Trial spoilt = new Trial("double-claim")) {
            spoilt.start(1);
            new Book(spoilt, 0, new Random(0)).claimTwice();
            assertThat(spoilt.violations(spoilt.finish()))
                    .containsExactly(new Violation(
                            Violation.Promise.BILLED_ONCE, "book0-b billed 12000 shipments twice, as did book0-a"));
        }
    }

    @Test
    void oneKeyOfARetiredRunThatIsClaimedAgain() {
        Delivery.Charge claimed =
                trial.chargesOf(jobOf(Book.Story.RETIRED, "a")).getFirst();
        assertThat(withCharges(jobOf(Book.Story.RETIRED, "next"), rows -> Stream.concat(rows, Stream.of(claimed))))
                .contains(Violation.Promise.BILLED_ONCE);
    }

    @Test
    void aShipmentThatIsNeverBilled() {
        assertThat(withCharges(jobOf(Book.Story.SENT_AGAIN, "next"), rows -> rows.skip(1)))
                .containsExactly(Violation.Promise.BILLED_ONCE);
    }

    @Test
    void aBillFromAnotherVersionOfItsFile() {
        Job job = jobOf(Book.Story.SENT_AGAIN, "a");
        assertThat(withCharges(
                        job,
                        _ -> job.order().orElseThrow().delivery().corrected(1).charges()))
                .containsExactly(Violation.Promise.EQUAL_TO_ONE_MACHINE);
    }

    @Test
    void aRollUpThatStillSeesAReplacedNight() {
        List<Delivery.Charge> replaced = trial.chargesOf(jobOf(Book.Story.CORRECTED, "a"));
        assertThat(withCharges(
                        jobOf(Book.Story.CORRECTED, "month"),
                        rows -> Stream.concat(rows, replaced.stream()).distinct()))
                .containsExactly(Violation.Promise.EQUAL_TO_ONE_MACHINE);
    }

    @Test
    void aRollUpThatSeesAPartOfARetiredNight() {
        List<Delivery.Charge> retired = trial.chargesOf(jobOf(Book.Story.RETIRED, "a"));
        List<Delivery.Charge> kept = trial.chargesOf(jobOf(Book.Story.RETIRED, "next"));
        assertThat(withCharges(
                        jobOf(Book.Story.RETIRED, "during"),
                        _ -> Stream.concat(kept.stream(), retired.stream().skip(1))))
                .containsExactly(Violation.Promise.EQUAL_TO_ONE_MACHINE);
    }

    /** Each is a night sent again, the loser of a race, a changed file under an old key, or a night that is short. */
    @Test
    void anyRefusedRequestThatIsPublishedInstead() {
        List<Event.Refused> refusals = History.only(Event.Refused.class, sound).stream()
                .filter(refused -> !refused.job().equals(jobOf(Book.Story.RETIRED, "a")))
                .toList();
        assertThat(refusals).hasSize(15);
        Event.Listing last = History.only(Event.Listing.class, sound).getLast();
        for (Event.Refused refused : refusals) {
            Job job = refused.job();
            SortedMap<String, SortedMap<String, Long>> runs = new TreeMap<>(last.runs());
            runs.putIfAbsent(job.key(), filesOf("second"));
            List<Event> events = new ArrayList<>(sound);
            events.add(new Event.Told(
                    refused.span(), job, new Event.Run(job.key(), "planted", "published", new TreeMap<>(), "")));
            events.add(new Event.Listing(last.span(), runs));
            assertThat(promisesOf(Stream.concat(
                                    HistoryCheck.of(events).stream(),
                                    BillCheck.of(
                                            inBookOf(job, events),
                                            each -> each.equals(job) ? delivered(job) : trial.chargesOf(each))
                                            .stream())
                            .toList()))
                    .as("%s", job)
                    .contains(Violation.Promise.BILLED_ONCE);
        }
    }

    @Test
    void aNextNightThatIsRefused() {
        Job next = jobOf(Book.Story.SENT_AGAIN, "next");
        Event refusal = new Event.Refused(
                new Event.Span(0, 1),
                next,
                History.only(Event.Refused.class, sound).stream()
                        .map(Event.Refused::reason)
                        .collect(Collectors.joining())
                        .replace(next.key(), ""));
        assertThat(promisesOf(BillCheck.of(inBookOf(next, with(refusal)), trial::chargesOf)))
                .containsExactly(Violation.Promise.FINISHES);
    }

    @Test
    void aRunThatVanishesWithoutBeingRetired() {
        assertThat(promisesOf(HistoryCheck.of(sound.stream()
                        .filter(event -> !(event instanceof Event.Retired))
                        .toList())))
                .contains(Violation.Promise.WHOLE_AND_AFTER_COMMIT);
    }

    @Test
    void aRetiredRunThatKeepsItsFiles() {
        assertThat(broken(new Event.Retired(new Event.Span(0, 1), "second", filesOf("second"))))
                .containsExactly(Violation.Promise.FINISHES);
    }

    @Test
    void anotherTypeInOneFileOfSeveral(@TempDir Path copy) throws IOException {
        assertThat(withRows(
                        copy,
                        "second",
                        "copies",
                        "FROM sound WHERE id <> 5",
                        "SELECT * REPLACE (CAST(id AS INTEGER) AS id) FROM sound WHERE id = 5"))
                .containsExactly(Violation.Promise.EQUAL_TO_ONE_MACHINE);
    }

    /** Its key is published afterwards, and no fault of the trial can have caused it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "Internal error in the scheduler: java.lang.IllegalStateException",
                "No worker has been reachable for 30 s",
                "No machine with input file a.csv is alive; it is on MACHINE",
                "Gave up on task 1 of stage 2 after 5 failures: a block is damaged",
                "The disk of every worker is full",
                "The deadline 2027-01-05T06:00:00Z passed while the run waited for its plan",
                "The ledger was recovered from its warehouse",
                "Cancelled"
            })
    void oneNeedlessFailure(String error) {
        assertThat(withFailure(error)).singleElement().asString().contains("second failed needlessly");
    }

    @Test
    void aFailureForWorkersThatWereOnlyAway() {
        String noWorker = "No worker has been reachable for 30 s";
        String noMachine = "No machine with input file a.csv is alive; it is on MACHINE";
        assertThat(withFailure(noWorker, away("w0", 30, 0), away("w1", 30, 0))).hasSize(1);
        assertThat(withFailure(noMachine, away("w0", 15, 0))).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-05T06:00:00.000Z WARN IdleWarmUp - The warm-up failed",
                "2027-01-05T06:00:00.000Z ERROR Inbound - Dropped a Report from w1",
                "2027-01-05T06:00:00.000Z WARN Publisher - The warehouse fails\njava.lang.NullPointerException",
                "Exception in thread \"commit\" java.lang.IllegalStateException"
            })
    void anErrorInALog(String record, @TempDir Path copy) throws IOException {
        Path log = Files.copy(trial.cluster.workers.getFirst().log, copy.resolve("w0.log"));
        Files.writeString(log, "\n" + record + "\n", StandardOpenOption.APPEND);

        assertThat(trial.logs()).hasSize(5);
        assertThat(LogCheck.of(List.of(log), List.of())).hasSize(1);
        assertThat(LogCheck.of(List.of(log), List.of(new Event.FullDisks("w0", Instant.MIN, Instant.MAX))))
                .as("a full disk excuses only a failed write")
                .hasSize(1);
    }

    /** Long after the trial, so that its own pauses play no part. */
    private static List<Violation> withFailure(String error, Event... causes) {
        String named = error.replace("MACHINE", String.valueOf(trial.machines().get("w0")));
        Event.Span end = new Event.Span(MUCH_LATER, MUCH_LATER);
        Stream<Event> failure = Stream.of(
                new Event.Status(
                        end,
                        "c1",
                        List.of(new Event.Run("second", "planted", "running", new TreeMap<>(), "")),
                        new TreeMap<>()),
                new Event.Told(
                        end,
                        Job.of("second", Pipeline.RECEIPTS),
                        new Event.Run("second", "planted", "failed", new TreeMap<>(), named)));
        return FailureCheck.of(with(Stream.concat(failure, Stream.of(causes)).toArray(Event[]::new)));
    }

    private static Event away(String worker, int fromSecondsBefore, int toSecondsBefore) {
        return new Event.Away(
                new Event.Span(
                        MUCH_LATER - FailureCheck.micros(fromSecondsBefore),
                        MUCH_LATER - FailureCheck.micros(toSecondsBefore)),
                worker);
    }

    private static Job jobOf(Book.Story story, String key) {
        return Objects.requireNonNull(HistoryCheck.jobsOf(sound).get("book" + story.ordinal() + "-" + key));
    }

    /** Without the other books' submissions, so that their rows are not read again. */
    private static List<Event> inBookOf(Job job, List<Event> events) {
        return events.stream()
                .filter(event -> !(event instanceof Event.Submitted sent)
                        || sent.job()
                                .order()
                                .map(Order::book)
                                .equals(job.order().map(Order::book)))
                .toList();
    }

    private static List<Delivery.Charge> delivered(Job job) {
        return job.order().orElseThrow().delivery().charges().toList();
    }

    private static List<Violation.Promise> withCharges(Job spoilt, UnaryOperator<Stream<Delivery.Charge>> spoil) {
        return promisesOf(BillCheck.of(
                inBookOf(spoilt, sound),
                job -> job.equals(spoilt)
                        ? spoil.apply(trial.chargesOf(job).stream()).toList()
                        : trial.chargesOf(job)));
    }

    private static Optional<Event.Status> unfinished(List<Event> events, String key) {
        return History.only(Event.Status.class, events).stream()
                .filter(status ->
                        status.runs().stream().anyMatch(run -> run.key().equals(key) && !run.committed()))
                .findFirst();
    }

    private static SortedMap<String, Long> filesOf(String key) {
        return Objects.requireNonNull(
                History.only(Event.Listing.class, sound).getLast().runs().get(key));
    }

    /** In front, since the checks take the last events for the end, and order all others by their spans. */
    private static List<Event> with(Event... planted) {
        return Stream.concat(Stream.of(planted), sound.stream()).toList();
    }

    private static List<Violation.Promise> broken(Event... planted) {
        return promisesOf(HistoryCheck.of(with(planted)));
    }

    /** @param queries one for each file of the table */
    private static List<Violation.Promise> withRows(Path copy, String key, String table, String... queries)
            throws IOException {
        Path run = trial.cluster.warehouse().resolve(key);
        FileUtils.copyDirectory(run.toFile(), copy.resolve(key).toFile());
        Path spoilt = copy.resolve(key).resolve(table);
        FileUtils.cleanDirectory(spoilt.toFile());
        for (int file = 0; file < queries.length; file++) {
            RunningCluster.rows("COPY (WITH sound AS (FROM read_parquet(%s)) %s) TO %s"
                    .formatted(
                            Sql.literal(run.resolve(table) + "/*"),
                            queries[file],
                            Sql.literal(spoilt + "/" + file + ".parquet")));
        }
        List<Event> ofKey = sound.stream()
                .filter(event -> !(event instanceof Event.Submitted sent
                        && !sent.job().key().equals(key)))
                .filter(event ->
                        !(event instanceof Event.Told told && !told.job().key().equals(key)))
                .toList();
        return promisesOf(RowCheck.of(ofKey, copy::resolve, trial.input));
    }

    private static List<Violation.Promise> promisesOf(List<Violation> violations) {
        return violations.stream().map(Violation::promise).distinct().toList();
    }
}
