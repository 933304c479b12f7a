package reckon.worker;

/** The worker is sound, but only a new process can free its slots. */
public final class RestartNeededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RestartNeededException() {
        super("A task of an ended run does not stop, so the worker starts again", null, false, false);
    }
}
