package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.ledger.Reply.Verdict.ACCEPTED;
import static reckon.ledger.Reply.Verdict.CONFLICT;
import static reckon.ledger.Reply.Verdict.STALE;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Run.State;
import reckon.plan.RunFate;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.plan.published.Receipt.Numbers;

class LedgerStateTest {
    private static final List<OutputFile> FILES = List.of(new OutputFile("invoices", "/staged/a.parquet", 3, 100));

    private LedgerState ledger;
    private LedgerView view;
    private long index;
    private long term = 1;

    @BeforeEach
    void identify() {
        startLedger("first");
    }

    @Test
    void nightTakesOneRoundAndThreeEntries() {
        Run run = admit("night", "a");
        assertThat(run.state()).isEqualTo(State.RUNNING);
        Run committed = publish(run, 41);
        assertThat(List.of(committed.state(), committed.rounds(), committed.logEntries()))
                .containsExactly(State.COMMITTED, 1, 3);
        assertThat(committed.result().drawn()).isEqualTo(Map.of("INV", new Numbers(1, 41, true)));
        assertThat(view.unpublished()).extracting(Publication::files).containsExactly(FILES);
        assertThat(view.undecided()).isEmpty();

        apply(new Command.MarkPublished(run.id(), null));
        assertThat(view.execution(run.id())).isEmpty();
        assertThat(view.run("night")).contains(committed.in(State.PUBLISHED, committed.result()));
        assertThat(view.unpublished()).isEmpty();
    }

    @Test
    void repeatedKeyAttachesAndOtherWorkUnderItIsRefused() {
        Run run = admit("night", "a");
        assertThat(apply(admission("night", "a", true))).isEqualTo(new Reply.Admitted(run, true));
        assertRefused(admission("night", "b", true), Reason.KEY_TAKEN);
        Run committed = publish(run, 1);
        assertThat(apply(admission("night", "a", true))).isEqualTo(new Reply.Admitted(committed, true));
        assertRefused(admission("night", "b", true), Reason.KEY_TAKEN);
    }

    @Test
    void failedKeyRunsAgainAsANewRunThatTheOldOneCannotPublish() {
        Run failed = admit("night", "a");
        apply(new Command.Fail(failed.id(), term, "bad row", "{}"));
        assertRefused(publication(failed, 0, 5), Reason.WRONG_STATE);
        Run again = admit("night", "mended");
        assertThat(again.id()).isNotEqualTo(failed.id()).matches("[0-9a-z-]+");
        assertRefused(publication(failed, 0, 5), Reason.NO_SUCH_RUN);
        assertThat(view.series()).isEmpty();
        assertThat(view.runs()).containsExactly(again);
    }

    @Test
    void numberingRunsTakeTurnsAndLeaveNoGap() {
        Run first = admit("first", "a");
        Run dies = admit("dies", "b");
        Run last = admit("last", "c");
        apply(admission("report", "d", false));
        assertThat(view.runs())
                .extracting(Run::state)
                .containsExactly(State.RUNNING, State.QUEUED, State.QUEUED, State.RUNNING);
        assertRefused(publication(last, 0, 500), Reason.WRONG_STATE);

        publish(first, 1_000);
        assertThat(view.series()).isEmpty();
        assertThat(view.run("dies").orElseThrow().state()).isEqualTo(State.QUEUED);
        apply(new Command.MarkPublished(first.id(), null));
        assertThat(view.execution(dies.id()).orElseThrow().series()).isEqualTo(Map.of("INV", 1_000L));
        assertThat(view.run("last").orElseThrow().state()).isEqualTo(State.QUEUED);
        apply(new Command.Fail(dies.id(), term, "died after numbering", ""));
        assertThat(publish(last, 500).result().drawn()).isEqualTo(Map.of("INV", new Numbers(1_001, 1_500, false)));
        assertThat(view.unpublished()).extracting(it -> it.receipt().key()).containsExactly("last");
    }

