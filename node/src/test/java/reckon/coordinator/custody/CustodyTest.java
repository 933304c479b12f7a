package reckon.coordinator.custody;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.api.NotLeaderException;
import reckon.commit.Recovery;
import reckon.coordinator.Keeper;
import reckon.coordinator.commit.Housekeeping;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Refusal;
import reckon.ledger.Run;
import reckon.plan.Retention;
import reckon.plan.published.Publication;

/** No number that anyone has seen repeats, and no published file is lost, whatever is restored, lost or late. */
class CustodyTest {
    @TempDir
    Path root;

    private Path warehouse;

    @BeforeEach
    void place() {
        warehouse = root.resolve("warehouse");
    }

    @Test
    void backupThatIsRestoredUnderANewClusterStopsItUntilItIsRecovered() throws Exception {
        Path backup = root.resolve("backup");
        try (Keeper lost = Keeper.founding(root.resolve("lost"), backup)) {
            lost.bill("monday");
            lost.bill("tuesday");
        }
        try (Keeper fresh = founding("fresh")) {
            assertThat(fresh.problem()).isEmpty();
            assertThatThrownBy(() -> fresh.recover(false)).hasMessageContaining("nothing to recover from");
            copy(backup, warehouse);
            assertThat(fresh.custody.verify()).isFalse();
            assertThat(fresh.problem()).contains("coordinator recover");
            assertThat(fresh.recover(false)).isEqualTo(2);
            assertThat(fresh.bill("wednesday")).isEqualTo(5);
        }
    }

    @Test
    void laterBackupOverARebuiltLedgersEntryIsNoticed() throws Exception {
        Path later = root.resolve("later");
        try (Keeper lost = Keeper.founding(root.resolve("lost"), later)) {
            lost.bill("monday");
            copy(later, warehouse);
            lost.bill("tuesday");
        }
        try (Keeper rebuilt = founding("rebuilt")) {
            rebuilt.recover(false);
            copy(later, warehouse);
            assertThat(rebuilt.custody.verify()).isFalse();
            rebuilt.recover(true);
            assertThat(rebuilt.bill("wednesday")).isEqualTo(5);
        }
    }

    @Test
    void foreignRunStopsAdmissionAndNeverTakesACommittedRunsKey() throws Exception {
        Path trial = root.resolve("trial-warehouse");
        try (Keeper other = Keeper.founding(root.resolve("trial"), trial)) {
            other.bill("tuesday");
        }
        try (Keeper keeper = founding("own")) {
            keeper.bill("monday");
            copy(trial.resolve("tuesday"), warehouse.resolve("tuesday"));
            assertThat(keeper.problem()).contains("'tuesday'", "move it away");
            PathUtils.deleteDirectory(warehouse.resolve("tuesday"));
            assertThat(keeper.problem()).isEmpty();

            Publication own = keeper.commit("tuesday");
            copy(trial.resolve("tuesday"), warehouse.resolve("tuesday"));
            keeper.custody.enter(own);
            assertThatThrownBy(() -> keeper.custody.publish(own)).hasMessageContaining("Move it away");
            assertThat(keeper.recover(false)).isZero();
            assertThat(keeper.run("tuesday").id()).isEqualTo(own.receipt().runId());
        }
    }

    @Test
    void ledgerThatWasLostFoundsNoWarehouseUnlessTheLossIsAccepted() throws Exception {
        try (Keeper forced = Keeper.resuming(root.resolve("lost"), warehouse)) {
            assertThat(forced.problem()).contains("not mounted");
            assertThatThrownBy(() -> forced.recover(false)).hasMessageContaining("--accept-loss");
            assertThat(warehouse).doesNotExist();
            forced.recover(true);
            assertThat(forced.bill("monday")).isEqualTo(1);
        }
    }

