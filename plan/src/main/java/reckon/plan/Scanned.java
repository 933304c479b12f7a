package reckon.plan;

import java.util.List;

/**
 * What one scan of one task learned of a source of input.
 *
 * @param isSample no result rests on it, so it is no part of the run's record
 * @param fetchedBytes of the input and of stored work
 * @param reusedFiles those of the source's files, by index, of which it has read stored rows
 * @param isShelved whether all of its rows are stored work, or on their way there
 */
public record Scanned(
        int source,
        List<FileRead> reads,
        boolean isSample,
        long fetchedBytes,
        List<Integer> reusedFiles,
        boolean isShelved) {
    public Scanned(int source, List<FileRead> reads, boolean isSample) {
        this(source, reads, isSample, 0, List.of(), false);
    }

    public Scanned(int source, List<FileRead> reads) {
        this(source, reads, false);
    }

    /** As a task has it that finds its output stored, in a plan that has this index for the source. */
    public Scanned storedFor(int otherSource) {
        return new Scanned(otherSource, reads, isSample);
    }

    public Scanned asSample() {
        return new Scanned(source, reads, true, fetchedBytes, reusedFiles, isShelved);
    }

    /** With what the same scan has read elsewhere. */
    public Scanned and(Scanned other, boolean areShelved) {
        return new Scanned(
                source,
                Lists.join(reads, other.reads),
                isSample,
                fetchedBytes + other.fetchedBytes,
                Lists.join(reusedFiles, other.reusedFiles),
                areShelved);
    }
}
