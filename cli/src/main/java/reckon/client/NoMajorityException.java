package reckon.client;

/** No coordinator answered for a majority. */
public final class NoMajorityException extends UnknownOutcomeException {
    private static final long serialVersionUID = 1;

    NoMajorityException(String detail) {
        super("no majority of coordinators could be reached (" + detail + ")");
    }
}
