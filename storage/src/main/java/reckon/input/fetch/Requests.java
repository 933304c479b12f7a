package reckon.input.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import reckon.parquet.ByteRange;

/** Turns what a reader will need into requests of a good size. */
final class Requests {
    /** A request costs the core about as much as a megabyte does, and a larger one keeps its reader waiting. */
    private static final long BLOCK_BYTES = 4 << 20;

    /** For what is needed at once, so that more connections bring it. */
    private static final long FIRST_BLOCK_BYTES = 1 << 20;

    private static final long LEAST_BLOCK_BYTES = 256 << 10;
    private static final int MAX_GAP_BYTES = 128 << 10;

    /** The window holds so many steps, or parts of a large one: two for the reader, and the rest ahead of it. */
    private static final int PARTS = 4;

    /**
     * Blocks that follow each other in the file.
     *
     * @param step its blocks are needed only until a later step is read
     * @param streamed whether it has one reader, which does not go back
     */
    record Run(int step, List<ByteRange> blocks, boolean streamed) {}

    private Requests() {}

    /**
     * @param steps are read in this order, and the ranges of each side by side
     * @param urgent whether the reader will be waiting for the first
     */
    static List<Run> of(List<List<ByteRange>> steps, long fileBytes, long windowBytes, boolean urgent) {
        long partBytes = Math.max(LEAST_BLOCK_BYTES, windowBytes / PARTS);
        List<Run> runs = new ArrayList<>();
        List<List<ByteRange>> joined = joined(steps, Math.min(BLOCK_BYTES, partBytes));
        for (int step = 0; step < joined.size(); step++) {
            long parts = Math.ceilDiv(bytesOf(joined.get(step)), partBytes);
            List<ByteRange> whole = new ArrayList<>();
            for (ByteRange range : joined.get(step)) {
                if (parts > 1 && range.length() > 2 * LEAST_BLOCK_BYTES) {
                    long blockBytes = Math.clamp(range.length() / parts, LEAST_BLOCK_BYTES, BLOCK_BYTES);
                    runs.add(new Run(
                            step,
                            cut(ByteRange.merged(List.of(range), fileBytes).getFirst(), blockBytes),
                            true));
                } else {
                    whole.add(range);
                }
            }
            for (ByteRange range : ByteRange.merged(whole, fileBytes, MAX_GAP_BYTES)) {
                runs.add(new Run(step, cut(range, urgent && step == 0 ? FIRST_BLOCK_BYTES : BLOCK_BYTES), false));
            }
        }
        return runs.stream().filter(run -> !run.blocks.isEmpty()).toList();
    }

    /** Small steps become one, so that their ranges can be merged. */
    private static List<List<ByteRange>> joined(List<List<ByteRange>> steps, long mostBytes) {
        List<List<ByteRange>> joined = new ArrayList<>();
        long bytes = 0;
        for (List<ByteRange> step : steps) {
            long more = bytesOf(step);
            if (joined.isEmpty() || bytes + more > mostBytes) {
                joined.add(new ArrayList<>());
                bytes = 0;
            }
            joined.getLast().addAll(step);
            bytes += more;
        }
        return joined;
    }

    /** With the gaps that will be fetched too. */
    private static long bytesOf(List<ByteRange> ranges) {
        return ByteRange.merged(ranges, Long.MAX_VALUE, MAX_GAP_BYTES).stream()
                .mapToLong(range -> range.length() + MAX_GAP_BYTES)
                .sum();
    }

    private static List<ByteRange> cut(ByteRange range, long mostBytes) {
        long count = Math.ceilDiv(range.length(), mostBytes);
        return LongStream.range(0, count)
                .mapToObj(i -> new ByteRange(
                        range.start() + range.length() * i / count, range.start() + range.length() * (i + 1) / count))
                .toList();
    }
}
