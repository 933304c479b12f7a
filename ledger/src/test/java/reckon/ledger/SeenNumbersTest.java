package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reckon.plan.Provenance;
import reckon.plan.Reading;
import reckon.plan.WarehouseMark;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

class SeenNumbersTest {
    private final Scripted ledger = new Scripted("one");

    @BeforeEach
    void commitMondayWithThreeInvoices() {
        admit("monday", Map.of());
        ledger.apply(new Command.Publish(
                ledger.run("monday").id(), 1, 0, new TreeMap<>(), new TreeMap<>(Map.of("INV", 3L)), List.of(), "{}"));
    }

    private void admit(String key, Map<String, Long> lastSeen) {
        ledger.apply(
                ledger.admission(key, key, true, Scripted.writes("invoices")).on(Terms.NORMAL.after(lastSeen)));
    }

    @Test
    void aQueuedRunIsRefusedWhenAVoidRunReturnsNumbersThatItsCallerHasSeen() {
        admit("tuesday", Map.of("INV", 3L));
        ledger.apply(new Command.MarkVoid(ledger.run("monday").id(), new WarehouseMark("w", 1, 2), false));

        assertThat(ledger.run("tuesday").result().refused()).isTrue();
        assertThat(ledger.run("tuesday").result().error()).contains("reckon series advance INV 3");

        ledger.apply(new Command.AdvanceSeries("INV", 3));
        admit("tuesday", Map.of("INV", 3L));
        assertThat(ledger.view()
                        .execution(ledger.run("tuesday").id())
                        .orElseThrow()
                        .series())
                .containsEntry("INV", 3L);
    }

    @Test
    void numbersThatWereSeenJustBeforeTheLedgerNotedThemRefuseNothing() {
        admit("tuesday", Map.of("INV", 3L));
        ledger.apply(new Command.MarkPublished(ledger.run("monday").id(), null));

        assertThat(ledger.run("tuesday").state()).isEqualTo(Run.State.RUNNING);
    }

    @Test
    void aCommitThatIsDiscardedWithItsWarehouseKeepsItsNumbers() {
        ledger.apply(new Command.Discard(ledger.run("monday").id(), true));

        assertThat(ledger.view().series()).containsEntry("INV", 3L);
        assertThat(ledger.run("monday").result().error()).contains("INV 1 to 3");
    }

    @Test
    void aCommitThatNeverReachedASoundWarehouseReturnsThem() {
        ledger.apply(new Command.Discard(ledger.run("monday").id(), false));

        assertThat(ledger.view().committedSeries()).isEmpty();
    }

    @Test
    void aRunThatHasSeenADiscardedTurnIsOutdatedByTheCorrectionThatGetsIt() {
        Scripted other = new Scripted("id");
        other.publish("night-1", indexed(Scripted.writes("bills")));
        for (String key : List.of("x", "y")) {
            other.admit(key, indexed(Scripted.writes(key)));
            other.commit(key);
        }
        String path = "night-*/bills/*.parquet";
        RunProfile total = indexed(Scripted.writes("total", path));
        other.admit("month", total.with(Provenance.of(List.of(Reading.ofAll(path, List.of("total"))))));
        List.of("y", "x")
                .forEach(key -> other.apply(new Command.Discard(other.run(key).id(), false)));
        other.publish("month");
        other.publish("night-1-b", indexed(Scripted.replaces("night-1", "bills")));

        assertThat(other.view().published().stale().of(other.run("month"))).containsExactly("total");
    }

    /** Only such a run has a turn. */
    private static RunProfile indexed(RunProfile plain) {
        return new RunProfile(true, plain.tables(), plain.reads(), plain.replaces(), null, IndexUse.NONE)
                .with(Provenance.of(List.of()));
    }
}
