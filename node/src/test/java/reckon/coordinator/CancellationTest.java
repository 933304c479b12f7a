package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reckon.ledger.Announcement;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.Reply;
import reckon.ledger.Run;

/** A submission reaches the ledger between a cancellation's entry and the reading of its outcome. */
class CancellationTest {
    private static final Command CANCEL = new Command.Cancel("night", List.of(), "wish");
    private static final Command SUBMIT =
            new Command.Submit("ticket", new Command.Admit("night", "a", false, 0, 0, new byte[0]));

    private final LedgerState ledger = new LedgerState();
    private long index;

    private Reply apply(Command command) {
        return ledger.apply(++index, 1, command);
    }

    @BeforeEach
    void identify() {
        apply(new Command.Identify("ledger"));
    }

    @Test
    void oneThatWasUnderWayIsEnded() {
        apply(new Command.Announce(new Announcement("ticket", "night", "cluster", 0)));
        Reply reply = apply(CANCEL);
        apply(SUBMIT);

        assertThat(CoordinatorApi.outcomeOfCancel(reply, "night", ledger.view()).map(Run::state))
                .contains(Run.State.FAILED);
        assertThat(ledger.view().undecided()).isEmpty();
    }

    @Test
    void oneThatCameLaterRunsAndIsNotGivenAsTheOutcome() {
        Reply reply = apply(CANCEL);
        apply(SUBMIT);

        assertThat(ledger.view().undecided()).hasSize(1);
        assertThat(CoordinatorApi.outcomeOfCancel(reply, "night", ledger.view()))
                .isEmpty();
    }
}
