package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

/** Corrections that the ledger takes, although it should guard more. */
class CorrectionLimitsTest {
    private final LedgerState ledger = new LedgerState();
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

        List<String> stale = ledger.view().published().stale().of(run("month"));
        ExpectedToFail.because(
                "it looks like the old corrections that operators have followed up by hand",
                () -> assertThat(stale).containsExactly("total"));
    }

    @Test
    void aRetiredNightWithInvoicesIsNotReplacedUnasked() {
        publish("night", profile("bills", null), Map.of("INV", 1L));
        apply(new Command.Retire("night", true));

        Reply reply = admit("night-b", profile("bills", "night"), true);
        ExpectedToFail.because(
                "nothing asks whether its invoices can still be credited",
                () -> assertThat(reply).isInstanceOf(Reply.Refused.class));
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
