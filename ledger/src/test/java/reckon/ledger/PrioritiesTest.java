package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.ledger.Run.State.COMMITTED;
import static reckon.ledger.Run.State.QUEUED;
import static reckon.ledger.Run.State.RUNNING;
import static reckon.ledger.Run.State.TRIED;
import static reckon.ledger.Scripted.writes;
import static reckon.plan.Priority.HIGH;
import static reckon.plan.Priority.LOW;
import static reckon.plan.Priority.NORMAL;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Lists;
import reckon.plan.Priority;
import reckon.plan.RunFate;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

/** Who goes first, who goes side by side, and trials, which take no turn. */
class PrioritiesTest {
    private static final RunProfile NIGHT = writes("billed", "*/billed/*.parquet");
    private static final Terms TRIAL = Terms.NORMAL.asTrialAt(0, null);
    private static final int MOST_OPEN = 8;

    private final Scripted ledger = new Scripted("id");

    @ParameterizedTest
    @CsvSource({
        "INV,CN,true",
        "INV,INV,false",
        "INV-*,CN-*,true",
        "INV-*,INV-E*,false",
        "INV-E1,INV-*,false",
        "INV,INV-*,true",
        "*,CN,false"
    })
    void runsGoSideBySideIfTheirSeriesCannotMeet(String first, String second, boolean beside) {
        number("first", first, Terms.NORMAL);
        assertThat(number("second", second, Terms.NORMAL).state()).isEqualTo(beside ? RUNNING : QUEUED);
    }

    @Test
    void aFullQueueKeepsOutOnlyRunsThatAreNoHigher() {
        for (int i = 0; i < LedgerState.MAX_UNDECIDED_RUNS; i++) {
            number("backfill " + i, "INV", Terms.of(LOW));
        }
        ledger.assertRefused(
                ledger.admission("more", "more", false, RunProfile.UNRECORDED).on(Terms.of(LOW)), "the queue is full");
        assertThat(number("tonight", "INV", Terms.NORMAL).state()).isEqualTo(RUNNING);
    }

    @Test
    void aCommitDoesNotTrustThatTheyCannot() {
        number("first", "INV", Terms.NORMAL);
        number("second", "CN", Terms.NORMAL);
        draw("first", "INV");
        assertThat(draw("second", "INV")).isInstanceOf(Reply.Refused.class);
    }

    @Test
    void aHigherRunTakesTheTurnAndTheLowerGoesOnAfterIt() {
        number("backfill", "INV", Terms.of(LOW));
        Command.Publish late = publication("backfill", "INV");
        assertThat(number("tonight", "INV", Terms.of(HIGH)).state()).isEqualTo(RUNNING);
        assertThat(ledger.view().obstacleOf(ledger.run("backfill"))).contains("run 'tonight', which is numbering");
        ledger.assertRefused(late, "QUEUED");

        publish("tonight", "INV");
        assertThat(ledger.run("backfill").state()).isEqualTo(RUNNING);
        ledger.assertRefused(late, "execution");
        assertThat(execution("backfill").restarts()).isZero();
        publish("backfill", "INV");
        assertThat(ledger.run("backfill").result().drawn().get("INV").first()).isEqualTo(3);
    }

    @Test
    void neitherACommittedNorAnEqualRunLosesItsTurn() {
        number("low", "INV", Terms.of(LOW));
        draw("low", "INV");
        assertThat(number("high", "INV", Terms.of(HIGH)).state()).isEqualTo(QUEUED);
        markPublished("low");
        assertThat(number("later", "INV", Terms.of(HIGH)).state()).isEqualTo(QUEUED);
    }

    @Test
    void aRunThatHasLostItsTurnIsPlannedAgainAndKeepsItsTerms() {
        admit("backfill", NIGHT, Terms.of(LOW));
        admit("tonight", NIGHT, Terms.of(HIGH));
        ledger.publish("tonight");
        assertThat(ledger.run("backfill").state()).isEqualTo(QUEUED);
        ledger.replan("backfill");
        assertThat(ledger.seenBy("backfill")).containsExactly("tonight");
        assertThat(execution("backfill").number()).isGreaterThan(1);
        assertThat(ledger.run("backfill").terms()).isEqualTo(Terms.of(LOW).yielded());
    }

