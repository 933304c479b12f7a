package reckon.plan;

import java.util.List;

/**
 * What one scan of one task learned of a source of input.
 *
 * @param isSample no result rests on it, so it is no part of the run's record
 */
public record Scanned(int source, List<FileRead> reads, boolean isSample) {
    public Scanned(int source, List<FileRead> reads) {
        this(source, reads, false);
    }

    /** As a task has it that finds its output stored, in a plan that has this index for the source. */
    public Scanned storedFor(int otherSource) {
        return new Scanned(otherSource, reads, isSample);
    }

    public Scanned asSample() {
        return new Scanned(source, reads, true);
    }
}