    @Test
    void publicationIsFencedByTermExecutionAndSeriesAndCountsOnce() {
        apply(new Command.StartSeries("INV", 10));
        Run run = admit("night", "a");
        Command oldLeaders = publication(run, 10, 5);
        term++;
        assertRefused(oldLeaders, Reason.STALE_TERM);
        assertRefused(new Command.Fail(run.id(), term - 1, "late", ""), Reason.STALE_TERM);
        assertRefused(publication(run, 9, 5), Reason.SERIES_MOVED);
        assertRefused(publication(run, 10, Long.MAX_VALUE), Reason.INVALID);

        publish(run, 5);
        assertThat(apply(oldLeaders)).isInstanceOf(Reply.Changed.class);
        assertThat(apply(publication(run, 15, 7))).isInstanceOf(Reply.Changed.class);
        assertThat(view.committedSeries()).isEqualTo(Map.of("INV", 15L));
        assertThat(view.unpublished()).hasSize(1);
    }

    @Test
    void committedRunNeverFails() {
        Run run = publish(admit("night", "a"), 1);
        assertRefused(new Command.Cancel("night"), Reason.ALREADY_COMMITTED);
        assertRefused(new Command.Fail(run.id(), term, "too late", ""), Reason.ALREADY_COMMITTED);
        assertThat(view.fateOf(run.id())).isEqualTo(RunFate.OPEN);
        assertRefused(new Command.Cancel("other"), Reason.NO_SUCH_RUN);
    }

    @Test
    void eachItemOfARoundHasItsOwnVerdict() {
        Run run = admit("night", "a");
        Item cuts = item("cuts", 1, "attempt 1");
        assertThat(agree(run, 0, List.of("attempt 2"), cuts, item("total", 2, "attempt 2"), item("share", 3, "total")))
                .containsExactly(ACCEPTED, STALE, STALE);
        assertThat(agree(run, 0, List.of("attempt 1"), cuts, item("cuts", 9), item("total", 2, "attempt 2")))
                .containsExactly(ACCEPTED, CONFLICT, STALE);
        assertThat(agree(run, 0, List.of(), item("total", 4, "attempt 3"), new Item("cuts", 1, new byte[1], List.of())))
                .containsExactly(ACCEPTED, CONFLICT);
        assertThat(view.execution(run.id()).orElseThrow().agreed().values())
                .extracting(Item::digest)
                .containsExactly(1L, 4L);
    }

    @Test
    void restartForgetsChoicesAndFencesTheOldExecution() {
        Run run = admit("night", "a");
        agree(run, 0, List.of(), item("uuids", 1));
        apply(new Command.Restart(run.id(), term, 0));
        assertThat(agree(run, 1, List.of(), item("uuids", 2))).containsExactly(ACCEPTED);

        apply(new Command.Restart(run.id(), term, 0));
        assertThat(agree(run, 1, List.of(), item("uuids", 3))).containsExactly(CONFLICT);
        assertRefused(publication(run, 0, 1), Reason.STALE_EXECUTION);
    }

    @Test
    void seriesStartsOnceAndNotWhileARunIsNumbering() {
        Run run = admit("night", "a");
        assertRefused(new Command.StartSeries("OLD", 7), Reason.SERIES_BUSY);
        publish(run, 1);
        assertRefused(new Command.StartSeries("INV", 7), Reason.SERIES_BUSY);
        assertRefused(new Command.AdvanceSeries("INV", 7), Reason.SERIES_BUSY);
        apply(new Command.MarkPublished(run.id(), null));
        assertRefused(new Command.StartSeries("INV", 7), Reason.SERIES_EXISTS);
        assertRefused(new Command.StartSeries("OLD", -1), Reason.INVALID);
        assertRefused(new Command.StartSeries("ä".repeat(101), 7), Reason.INVALID);
        assertRefused(new Command.AdvanceSeries("A".repeat(201), 7), Reason.INVALID);
        apply(new Command.StartSeries("OLD", 7));
        assertThat(apply(new Command.StartSeries("OLD", 7))).isEqualTo(new Reply.Done());
        assertRefused(new Command.StartSeries("OLD", 8), Reason.SERIES_EXISTS);
        assertThat(view.series()).isEqualTo(Map.of("INV", 1L, "OLD", 7L));
    }

