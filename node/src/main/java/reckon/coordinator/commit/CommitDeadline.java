package reckon.coordinator.commit;

import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reckon.ledger.Command;
import reckon.raft.Outcome;

/**
 * An entry that a leader appends without its majority counts whenever that is back, however late. So a commit is
 * proposed only once the majority has answered in time.
 *
 * @param millis since the epoch, or 0 for none
 */
record CommitDeadline(long millis, InstantSource clock) {
    static final CommitDeadline NONE = new CommitDeadline(0, InstantSource.system());

    boolean isPast() {
        return millis != 0 && millis <= clock.millis();
    }

    CompletableFuture<Outcome> submit(Command command, Function<Command, CompletableFuture<Outcome>> ledger) {
        if (millis == 0) {
            return ledger.apply(command);
        }
        return ledger.apply(new Command.NoOp())
                .thenCompose(heard -> heard instanceof Outcome.Applied && !isPast()
                        ? ledger.apply(command)
                        : CompletableFuture.completedFuture(new Outcome.NotSubmitted("No majority in time")));
    }
}
