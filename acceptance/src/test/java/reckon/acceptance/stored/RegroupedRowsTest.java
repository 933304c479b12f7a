package reckon.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.stored.RegroupedStory.Outcome;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;

/** A scan that refers to regrouped rows cannot be told from one that sends them. Seeds are set as for {@link StoriesTest}. */
class RegroupedRowsTest {
    private static final int STEPS = 30;
    private static final Runnable NOTHING = () -> {};

    @TempDir
    Path folder;

    @Test
    void everyRunOfAStoryHasTheRightRowsDigestsAndRecord() throws IOException, SQLException {
        for (long seed : StoriesTest.seeds()) {
            Random random = new Random(seed);
            int referring = 0;
            try (RegroupedStory story = prepared("story-" + seed, random, Set.of())) {
                for (int step = 0; step < STEPS; step++) {
                    change(story, random);
                    StagePlan plan = story.plan(
                            List.of(100, 300, 700, 1500, 2500, 100_000).get(random.nextInt(6)));
                    if (random.nextInt(3) == 0) {
                        damage(story, random);
                    }
                    Outcome plain = story.runWithoutShelf(plan);
                    Outcome reusing = runUntilNothingIsGone(story, plan);
                    assertThat(reusing.rows())
                            .as("seed %d, step %d", seed, step)
                            .isEqualTo(story.parcels.expected());
                    assertThat(reusing.scans()).isEqualTo(plain.scans());
                    assertThat(reusing.received()).isEqualTo(plain.received());
                    referring += reusing.sentBytes() != plain.sentBytes() ? 1 : 0;
                }
            }
            assertThat(referring).isPositive();
        }
    }

    private RegroupedStory prepared(String name, Random random, Set<String> lacking) throws IOException, SQLException {
        RegroupedStory story = new RegroupedStory(folder.resolve(name), random, lacking);
        for (int file = 0; file < 16; file++) {
            story.parcels.add();
        }
        assertThat(story.prepare()).isGreaterThan(1);
        return story;
    }

    private static void change(RegroupedStory story, Random random) throws IOException, SQLException {
        switch (random.nextInt(8)) {
            case 0, 1 -> story.parcels.add();
            case 2, 3 -> story.parcels.correct();
            case 4, 5 -> story.parcels.withdraw();
            case 6 -> story.parcels.key = Parcels.Key.values()[random.nextInt(3)];
            default -> story.parcels.kind = random.nextInt(2);
        }
        if (random.nextBoolean()) {
            try {
                var _ = story.prepare();
            } catch (ReckonException damaged) {
                assertThat(damaged.kind()).isEqualTo(ReckonException.Kind.STORED_WORK_GONE);
            }
        }
    }

    private static void damage(RegroupedStory story, Random random) {
        for (var object : List.copyOf(story.store.objects().entrySet())) {
            byte[] bytes = object.getValue();
            switch (bytes.length == 0 ? -1 : random.nextInt(12)) {
                case 0 -> story.store.objects().remove(object.getKey());
                case 1 ->
                    story.store.objects().put(object.getKey(), Arrays.copyOf(bytes, random.nextInt(bytes.length)));
                case 2, 3 -> bytes[random.nextInt(bytes.length)] ^= 4;
                default -> {}
            }
        }
    }

    /** A cluster starts again without references. Here each failure must have removed the bundle that caused it. */
    private static Outcome runUntilNothingIsGone(RegroupedStory story, StagePlan plan) throws SQLException {
        while (true) {
            Set<String> before = Set.copyOf(story.store.objects().keySet());
            try {
                return story.run(plan, NOTHING);
            } catch (ReckonException e) {
                assertThat(e.kind()).as(e.getMessage()).isEqualTo(ReckonException.Kind.STORED_WORK_GONE);
                assertThat(story.store.objects().keySet().containsAll(before)).isFalse();
            }
        }
    }

    @Test
    void aShelfThatIsClearedBeforeTheScanIsAMissAndAfterItAFailureOfItsOwnKind() throws IOException, SQLException {
        try (RegroupedStory story = prepared("story", new Random(2), Set.of())) {
            assertThat(story.prepare()).isZero();
            StagePlan plan = story.plan(700);
            assertThatExceptionOfType(ReckonException.class)
                    .isThrownBy(() -> story.run(plan, story.store.objects()::clear))
                    .extracting(ReckonException::kind)
                    .isEqualTo(ReckonException.Kind.STORED_WORK_GONE);
            assertThat(story.run(plan, NOTHING).rows()).isEqualTo(story.parcels.expected());
        }
    }

    @Test
    void rowsThatShrinkWhenTheyAreRegroupedAreRegroupedOnce() throws IOException, SQLException {
        try (RegroupedStory story = new RegroupedStory(folder.resolve("story"), new Random(4), Set.of())) {
            story.parcels.hashesInANote = 80;
            for (int file = 0; file < 16; file++) {
                story.parcels.add();
            }
            assertThat(story.prepare()).isPositive();
            assertThat(story.prepare()).isZero();
            assertThat(story.run(story.plan(700), NOTHING).rows()).isEqualTo(story.parcels.expected());
        }
    }

    @Test
    void slicesByAnotherKeyWouldGiveWrongRows() throws IOException, SQLException {
        assertThat(Lists.map(List.of(Set.<String>of(), Set.of("Slicing.keys")), this::isRightAfterAChangeOfKey))
                .containsExactly(true, false);
    }

    private boolean isRightAfterAChangeOfKey(Set<String> lacking) {
        try (RegroupedStory story =
                new RegroupedStory(folder.resolve("story-" + lacking.size()), new Random(3), lacking)) {
            story.parcels.key = Parcels.Key.BOTH;
            for (int file = 0; file < 12; file++) {
                story.parcels.add();
            }
            assertThat(story.prepare()).isPositive();
            story.parcels.key = Parcels.Key.TEXT;
            return story.run(story.plan(700), NOTHING).rows().equals(story.parcels.expected());
        } catch (IOException | SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
