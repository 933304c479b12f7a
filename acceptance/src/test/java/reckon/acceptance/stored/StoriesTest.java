package reckon.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.stored.Depots.Change;
import reckon.acceptance.stored.Story.Omission;
import reckon.input.facts.StoredSurveys;
import reckon.input.format.Layout;
import reckon.input.format.Pin;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.parquet.ParquetDialect;
import reckon.input.parquet.ParquetFormat;
import reckon.input.store.Store;
import reckon.plan.Lists;
import reckon.plan.SourceSpec;
import reckon.plan.StableScan;
import reckon.s3.LocalS3;
import reckon.work.MemoryShelves;
import reckon.work.Scope;
import reckon.work.Shelf;

/** For other seeds, set {@code -Dstories.first=N -Dstories.seeds=COUNT}. */
class StoriesTest {
    private static final String ROWS_STAMP = "RowsOfFile.stamp";
    private static final String SURVEY_STAMP = "SurveyOfFile.stamp";
    private static final String VERIFIED_STAMP = "Verified.stamp";

    /**
     * Many parts back each other up. In a folder the stamp has the inode, and so tells the place and the path too, which the ETags
     * of different objects do not. Such a part is shown with the others left out.
     */
    private static final List<Omission> NEEDED = List.of(
            omission("Scope.project", Change.PROJECT),
            omission("Scope.build", Change.BUILD),
            omission("Scope.timeZone", Change.ZONE),
            omission("Rows.scan", Change.FILTER),
            omission("StableScan.filter", Change.FILTER),
            omission("StableScan.columns", Change.COLUMN),
            omission(ROWS_STAMP, Change.CORRECT),
            omission(ROWS_STAMP, Change.CORRECT_JSON, "Pin.file"),
            omission(ROWS_STAMP, Change.CORRECT_AVRO, "Pin.file"),
            omission("RowsOfFile.firstPiece", Change.NOTHING),
            omission("RowsOfFile.pin", Change.CSV_OPTION),
            omission("RowsOfFile.place", Change.ROOT, ROWS_STAMP, "Rows.place"),
            omission("Rows.place", Change.ROOT, ROWS_STAMP, "RowsOfFile.place"),
            omission("Pin.file", Change.NOTHING, ROWS_STAMP),
            omission("Pin.times", Change.CORRECT_LATER, ROWS_STAMP),
            omission("Pin.layout", Change.CSV_OPTION),
            omission("Pin.constants", Change.ORIGIN, "Pin.folderKeys"),
            omission("Pin.folderKeys", Change.ORIGIN, "Pin.constants"),
            omission("Pin.unionByName", Change.BY_POSITION),
            omission("Layout.dialect", Change.CSV_OPTION),
            omission("Layout.fields", Change.SWAP_COLUMNS, "Layout.dialect"),
            omission("Surveys.options", Change.PARQUET_OPTION),
            omission("Surveys.place", Change.ROOT, SURVEY_STAMP, "SurveyOfFile.place"),
            omission("SurveyOfFile.place", Change.ROOT, SURVEY_STAMP, "Surveys.place"),
            omission("SurveyOfFile.path", Change.NOTHING, SURVEY_STAMP),
            omission("SurveyOfFile.bytes", Change.GROW, SURVEY_STAMP),
            omission(SURVEY_STAMP, Change.CORRECT_SMALL),
            omission("Checksums.place", Change.ROOT_WITH_OLD_LIST, VERIFIED_STAMP, "Verified.place"),
            omission("Verified.place", Change.ROOT_WITH_OLD_LIST, VERIFIED_STAMP, "Checksums.place"),
            omission("Verified.path", Change.CHECKSUM_OF_ANOTHER, VERIFIED_STAMP, "Verified.fingerprint"),
            omission(VERIFIED_STAMP, Change.STALE_CHECKSUM),
            omission("Verified.checksum", Change.WRONG_CHECKSUM),
            new Omission("SourceVersion.pinning", Change.CORRECT, Set.of(), true),
            new Omission("Parts.steps", Change.FILTER, Set.of(), true));