    @Test
    void anotherLedgerCatchesUpFromTheLastReceiptsAlone() {
        apply(new Command.StartSeries("OLD", 7));
        apply(new Command.MarkPublished(publish(admit("removed since", "a"), 10).id(), null));
        Run kept = publish(admit("night", "b"), 5);
        List<Receipt> receipts = List.of(view.unpublished().getLast().receipt());
        assertThat(view.unknownOf(receipts)).isEmpty();

        startLedger("second");
        admit("unaware", "b");
        assertThat(view.unknownOf(receipts)).isEqualTo(receipts);
        assertThat(view.fateOf(kept.id())).isEqualTo(RunFate.OPEN);
        apply(new Command.CatchUp(receipts));

        assertThat(view.unknownOf(receipts)).isEmpty();
        assertThat(view.series()).isEqualTo(Map.of("INV", 15L, "OLD", 7L));
        assertThat(view.runs()).extracting(Run::state).containsExactly(State.FAILED, State.PUBLISHED);
        assertThat(admit("night", "b").result()).isEqualTo(kept.result());
    }

    @Test
    void staleViewNeverCallsALaterRunFailed() {
        LedgerView stale = new Book(ledger.stored());
        Run replaced = admit("night", "a");
        apply(new Command.Cancel("night"));
        Run live = admit("night", "a");
        assertThat(List.of(view.fateOf(replaced.id()), view.fateOf(live.id()), stale.fateOf(live.id())))
                .containsExactly(RunFate.FAILED, RunFate.OPEN, RunFate.OPEN);
    }

    @Test
    void queueIsBounded() {
        for (int i = 0; i < LedgerState.MAX_UNDECIDED_RUNS; i++) {
            admit("key" + i, "digest" + i);
        }
        assertRefused(admission("one more", "a", true), Reason.TOO_MANY_RUNS);
    }

    private void startLedger(String id) {
        ledger = new LedgerState();
        view = ledger.view();
        apply(new Command.Identify(id));
    }

    private Reply apply(Command command) {
        return ledger.apply(++index, term, command);
    }

    private void assertRefused(Command command, Reason reason) {
        assertThat(apply(command))
                .isInstanceOfSatisfying(
                        Reply.Refused.class, it -> assertThat(it.reason()).isEqualTo(reason));
    }

    private static Command admission(String key, String digest, boolean drawsNumbers) {
        return new Command.Admit(key, digest, drawsNumbers, 1_000, 0, new byte[] {1});
    }

    private Run admit(String key, String digest) {
        return ((Reply.Admitted) apply(admission(key, digest, true))).run();
    }

    private Command publication(Run run, long seen, long count) {
        return new Command.Publish(
                run.id(),
                term,
                0,
                new TreeMap<>(Map.of("INV", seen)),
                new TreeMap<>(Map.of("INV", count)),
                FILES,
                "{}");
    }

    private Run publish(Run run, long count) {
        long seen = view.execution(run.id()).orElseThrow().series().getOrDefault("INV", 0L);
        return ((Reply.Changed) apply(publication(run, seen, count))).run();
    }

    private static Item item(String name, long digest, String... restsOn) {
        return new Item(name, digest, new byte[0], List.of(restsOn));
    }

    private List<Reply.Verdict> agree(Run run, int execution, List<String> lost, Item... items) {
        return ((Reply.Verdicts) apply(new Command.Agree(run.id(), term, execution, List.of(items), lost))).verdicts();
    }
}
