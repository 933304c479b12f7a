package reckon.warehouse;

import java.util.Objects;
import reckon.plan.TaskReport.OutputFile;

/**
 * What a listing tells of a file.
 *
 * @param version its ETag, or in a folder the time of its last write
 */
public record FileVersion(long bytes, String version) {
    /** The version that a file had when it was written, or one that no file has. */
    public static String asWritten(OutputFile file) {
        return Objects.requireNonNullElseGet(file.version(), () -> String.valueOf(file.writtenMillis()));
    }
}