    @Test
    void runsThatWaitForTheirTurnOutlastTheLedger() throws Exception {
        try (Keeper lost = founding("lost");
                Publisher publisher = lost.newPublisher()) {
            lost.bill("sunday");
            Files.createFile(warehouse.resolve("monday"));
            lost.commit("monday", Map.of());
            lost.commit("tuesday", Map.of());
            Publication gone = lost.commit("wednesday");
            assertThat(lost.custody.recorded().has(lost.run("wednesday"))).isFalse();

            publisher.start();
            Keeper.await(() -> publisher.awaitNumbersOf(lost.run("wednesday")));
            assertThat(warehouse.resolve("tuesday")).doesNotExist();
            Files.delete(Path.of(gone.files().getFirst().location()));
        }
        try (Keeper rebuilt = founding("rebuilt")) {
            Files.delete(warehouse.resolve("monday"));
            assertThat(rebuilt.recover(false)).isEqualTo(4);
            assertThat(warehouse.resolve("monday/bills/part-00000.parquet")).hasContent("monday");
            assertThat(warehouse.resolve("tuesday/bills/part-00000.parquet")).hasContent("tuesday");
            assertThat(rebuilt.run("wednesday").state()).isEqualTo(Run.State.COMMITTED);
            rebuilt.custody.makeVoid(
                    rebuilt.majority.read(LedgerView::unpublished).getFirst().receipt());
            assertThat(rebuilt.bill("thursday")).isEqualTo(3);
        }
    }

    @Test
    void numbersThatAnotherLedgerHasRecordedAreNotShownAsThoseOfAStrandedRun() throws Exception {
        try (Keeper old = founding("old")) {
            old.bill("monday");
            old.bill("tuesday");
            old.commit("stranded");
        }
        try (Keeper rebuilt = founding("rebuilt")) {
            rebuilt.recover(false);
            assertThat(rebuilt.bill("wednesday")).isEqualTo(5);
        }
        try (Keeper old = Keeper.resuming(root.resolve("old"), warehouse)) {
            assertThat(old.problem()).contains("taken over");
            assertThat(old.custody.recorded().has(old.run("tuesday"))).isTrue();
            assertThat(old.custody.recorded().has(old.run("stranded"))).isFalse();
            assertThatThrownBy(() -> old.custody.recover(new Recovery.Choices(false, List.of("stranded"), null)))
                    .hasMessageContaining("--discard 'stranded'");
            old.custody.recover(new Recovery.Choices(false, null, List.of("stranded")));
            assertThat(old.bill("stranded")).isEqualTo(7);
        }
    }

    @Test
    void newSeriesIsNotShownUntilItsRunIsCalledPublished() throws Exception {
        try (Keeper keeper = founding("ledger")) {
            assertThat(keeper.problem()).isEmpty();
            Publication run = keeper.commit("monday");
            keeper.custody.enter(run);
            assertThat(keeper.custody.publish(run)).isPresent();
            assertThat(keeper.custody
                            .recorded()
                            .shown(keeper.majority.read(LedgerView::series), List.of(keeper.run("monday"))))
                    .isEmpty();
        }
    }

    @Test
    void commitThatTheLogbookLacksIsPublishedAfterAForcedRecoveryOnlyIfConfirmed() throws Exception {
        try (Keeper keeper = founding("ledger")) {
            keeper.bill("monday");
            keeper.commit("night");
            keeper.majority.require(new Command.Identify("forced"));
        }
        try (Keeper keeper = Keeper.resuming(root.resolve("ledger"), warehouse);
                Publisher publisher = keeper.newPublisher()) {
            publisher.start();
            assertThatThrownBy(() -> keeper.recover(false)).hasMessageContainingAll("'night'", "--publish");
            assertThat(warehouse.resolve("night")).doesNotExist();
            publisher.recover(new Recovery.Choices(false, List.of("night"), null));
            Keeper.await(() -> keeper.run("night").state() == Run.State.PUBLISHED);
            assertThat(keeper.majority.read(LedgerView::series)).isEqualTo(Map.of("INV", 4L));
            assertThat(keeper.commit("next").receipt().drawn().get("INV").first())
                    .isEqualTo(5);
        }
    }

    @Test
    void clientOfAReadThatHangsIsSentToTheNextLeader() throws Exception {
        CompletableFuture<String> mount = new CompletableFuture<>();
        try (Keeper keeper = founding("ledger");
                Publisher publisher = keeper.newPublisher()) {
            assertThatThrownBy(() -> publisher.reading(() -> {
                        publisher.close();
                        keeper.majority.changes().signal();
                        return mount.join();
                    }))
                    .isInstanceOf(NotLeaderException.class);
        } finally {
            mount.complete("back");
        }
    }

