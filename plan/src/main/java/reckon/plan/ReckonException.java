package reckon.plan;

import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A failure with a message for the user. Its kind decides whether the work is tried again. */
public final class ReckonException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Kind {
        /** The pipeline or the request is wrong. Nothing was started. */
        USAGE,
        /** A row, a file or a check is wrong. Every attempt would fail alike, so the run fails once. */
        DATA,
        /** The checks' own report of the rows that they have found. The run fails once, and no check is left to ask. */
        FINDINGS,
        /** The task does not fit a worker's memory. The run fails once. */
        MEMORY,
        /** This machine's disk is full. Another machine may do the work. */
        DISK_FULL,
        /** Another attempt may succeed. */
        TRANSIENT,
        /** This machine lacks an input file, or may not read it. Another machine may have it. */
        UNREADABLE,
        /** Stored rows to which a block only refers cannot be read. The run starts again without such blocks. */
        STORED_WORK_GONE,
        /** The store asks for fewer requests. That says nothing of the task or the machine, so the work can wait. */
        THROTTLED,
        /** The store takes no connection from this machine, or gives no answer. Others may reach it, or it may return. */
        UNREACHABLE;

        /** Whether the same work may succeed on the same machine later. */
        public boolean isTransient() {
            return this == TRANSIENT || isOfTheStore();
        }

        /** Such a failure holds a run, and does not count against it. */
        public boolean isOfTheStore() {
            return this == THROTTLED || this == UNREACHABLE;
        }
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
        Kind kind = cause.getCause() instanceof ReckonException known && known.kind.isOfTheStore()
                ? known.kind
                : kindOfIoError(String.valueOf(cause.getMessage()));
        return new ReckonException(kind, "Cannot " + what + ": " + cause, cause);
    }

    /** Java and DuckDB both pass on only the operating system's words. */
    public static Kind kindOfIoError(String message) {
        return message.contains("No space left") || message.contains("Disk quota exceeded")
                ? Kind.DISK_FULL
                : Kind.TRANSIENT;
    }

    /** Whether it comes of a store that throttles or cannot be reached. */
    public static boolean isOutage(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof ReckonException known && known.kind.isOfTheStore());
    }

    public Kind kind() {
        return kind;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
