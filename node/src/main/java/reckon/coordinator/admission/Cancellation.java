package reckon.coordinator.admission;

import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import reckon.ledger.Command;
import reckon.ledger.Reply;
import reckon.ledger.Run;

/** Cancels a key's run in the ledger. */
public final class Cancellation {
    private Cancellation() {}

    /**
     * Returns the run, failed or committed, if there is one. A refusal does not carry it, and by the time it is read the
     * key may have been admitted, so that it has to be cancelled again.
     */
    public static Optional<Run> of(
            Command.Cancel cancel, Function<Command, Reply> apply, Supplier<Optional<Run>> read) {
        Optional<Run> run;
        do {
            run = apply.apply(cancel) instanceof Reply.Changed changed ? Optional.of(changed.run()) : read.get();
        } while (run.filter(found -> found.state().isUndecided()).isPresent());
        return run;
    }
}