    @Test
    void openRunDoesNotGoOnAfterARecoveryThatMayHaveLostItsEnd() throws Exception {
        try (Keeper keeper = founding("ledger")) {
            keeper.bill("monday");
            keeper.admit("open");
            keeper.recover(false);
            assertThat(keeper.run("open").state()).isEqualTo(Run.State.RUNNING);
            keeper.majority.require(new Command.Identify("forced"));
        }
        try (Keeper keeper = Keeper.resuming(root.resolve("ledger"), warehouse)) {
            assertThat(keeper.problem()).contains("coordinator recover");
            keeper.recover(false);
            assertThat(keeper.run("open").state()).isEqualTo(Run.State.FAILED);
            assertThat(keeper.bill("open")).isEqualTo(3);
        }
    }

    @Test
    void withoutItsRecordAFailureIsFinalOnlyIfNoLeaderCanCommitTheRun() throws Exception {
        try (Keeper keeper = founding("ledger")) {
            keeper.bill("monday");
            keeper.majority.require(new Command.Admit("inherited", "a", false, 1, 2, new byte[1]));
        }
        Files.move(warehouse, root.resolve("away"));
        try (Keeper keeper = Keeper.resuming(root.resolve("ledger"), warehouse)) {
            keeper.majority.require(new Command.Admit("timeless", "b", false, 1, 0, new byte[1]));
            keeper.majority.require(new Command.Admit("late", "c", false, 1, 2, new byte[1]));
            List.of("inherited", "timeless", "late").forEach(key -> keeper.majority.require(new Command.Cancel(key)));
            keeper.publisher.wake();

            Keeper.await(() -> !keeper.publisher.withholdsFailureOf(keeper.run("late")));
            assertThat(keeper.majority.readFresh(LedgerView::unconfirmedFailures))
                    .containsExactly(
                            keeper.run("inherited").id(), keeper.run("timeless").id());

            keeper.majority.require(new Command.Refuse(new Refusal("timeless", 3, "Too late"), "ticket", false));
            assertThat(keeper.publisher.withholdsFailureOf(keeper.run("timeless")))
                    .isTrue();
            assertThatThrownBy(() -> keeper.publisher.requireRecordOf(keeper.run("timeless")))
                    .hasMessageContaining("final only once");
            keeper.publisher.close();
        }
    }

    @Test
    void runThatWasCancelledDoesNotGoOnInAnOlderLedger() throws Exception {
        try (Keeper keeper = founding("ledger")) {
            keeper.bill("monday");
            keeper.admit("unwanted");
        }
        copy(root.resolve("ledger"), root.resolve("backup"));
        try (Keeper keeper = Keeper.resuming(root.resolve("ledger"), warehouse)) {
            keeper.majority.require(new Command.Cancel("unwanted"));
            Run cancelled = keeper.run("unwanted");
            assertThat(keeper.majority.read(LedgerView::unconfirmedFailures)).containsExactly(cancelled.id());
            keeper.publisher.start();
            Keeper.await(
                    () -> keeper.majority.read(LedgerView::unconfirmedFailures).isEmpty());
            assertThat(keeper.custody.audit()).isPresent();
            keeper.publisher.close();
        }
        try (Keeper old = Keeper.resuming(root.resolve("backup"), warehouse)) {
            assertThat(old.problem()).contains("'unwanted'", "coordinator recover");
            old.recover(false);
            assertThat(old.run("unwanted").state()).isEqualTo(Run.State.FAILED);
            assertThat(old.bill("unwanted")).isEqualTo(3);
        }
    }

    /** The others may have gone on without its failure, and on S3 those files may be published by now. */
    @Test
    void aFormerLeaderKeepsTheFilesOfARunThatItHasFailed() throws Exception {
        Keeper keeper = founding("ledger");
        try (Housekeeping stale = new Housekeeping(keeper.majority, keeper.warehouse, keeper.publisher)) {
            Path staged;
            try (keeper) {
                keeper.bill("monday");
                String runId = keeper.admit("open");
                staged = Files.createDirectories(root.resolve("warehouse.staging/" + runId));
                keeper.majority.require(new Command.Fail(runId, keeper.term, 0, "A bad row", ""));
            }
            assertThatThrownBy(stale::collect).isInstanceOf(NotLeaderException.class);
            assertThat(staged).exists();
        }
    }

