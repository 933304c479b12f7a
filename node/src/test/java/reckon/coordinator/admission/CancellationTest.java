package reckon.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.Reply;
import reckon.ledger.Run;

class CancellationTest {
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
    void aRunThatIsAdmittedRightBehindTheEntryIsEndedToo() {
        Optional<Run> run = Cancellation.of(new Command.Cancel("night"), this::apply, () -> {
            apply(new Command.Admit("night", "a", false, 0, 0, new byte[0]));
            return ledger.view().run("night");
        });
        assertThat(run.map(Run::state)).contains(Run.State.FAILED);
        assertThat(ledger.view().undecided()).isEmpty();
    }

    @Test
    void aKeyWithoutARunTakesOneEntry() {
        long before = index;
        assertThat(Cancellation.of(
                        new Command.Cancel("night"),
                        this::apply,
                        () -> ledger.view().run("night")))
                .isEmpty();
        assertThat(index).isEqualTo(before + 1);
    }
}
