package reckon.api;

/** A submission is turned back, with nothing recorded, until its client has compared its notes with the cluster as it is now. */
public final class CompareAgainException extends RuntimeException {
    public static final int STATUS = 412;

    private static final long serialVersionUID = 1;

    public CompareAgainException(String message) {
        super(message);
    }
}
