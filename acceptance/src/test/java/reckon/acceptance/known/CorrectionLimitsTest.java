package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

/** Corrections across an upgrade or a retirement. */
class CorrectionLimitsTest {
    private final LedgerState ledger = new LedgerState();
    private final List<Receipt> receipts = new ArrayList<>();
    private long entries;

    CorrectionLimitsTest() {
        apply(new Command.Identify("id"));
    }

    /** Up to release 0.15.0, no run has a provenance. */
    @Test
    void aCorrectionThatAnEarlierReleaseLeftCommittedMakesItsReadersStale() {
        publish("day", profile("bills", null), Map.of());
        publish("month", profile("total", null, "day*/bills/*.parquet"), Map.of());
        publish("day-b", profile("bills", "day"), Map.of());

        assertThat(ledger.view().published().stale().of(run("month"))).containsExactly("total");

        LedgerState rebuilt = new LedgerState();
        rebuilt.apply(1, 1, new Command.Identify("other"));
        rebuilt.apply(2, 1, new Command.CatchUp(receipts));
        List<String> stale = rebuilt.view()
                .published()
                .stale()
                .of(rebuilt.view().run("month").orElseThrow());
        ExpectedToFail.because(
                "its manifest looks like those of the old corrections that operators have followed up by hand",
                () -> assertThat(stale).containsExactly("total"));
    }

    @Test
    void aRetiredNightWithInvoicesIsNotReplacedUnasked() {
        publish("night", profile("bills", null), Map.of("INV", 1L));
        apply(new Command.Retire("night", true));

        assertThat(admit("night-b", profile("bills", "night"), true).toString()).contains("is retired", "--again");
        var again = new IndexUse(List.of(), List.of(), List.of(), List.of(), new Waivers(false, true));
        publish("night-b", new RunProfile(true, List.of("bills"), List.of(), "night", null, again), Map.of("INV", 1L));
    }

    @Test
    void aRetiredNightWithoutNumbersIsReplaced() {
        publish("night", profile("report", null), Map.of());
        apply(new Command.Retire("night", true));

        publish("night-b", profile("report", "night"), Map.of());
    }

    private static RunProfile profile(String table, String replaces, String... reads) {
        return new RunProfile(true, List.of(table), List.of(reads), replaces, null, IndexUse.NONE);
    }

    private Reply admit(String key, RunProfile profile, boolean numbers) {
        List<String> seen = ledger.view().published().seenBy(profile);
        return apply(new Command.Admit(key, key, numbers, entries, 0, new byte[0], profile, seen));
    }

    private void publish(String key, RunProfile profile, Map<String, Long> drawn) {
        admit(key, profile, !drawn.isEmpty());
        String id = run(key).id();
        var execution = ledger.view().execution(id).orElseThrow();
        apply(new Command.Publish(
                id, 1, execution.number(), execution.series(), new TreeMap<>(drawn), List.of(), "{}"));
        receipts.add(ledger.view().unpublished().getFirst().receipt());
        apply(new Command.MarkPublished(id, null));
        assertThat(run(key).state()).isEqualTo(Run.State.PUBLISHED);
    }

    private Run run(String key) {
        return ledger.view().run(key).orElseThrow();
    }

    private Reply apply(Command command) {
        return ledger.apply(++entries, 1, command);
    }
}
