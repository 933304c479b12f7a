package reckon.acceptance.faults;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/** Does one thing again and again, beside the clients and through all faults. */
final class Rounds {
    private final CompletableFuture<Void> done;
    private volatile boolean stopped;
    private int total;

    /** @param round returns how much it has done */
    Rounds(Trial trial, IntSupplier round, IntSupplier pauseMillis) {
        done = Wait.inBackground(() -> {
            while (!stopped) {
                trial.clients.requireOpen();
                total += round.getAsInt();
                long next = trial.history.now() + 1000L * pauseMillis.getAsInt();
                Wait.until("the pause is over", () -> stopped || trial.history.now() > next);
            }
        });
    }

    /** Lets the present round end, and returns how much all have done. */
    int finish() {
        stopped = true;
        Wait.resultOf(done);
        return total;
    }
}