    /** A story goes right without all of these. */
    private static final Set<String> REDUNDANT = Set.of(
            // It is taken out before a name is made.
            "StableScan.late",
            // It matters only if a file changes during admission, and has a test of its own.
            "Verified.fingerprint",
            // Nothing looks it up.
            "PilesOf.entry",
            // The members of a regrouped bundle have the names of their rows, and RegroupedRowsTest has the rest.
            "SlicesOf.rows",
            // Each format has its own class of dialect.
            "Pin.format",
            // Only Parquet has stored surveys.
            "Surveys.format",
            // The entry's count repeats it, so the wrong layout is a miss.
            "SharedLayout.id",
            // It is empty in a folder, and has a test of its own.
            "SurveyOfFile.version");

    /** The rest of a checkpoint's name is StageNamesTest's. */
    private static final Set<String> OF_CHECKPOINTS = Set.of("Parts", "SourceVersion", "Stretch");

    private static Omission omission(String part, Change change, String... backing) {
        return new Omission(part, change, Set.of(backing), false);
    }

    @Test
    void everyRunEqualsTheReference(@TempDir Path folder) throws IOException, SQLException {
        for (long seed : seeds()) {
            try (Story story = new Story(seed, folder.resolve("story-" + seed))) {
                assertThat(story.tell(List.of(Set.of(), REDUNDANT)))
                        .as("seed " + seed)
                        .isEmpty();
                story.assertAllIsFound();
                assertThat(Stream.concat(
                                        Stream.of(Scope.class, StableScan.class, Pin.class, Layout.class),
                                        story.named.stream())
                                .distinct()
                                .filter(type -> !OF_CHECKPOINTS.contains(type.getSimpleName()))
                                .flatMap(type -> Stream.of(type.getRecordComponents())
                                        .map(part -> type.getSimpleName() + "." + part.getName())))
                        .as("a new part of a name needs a change that shows it")
                        .isSubsetOf(Lists.join(Lists.map(NEEDED, Omission::part), List.copyOf(REDUNDANT)));
            }
        }
    }

    @Test
    void soItDoesFromABucketWhoseScansFetchEarly(@TempDir Path folder) throws IOException {
        tellInABucket(BucketStory.class, folder);
    }

    /** Starts a program for each seed, and gives it the seed, a folder and a bucket. */
    static void tellInABucket(Class<?> program, Path folder) throws IOException {
        LocalS3 store = LocalS3.shared();
        for (long seed : seeds()) {
            List<String> command = new ArrayList<>(store.wrapper());
            command.add(Path.of(System.getProperty("java.home"), "bin/java").toString());
            command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
            command.addAll(List.of("-ea", "-cp", System.getProperty("java.class.path"), program.getName()));
            command.addAll(List.of(
                    Long.toString(seed),
                    folder.resolve("story-" + seed).toString(),
                    store.newBucket().toString()));
            Reckon.call(new ProcessBuilder(command)).expect(0);
        }
    }

    static long[] seeds() {
        long first = Long.getLong("stories.first", 0);
        return LongStream.range(first, first + Integer.getInteger("stories.seeds", 1))
                .toArray();
    }

    @Test
    void noNeededPartOfANameCanBeLeftOut(@TempDir Path folder) throws IOException, SQLException {
        try (Story story = new Story(0, folder)) {
            assertThat(story.unshown(NEEDED)).isEmpty();
        }
    }

    @Test
    void norCanTheVersionOfAnObject() {
        assertThat(rowsAfterARewrite(Set.of())).isEqualTo(2);
        assertThat(rowsAfterARewrite(Set.of("SurveyOfFile.version"))).isEqualTo(1);
    }

    /** An object has no stamp of a folder, so only its ETag changes. Nothing is asked of the bucket. */
    private static long rowsAfterARewrite(Set<String> lacking) {
        Shelf shelf = new Forgetful(new MemoryShelves().shelf(Scope.of("", "UTC")), lacking, new HashSet<>());
        SourceSpec spec = new SourceSpec.Files(new ParquetFormat().format(), List.of("a.parquet"), new TreeMap<>());
        Layout layout = new Layout(List.of(), new ParquetDialect(new TreeMap<>()));
        long found = 0;
        for (long rows : List.of(1, 2)) {
            String version = "etag-" + rows;
            Survey fresh =
                    new Survey(List.of(new SurveyedFile("a.parquet", 9, 0, version, rows, 1, 0)), List.of(layout));
            found = new StoredSurveys(shelf, "s3://depots/night", spec)
                    .of(List.of(new Store.Entry("a.parquet", 9, 0, version)), _ -> fresh)
                    .files()
                    .getFirst()
                    .rows();
        }
        return found;
    }
}
