package reckon.plan;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A failure with a message for the user. Its kind decides whether the work is tried again. */
public final class ReckonException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Kind {
        /** The pipeline or the request is wrong. Nothing was started. */
        USAGE,
        /** A row, a file or a check is wrong. Every attempt would fail alike, so the run fails once. */
        DATA,
        /** The task does not fit a worker's memory. The run fails once. */
        MEMORY,
        /** This machine's disk is full. Another machine may do the work. */
        DISK_FULL,
        /** Another attempt may succeed. */
        TRANSIENT
    }

    private final Kind kind;

    public ReckonException(Kind kind, String message) {
        this(kind, message, null);
    }

    public ReckonException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    /** @param what completes "Cannot ..." */
    public static ReckonException of(String what, IOException cause) {
        boolean full = String.valueOf(cause.getMessage()).contains("No space left");
        return new ReckonException(full ? Kind.DISK_FULL : Kind.TRANSIENT, "Cannot " + what + ": " + cause, cause);
    }

    public Kind kind() {
        return kind;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
