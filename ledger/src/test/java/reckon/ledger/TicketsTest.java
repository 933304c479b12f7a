package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.ledger.Scripted.writes;

import java.util.List;
import org.junit.jupiter.api.Test;

class TicketsTest {
    private final Scripted ledger = new Scripted("id");

    private Command submission(String ticket) {
        return new Command.Submit(ticket, ledger.admission("night", "a", false, writes("bills")));
    }

    private Run submit(String ticket) {
        return ((Reply.Admitted) ledger.apply(submission(ticket))).run();
    }

    @Test
    void repeatsOfSubmissionsThatStartedOrJoinedACancelledRunGetThatRun() {
        String id = submit("starter").id();
        assertThat(submit("joiner").id()).isEqualTo(id);
        ledger.apply(new Command.Cancel("night"));
        Run cancelled = ledger.run("night");
        assertThat(List.of(submit("starter"), submit("joiner"))).containsOnly(cancelled);
        assertThat(ledger.view().undecided()).isEmpty();

        assertThat(submit("new").state()).isEqualTo(Run.State.RUNNING);
        assertThat(List.of(submit("starter"), submit("joiner"))).containsOnly(cancelled);
        assertThat(ledger.view().runEver(id)).contains(cancelled);
    }

    @Test
    void submissionThatWasCancelledWhilePlannedOrTurnedAwayStaysSo() {
        ledger.apply(new Command.Cancel("night", List.of("planned")));
        ledger.apply(new Command.Refuse(new Refusal("night", 1, "no input"), "refused", true));
        ledger.assertRefused(submission("planned"), "Cancelled");
        ledger.assertRefused(submission("refused"), "no input");
        assertThat(submit("after the cancellation").state()).isEqualTo(Run.State.RUNNING);
    }
}