    @Test
    void nothingIsConfirmedThatWasDoneBeforeTheOthersWentOn() throws Exception {
        try (Keeper keeper = founding("ledger")) {
            Majority majority = keeper.majority;
            assertThatThrownBy(() -> majority.securely(() -> majority.apply(new Command.BeginEra(1))))
                    .isInstanceOf(NotLeaderException.class);
            assertThat(majority.securely(() -> keeper.admit("later"))).isNotEmpty();
        }
    }

    @Test
    void stagedFilesOfALostLedgersOpenRunAreRemovedAndThoseOfItsSuccessorAreNot() throws Exception {
        Path staging = root.resolve("warehouse.staging");
        try (Keeper lost = founding("lost");
                Housekeeping stale = new Housekeeping(lost.majority, lost.warehouse, lost.publisher)) {
            lost.bill("monday");
            Path open = Files.createDirectories(staging.resolve(lost.admit("open")));
            Path strangers = Files.createDirectories(staging.resolve("0badcafe-7-open"));
            try (Keeper rebuilt = founding("rebuilt");
                    Housekeeping housekeeping =
                            new Housekeeping(rebuilt.majority, rebuilt.warehouse, rebuilt.publisher)) {
                rebuilt.recover(false);
                Path own = Files.createDirectories(staging.resolve(rebuilt.admit("own")));
                stale.collect();
                housekeeping.collect();
                assertThat(open).doesNotExist();
                assertThat(own).exists();
                assertThat(strangers).exists();
            }
        }
    }

    @Test
    void stagedFilesOfAnOpenRunThatARestoredLedgerHasLostAreRemoved() throws Exception {
        try (Keeper keeper = founding("ledger")) {
            keeper.bill("monday");
        }
        copy(root.resolve("ledger"), root.resolve("backup"));
        Path open;
        try (Keeper keeper = Keeper.resuming(root.resolve("ledger"), warehouse)) {
            for (int night = 0; night < 5; night++) {
                keeper.bill("night-" + night);
            }
            open = Files.createDirectories(root.resolve("warehouse.staging").resolve(keeper.admit("open")));
        }
        try (Keeper restored = Keeper.resuming(root.resolve("backup"), warehouse)) {
            restored.publisher.recover(new Recovery.Choices(false, List.of(), List.of()));
            assertThat(open).doesNotExist();
        }
    }

    @Test
    void deposedLeaderCannotMakeItsSuccessorsRunVoid() throws Exception {
        Keeper deposed = founding("ledger");
        assertThat(deposed.problem()).isEmpty();
        Publication run = deposed.commit("night");
        assertThat(deposed.custody.enter(run)).isTrue();
        deposed.close();

        try (Keeper successor = Keeper.resuming(root.resolve("ledger"), warehouse)) {
            assertThat(successor.problem()).isEmpty();
            assertThat(successor.custody.enter(run)).isTrue();
            assertThatThrownBy(deposed.custody::verify).isInstanceOf(NotLeaderException.class);
            assertThatThrownBy(() -> deposed.custody.makeVoid(run.receipt())).isInstanceOf(NotLeaderException.class);
            assertThat(deposed.custody.problem()).isEmpty();

            assertThat(successor.custody.publish(run)).isPresent();
            assertThat(warehouse.resolve("night/bills/part-00000.parquet")).hasContent("night");
            assertThat(successor.problem()).isEmpty();
        }
    }

