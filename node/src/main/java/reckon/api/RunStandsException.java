package reckon.api;

/** A submission could not be compared with its key's run. That run has not failed, so neither may be called failed. */
public final class RunStandsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RunStandsException(String message, Throwable cause) {
        super(message, cause);
    }
}
