package reckon.input.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import reckon.parquet.ByteRange;
import reckon.s3.Download;

/** Turns what a reader will need into requests of a good size. */
final class Requests {
    /** S3 serves 5,500 requests a second under a prefix. A larger one would leave too few under way. */
    private static final long BLOCK_BYTES = 16 << 20;

    /**
     * For what is needed at once, so that more connections bring it. Scans that fetch side by side have those connections
     * between them, so each takes a block as many times as large: see journal/late-files.md.
     */
    private static final long FIRST_BLOCK_BYTES = 1 << 20;

    /** A block may be larger by this part of what is read before it, since a reader is faster than one connection. */
    private static final int GROWTH = 4;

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

    private final long fileBytes;
    private final long partBytes;
    private final long firstBlockBytes;
    private final List<Run> runs = new ArrayList<>();
    private long aheadBytes;

    private Requests(long fileBytes, long windowBytes, long aheadBytes, int scans) {
        this.fileBytes = fileBytes;
        this.aheadBytes = aheadBytes;
        firstBlockBytes = scans * FIRST_BLOCK_BYTES;
        partBytes = Math.max(LEAST_BLOCK_BYTES, windowBytes / PARTS);
    }

    /**
     * @param steps are read in this order, and the ranges of each side by side
     * @param aheadBytes what the reader has to read before the first
     * @param scans how many share the link, with this one
     */
    static List<Run> of(List<List<ByteRange>> steps, long fileBytes, long windowBytes, long aheadBytes, int scans) {
        Requests requests = new Requests(fileBytes, windowBytes, aheadBytes, scans);
        List<List<ByteRange>> joined = joined(steps, Math.min(BLOCK_BYTES, requests.partBytes));
        for (int step = 0; step < joined.size(); step++) {
            requests.add(step, joined.get(step));
        }
        return requests.runs;
    }

    /** Of a step that is too large to hold, each long range gets its share of a part. */
    private void add(int step, List<ByteRange> ranges) {
        long bytes = bytesOf(ranges);
        long parts = Math.ceilDiv(bytes, partBytes);
        List<ByteRange> whole = new ArrayList<>();
        for (ByteRange range : ranges) {
            if (parts > 1 && range.length() > 2 * LEAST_BLOCK_BYTES) {
                long mostBytes = Math.clamp(range.length() / parts, LEAST_BLOCK_BYTES, BLOCK_BYTES);
                cut(step, ByteRange.merged(List.of(range), fileBytes).getFirst(), mostBytes, true);
            } else {
                whole.add(range);
            }
        }
        ByteRange.merged(whole, fileBytes, MAX_GAP_BYTES).forEach(range -> cut(step, range, BLOCK_BYTES, false));
        aheadBytes += bytes;
    }

    private void cut(int step, ByteRange range, long mostBytes, boolean streamed) {
        List<ByteRange> blocks = new ArrayList<>();
        for (long at = range.start(); at < range.end(); at = blocks.getLast().end()) {
            long before = aheadBytes + (streamed ? at - range.start() : 0);
            long count = Math.ceilDiv(range.end() - at, Math.min(mostBytes, firstBlockBytes + before / GROWTH));
            blocks.add(new ByteRange(at, at + (range.end() - at) / count));
        }
        if (!blocks.isEmpty()) {
            runs.add(new Run(step, blocks, streamed));
        }
    }

    /** Small steps become one, so that their ranges can be merged. */
    private static List<List<ByteRange>> joined(List<List<ByteRange>> steps, long mostBytes) {
        List<List<ByteRange>> joined = new ArrayList<>();
        long bytes = 0;
        List<ByteRange> before = List.of();
        for (List<ByteRange> step : steps) {
            long more = bytesOf(Stream.concat(before.stream(), step.stream()).toList()) - bytesOf(before);
            before = step;
            if (joined.isEmpty() || bytes + more > mostBytes) {
                joined.add(new ArrayList<>());
                bytes = 0;
            }
            joined.getLast().addAll(step);
            bytes += more;
        }
        return joined;
    }

    /** With the gaps that will be fetched too, and the unused ends of arrays. */
    private static long bytesOf(List<ByteRange> ranges) {
        return ByteRange.merged(ranges, Long.MAX_VALUE, MAX_GAP_BYTES).stream()
                .mapToLong(range -> range.length() + Download.SEGMENT_BYTES)
                .sum();
    }
}