    @Test
    void damagedManifestHarmsOnlyItsOwnRun() throws Exception {
        try (Keeper keeper = founding("ledger")) {
            keeper.bill("monday");
            keeper.bill("tuesday");
        }
        Files.writeString(warehouse.resolve("monday/_run.json"), "");
        try (Keeper keeper = Keeper.resuming(root.resolve("ledger"), warehouse)) {
            assertThat(keeper.bill("wednesday")).isEqualTo(5);
            assertThat(keeper.missing.contains(keeper.run("monday"))).isTrue();
        }
        try (Keeper rebuilt = founding("rebuilt")) {
            assertThat(rebuilt.recover(false)).isEqualTo(3);
            rebuilt.retire("monday");
            assertThat(warehouse.resolve("monday")).doesNotExist();

            Files.writeString(
                    Files.createDirectory(warehouse.resolve("unknown")).resolve("_run.json"), "{");
            assertThat(rebuilt.problem()).contains("unknown/_run.json is damaged");
            assertThatThrownBy(() -> rebuilt.recover(true)).hasMessageContaining("move it away");
        }
    }

    @Test
    void damagedLastEntryIsNamedAndCanBeGivenUp() throws Exception {
        try (Keeper keeper = founding("ledger")) {
            keeper.bill("monday");
            String last = keeper.warehouse.records().names("log-").getLast();
            Files.writeString(warehouse.resolve(".reckon").resolve(last), "");
            assertThat(keeper.problem()).contains("0000000003.json is damaged", "--accept-loss");
            keeper.recover(true);
            assertThat(keeper.bill("tuesday")).isEqualTo(3);
        }
    }

    @Test
    void retiredRunThatABackupBringsBackIsRetiredAgain() throws Exception {
        try (Keeper keeper = founding("ledger");
                Housekeeping housekeeping = new Housekeeping(keeper.majority, keeper.warehouse, keeper.publisher)) {
            keeper.bill("monday");
            copy(warehouse, root.resolve("backup"));
            keeper.retire("monday");
            PathUtils.deleteDirectory(warehouse);
            copy(root.resolve("backup"), warehouse);

            housekeeping.audit();
            assertThat(warehouse.resolve("monday")).doesNotExist();
        }
        try (Keeper rebuilt = founding("rebuilt")) {
            rebuilt.recover(false);
            assertThat(rebuilt.run("monday").retention()).isNotEqualTo(Retention.KEPT);
        }
    }

    @Test
    void runThatWasRetiredSinceTheBackupHasItsRecordOnceTheLossIsAccepted() throws Exception {
        try (Keeper keeper = founding("ledger");
                Publisher publisher = keeper.newPublisher()) {
            keeper.bill("monday");
            copy(warehouse, root.resolve("backup"));
            keeper.bill("tuesday");
            keeper.retire("tuesday");
            PathUtils.deleteDirectory(warehouse);
            copy(root.resolve("backup"), warehouse);

            publisher.recover(new Recovery.Choices(true, null, null));
            assertThat(keeper.warehouse.receipts())
                    .anyMatch(receipt -> receipt.key().equals("tuesday") && receipt.retention() == Retention.RETIRED);
        }
    }

    @Test
    void warehouseThatTakesNoWritesIsStillInStep() throws Exception {
        try (Keeper keeper = founding("ledger")) {
            keeper.bill("monday");
        }
        PathUtils.deleteDirectory(root.resolve("warehouse.staging"));
        Files.createFile(root.resolve("warehouse.staging"));
        try (Keeper keeper = Keeper.resuming(root.resolve("ledger"), warehouse)) {
            assertThat(keeper.custody.verify()).isTrue();
            assertThatThrownBy(keeper.custody::requireWritable).hasMessageContaining("Cannot write");
        }
    }

    @Test
    void damagedIdentityIsNamedWithAWayOnThatWorks() throws Exception {
        try (Keeper keeper = founding("ledger")) {
            keeper.bill("monday");
            Path identity = Files.writeString(warehouse.resolve(".reckon/identity.json"), "");
            assertThatThrownBy(keeper.custody::verify).hasMessageContainingAll("identity.json is damaged", "delete it");
            Files.delete(identity);
            keeper.recover(true);
            assertThat(keeper.bill("tuesday")).isEqualTo(3);
            assertThat(keeper.missing.contains(keeper.run("monday"))).isFalse();
        }
    }

    private Keeper founding(String name) throws Exception {
        return Keeper.founding(root.resolve(name), warehouse);
    }

    private static void copy(Path from, Path to) throws IOException {
        PathUtils.copyDirectory(from, to, REPLACE_EXISTING);
    }
}
