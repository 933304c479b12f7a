package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.coordinator.commit.Publisher;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.published.Publication;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;

/** A void run returns its numbers exactly if nobody can have seen them, or ever will, in a folder and on S3. */
@Execution(ExecutionMode.CONCURRENT)
class VoidRunTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void markerOrManifestWhicheverComesFirstDecides(boolean onS3) throws Exception {
        Shelf shelf = shelf(onS3);
        Warehouse late = shelf.open();
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf)) {
            Publication given = entered(keeper, "given-up");
            keeper.custody.makeVoid(given.receipt());
            shelf.write(given.files().getFirst().location(), "given-up");
            assertThatThrownBy(() -> late.publish(given)).isInstanceOf(ReckonException.class);
            assertThat(late.find("given-up")).isEmpty();
            assertThat(keeper.bill("next")).isEqualTo(1);

            Publication seen = entered(keeper, "seen");
            late.publish(seen);
            assertThatThrownBy(() -> keeper.custody.makeVoid(seen.receipt())).hasMessageContaining("is visible");
            shelf.delete(late.find("seen").orElseThrow().files().getFirst().location());
            keeper.custody.makeVoid(seen.receipt());
            assertThat(keeper.run("seen").result().drawn()).containsKey("INV");
            assertThat(keeper.bill("after")).isEqualTo(5);

            keeper.custody.makeVoid(entered(keeper, "last").receipt());
        }
        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), shelf)) {
            assertThat(rebuilt.recover(false)).isEqualTo(5);
            assertThat(rebuilt.run("last").state()).isEqualTo(Run.State.VOID);
            assertThat(rebuilt.bill("rebuilt")).isEqualTo(7);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void markerOfALeaderThatDiedIsEnoughForTheNextAndForARebuiltLedger(boolean onS3) throws Exception {
        Shelf shelf = shelf(onS3);
        try (Keeper dies = Keeper.founding(root.resolve("ledger"), shelf)) {
            assertThat(shelf.open().bar(entered(dies, "first").receipt())).isTrue();
        }
        try (Keeper next = Keeper.resuming(root.resolve("ledger"), shelf)) {
            awaitVoid(next, "first");
        }
        try (Keeper dies = Keeper.resuming(root.resolve("ledger"), shelf)) {
            assertThat(shelf.open().bar(entered(dies, "second").receipt())).isTrue();
        }
        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), shelf)) {
            rebuilt.recover(false);
            awaitVoid(rebuilt, "second");
            assertThat(rebuilt.commit("third").receipt().drawn().get("INV").first())
                    .isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void numbersThatAnEarlierReleaseHadInItsEntryOrItsLedgerStayUsed(boolean inEntry) throws Exception {
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf(false))) {
            Publication old = entered(keeper, "old");
            Logbook logbook = new Logbook(keeper.warehouse);
            if (inEntry) {
                var _ = logbook.append(logbook.read(null).last(), old.receipt().seriesEnds(), old);
            } else {
                Logbook.Entry taken = logbook.takeOver(
                                logbook.read(null), null, keeper.majority.read(LedgerView::ledgerId), new TreeMap<>())
                        .orElseThrow();
                keeper.majority.require(
                        new Command.Bind(taken.mark(), old.receipt().seriesEnds()));
            }
            keeper.custody.makeVoid(old.receipt());
            assertThat(keeper.run("old").result().drawn()).containsKey("INV");
            assertThat(keeper.bill("next")).isEqualTo(3);
        }
    }

    private static void awaitVoid(Keeper keeper, String key) {
        try (Publisher publisher = keeper.newPublisher()) {
            publisher.start();
            Keeper.await(() -> keeper.run(key).state() == Run.State.VOID);
        }
    }

    private static Publication entered(Keeper keeper, String key) throws IOException {
        assertThat(keeper.problem()).isEmpty();
        Publication run = keeper.commit(key);
        assertThat(keeper.custody.enter(run)).isTrue();
        return run;
    }

    private Shelf shelf(boolean onS3) throws IOException {
        return onS3 ? new Shelf.Bucket() : new Shelf.Folder(root.resolve("warehouse"));
    }
}
