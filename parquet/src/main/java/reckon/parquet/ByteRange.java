package reckon.parquet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The bytes of a file from {@code start} up to, but without, {@code end}. */
public record ByteRange(long start, long end) {
    /** A request costs more than so many bytes that nobody needs. */
    private static final int MAX_GAP_BYTES = 32 << 10;
    /** Readers look a little past a range, for the next page's header. */
    private static final int OVERRUN_BYTES = 1 << 10;

    /** What to fetch for a reader of these ranges, in the order of the file. */
    public static List<ByteRange> merged(List<ByteRange> ranges, long fileBytes) {
        return merged(ranges, fileBytes, MAX_GAP_BYTES);
    }

    public static List<ByteRange> merged(List<ByteRange> ranges, long fileBytes, int maxGapBytes) {
        List<ByteRange> merged = new ArrayList<>();
        for (ByteRange range : ranges.stream()
                .sorted(Comparator.comparingLong(ByteRange::start))
                .toList()) {
            boolean adjoins = !merged.isEmpty() && range.start - merged.getLast().end <= maxGapBytes;
            ByteRange before = adjoins ? merged.removeLast() : range;
            merged.add(
                    new ByteRange(before.start, Math.min(fileBytes, Math.max(before.end, range.end + OVERRUN_BYTES))));
        }
        return merged;
    }

    /** Its parts that none of those ranges has. */
    public List<ByteRange> without(List<ByteRange> others) {
        List<ByteRange> parts = new ArrayList<>();
        long at = start;
        for (ByteRange other : others.stream()
                .sorted(Comparator.comparingLong(ByteRange::start))
                .toList()) {
            parts.add(new ByteRange(at, Math.min(end, other.start)));
            at = Math.max(at, other.end);
        }
        parts.add(new ByteRange(at, end));
        parts.removeIf(part -> part.length() <= 0);
        return parts;
    }

    public long length() {
        return end - start;
    }
}
