package reckon.work;

import java.io.IOException;
import java.util.Optional;
import org.apache.commons.io.function.IOSupplier;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;

/** Makes a miss of each failed request of one reading. A store that has been given up once is not waited for again. */
final class Misses {
    private volatile boolean isAway;

    <T> Optional<T> attempt(IOSupplier<T> request) {
        try {
            return isAway ? Optional.empty() : Optional.of(request.get());
        } catch (IOException | ReckonException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw Requests.interrupted(e);
            }
            if (e instanceof ReckonException known && known.kind().isTransient()) {
                isAway = true;
            }
            LoggerFactory.getLogger(Misses.class).debug("Stored work was not read", e);
            return Optional.empty();
        }
    }
}
