package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.Run;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;
import reckon.schedule.direct.Inquest;

/** Where the ledger makes a run wait, or judges its end, otherwise than one would wish. */
class LedgerLimitsTest {
    private static final RunProfile WRITER = new RunProfile(true, List.of("bills"), List.of(), null);

    private final LedgerState ledger = new LedgerState();
    private long entries;

    LedgerLimitsTest() {
        apply(new Command.Identify("id"));
    }

    @Test
    void aReaderWithoutAPlanHoldsUpNoUnrelatedRun() {
        admit("night", WRITER, List.of());
        var reader = new RunProfile(false, List.of(), List.of("night/bills/*.parquet", "*/*/*.parquet"), null);
        admit("report", reader, List.of(""));
        assertThat(run("report").isUnplanned()).isTrue();

        admit("rates", new RunProfile(true, List.of("rates"), List.of(), null), List.of());

        ExpectedToFail.because(
                "until it is planned, it may read anything",
                () -> assertThat(run("rates").state()).isEqualTo(Run.State.RUNNING));
    }

    @Test
    void aDoubledKeyIsARefusalThoughACheckFailsToo() {
        admit("night", WRITER, List.of());
        String error = Inquest.into("Unique index ids: this run has 1 key(s) more than once: (7).", false, 1)
                .after("The check at line 3 found 1 row", true)
                .error();

        apply(new Command.Fail(run("night").id(), 1, error, ""));

        assertThat(run("night").state()).isEqualTo(Run.State.FAILED);
        ExpectedToFail.because(
                "the checks are reported in place of any other error",
                () -> assertThat(run("night").result().refused()).isTrue());
    }

    @Test
    void lostClaimsAreBuiltAgainAheadOfTheCommittedNightThatNeedsThem() {
        var use = new IndexUse(List.of(), List.of("ids"), List.of(), List.of(), Waivers.NONE);
        var night = new RunProfile(true, List.of("bills"), List.of(), null, null, use);
        admit("night", night, ledger.view().published().seenBy(night));
        String id = run("night").id();
        var execution = ledger.view().execution(id).orElseThrow();
        apply(new Command.Publish(id, 1, execution.number(), execution.series(), new TreeMap<>(), List.of(), "{}"));
        assertThat(run("night").state()).isEqualTo(Run.State.COMMITTED);

        admit("adopt-1", night.buildingClaims(), ledger.view().published().seenBy(night));

        Run.State state = run("adopt-1").state();
        ExpectedToFail.because(
                "runs that read one index take turns", () -> assertThat(state).isEqualTo(Run.State.RUNNING));
    }

    private void admit(String key, RunProfile profile, List<String> seen) {
        apply(new Command.Admit(key, key, false, entries, 0, new byte[0], profile, seen));
    }

    private void apply(Command command) {
        ledger.apply(entries++, 1, command);
    }

    private Run run(String key) {
        return ledger.view().run(key).orElseThrow();
    }
}
