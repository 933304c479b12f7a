package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.coordinator.commit.Publisher;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.Publication;
import reckon.plan.published.RunProfile;

/** A committed run that has lost its files holds up only the runs that depend on it, in a folder and on S3. */
@Execution(ExecutionMode.CONCURRENT)
class StuckRunTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRebuiltLedgerHasItBeforeTheRunsThatPassedItAndReturnsItsNumbers(boolean onS3) throws Exception {
        Shelf shelf = shelf(onS3);
        Publication stuck;
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf)) {
            stuck = lose(commit(keeper, "stuck", Map.of("INV", 2L), null), shelf);
            commit(keeper, "fees", Map.of("FEE", 3L), null);
            publishUntilVisible(keeper, "fees");
            assertThat(keeper.majority.read(LedgerView::series)).isEqualTo(Map.of("FEE", 3L));
        }
        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), shelf)) {
            assertThat(rebuilt.recover(false)).isEqualTo(2);
            assertThat(runsOf(rebuilt)).containsExactly("stuck COMMITTED", "fees PUBLISHED");

            rebuilt.custody.makeVoid(stuck.receipt());
            commit(rebuilt, "both", Map.of("INV", 1L, "FEE", 1L), null);
            publishUntilVisible(rebuilt, "both");
            assertThat(rebuilt.majority.read(LedgerView::series)).isEqualTo(Map.of("FEE", 4L, "INV", 1L));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsReplacementsWaitAndALaterStuckRunIsGivenUpAlone(boolean onS3) throws Exception {
        Shelf shelf = shelf(onS3);
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf)) {
            Publication stuck = lose(commit(keeper, "stuck", Map.of(), null), shelf);
            commit(keeper, "stuck-b", Map.of(), "stuck");
            commit(keeper, "stuck-c", Map.of(), "stuck-b");
            Publication fees = lose(commit(keeper, "fees", Map.of("FEE", 3L), null), shelf);
            keeper.custody.makeVoid(fees.receipt());
            commit(keeper, "other", Map.of("FEE", 1L), null);
            publishUntilVisible(keeper, "other");
            assertThat(runsOf(keeper))
                    .containsExactly(
                            "stuck COMMITTED",
                            "stuck-b COMMITTED",
                            "stuck-c COMMITTED",
                            "fees VOID",
                            "other PUBLISHED");
            assertThat(shelf.open().find("stuck-b")).isEmpty();

            keeper.custody.makeVoid(stuck.receipt());
            publishUntilVisible(keeper, "stuck-c");
            assertThat(runsOf(keeper)).startsWith("stuck VOID", "stuck-b PUBLISHED");
            assertThat(keeper.majority.read(LedgerView::series)).isEqualTo(Map.of("FEE", 1L));
        }
    }

    private static Publication commit(Keeper keeper, String key, Map<String, Long> drawn, @Nullable String replaces)
            throws IOException {
        assertThat(keeper.problem()).isEmpty();
        var use = new IndexUse(List.of(), List.of(), List.copyOf(drawn.keySet()), List.of(), new Waivers(false, true));
        return keeper.commit(key, drawn, new RunProfile(true, List.of("bills"), List.of(), replaces, null, use));
    }

    private static Publication lose(Publication run, Shelf shelf) throws IOException {
        shelf.delete(run.files().getFirst().location());
        return run;
    }

    private static void publishUntilVisible(Keeper keeper, String key) {
        try (Publisher publisher = keeper.newPublisher()) {
            publisher.start();
            Keeper.await(() -> keeper.run(key).state() == Run.State.PUBLISHED);
        }
    }

    private static List<String> runsOf(Keeper keeper) {
        return Lists.map(keeper.majority.read(LedgerView::runs), run -> run.key() + " " + run.state());
    }

    private Shelf shelf(boolean onS3) throws IOException {
        return onS3 ? new Shelf.Bucket() : new Shelf.Folder(root.resolve("warehouse"));
    }
}
