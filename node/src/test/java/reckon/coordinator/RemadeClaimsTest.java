package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.coordinator.commit.Publisher;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.KeyColumn;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.Type;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.Publication;
import reckon.plan.published.RunProfile;
import reckon.warehouse.Warehouse;

/** A run that is made again writes its claims again. Whatever befalls the ledger, those of the visible rows count. */
@Execution(ExecutionMode.CONCURRENT)
class RemadeClaimsTest {
    private static final Claims IDS = new Claims("ids", List.of(new KeyColumn("id", Type.BIGINT)), null, null, 0);
    static final RunProfile PROFILE = new RunProfile(
            true,
            List.of("bills"),
            List.of(),
            null,
            null,
            new IndexUse(List.of(IDS), List.of(), List.of(), List.of(), Waivers.NONE));

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLedgerFromBetweenTheTwoCommitsLearnsTheSecond(boolean onS3) throws Exception {
        Shelf shelf = onS3 ? new Shelf.Bucket() : new Shelf.Folder(root.resolve("warehouse"));
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf)) {
            commitAndLose(keeper, shelf);
        }
        PathUtils.copyDirectory(root.resolve("ledger"), root.resolve("backup"));
        Publication second;
        try (Keeper keeper = Keeper.resuming(root.resolve("ledger"), shelf)) {
            second = remake(keeper, shelf);
        }

        try (Keeper restored = Keeper.resuming(root.resolve("backup"), shelf);
                Publisher publisher = restored.newPublisher()) {
            publisher.start();
            Keeper.await(() -> restored.run("night").state() == Run.State.PUBLISHED
                    || publisher.problem().isPresent());

            assertThat(publisher.problem()).isEmpty();
            assertThat(restored.run("night").profile())
                    .isEqualTo(second.receipt().profile());
        }
        assertRebuiltWith(second, shelf);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstClaimsCountIfAnEarlierLeaderShowsThoseRowsAtTheLastMoment(boolean onS3) throws Exception {
        Shelf shelf = onS3 ? new Shelf.Bucket() : new Shelf.Folder(root.resolve("warehouse"));
        Publication first;
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf);
                Publisher publisher = keeper.newPublisher()) {
            first = commitAndLose(keeper, shelf);
            String id = first.receipt().runId();
            keeper.majority.require(new Command.MakeAgain(id, keeper.term, 0));
            Publication second = written(commit(keeper, shelf, 1), shelf);

            shelf.open().publish(written(first, shelf));
            keeper.custody
                    .publish(second)
                    .ifPresent(mark -> keeper.majority.require(new Command.MarkPublished(id, mark)));
            publisher.start();

            Keeper.await(() -> keeper.run("night").state() == Run.State.PUBLISHED);
            assertThat(keeper.run("night").profile()).isEqualTo(first.receipt().profile());
        }
        assertRebuiltWith(first, shelf);
    }

    /** A recovery learns a hundred receipts at a time. */
    @Test
    void aRebuiltLedgerLearnsTheSecondCommitOfItsHundredthRun() throws Exception {
        Shelf shelf = new Shelf.Folder(root.resolve("warehouse"));
        Publication second;
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf)) {
            for (int run = 1; run < 100; run++) {
                keeper.bill("earlier-" + run);
            }
            commitAndLose(keeper, shelf);
            second = remake(keeper, shelf);
        }
        assertRebuiltWith(second, shelf);
    }

    private void assertRebuiltWith(Publication visible, Shelf shelf) throws Exception {
        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), shelf)) {
            rebuilt.recover(false);
            RunProfile learnt = rebuilt.run("night").profile();
            assertThat(learnt).isEqualTo(visible.receipt().profile());
            assertThat(shelf.open()
                            .claims()
                            .filesIn(learnt.use().claims().getFirst().folder()))
                    .isPresent();
        }
    }

    private static Publication commitAndLose(Keeper keeper, Shelf shelf) {
        assertThat(keeper.problem()).isEmpty();
        List<String> seen = keeper.majority.read(view -> view.published().seenBy(PROFILE));
        keeper.majority.require(
                new Command.Admit("night", "night", false, System.currentTimeMillis(), 0, new byte[1], PROFILE, seen));
        return commit(keeper, shelf, 0);
    }

    private static Publication remake(Keeper keeper, Shelf shelf) throws IOException {
        assertThat(keeper.problem()).isEmpty();
        String id = keeper.run("night").id();
        keeper.majority.require(new Command.MakeAgain(id, keeper.term, 0));
        Publication second = written(commit(keeper, shelf, 1), shelf);
        keeper.majority.require(
                new Command.MarkPublished(id, keeper.custody.publish(second).orElseThrow()));
        return second;
    }

    private static Publication written(Publication run, Shelf shelf) throws IOException {
        for (OutputFile file : run.files()) {
            shelf.write(file.location(), "rows");
        }
        return run;
    }

    /** Its files are not written. */
    private static Publication commit(Keeper keeper, Shelf shelf, int execution) {
        String id = keeper.run("night").id();
        String staging = Warehouse.stagingOf(shelf.address()) + "/" + id + "/";
        List<OutputFile> files = Stream.of("bills", Claims.tableOf("ids"))
                .map(table -> new OutputFile(
                        table,
                        staging + table + (shelf instanceof Shelf.Bucket ? "/" : "-") + execution + ".parquet",
                        1,
                        "rows".length()))
                .toList();
        keeper.majority.require(
                new Command.Publish(id, keeper.term, execution, new TreeMap<>(), new TreeMap<>(), files, "{}"));
        Publication run = keeper.majority.read(LedgerView::unpublished).getFirst();
        assertThat(keeper.custody.enter(run)).isTrue();
        return run;
    }
}