    @Test
    void aWriterKeepsItsWorkWhenAHigherRunOnlyReadsItsTable() {
        admit("backfill", writes("lines"), Terms.of(LOW));
        admit("report", writes("totals", "*/lines/*.parquet"), Terms.of(HIGH));
        assertThat(ledger.view().runs()).extracting(Run::state).containsOnly(RUNNING);
        assertThat(execution("backfill").number()).isZero();
    }

    @Test
    void aLongBackfillGetsEverySixthTurnAndNoMore() {
        for (int night = 0; night < 20; night++) {
            number("old-" + night, "INV", Terms.of(LOW));
        }
        for (int night = 0; night < 2; night++) {
            for (int high = 0; high < Terms.MOST_YIELDS; high++) {
                String key = "high-" + night + "-" + high;
                assertThat(number(key, "INV", Terms.of(HIGH)).state()).isEqualTo(RUNNING);
                publish(key, "INV");
            }
            assertThat(number("waits-" + night, "INV", Terms.of(HIGH)).state()).isEqualTo(QUEUED);
            ledger.apply(new Command.Cancel("waits-" + night));
            publish("old-" + night, "INV");
        }
    }

    @Test
    void aHighRunDoesNotWaitForANormalOneBehindARunThatHasWonItsRank() {
        number("backfill", "INV", Terms.of(LOW));
        for (int passed = 1; passed < Terms.MOST_YIELDS; passed++) {
            number("short-" + passed, "INV", Terms.NORMAL);
            publish("short-" + passed, "INV");
        }
        assertThat(number("long", "INV", Terms.NORMAL).state()).isEqualTo(RUNNING);
        number("unrelated", "CN", Terms.of(HIGH));
        assertThat(ledger.run("long").state()).isEqualTo(RUNNING);

        number("tonight", "INV", Terms.of(HIGH));
        assertThat(ledger.run("long").state()).isEqualTo(QUEUED);
        publish("backfill", "INV");
        publish("tonight", "INV");
        publish("long", "INV");
    }

    @Test
    void norBehindAChainOfSuchRuns() {
        number("invoices", "INV", Terms.of(LOW));
        number("both", "*", Terms.of(LOW));
        for (int passed = 0; passed < Terms.MOST_YIELDS; passed++) {
            ledger.apply(new Command.Cancel("long"));
            number("long", "INV", Terms.NORMAL);
            number("credits-" + passed, "CN", Terms.NORMAL);
            publish("credits-" + passed, "CN");
        }
        assertThat(ledger.run("long").state()).isEqualTo(RUNNING);

        number("tonight", "CN", Terms.of(HIGH));
        assertThat(ledger.run("long").state()).isEqualTo(QUEUED);
        publish("invoices", "INV");
        publish("both", "INV");
        publish("tonight", "CN");
        publish("long", "INV");
    }

    @ParameterizedTest
    @CsvSource({"NORMAL,NORMAL", "NORMAL,LOW", "LOW,LOW"})
    void aRankThatWasWonPassesNoEarlierRunThatIsNotLower(Priority nights, Priority report) {
        number("monday", "INV", Terms.of(nights));
        number("tuesday", "INV", Terms.of(nights));
        number("both", "*", Terms.of(report));
        for (int passed = 0; passed <= Terms.MOST_YIELDS; passed++) {
            assertThat(number("credits-" + passed, "CN", Terms.of(HIGH)).state())
                    .isEqualTo(RUNNING);
            publish("credits-" + passed, "CN");
        }
        publish("monday", "INV");
        publish("tuesday", "INV");
        assertThat(number("tonight", "CN", Terms.of(HIGH)).state()).isEqualTo(QUEUED);
        publish("both", "INV");
        publish("tonight", "CN");
    }

