package reckon.commit;

import java.util.Objects;
import java.util.stream.Stream;

/** The cause of a refusal that says nothing of its request: the ledger is behind its warehouse. */
public final class RecoveryNeeded extends Exception {
    private static final long serialVersionUID = 1;

    RecoveryNeeded() {}

    public static boolean caused(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(RecoveryNeeded.class::isInstance);
    }
}
