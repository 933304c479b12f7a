package reckon.input;

import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.TRANSIENT;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.function.Supplier;
import reckon.parquet.MalformedParquetException;
import reckon.plan.ReckonException;
import reckon.s3.S3Store;

/** The one place that names the file in a failure, and decides whether another attempt could do better. */
public final class Failures {
    /** A file is no longer the one that was listed or pinned. */
    public static final class Changed extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Changed(String how) {
            super(how);
        }
    }

    private Failures() {}

    public static <T> T reading(String path, Supplier<T> action) {
        try {
            return action.get();
        } catch (RuntimeException e) {
            throw of(path, DATA, e);
        }
    }

    /** @param ofThisCopy the kind of failure if the file is missing here, or its store turns this machine away */
    public static RuntimeException of(String path, ReckonException.Kind ofThisCopy, RuntimeException failure) {
        String cause = String.valueOf(failure.getMessage());
        return switch (failure) {
            case Changed _ -> new ReckonException(DATA, path + " has changed since the run began: " + cause + ".");
            case MalformedParquetException _ ->
                new ReckonException(DATA, path + " is not a readable Parquet file: " + cause + ".", failure);
            case UncheckedIOException io
            when io.getCause() instanceof NoSuchFileException ->
                new ReckonException(ofThisCopy, path + " is missing.", failure);
            case UncheckedIOException io
            when io.getCause() instanceof AccessDeniedException ->
                new ReckonException(ofThisCopy, "Cannot read " + path + ": permission denied.", failure);
            case UncheckedIOException io ->
                new ReckonException(TRANSIENT, "Cannot read " + path + ": " + io.getCause(), failure);
            case ReckonException known
            when S3Store.isForbidden(known)
                    || (known.kind() == DATA && !S3Store.isOfTheObject(known) && S3Store.isRefusal(known)) ->
                new ReckonException(ofThisCopy, cause.startsWith(path) ? cause : path + ": " + cause, failure);
            case ReckonException known
            when !cause.startsWith(path) -> new ReckonException(known.kind(), path + ": " + cause, failure);
            default -> failure;
        };
    }
}
