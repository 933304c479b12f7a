package reckon.input.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.Failures;
import reckon.input.Input;
import reckon.input.InputFixture;
import reckon.input.scan.Scanner;
import reckon.parquet.ByteRange;
import reckon.plan.Source;

class DirectReadsTest extends InputFixture {
    private final Random random = new Random(1);
    private final byte[] content = new byte[20_000_123];
    private Path file;

    @BeforeEach
    void write() throws IOException {
        random.nextBytes(content);
        file = Files.write(input.root.resolve("bytes"), content);
    }

    @Test
    void whatWasExpectedComesPastTheCacheUpToTheFilesEnd() throws IOException {
        Optional<DirectReads> opened = DirectReads.open(file);
        assumeTrue(opened.isPresent(), "this file system has no direct reads");
        try (DirectReads direct = opened.get()) {
            int start = content.length - 1_500_000;
            assertThat(direct.expect(List.of(new ByteRange(start, content.length))))
                    .isEmpty();
            ByteBuffer target = ByteBuffer.allocate(content.length - start);
            assertThat(direct.read(start, target)).isEqualTo(content.length);
            assertThat(target.array()).isEqualTo(Arrays.copyOfRange(content, start, content.length));
        }
    }

    @Test
    void rangesBeyondTheBufferAreFetchedSideBySideAsTheyAreRead() throws IOException {
        Optional<DirectReads> opened = DirectReads.open(file);
        assumeTrue(opened.isPresent(), "this file system has no direct reads");
        int[] bounds = {5, 20_005, 3_000_005, 4_000_005, 20_000_005};
        try (DirectReads direct = opened.get()) {
            assertThat(direct.expect(IntStream.range(1, bounds.length)
                            .mapToObj(end -> new ByteRange(bounds[end - 1], bounds[end]))
                            .toList()))
                    .isEmpty();
            for (int part : new int[] {0, 1, 2, 8, 9}) {
                for (int range = bounds.length - 2; range >= 0; range--) {
                    int length = (bounds[range + 1] - bounds[range]) / 10;
                    int start = bounds[range] + part * length;
                    ByteBuffer target = ByteBuffer.allocate(length);
                    assertThat(direct.read(start, target)).isEqualTo(start + length);
                    assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(content, start, length));
                }
            }
        }
    }

    @Test
    void theSmallestOfTooManyRangesAreLeftToTheCache() throws IOException {
        Optional<DirectReads> opened = DirectReads.open(file);
        assumeTrue(opened.isPresent(), "this file system has no direct reads");
        List<ByteRange> ranges = IntStream.range(0, 34)
                .mapToObj(i -> new ByteRange(i * 500_000L, i * 500_000L + 400_000 - i))
                .toList();
        try (DirectReads direct = opened.get()) {
            assertThat(direct.expect(ranges)).extracting(ByteRange::start).containsExactly(16_000_000L, 16_500_000L);
        }
    }

    @Test
    void everyReadGivesTheFilesBytesWhateverWasExpected() throws IOException {
        try (OpenFile open = new FolderFile(file, new Store.Entry("", content.length, Long.MAX_VALUE, ""))) {
            open.bypassCache();
            for (int round = 0; round < 40; round++) {
                open.expect(IntStream.range(0, 5).mapToObj(_ -> someRange()).toList());
                for (int read = 0; read < 5; read++) {
                    ByteRange range = someRange();
                    assertThat(open.read(range.start(), (int) range.length()))
                            .isEqualTo(Arrays.copyOfRange(content, (int) range.start(), (int) range.end()));
                }
            }
        }
    }

    @Test
    void aFileThatIsCutShortIsNotMadeUpFromOldBuffers() throws IOException {
        List<ByteRange> start = List.of(new ByteRange(0, 2_000_000));
        try (OpenFile open = new FolderFile(file, new Store.Entry("", content.length, Long.MAX_VALUE, ""))) {
            open.bypassCache();
            open.expect(start);
            open.expect(List.of());
            open.expect(List.of());
            Files.write(file, Arrays.copyOf(content, 1_000_001));
            open.expect(start);
            assertThatThrownBy(() -> open.read(0, 2_000_000)).isInstanceOf(Failures.Changed.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.parquet", "a.csv"})
    void aScanPastTheCacheGivesTheSameRows(String name) throws Exception {
        input.copy("SELECT range AS a, md5(range::VARCHAR) AS b FROM range(50000)", name);
        Source source = input.pin(name);
        Scanner direct = Scanner.open(
                input.root.toString(),
                source,
                Input.pieces(source),
                Input.columns(source),
                List.of(),
                input.queries,
                false);
        assertThat(Input.rows(direct)).hasSize(50_000).isEqualTo(input.scan(source));
    }

    @Test
    void theCacheIsUsedWhileOneMachinesShareFits() throws Exception {
        input.copy("SELECT hash(range) AS a FROM range(1000)", "a.parquet");
        Source shared = input.pin("a.parquet");
        long bytes = shared.storedBytes("a");
        assertThat(PageCache.canKeep(shared, Input.columns(shared), bytes)).isTrue();
        assertThat(PageCache.canKeep(shared, Input.columns(shared), bytes - 1)).isFalse();

        var onTwo = new Source.PinnedFile("a.parquet", bytes, "", 1000, 1, List.of("m1", "m2"));
        Source spread = new Source(shared.spec(), shared.fields(), List.of(onTwo), shared.pinning());
        assertThat(PageCache.canKeep(spread, Input.columns(spread), bytes - 1)).isTrue();
        assertThat(PageCache.canKeep(spread, Input.columns(spread), bytes / 3)).isFalse();
    }

    private ByteRange someRange() {
        int start = random.nextInt(content.length);
        return new ByteRange(start, Math.min(content.length, start + 1 + random.nextInt(4 << 20)));
    }
}
