package reckon.input.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.plan.Source;

/** The work is counted in the bytes that it allocates, which a busy machine does not change. */
class LongNamesTest {
    @Test
    void namesWithAUuidCostLittleMoreThanOthersOfTheirLength() {
        long regular = bytesFor(_ -> "a1b2c3d4-a1b2-c3d4-a1b2-c3d4abcdefgh");
        long random =
                bytesFor(file -> UUID.nameUUIDFromBytes(Integer.toString(file).getBytes(StandardCharsets.UTF_8))
                        .toString());

        assertThat(random).isLessThan(5 * regular);
    }

    private static long bytesFor(IntFunction<String> idOf) {
        List<Source.PinnedFile> files = IntStream.range(0, 2_000)
                .mapToObj(file -> new Source.PinnedFile(
                        "depot-%d-%s-c000.snappy.parquet".formatted(file, idOf.apply(file)), 1, "", 1, 1, List.of()))
                .toList();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(CopyNames.among(files, Source.PinnedFile::path, List::of).size())
                .isZero();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
