package reckon.client;

/** No coordinator answered for a majority, so whatever was asked may or may not have happened. */
public final class NoMajorityException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoMajorityException(String detail) {
        super("no majority of coordinators could be reached (" + detail + ")");
    }
}
