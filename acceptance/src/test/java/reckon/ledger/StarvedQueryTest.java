package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reckon.acceptance.known.ExpectedToFail;
import reckon.plan.published.RunProfile;

/** A known issue: a trial starts only if no commit that it reads has come between its plan and the ledger. */
class StarvedQueryTest {
    private static final RunProfile COUNT = Scripted.writes("result", "*/ticks/*.parquet");

    private final Scripted ledger = new Scripted("id");

    @Test
    void aQueryStartsThoughARunIsPublishedWhileEachOfItsPlansIsMade() {
        ledger.publish("tick", Scripted.writes("ticks"));
        for (int tick = 0; tick < 20; tick++) {
            Command.Admit plan = plan();
            ledger.publish("tick-" + tick, Scripted.writes("ticks"));
            ledger.apply(
                    tick == 0 ? plan : new Command.Replan(ledger.run("query").id(), 1, plan));
        }
        Run.State amidCommits = ledger.run("query").state();

        ledger.apply(new Command.Replan(ledger.run("query").id(), 1, plan()));
        assertThat(ledger.run("query").state()).isEqualTo(Run.State.RUNNING);
        ExpectedToFail.because(
                "each commit outdates its plan", () -> assertThat(amidCommits).isEqualTo(Run.State.RUNNING));
    }

    private Command.Admit plan() {
        return ledger.admission("query", "query", false, COUNT).on(Terms.NORMAL.asTrialAt(0, null));
    }
}
