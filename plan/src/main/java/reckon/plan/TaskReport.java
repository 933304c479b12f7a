package reckon.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one finished attempt made.
 *
 * @param inputRows the rows in its splits, before any filter
 * @param spilledBytes what it wrote to disk for lack of memory
 */
public record TaskReport(
        long inputRows,
        List<Sent> sent,
        List<OutputFile> files,
        List<Drawn> drawn,
        List<Scanned> scans,
        long spilledBytes) {
    /** Of an attempt that read no input file. */
    public TaskReport(long inputRows, List<Sent> sent, List<OutputFile> files, List<Drawn> drawn) {
        this(inputRows, sent, files, drawn, List.of(), 0);
    }

    public TaskReport withFiles(List<OutputFile> stored) {
        return new TaskReport(inputRows, sent, List.copyOf(stored), drawn, scans, spilledBytes);
    }

    public TaskReport withScans(List<Scanned> others) {
        return new TaskReport(inputRows, sent, files, drawn, others, spilledBytes);
    }

    public TaskReport withSent(List<Sent> others) {
        return new TaskReport(inputRows, others, files, drawn, scans, spilledBytes);
    }

    /** @param digest the sum of a hash of every row, so it does not depend on their order or their pages */
    public record Sent(int edge, long rows, long bytes, long digest) {
        public Sent on(int otherEdge) {
            return new Sent(otherEdge, rows, bytes, digest);
        }
    }

    /**
     * A synced file outside the warehouse, private to its attempt until publication names it.
     *
     * @param tailChecksum of its last bytes; null in stored format 1, as are the next two
     * @param checksum the CRC-32C of all of it
     * @param writtenMillis the time that its folder had for it
     * @param version the ETag that an object store gave it; null in a folder and up to stored format 3
     * @param outline null up to stored format 3
     * @param partition in a partitioned table, the one value that each of those columns has here, in their declared order.
     */
    public record OutputFile(
            String table,
            String location,
            long rows,
            long bytes,
            @Nullable Long tailChecksum,
            @Nullable Integer checksum,
            @Nullable Long writtenMillis,
            @Nullable String version,
            @Nullable FileOutline outline,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Partitioning.Value> partition) {
        public OutputFile {
            partition = Objects.requireNonNullElse(partition, List.of());
        }

        public OutputFile(String table, String location, long rows, long bytes) {
            this(table, location, rows, bytes, null, null, null, null, null, List.of());
        }

        public OutputFile at(String newLocation) {
            return new OutputFile(
                    table,
                    newLocation,
                    rows,
                    bytes,
                    tailChecksum,
                    checksum,
                    writtenMillis,
                    version,
                    outline,
                    partition);
        }

        public OutputFile in(List<Partitioning.Value> values) {
            return new OutputFile(
                    table, location, rows, bytes, tailChecksum, checksum, writtenMillis, version, outline, values);
        }
    }

    /** The ordinals that one call of next_number met for one series. */
    public record Drawn(int numbering, String series, long count, long lowest, long highest, long digest) {
        /** Workers know a project's series by their short names. */
        public Drawn in(String project) {
            return new Drawn(numbering, Project.fullName(project, series), count, lowest, highest, digest);
        }

        /** The digest of a set of ordinals is the sum of theirs. */
        public static long digestOf(long ordinal) {
            long mixed = (ordinal ^ (ordinal >>> 30)) * 0xbf58476d1ce4e5b9L;
            mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
            return mixed ^ (mixed >>> 31);
        }
    }
}
