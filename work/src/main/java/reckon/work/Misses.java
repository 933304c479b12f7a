package reckon.work;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOSupplier;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;
import reckon.s3.S3Store;

/** Makes a miss of each failed request of one reading. A store that has been given up once is not waited for again. */
final class Misses {
    private final Consumer<Exception> trouble;
    private volatile boolean isAway;

    Misses() {
        this(_ -> {});
    }

    /** @param trouble as for {@link Shelf#telling} */
    Misses(Consumer<Exception> trouble) {
        this.trouble = trouble;
    }

    <T> Optional<T> attempt(IOSupplier<T> request) {
        try {
            return isAway ? Optional.empty() : Optional.of(request.get());
        } catch (IOException | ReckonException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw Requests.interrupted(e);
            }
            if (!isGone(e)) {
                trouble.accept(e);
            }
            if (e instanceof ReckonException known && known.kind().isTransient()) {
                isAway = true;
            }
            LoggerFactory.getLogger(Misses.class).debug("Stored work was not read", e);
            return Optional.empty();
        }
    }

    private static boolean isGone(Exception failure) {
        return failure instanceof ReckonException known
                ? S3Store.isGone(known)
                : failure instanceof NoSuchFileException || failure instanceof EOFException;
    }
}
