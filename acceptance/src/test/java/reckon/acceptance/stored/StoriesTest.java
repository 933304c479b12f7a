package reckon.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.input.format.Layout;
import reckon.input.format.Pin;
import reckon.plan.Lists;
import reckon.plan.StableScan;
import reckon.work.Scope;

/** For other seeds, set {@code -Dstories.first=N -Dstories.seeds=COUNT}. */
class StoriesTest {
    private static final int SPARE_SEEDS = 10;

    /** A story must go wrong without any one of these. */
    private static final List<String> NEEDED = List.of(
            "Scope.timeZone",
            "Rows.scan",
            "StableScan.columns",
            "StableScan.filter",
            "RowsOfFile.pin",
            "RowsOfFile.stamp",
            "RowsOfFile.firstPiece",
            "Pin.layout",
            "Layout.dialect",
            "Surveys.options",
            "SurveyOfFile.stamp",
            "Verified.stamp",
            "Verified.checksum");

    /** In a folder the stamp has the inode, and so says all of these. They tell objects apart, whose ETags need not. */
    private static final List<String> IN_THE_STAMP = List.of(
            "RowsOfFile.place",
            "Pin.file",
            "Pin.times",
            "SurveyOfFile.place",
            "SurveyOfFile.path",
            "SurveyOfFile.bytes",
            "SurveyOfFile.version",
            "Verified.place",
            "Verified.path");

    /** These keep apart what would give the same rows, or differ only together with another part in these stories. */
    private static final List<String> NOT_SHOWN = List.of(
            "StableScan.late",
            "Scope.project",
            "Scope.build",
            "Rows.place",
            "Surveys.place",
            "Surveys.format",
            "Checksums.place",
            "SharedLayout.id",
            "Pin.format",
            "Pin.constants",
            "Pin.folderKeys",
            "Pin.unionByName",
            "Layout.fields");

    @Test
    void everyRunEqualsTheReferenceAndNoNeededPartOfANameCanBeLeftOut(@TempDir Path folder)
            throws IOException, SQLException {
        List<String> uncaught = new ArrayList<>(NEEDED);
        Set<Class<?>> named = new HashSet<>(List.of(Scope.class, StableScan.class, Pin.class, Layout.class));
        long first = Long.getLong("stories.first", 0);
        long end = first + Integer.getInteger("stories.seeds", 1);
        // Which story shows a part depends on where the planner cuts its splits.
        for (long seed = first; seed < end + (uncaught.isEmpty() ? 0 : SPARE_SEEDS); seed++) {
            try (Story story =
                    new Story(seed, folder.resolve("story-" + seed), Lists.join(uncaught, List.of(Story.WHOLE)))) {
                story.tell();
                System.out.println(
                        "Seed " + seed + " has reused " + story.reusedFiles + " files, and caught " + story.faults);
                assertThat(story.faults).as("seed " + seed).doesNotContainKey(Story.WHOLE);
                assertThat(story.reusedFiles).isPositive();
                story.assertAllIsFound();
                uncaught.removeAll(story.faults.keySet());
                named.addAll(story.named);
            }
        }

        assertThat(uncaught).isEmpty();
        assertThat(named.stream()
                        .flatMap(type -> Stream.of(type.getRecordComponents())
                                .map(part -> type.getSimpleName() + "." + part.getName())))
                .as("a new part of a name needs a story that changes it")
                .containsExactlyInAnyOrderElementsOf(Lists.join(NEEDED, IN_THE_STAMP, NOT_SHOWN));
    }
}
