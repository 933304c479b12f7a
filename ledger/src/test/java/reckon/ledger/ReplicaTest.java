package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.published.Receipt;

class ReplicaTest {
    private static final Path FORMAT_1 = Path.of("src/test/resources/format-1");
    private static final Path FORMAT_2 = Path.of("src/test/resources/format-2");
    private static final Path FORMAT_3 = Path.of("src/test/resources/format-3");
    private static final Path FORMAT_4 = Path.of("src/test/resources/format-4");

    /** Every kind of command of format 1. The entry at position i has index i, which gives the runs their ids. */
    private static List<Command> history() {
        TreeMap<String, Long> ten = new TreeMap<>(Map.of("INV", 10L));
        TreeMap<String, Receipt.Numbers> drawn = new TreeMap<>(Map.of("OLD", new Receipt.Numbers(1, 2, true)));
        List<OutputFile> files = List.of(new OutputFile("invoices", "/staged/a.parquet", 10, 100));
        Item item = new Item("uuids", 7, new byte[] {4}, List.of("attempt"));
        return List.of(
                new Command.Identify("id"),
                new Command.CatchUp(
                        List.of(new Receipt("x", 9, "x-1-0", "old", "o", true, 0, drawn, ten, "{}", null, null))),
                new Command.StartSeries("CRN", 3),
                new Command.Admit("published", "a", true, 1, 0, new byte[] {1}),
                new Command.Admit("committed", "b", true, 1, 0, new byte[] {2}),
                new Command.Admit("running", "c", true, 1, 99, new byte[] {3}),
                new Command.Admit("queued", "d", true, 1, 0, new byte[] {4}),
                new Command.Admit("failed", "e", false, 1, 0, new byte[0]),
                new Command.Admit("cancelled", "f", false, 1, 0, new byte[0]),
                new Command.Publish("id-3-1", 1, 0, ten, ten, files, "{\"tasks\":1}"),
                new Command.MarkPublished("id-3-1", null),
                new Command.Publish("id-4-1", 1, 0, new TreeMap<>(Map.of("INV", 20L)), ten, files, "{}"),
                new Command.MarkPublished("id-4-1", null),
                new Command.Restart("id-5-1", 1, 0),
                new Command.Agree("id-5-1", 1, 1, List.of(item), List.of("lost")),
                new Command.Fail("id-7-1", 1, "bad row", "{}"),
                new Command.Cancel("cancelled"),
                new Command.NoOp());
    }

    @Test
    void snapshotAfterAnyEntryChangesNothing() {
        Log restored = new Log();
        for (Command command : history()) {
            assertThat(restored.submit(command)).isNotInstanceOf(Reply.Refused.class);
            restored.replica = new Replica(restored.replica.snapshot());
        }
        assertThat(restored.replica.snapshot())
                .isEqualTo(Log.of(restored.entries).replica.snapshot());
    }

    @Test
    void snapshotOfALongHistoryHasWhatChangedInItsOldRuns() {
        Log log = logOf(List.of(new Command.Identify("id")));
        for (int i = 0; i < 150; i++) {
            log.submit(new Command.Admit("night-" + i, "a", false, 1, 0, new byte[] {1}));
        }
        log.replica = new Replica(log.replica.snapshot());
        log.submit(new Command.Cancel("night-70"));
        assertSameContents(new Log(new Replica(log.replica.snapshot())), log);
        log.submit(new Command.Admit("night-70", "b", false, 2, 0, new byte[] {2}));
        assertSameContents(new Log(new Replica(log.replica.snapshot())), log);
    }

    @Test
    void decisionCountsOnlyInItsTermAndOnTheBookThatWasJudged() {
        Log log = logOf(List.of(new Command.Identify("id")));
        Proposal first = log.decide(new Command.StartSeries("INV", 1));
        Proposal rival = log.decide(new Command.StartSeries("INV", 7));
        assertThat(log.append(first.entries(1).getFirst()).orElseThrow().counts())
                .isTrue();
        assertThat(log.append(rival.entries(2).getFirst()).orElseThrow().counts())
                .isFalse();

        Proposal late = log.decide(new Command.StartSeries("CRN", 1));
        log.term++;
        assertThat(log.append(late.entries(3).getFirst()).orElseThrow().counts())
                .isFalse();
        assertThat(log.view().series()).isEqualTo(Map.of("INV", 1L));
    }