    @Test
    void aTrialTakesNoTurnAndUsesNoNumber() {
        ledger.apply(new Command.StartSeries("INV", 40));
        number("real", "INV", Terms.of(LOW));
        Run trial = number("trial", "INV", Terms.of(HIGH).asTrialAt(0, null));
        assertThat(ledger.view().runs()).extracting(Run::state).containsOnly(RUNNING);
        assertThat(execution("trial").series()).isEmpty();
        ledger.assertRefused(publication("trial", "INV"), "cannot be published");
        publish("real", "INV");
        assertThat(ledger.apply(new Command.StartSeries("CN", 7))).isInstanceOf(Reply.Done.class);

        ledger.apply(new Command.EndTrial(trial.id(), 1, 0, new TreeMap<>(Map.of("INV", 2L)), "{}", "place", 0));
        assertThat(ledger.run("trial").state()).isEqualTo(TRIED);
        assertThat(ledger.view().series()).containsEntry("INV", 42L);
        assertThat(ledger.view().published().all()).extracting(Run::key).containsExactly("real");
        ledger.assertRefused(ledger.admission("trial", "trial", true, NIGHT), "name of a trial");
        assertThat(ledger.view().fateOf(trial.id())).isEqualTo(RunFate.OPEN);

        ledger.apply(new Command.Expire(ledger.run("real").id()));
        ledger.apply(new Command.Expire(trial.id()));
        assertThat(ledger.view().runs()).extracting(Run::key).containsExactly("real");
        assertThat(ledger.view().fateOf(trial.id())).isEqualTo(RunFate.FAILED);
    }

    @Test
    void nobodyWaitsForATrial() {
        admit("trial", NIGHT, TRIAL);
        assertThat(admit("night", NIGHT, Terms.of(LOW)).state()).isEqualTo(RUNNING);
        assertThat(admit("another", NIGHT, TRIAL).state()).isEqualTo(RUNNING);
    }

    /** Then some order of running them one after another gives what each has read. */
    @Test
    void whateverThePrioritiesAllEndAndNoRunsHaveReadAroundEachOther() {
        int yields = 0;
        for (int seed = 0; seed < 100; seed++) {
            yields += new PrioritiesTest().checkSchedule(new Random(seed));
        }
        assertThat(yields).isGreaterThan(100);
    }

    /** New runs never stop coming, and their series meet in chains. */
    @Test
    void underEndlessArrivalsNoRunStarvesAndNoNumberRepeats() {
        for (int seed = 0; seed < Integer.getInteger("reckon.seeds", 10); seed++) {
            new PrioritiesTest().checkArrivals(new Random(seed));
        }
    }

    private void checkArrivals(Random random) {
        List<String> patterns = List.of("A1", "A2", "A*", "B1", "B*", "*");
        Map<String, String> seriesOf = new HashMap<>();
        Map<String, Long> last = new HashMap<>();
        String oldest = "";
        int waited = 0;
        for (int step = 0; step < 200; step++) {
            List<Run> open = ledger.view().undecided();
            if (open.size() <= random.nextInt(MOST_OPEN)) {
                String pattern = patterns.get(random.nextInt(patterns.size()));
                seriesOf.put("k" + step, pattern.equals("*") ? "A1" : pattern.replace('*', '1'));
                number("k" + step, pattern, Terms.of(List.of(LOW, NORMAL, HIGH).get(random.nextInt(3))));
            } else {
                List<Run> running = Lists.filter(open, run -> run.state() == RUNNING);
                assertThat(running).isNotEmpty();
                Run next = running.get(random.nextInt(running.size()));
                String series = seriesOf.get(next.key());
                publish(next.key(), series);
                assertThat(ledger.run(next.key()).result().drawn().get(series).last())
                        .isEqualTo(last.merge(series, 2L, Long::sum));
                waited = open.getFirst().key().equals(oldest) ? waited : 0;
                oldest = open.getFirst().key();
                waited += series.equals(seriesOf.get(oldest)) ? 1 : 0;
                // One may have been running when it became the oldest, and the last is its own.
                assertThat(waited).isLessThanOrEqualTo(Terms.MOST_YIELDS + 2);
            }
            ledger.view().undecided().forEach(this::requireNoLowerRunAtTheHeadOfItsQueue);
        }
    }

