package reckon.plan;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * What a run has put on workers' disks: blocks, and rows that did not fit their tasks.
 *
 * @param peakBytes over several workers, the sum of the most that each had at once
 */
public record ScratchUse(
        @JsonProperty("written_bytes") long writtenBytes,
        @JsonProperty("peak_bytes") long peakBytes) {
    public static final ScratchUse NONE = new ScratchUse(0, 0);

    public ScratchUse plus(ScratchUse other) {
        return new ScratchUse(writtenBytes + other.writtenBytes, peakBytes + other.peakBytes);
    }
}
