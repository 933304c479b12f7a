package reckon.api;

/** The token is known, but its role does not allow the request. Nothing has changed. */
final class ForbiddenException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ForbiddenException(String message) {
        super(message);
    }
}
