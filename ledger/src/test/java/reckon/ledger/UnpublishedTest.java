package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.ledger.Scripted.replaces;
import static reckon.ledger.Scripted.writes;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Retention;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.published.Receipt;

class UnpublishedTest {
    private final Scripted ledger = new Scripted("id");
    private String id;

    @BeforeEach
    void commit() {
        ledger.apply(new Command.Bind(mark(1, 1), new TreeMap<>(Map.of("INV", 40L))));
        ledger.apply(ledger.admission("monday", "night", true, writes("bills")));
        id = ledger.run("monday").id();
        ledger.apply(publish(0, 2, "lost"));
    }

    @Test
    void remakeStartsFromTheSameNumbersAndReplacesOnlyTheFiles() {
        Receipt receipt = ledger.view().unpublished().getFirst().receipt();
        ledger.apply(new Command.MakeAgain(id, 1, 0));
        assertThat(ledger.view().execution(id).orElseThrow().series()).containsEntry("INV", 40L);
        ledger.assertRefused(new Command.Cancel("monday"), "already committed");
        ledger.apply(publish(0, 2, "repeated"));
        assertThat(files()).containsExactly("lost");

        ledger.apply(publish(1, 2, "remade"));
        assertThat(files()).containsExactly("remade");
        assertThat(ledger.view().unpublished().getFirst().receipt()).isEqualTo(receipt);
        assertThat(ledger.view().remaking()).isEmpty();
        assertThat(ledger.view().committedSeries()).containsEntry("INV", 42L);
    }

    @Test
    void remakeThatFailsOrDrawsOtherNumbersLeavesTheRunCommitted() {
        ledger.apply(new Command.MakeAgain(id, 1, 0));
        ledger.apply(publish(1, 3, "more"));
        assertThat(ledger.view().remake(id).orElseThrow().error()).contains("INV=3", "INV=2");

        ledger.apply(new Command.MakeAgain(id, 1, 1));
        ledger.apply(new Command.Fail(id, 1, "no input", ""));
        assertThat(ledger.view().remake(id)).contains(new Remake("no input"));
        assertThat(ledger.run("monday").state()).isEqualTo(Run.State.COMMITTED);
        assertThat(files()).containsExactly("lost");
    }

    @Test
    void itIsRetiredOnlyOnceItIsPublished() {
        ledger.assertRefused(new Command.Retire("monday", true), "not published yet", "reckon void monday");
        assertThat(ledger.run("monday").retention()).isEqualTo(Retention.KEPT);

        ledger.apply(new Command.MarkPublished(id, null));
        ledger.apply(new Command.Retire("monday", true));
        assertThat(ledger.run("monday").retention()).isEqualTo(Retention.RETIRING);
    }

    @Test
    void voidRunKeepsItsKeyButNeitherItsNumbersNorItsNightAlsoInARebuiltLedger() {
        Receipt receipt = ledger.view().unpublished().getFirst().receipt();
        ledger.apply(new Command.MarkVoid(id, mark(1, 2), false));
        Scripted rebuilt = new Scripted("rebuilt");
        rebuilt.apply(new Command.Bind(mark(2, 3), new TreeMap<>(Map.of("INV", 40L))));
        rebuilt.apply(new Command.CatchUp(List.of(receipt.withoutNumbers())));

        for (Scripted one : List.of(ledger, rebuilt)) {
            one.apply(new Command.Cancel("monday"));
            one.apply(new Command.MarkPublished(id, null));
            assertThat(one.run("monday").state()).isEqualTo(Run.State.VOID);
            assertThat(one.view().unpublished()).isEmpty();
            assertThat(one.view().published().all()).isEmpty();
            assertThat(one.view().series()).containsEntry("INV", 40L);
            assertThat(one.view().unknownOf(List.of(receipt, receipt.with(Retention.VOID))))
                    .isEmpty();
            one.assertRefused(one.admission("monday", "night", true, writes("bills")), "is void");
            assertThat(one.apply(one.admission("again", "night", true, writes("bills"))))
                    .isInstanceOf(Reply.Admitted.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voidRunStaysALinkBetweenWhatItReplacedAndWhatReplacesIt(boolean isRebuilt) {
        Scripted own = new Scripted("id");
        own.publish("night-1", writes("bills"));
        own.admit("lost", replaces("night-1", "bills"));
        own.commit("lost");
        own.assertRefused(new Command.Retire("night-1", false), "'lost' is not visible yet");
        own.receipts.add(own.view().unpublished().getFirst().receipt().with(Retention.VOID));
        own.publish("fix", replaces("lost", "bills"));
        own.apply(new Command.MarkVoid(own.run("lost").id(), mark(1, 2), false));
        Scripted one = isRebuilt ? new Scripted("rebuilt") : own;
        one.apply(new Command.CatchUp(own.receipts));

        assertThat(one.shown("*/bills/*.parquet")).containsExactly("fix");
        assertThat(one.shown("night-*/bills/*.parquet")).containsExactly("fix");
        assertThat(one.shown("los*/bills/*.parquet")).containsExactly("fix");
        assertThat(one.view().published().replacementOf("night-1")).contains("fix");
        one.assertRefused(one.admission("more", "more", false, replaces("night-1", "bills")), "--replaces 'fix'");
        one.assertRefused(one.admission("more", "more", false, replaces("lost", "bills")), "--replaces 'fix'");
    }

    @Test
    void replacementOfAVoidRunIsSentToWhatThatWasToReplace() {
        Scripted own = new Scripted("id");
        own.publish("night-1", writes("bills"));
        own.admit("lost", replaces("night-1", "bills"));
        own.commit("lost");
        own.apply(new Command.MarkVoid(own.run("lost").id(), mark(1, 2), false));
        assertThat(own.shown("*/bills/*.parquet")).containsExactly("night-1");
        own.assertRefused(own.admission("fix", "fix", false, replaces("lost", "bills")), "--replaces 'night-1'");
        own.publish("fix", replaces("night-1", "bills"));
    }

    @Test
    void lateNotesNeverTakeTheLedgerBackInItsWarehouse() {
        ledger.apply(new Command.MarkPublished(id, mark(1, 5)));
        ledger.apply(new Command.MarkPublished(id, mark(1, 4)));
        assertThat(ledger.view().warehouse()).contains(mark(1, 5));

        ledger.apply(new Command.Bind(mark(2, 3), new TreeMap<>()));
        ledger.apply(new Command.MarkPublished(id, mark(1, 6)));
        ledger.apply(new Command.Bind(mark(1, 1), new TreeMap<>()));
        assertThat(ledger.view().warehouse()).contains(mark(2, 3));
    }

    private Command publish(int execution, long count, String file) {
        return new Command.Publish(
                id,
                1,
                execution,
                new TreeMap<>(Map.of("INV", 40L)),
                new TreeMap<>(Map.of("INV", count)),
                List.of(new OutputFile("bills", file, count, 1)),
                "{}");
    }

    private List<String> files() {
        return ledger.view().unpublished().getFirst().files().stream()
                .map(OutputFile::location)
                .toList();
    }

    private static WarehouseMark mark(long epoch, long entry) {
        return new WarehouseMark("warehouse", epoch, entry);
    }
}
