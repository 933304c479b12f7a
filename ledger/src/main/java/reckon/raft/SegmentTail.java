package reckon.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * What follows the last readable entry of an open segment. The library fills a segment with zeros first, and then writes
 * each entry as its length, its bytes and a checksum of both.
 */
enum SegmentTail {
    EMPTY,
    /** A write has stopped before its checksum, or a part of it has not reached the disk. It was never acknowledged. */
    TORN,
    /** An entry was written whole, and may have been acknowledged. */
    DAMAGED;

    /** The least that a disk writes whole. Until a sync, it stores sectors in any order. */
    private static final int SECTOR_BYTES = 512;

    /** @param wasSynced whether the entry that cannot be read is known to have been */
    static SegmentTail of(byte[] segment, int from, boolean wasSynced) {
        if (isBlank(segment, from, segment.length)) {
            return EMPTY;
        }
        if (!wasSynced && lacksASector(segment, from)) {
            return TORN;
        }
        boolean wasFinished = checksumPlace(segment, from).stream()
                .anyMatch(place -> ByteBuffer.wrap(segment).getInt(place) != 0);
        return wasFinished || IntStream.range(from, segment.length).anyMatch(at -> isEntry(segment, at))
                ? DAMAGED
                : TORN;
    }

    /** Whether a sector still has its zeros, and a later one has been written. */
    private static boolean lacksASector(byte[] segment, int from) {
        for (int start = from; start < segment.length; ) {
            int end = Math.min(segment.length, (start / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if (isBlank(segment, start, end)) {
                return !isBlank(segment, end, segment.length);
            }
            start = end;
        }
        return false;
    }

    private static boolean isBlank(byte[] segment, int from, int to) {
        return IntStream.range(from, to).allMatch(at -> segment[at] == 0);
    }

    private static boolean isEntry(byte[] segment, int at) {
        return segment[at] != 0
                && checksumPlace(segment, at).stream().anyMatch(place -> {
                    int stored = ByteBuffer.wrap(segment).getInt(place);
                    return stored != 0 && stored == checksumOf(segment, at, place);
                });
    }

    private static int checksumOf(byte[] segment, int from, int to) {
        CRC32C sum = new CRC32C();
        sum.update(segment, from, to - from);
        return (int) sum.getValue();
    }

    /** Empty if no entry that starts there fits into the segment. */
    private static OptionalInt checksumPlace(byte[] segment, int at) {
        CodedInputStream in = CodedInputStream.newInstance(segment, at, segment.length - at);
        try {
            in.skipRawBytes(in.readRawVarint32());
            int place = at + in.getTotalBytesRead();
            in.skipRawBytes(Integer.BYTES);
            return OptionalInt.of(place);
        } catch (IOException beyondTheEnd) {
            return OptionalInt.empty();
        }
    }
}
