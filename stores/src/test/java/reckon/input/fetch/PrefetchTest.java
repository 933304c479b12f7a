package reckon.input.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.parquet.ByteRange;
import reckon.s3.Download;
import reckon.s3.Downloads;

class PrefetchTest {
    private static final int WINDOW_BYTES = 4 << 20;
    private static final int PAGE_BYTES = 20_000;
    private static final byte[] OBJECT = new byte[24 << 20];

    static {
        new Random(1).nextBytes(OBJECT);
    }

    private final Queue<ByteRange> asked = new ConcurrentLinkedQueue<>();
    private final Window window = new Window(WINDOW_BYTES);

    private Download fetch(ByteRange range) {
        asked.add(range);
        return Downloads.of(OBJECT, (int) range.start(), (int) range.length());
    }

    private static List<List<ByteRange>> groups(int groups, int columns, int chunkBytes) {
        return IntStream.range(0, groups)
                .mapToObj(group -> LongStream.range((long) group * columns, (group + 1L) * columns)
                        .mapToObj(chunk -> new ByteRange(chunk * chunkBytes, (chunk + 1) * chunkBytes))
                        .toList())
                .toList();
    }

    private static void assertReads(Prefetch file, long offset, int length) {
        ByteBuffer page = ByteBuffer.allocate(length);
        assertThat(file.read(offset, page)).isEqualTo(offset + length);
        assertThat(Arrays.mismatch(page.array(), 0, length, OBJECT, (int) offset, (int) offset + length))
                .isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({"400, 5, 10000, 30", "25, 8, 100000, 25", "2, 4, 2500000, 90", "1, 1, 20000000, 25"})
    void columnsAreReadSideBySideInFewRequestsAndBoundedMemory(int groups, int columns, int bytes, int requests) {
        List<List<ByteRange>> steps = groups(groups, columns, bytes);
        try (Prefetch file = new Prefetch(steps, OBJECT.length, window, this::fetch)) {
            assertThat(window.hasRoom()).isFalse();
            for (List<ByteRange> step : steps) {
                for (int at = 0; at < bytes; at += PAGE_BYTES) {
                    for (ByteRange chunk : step) {
                        assertReads(file, chunk.start() + at, Math.min(PAGE_BYTES, bytes - at) + 256);
                        assertThat(window.heldBytes()).isLessThan(WINDOW_BYTES * 3 / 2);
                    }
                }
            }
        }
        assertThat(asked).hasSizeLessThanOrEqualTo(requests).doesNotHaveDuplicates();
        assertThat(window.heldBytes()).isZero();
    }

    @Test
    void aLaterFileGetsTheRoomThatAnEarlierOneLeaves() {
        Prefetch first = new Prefetch(groups(5, 1, 900_000), OBJECT.length, window, this::fetch);
        try (Prefetch _ = new Prefetch(groups(1, 1, 1 << 17), OBJECT.length, window, this::fetch)) {
            assertThat(window.hasRoom()).isFalse();
            first.close();
            assertThat(window.heldBytes()).isEqualTo(2 * Download.SEGMENT_BYTES);
        }
    }

    @Test
    void whatWasPassedOrNotForeseenIsLeftToTheCallerAndWhatIsNeededDoesNotWaitForRoom() {
        try (Prefetch file = new Prefetch(groups(1, 1, 20_000_000), OBJECT.length, window, this::fetch)) {
            assertReads(file, 15_000_000, 2_000_000);
            assertThat(file.read(5, ByteBuffer.allocate(10))).isEqualTo(5);
            assertThat(file.read(21_000_000, ByteBuffer.allocate(10))).isEqualTo(21_000_000);
        }
        assertThat(window.heldBytes()).isZero();
    }

    @Test
    void aFailureReachesTheReaderOfThatBlock() {
        try (Prefetch file = new Prefetch(groups(2, 1, 900_000), OBJECT.length, window, range -> {
            if (range.start() > 0) {
                throw new IllegalStateException("changed");
            }
            return fetch(range);
        })) {
            assertReads(file, 0, 900_000);
            assertThatThrownBy(() -> file.read(900_000, ByteBuffer.allocate(1))).hasMessage("changed");
        }
    }
}
