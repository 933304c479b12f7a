package reckon.api;

/** The request was not taken, and is to be repeated once a run or another request has ended. */
public final class QueueFullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public QueueFullException(String message) {
        super(message);
    }
}