    private void requireNoLowerRunAtTheHeadOfItsQueue(Run run) {
        Run head = run;
        while (head.state() == QUEUED) {
            head = ledger.view().runBefore(head).orElseThrow();
        }
        assertThat(run.terms().priority().isAbove(head.terms().rank()))
                .as("%s waits for %s", run.key(), head.key())
                .isFalse();
    }

    private int checkSchedule(Random random) {
        Map<String, List<String>> seen = new HashMap<>();
        for (int step = 0; step < 40 || !ledger.view().undecided().isEmpty(); step++) {
            assertThat(step).as("steps until all have ended").isLessThan(2_000);
            List<Run> open = ledger.view().runs().stream()
                    .filter(run -> run.state().isUndecided() || run.state() == COMMITTED)
                    .toList();
            if (step < 40 && (open.isEmpty() || random.nextInt(3) == 0)) {
                RunProfile profile = writes("t" + random.nextInt(3), "*/t" + random.nextInt(4) + "/*.parquet");
                admit("k" + step, profile, Terms.of(List.of(LOW, NORMAL, HIGH).get(random.nextInt(3))));
                continue;
            }
            Run run = open.get(random.nextInt(open.size()));
            if (run.state() == COMMITTED) {
                markPublished(run.key());
            } else if (run.state() == RUNNING) {
                seen.put(run.key(), ledger.seenBy(run.key()));
                assertThat(ledger.commit(run.key())).isInstanceOf(Reply.Changed.class);
            } else {
                ledger.replan(run.key());
            }
        }
        List<Run> rest = new ArrayList<>(ledger.view().published().all());
        while (!rest.isEmpty()) {
            List<Run> first = rest.stream()
                    .filter(run -> rest.stream().noneMatch(other -> mustPrecede(other, run, seen)))
                    .toList();
            assertThat(first).as("a run that can go first").isNotEmpty();
            rest.removeAll(first);
        }
        return ledger.view().runs().stream()
                .mapToInt(run -> run.terms().yields())
                .sum();
    }

    private static boolean mustPrecede(Run one, Run other, Map<String, List<String>> seen) {
        boolean readsOther = one.profile()
                .reads()
                .getFirst()
                .contains(other.profile().tables().getFirst());
        return seen.get(other.key()).contains(one.key())
                || (!one.equals(other) && readsOther && !seen.get(one.key()).contains(other.key()));
    }

    private Run admit(String key, RunProfile profile, Terms terms) {
        ledger.apply(
                ledger.admission(key, key, profile.use().namesSeries(), profile).on(terms));
        return ledger.run(key);
    }

    /** @param series a name, or its start and a star */
    private Run number(String key, String series, Terms terms) {
        List<String> name = List.of(series.replace("*", ""));
        boolean isWhole = !series.endsWith("*");
        var use = new IndexUse(
                List.of(), List.of(), isWhole ? name : List.of(), isWhole ? List.of() : name, new Waivers(false, true));
        return admit(key, new RunProfile(true, List.of("bills"), List.of(), null, null, use), terms);
    }

    private Execution execution(String key) {
        return ledger.view().execution(ledger.run(key).id()).orElseThrow();
    }

    private Command.Publish publication(String key, String series) {
        Execution execution = execution(key);
        var drawn = new TreeMap<>(Map.of(series, 2L));
        return new Command.Publish(
                ledger.run(key).id(), 1, execution.number(), execution.series(), drawn, List.of(), "{}");
    }

    private Reply draw(String key, String series) {
        return ledger.apply(publication(key, series));
    }

    private void publish(String key, String series) {
        assertThat(draw(key, series)).isInstanceOf(Reply.Changed.class);
        markPublished(key);
    }

    private void markPublished(String key) {
        ledger.apply(new Command.MarkPublished(ledger.run(key).id(), null));
    }
}
