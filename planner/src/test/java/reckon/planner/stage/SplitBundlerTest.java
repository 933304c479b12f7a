package reckon.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reckon.plan.Format;
import reckon.plan.Pinning;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Split;

class SplitBundlerTest {
    @Test
    void everyPieceIsReadOnceAndTasksAreEven() {
        Random random = new Random(1);
        List<Source.PinnedFile> files = IntStream.range(0, 300)
                .mapToObj(file -> file(file % 50 == 0 ? 200 : random.nextInt(4), List.of()))
                .toList();

        List<List<Split>> tasks = new SplitBundler(source(files), 100).bundle(40);

        assertThat(tasks).hasSize(40);
        assertThat(pieces(tasks.stream().flatMap(List::stream)))
                .isEqualTo(pieces(IntStream.range(0, 300)
                        .mapToObj(file -> new Split(file, 0, files.get(file).pieces()))));
        IntSummaryStatistics sizes =
                tasks.stream().mapToInt(task -> pieces(task.stream()).size()).summaryStatistics();
        assertThat(sizes.getMax() - sizes.getMin()).isLessThanOrEqualTo(2);
    }

    @Test
    void aTaskCanRunOnEveryHolderOfEachOfItsFiles() {
        List<Source.PinnedFile> files = IntStream.range(0, 60)
                .mapToObj(file -> file(1, List.of("m" + file % 3, "m" + (file + 1 + file / 30) % 3)))
                .toList();

        List<List<Split>> tasks = new SplitBundler(source(files), 100).bundle(6);

        assertThat(tasks)
                .hasSize(6)
                .allSatisfy(task -> assertThat(task.stream()
                                .map(split -> Set.copyOf(files.get(split.file()).holders()))
                                .distinct())
                        .hasSize(1));
    }

    @Test
    void aSmallFileWithCopiesIsReadFromOneOfThem() {
        List<Source.PinnedFile> files =
                IntStream.range(0, 50).mapToObj(_ -> file(8, List.of("a", "b"))).toList();

        List<List<Split>> tasks = new SplitBundler(source(files), 100).bundle(7);

        assertThat(tasks).hasSize(7);
        assertThat(tasks.stream().flatMap(List::stream))
                .containsExactlyElementsOf(IntStream.range(0, 50)
                        .mapToObj(file -> new Split(file, 0, 8))
                        .toList());
    }

    @Test
    void aSourceWithoutFilesHasOneEmptyTask() {
        assertThat(new SplitBundler(source(List.of()), 0).bundle(8)).containsExactly(List.of());
    }

    private static List<String> pieces(Stream<Split> splits) {
        return splits.flatMap(split -> IntStream.range(split.firstPiece(), split.endPiece())
                        .mapToObj(piece -> split.file() + "/" + piece))
                .toList();
    }

    private static Source.PinnedFile file(int pieces, List<String> holders) {
        return new Source.PinnedFile("file", pieces * 1_000_000L, "", pieces * 10_000L, pieces, holders);
    }

    private static Source source(List<Source.PinnedFile> files) {
        SourceSpec spec = new SourceSpec.Files(Format.PARQUET, List.of("*"), new TreeMap<>());
        return new Source(spec, List.of(), files, Pinning.NONE);
    }
}
