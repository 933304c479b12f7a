package reckon.input.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import reckon.parquet.ByteRange;
import reckon.parquet.RandomAccess;
import reckon.plan.FileRead;

/**
 * The CRC-32C of the parts of a file that were read. A CRC is linear, so each part is summed where it was read, while
 * it is in the processor's cache, and the order, sizes and repeats of the reads do not matter.
 */
public final class ReadHash {
    private static final int BUFFER_BYTES = 1 << 20;
    /** Polynomials are written as CRC-32C writes them, with the constant term in the highest bit. */
    private static final int POLYNOMIAL = 0x82F63B78;

    private static final int ONE = 1 << 31;
    /** What multiplies a CRC as 1, 2, 4, ... more bytes follow. */
    private static final int[] SHIFTS = shifts();

    private final long fileBytes;
    /** The sums of runs of adjoining reads, by where they end. To move a sum to its place costs as much as 20 KB do. */
    private final Map<Long, CRC32C> runs = new HashMap<>();

    private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

    public ReadHash(long fileBytes) {
        this.fileBytes = fileBytes;
    }

    /** Whether the file has the bytes that were read then. It reads just those. */
    public static boolean matches(FileRead read, RandomAccess file) {
        ReadHash hash = new ReadHash(file.size());
        for (ByteRange range : rangesOf(read)) {
            if (range.end() > file.size()) {
                return false;
            }
            hash.read(file, range.start(), range.end());
        }
        return hash.crc() == read.crc();
    }

    public static boolean coverAll(List<FileRead> reads, long fileBytes) {
        long covered = 0;
        for (ByteRange range : reads.stream()
                .flatMap(read -> rangesOf(read).stream())
                .sorted(Comparator.comparingLong(ByteRange::start))
                .toList()) {
            covered = range.start() <= covered ? Math.max(covered, range.end()) : covered;
        }
        return covered == fileBytes;
    }

    /** Whether they have every byte of another read. */
    public static boolean cover(List<FileRead> reads, FileRead other) {
        return cover(reads, rangesOf(other));
    }

    public static boolean cover(List<FileRead> reads, List<ByteRange> wanted) {
        List<ByteRange> ranges =
                reads.stream().flatMap(read -> rangesOf(read).stream()).toList();
        return wanted.stream().allMatch(range -> range.without(ranges).isEmpty());
    }

    private static List<ByteRange> rangesOf(FileRead read) {
        List<ByteRange> ranges = new ArrayList<>();
        long end = 0;
        for (int i = 0; i < read.extents().length; i += 2) {
            long start = end + read.extents()[i];
            end = start + read.extents()[i + 1];
            ranges.add(new ByteRange(start, end));
        }
        return ranges;
    }

    public static long bytesOf(FileRead read) {
        return rangesOf(read).stream().mapToLong(ByteRange::length).sum();
    }

    public void read(RandomAccess file, long start, long end) {
        read(file, start, end, ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, end - start)));
    }

    private void read(RandomAccess file, long start, long end, ByteBuffer buffer) {
        for (long at = start; at < end; at += buffer.limit()) {
            file.read(at, buffer.clear().limit((int) Math.min(buffer.capacity(), end - at)));
            add(at, buffer.flip());
        }
    }

    /** Reads what was not read yet of a range. */
    public void complete(RandomAccess file, long start, long end) {
        complete(file, start, end, ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, end - start)));
    }

    public void complete(RandomAccess file, long start, long end, ByteBuffer buffer) {
        long at = start;
        for (Map.Entry<Long, Long> known : new TreeMap<>(endsByStart.headMap(end)).entrySet()) {
            read(file, at, known.getKey(), buffer);
            at = Math.max(at, known.getValue());
        }
        read(file, at, end, buffer);
    }

    /** @param bytes the file's from that offset on, between position and limit */
    public void add(long offset, ByteBuffer bytes) {
        long end = offset + bytes.remaining();
        Map.Entry<Long, Long> before = endsByStart.floorEntry(offset);
        long first = before != null && before.getValue() >= offset ? before.getKey() : offset;
        NavigableMap<Long, Long> touched = endsByStart.subMap(first, true, end, true);
        long at = offset;
        for (Map.Entry<Long, Long> known : touched.entrySet()) {
            sum(bytes, offset, at, known.getKey());
            at = Math.max(at, known.getValue());
        }
        sum(bytes, offset, at, end);
        touched.clear();
        endsByStart.put(first, Math.max(at, end));
    }

    public FileRead result(String path, String stamp) {
        long[] extents = new long[2 * endsByStart.size()];
        int count = 0;
        long at = 0;
        for (Map.Entry<Long, Long> range : endsByStart.entrySet()) {
            extents[count++] = range.getKey() - at;
            extents[count++] = range.getValue() - range.getKey();
            at = range.getValue();
        }
        return new FileRead(path, stamp, extents, crc());
    }

    private void sum(ByteBuffer bytes, long offset, long start, long end) {
        if (start >= end) {
            return;
        }
        CRC32C run = Objects.requireNonNullElseGet(runs.remove(start), CRC32C::new);
        run.update(bytes.slice(bytes.position() + (int) (start - offset), (int) (end - start)));
        runs.put(end, run);
    }

    private int crc() {
        int crc = 0;
        for (Map.Entry<Long, CRC32C> run : runs.entrySet()) {
            crc ^= shifted((int) run.getValue().getValue(), fileBytes - run.getKey());
        }
        return crc;
    }

    /** The CRC of a file that has this one, once its end has given way to another that is no shorter. */
    public static int withOtherEnd(int crc, byte[] former, byte[] end) {
        return shifted(crc ^ crcOf(former), end.length - former.length) ^ crcOf(end);
    }

    private static int crcOf(byte[] bytes) {
        CRC32C sum = new CRC32C();
        sum.update(bytes);
        return (int) sum.getValue();
    }

    private static int shifted(int crc, long followingBytes) {
        int term = crc;
        for (long following = followingBytes; following != 0; following &= following - 1) {
            term = multiply(term, SHIFTS[Long.numberOfTrailingZeros(following)]);
        }
        return term;
    }

    private static int multiply(int first, int second) {
        int product = 0;
        for (int bits = first, shifted = second; bits != 0; bits <<= 1) {
            product ^= shifted & (bits >> 31);
            shifted = (shifted >>> 1) ^ (POLYNOMIAL & -(shifted & 1));
        }
        return product;
    }

    private static int[] shifts() {
        int[] shifts = new int[Long.SIZE];
        shifts[0] = ONE >>> Byte.SIZE;
        for (int i = 1; i < shifts.length; i++) {
            shifts[i] = multiply(shifts[i - 1], shifts[i - 1]);
        }
        return shifts;
    }
}