    /** The stored files must never be changed: every release has to read what this one wrote. */
    @Test
    void readsEntriesAndASnapshotOfFormat1() throws IOException {
        for (Log stored : List.of(
                Log.of(storedEntries(FORMAT_1)).upgraded(),
                storedSnapshot(FORMAT_1).upgraded())) {
            Log today = logOf(history());
            Log atCommit = logOf(history().subList(0, history().indexOf(new Command.MarkPublished("id-4-1", null))));
            assertThat(stored.view().unpublished()).isEqualTo(atCommit.view().unpublished());
            assertThat(stored.view().series()).isEqualTo(Map.of("INV", 30L, "CRN", 3L));
            assertThat(stored.view().runs())
                    .extracting(run -> run.key() + " " + run.state())
                    .containsExactly(
                            "old PUBLISHED",
                            "published PUBLISHED",
                            "committed COMMITTED",
                            "running RUNNING",
                            "queued QUEUED",
                            "failed FAILED",
                            "cancelled FAILED");

            // Format 1 dropped a run's plan at its commit, and today's does once the run is visible.
            stored.submit(new Command.MarkPublished("id-4-1", null));
            // Earlier releases told every failure at once.
            today.view().unconfirmedFailures().forEach(id -> today.submit(new Command.ConfirmFailure(id)));
            assertSameContents(stored, today);
        }
    }

    /** The entries hold every command that format 2 added or changed. */
    @Test
    void readsEntriesAndASnapshotOfFormat2() throws IOException {
        Log fromSnapshot = storedSnapshot(FORMAT_2).upgraded();
        assertSameContents(Log.of(storedEntries(FORMAT_2)).upgraded(), fromSnapshot);

        LedgerView view = fromSnapshot.view();
        assertThat(view.runs())
                .extracting(run -> run.key() + " " + run.state() + " " + run.retention())
                .containsExactly(
                        "retired PUBLISHED RETIRED",
                        "night PUBLISHED RETIRING",
                        "fix PUBLISHED KEPT",
                        "void VOID VOID",
                        "refused FAILED KEPT",
                        "remade COMMITTED KEPT",
                        "waiting QUEUED KEPT");
        Run fix = view.run("fix").orElseThrow();
        assertThat(view.published().replacementOf("night")).contains("fix");
        assertThat(fix.profile().night().input()).startsWith("input-");
        assertThat(view.execution(view.run("waiting").orElseThrow().id())
                        .orElseThrow()
                        .seen())
                .containsExactly(fix.id());
        assertThat(view.unpublished().getFirst().files().getFirst().tailChecksum())
                .isEqualTo(7);
        assertThat(view.refusals()).containsExactly(new Refusal("refused", 1, "no input"));
        assertThat(view.series()).isEqualTo(Map.of("INV", 6L, "OLD", 5L));
    }

    /** The entries hold every kind of change, and begin with the baseline of the sample of format 2. */
    @Test
    void readsEntriesAndASnapshotOfFormat3() throws IOException {
        Log fromSnapshot = storedSnapshot(FORMAT_3);
        assertSameContents(Log.of(storedEntries(FORMAT_3)), fromSnapshot);

        LedgerView view = fromSnapshot.view();
        assertThat(view.runs())
                .extracting(run -> run.key() + " " + run.state() + " " + run.retention())
                .containsExactly(
                        "retired PUBLISHED RETIRED",
                        "night PUBLISHED RETIRING",
                        "fix PUBLISHED KEPT",
                        "void VOID VOID",
                        "remade COMMITTED KEPT",
                        "waiting FAILED KEPT",
                        "refused FAILED KEPT",
                        "tonight COMMITTED KEPT");
        Run tonight = view.run("tonight").orElseThrow();
        assertThat(view.ledgerId()).isEqualTo("new");
        assertThat(view.warehouse()).contains(new WarehouseMark("w", 9, 20));
        assertThat(view.series()).isEqualTo(Map.of("INV", 8L, "OLD", 5L, "CRN", 4L));
        assertThat(view.remaking()).contains(tonight);
        assertThat(view.execution(tonight.id()).orElseThrow().agreed()).containsOnlyKeys("uuids");
        assertThat(view.answerTo("first", "tonight")).contains(new Reply.Admitted(tonight, false));
        assertThat(view.answerTo("planned", "waiting")).contains(new Reply.Refused(Reply.Reason.ENDED, "Cancelled"));
        assertThat(view.refusals()).endsWith(new Refusal("refused", 2, "still no input"));
    }

