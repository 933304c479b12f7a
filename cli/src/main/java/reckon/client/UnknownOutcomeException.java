package reckon.client;

/** The cluster could not answer for now. Whatever was asked may or may not have happened, and can be asked again. */
public sealed class UnknownOutcomeException extends RuntimeException permits NoMajorityException {
    private static final long serialVersionUID = 1;

    public UnknownOutcomeException(String message) {
        super(message);
    }
}
