package reckon.parquet;

import org.jspecify.annotations.Nullable;

/** The bytes are not what the format allows. Reading them again would not help. */
public final class MalformedParquetException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MalformedParquetException(String message) {
        this(message, null);
    }

    MalformedParquetException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