    /** The entries hold claims of both kinds, and every kind of amendment. */
    @Test
    void readsEntriesAndASnapshotOfFormat4() throws IOException {
        Log fromSnapshot = storedSnapshot(FORMAT_4);
        assertSameContents(Log.of(storedEntries(FORMAT_4)), fromSnapshot);
        Indexes indexes = fromSnapshot.view().published().indexes();
        assertThat(indexes.entriesOf("days"))
                .extracting(entry -> entry.run().key() + " " + entry.origin())
                .containsExactly(
                        "adopted ADOPTED", "skipped SKIPPED", "forgotten FORGOTTEN", "night DECLARED", "fix DECLARED");
        assertThat(indexes.history("days", null, null).standing())
                .extracting(held -> held.run() + " " + held.claims().constantKeys())
                .containsExactly("adopted [[2027-01-01]]", "fix [[2027-01-04]]");
        assertThat(indexes.history("ids", null, "fix").replaced().claims().folder())
                .isEqualTo("ids/id=4593889088484036785");
        assertThat(indexes.skipsOf(
                        fromSnapshot.view().run("adopted").orElseThrow(),
                        new Amendment.Scope(null, List.of(), List.of(), List.of(), List.of("ids"))))
                .doesNotContain(new Amendment.Exempted(List.of("days"), "ids"));
    }

    private static List<byte[]> storedEntries(Path format) throws IOException {
        return Files.readAllLines(format.resolve("entries.hex")).stream()
                .map(HexFormat.of()::parseHex)
                .toList();
    }

    private static Log storedSnapshot(Path format) throws IOException {
        return new Log(new Replica(Files.readAllBytes(format.resolve("snapshot"))));
    }

    private static void assertSameContents(Log one, Log other) {
        assertThat(((Book) one.view()).stored())
                .usingRecursiveComparison()
                .ignoringFields("appliedIndex")
                .isEqualTo(((Book) other.view()).stored());
    }

    @Test
    void largeCommandTakesEffectWithItsLastPartAndIsDroppedWhenTheRunEnds() {
        byte[] plan = new byte[5 * Replica.PART_BYTES / 2];
        new Random(1).nextBytes(plan);
        List<byte[]> parts = new Log()
                .decide(new Command.Admit("night", "a", true, 0, 0, plan))
                .entries(1);
        Log log = new Log(
                new Replica(Log.of(List.of(parts.get(2), parts.get(0))).replica.snapshot()));
        assertThat(log.view().runs()).isEmpty();

        log.append(parts.get(1));
        Run run = log.view().run("night").orElseThrow();
        assertThat(run.logEntries()).isEqualTo(3);
        assertThat(log.view().execution(run.id()).orElseThrow().plan()).isEqualTo(plan);

        log.append(parts.get(0));
        log.term++;
        log.submit(new Command.Cancel("night"));
        assertThat(log.replica.snapshot()).hasSizeLessThan(1_000);
    }

    @Test
    void errorThatIsCutInsideACharacterAndAVeryLongNameAreStored() {
        String error = "x" + "👍".repeat(4_000);
        String series = "Kiel".repeat(20_000);
        Log log = logOf(List.of(
                new Command.Refuse(new Refusal("night", 1, error)),
                new Command.Bind(new WarehouseMark("w", 1, 1), new TreeMap<>(Map.of(series, 1L)))));
        LedgerView restored = new Replica(log.replica.snapshot()).view();
        assertThat(restored.run("night").orElseThrow().result().error())
                .startsWith("x👍")
                .hasSize(4_003);
        assertThat(restored.series()).containsOnlyKeys(series);
    }

    @Test
    void laterFormatAndDamageAreRefused() {
        byte[] snapshot = logOf(history()).replica.snapshot();
        snapshot[snapshot.length / 2] ^= 1;
        assertThatThrownBy(() -> new Replica(snapshot)).hasMessageContaining("is damaged");
        assertThatThrownBy(() -> new Replica(new byte[] {11})).hasMessageContaining("has format 11");
        assertThatThrownBy(() -> Log.of(List.of(new byte[] {11}))).hasMessageContaining("Log entry 0 has format 11");
    }

    private static Log logOf(List<Command> commands) {
        Log log = new Log();
        commands.forEach(log::submit);
        return log;
    }
}
