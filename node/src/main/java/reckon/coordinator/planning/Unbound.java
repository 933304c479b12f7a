package reckon.coordinator.planning;

import reckon.plan.ReckonException;

/** The cause of a mistake that binding has found. A table, a column or an index that it lacked may still come. */
public final class Unbound extends Exception {
    private static final long serialVersionUID = 1;

    private Unbound(ReckonException mistake) {
        super(mistake);
    }

    /** Any other failure stays as it is. */
    static ReckonException mark(ReckonException failure) {
        return failure.kind() == ReckonException.Kind.USAGE
                ? new ReckonException(failure.kind(), failure.getMessage(), new Unbound(failure))
                : failure;
    }
}
