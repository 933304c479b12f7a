package reckon.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.ShelfHints;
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
    void aTaskReadsNeighboursOfFewBundlesAndItsShareOfTheOtherFiles() {
        List<Source.PinnedFile> files =
                IntStream.range(0, 4000).mapToObj(_ -> file(4, List.of())).toList();
        // Files arrive by the hour and are sorted by depot, so neighbours by path lie in different bundles.
        List<ShelfHints.Lot> lots = IntStream.range(0, 4000)
                .mapToObj(file -> file % 100 == 0
                        ? new ShelfHints.Lot(List.of(), 0, 0)
                        : new ShelfHints.Lot(List.of("hour " + file % 24), 100_000 + 10_000 * (file % 24), 2_000))
                .toList();
        ShelfHints hints = ShelfHints.of(lots, new TreeMap<>(Map.of(7, List.of(3, 4))));
        List<List<Split>> tasks = new SplitBundler(source(files).withHints(hints), 32).bundle(40);
        assertThat(tasks).hasSize(40);
        assertThat(pieces(tasks.stream().flatMap(List::stream)))
                .containsExactlyInAnyOrderElementsOf(
                        pieces(IntStream.range(0, 4000).mapToObj(file -> new Split(file, 0, 4))));
        long mean = lots.stream().mapToLong(ShelfHints.Lot::bytes).sum() / 40;
        for (List<Split> task : tasks) {
            List<Split> stored = Lists.filter(task, split -> split.file() % 100 != 0);
            assertThat(task).hasSize(stored.size() + 1);
            assertThat(Lists.distinct(Lists.map(stored, split -> hints.bundlesOf(split.file()))))
                    .hasSizeLessThanOrEqualTo(3);
            assertThat(stored.stream()
                            .mapToLong(split -> lots.get(split.file()).bytes())
                            .sum())
                    .isBetween(mean * 97 / 100, mean * 103 / 100);
            assertThat(stored)
                    .allMatch(split -> split.equals(new Split(split.file(), 0, 4))
                            || List.of(new Split(7, 0, 3), new Split(7, 3, 4)).contains(split));
        }
    }

    @Test
    void besideStoredRowsOnlyAFileThatIsLargerThanATasksShareIsCut() {
        List<Source.PinnedFile> files = IntStream.range(0, 900)
                .mapToObj(file -> file(file == 0 ? 40 : 2 + file % 3, List.of()))
                .toList();
        List<ShelfHints.Lot> lots = IntStream.range(0, 900)
                .mapToObj(file -> file % 10 == 0
                        ? new ShelfHints.Lot(List.of(), 0, 0)
                        : new ShelfHints.Lot(List.of("evening"), 100_000, 2_000))
                .toList();
        Source source = source(files).withHints(ShelfHints.of(lots, new TreeMap<>()));

        List<List<Split>> late = Lists.map(
                new SplitBundler(source, 32).bundle(40), task -> Lists.filter(task, split -> split.file() % 10 == 0));

        assertThat(late.stream().flatMap(List::stream).filter(split -> split.file() > 0))
                .containsExactlyElementsOf(IntStream.range(1, 90)
                        .mapToObj(place -> new Split(place * 10, 0, 2 + place % 3))
                        .toList());
        assertThat(late).allMatch(task -> pieces(task.stream()).size() <= 12);
    }

    @Test
    void aSampleTakesAStoredEntryWhole() {
        ShelfHints hints = ShelfHints.of(
                List.of(new ShelfHints.Lot(List.of("a"), 100, 10), new ShelfHints.Lot(List.of(), 0, 0)),
                new TreeMap<>());
        Source source = source(List.of(file(4, List.of()), file(4, List.of()))).withHints(hints);
        assertThat(new SplitBundler(source, 0).evenlySpread(4, 1))
                .containsExactly(List.of(new Split(0, 0, 4), new Split(1, 1, 2), new Split(1, 3, 4)));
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
