package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.coordinator.commit.Housekeeping;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.commit.Retiring;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.published.Publication;
import reckon.plan.published.RunProfile;
import reckon.s3.S3Address;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

/** A restore gives the same history back, or is refused, and no loss leaves a run without a way on. */
class RestoresTest {
    private static final RunProfile PROFILE = RemadeClaimsTest.PROFILE;

    @TempDir
    Path root;

    @Test
    void aRebuiltLedgerHasTheOrderOfTheLogbookAndNotOfTheClock() throws Exception {
        try (Keeper lost = Keeper.founding(root.resolve("lost"), folder())) {
            publish(lost, commit(lost, folder(), "quick", 2_000));
            publish(lost, commit(lost, folder(), "slow", 1_000));
        }
        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), folder())) {
            rebuilt.recover(false);
            assertThat(rebuilt.majority.read(LedgerView::runs))
                    .extracting(Run::key)
                    .containsExactly("quick", "slow");
        }
    }

    @Test
    void aRestoreWithoutTheRecordsNeedsItsLossAccepted() throws Exception {
        try (Keeper lost = Keeper.founding(root.resolve("lost"), folder())) {
            publish(lost, commit(lost, folder(), "night", 1_000));
        }
        PathUtils.deleteDirectory(root.resolve("warehouse/.reckon"));
        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), folder())) {
            assertThatThrownBy(() -> rebuilt.recover(false)).hasMessageContainingAll(".reckon", "--accept-loss");
            assertThat(rebuilt.recover(true)).isOne();
        }
    }

    @Test
    void aRestoreWhoseLogbookEndsBeforeItsRunsNeedsItsLossAcceptedOnce() throws Exception {
        Records records = folder().open().records();
        try (Keeper lost = Keeper.founding(root.resolve("lost"), folder())) {
            publish(lost, commit(lost, folder(), "monday", 1_000));
            publish(lost, commit(lost, folder(), "tuesday", 2_000));
        }
        records.delete(Collections.max(records.names("log-")));

        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), folder())) {
            assertThatThrownBy(() -> rebuilt.recover(false)).hasMessageContainingAll("'tuesday'", "--accept-loss");
            assertThat(rebuilt.recover(true)).isEqualTo(2);
        }
        try (Keeper later = Keeper.founding(root.resolve("later"), folder())) {
            assertThat(later.recover(false)).isEqualTo(2);
        }
    }

    @Test
    void soDoesOneThatEndsBeforeAnEarlierRecovery() throws Exception {
        Records records = folder().open().records();
        try (Keeper first = Keeper.founding(root.resolve("first"), folder())) {
            publish(first, commit(first, folder(), "monday", 2_000));
            first.custody.makeVoid(commit(first, folder(), "given-up", 3_000).receipt());
        }
        List<String> backup = records.names("log-");
        try (Keeper second = Keeper.founding(root.resolve("second"), folder())) {
            second.recover(false);
            publish(second, commit(second, folder(), "tuesday", 1_000));
        }
        records.names("log-").stream().filter(name -> !backup.contains(name)).forEach(records::delete);

        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), folder())) {
            assertThatThrownBy(() -> rebuilt.recover(false)).hasMessageContainingAll("'tuesday'", "--accept-loss");
        }
    }

    @Test
    void aLostEndThatASurvivingLedgerHasGivenUpStopsNoLaterRecovery() throws Exception {
        Records records = folder().open().records();
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), folder())) {
            publish(keeper, commit(keeper, folder(), "monday", 1_000));
            publish(keeper, commit(keeper, folder(), "tuesday", 2_000));
            records.delete(Collections.max(records.names("log-")));
            keeper.recover(true);
        }
        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), folder())) {
            assertThat(rebuilt.recover(false)).isEqualTo(2);
        }
    }

    @Test
    void aNewLedgerThatHasSeenAnothersWarehouseFoundsNoneWhenThatIsAway() throws Exception {
        try (Keeper lost = Keeper.founding(root.resolve("lost"), folder())) {
            lost.bill("monday");
        }
        try (Keeper fresh = Keeper.founding(root.resolve("fresh"), folder())) {
            assertThat(fresh.problem()).contains("'monday'");
        }
        Files.move(root.resolve("warehouse"), root.resolve("away"));

        try (Keeper fresh = Keeper.resuming(root.resolve("fresh"), folder())) {
            assertThat(fresh.problem()).contains("not mounted");
            Files.move(root.resolve("away"), root.resolve("warehouse"));
            fresh.recover(false);
            assertThat(fresh.bill("tuesday")).isEqualTo(3);
        }
    }

    /** Nothing shows that it was never visible, so its claims stand until an operator gives them up. */
    @Test
    void anEnteredRunWithoutNumbersOrFilesIsMissingAndCanBeGivenUp() throws Exception {
        try (Keeper lost = Keeper.founding(root.resolve("lost"), folder())) {
            assertThat(lost.custody.enter(commit(lost, folder(), "night", 1_000)))
                    .isTrue();
        }
        PathUtils.deleteDirectory(root.resolve("warehouse.staging"));

        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), folder())) {
            rebuilt.recover(false);
            assertThat(rebuilt.missing.contains(rebuilt.run("night"))).isTrue();

            rebuilt.retire("night");
            assertThat(rebuilt.custody.amend(List.of(new Amendment.Forgotten("night", "ids"))))
                    .isTrue();
            assertThat(rebuilt.majority.read(LedgerView::published).indexes().heldBy(rebuilt.run("night")))
                    .isEmpty();
            publish(rebuilt, commit(rebuilt, folder(), "again", 2_000));
        }
    }

    /** Only by the id can a member that missed the recovery tell that its log is of another history. */
    @Test
    void aLedgerThatHadGoneBackGetsANewIdAndOneInStepDoesNot() throws Exception {
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), folder())) {
            keeper.bill("monday");
        }
        PathUtils.copyDirectory(root.resolve("ledger"), root.resolve("backup"));
        String id;
        try (Keeper keeper = Keeper.resuming(root.resolve("ledger"), folder())) {
            id = keeper.majority.read(LedgerView::ledgerId);
            keeper.bill("tuesday");
            keeper.recover(false);
            assertThat(keeper.majority.read(LedgerView::ledgerId)).isEqualTo(id);
        }
        try (Keeper restored = Keeper.resuming(root.resolve("backup"), folder())) {
            restored.recover(false);
            assertThat(restored.majority.read(LedgerView::ledgerId)).isNotEqualTo(id);
            assertThat(restored.bill("wednesday")).isEqualTo(5);
        }
    }

    @Test
    void theTablesOfARetiredRunGoAgainIfTheyComeBackWithoutTheirManifest() throws Exception {
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), folder());
                Housekeeping housekeeping = new Housekeeping(keeper.majority, keeper.warehouse, keeper.publisher)) {
            keeper.bill("monday");
            keeper.retire("monday");
            folder().write(
                            root.resolve("warehouse/monday/bills/part-00000.parquet")
                                    .toString(),
                            "monday");
            housekeeping.audit();
            assertThat(root.resolve("warehouse/monday")).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onS3ANightOfWhichOnlyTheManifestIsLostComesBack(boolean keepsLedger) throws Exception {
        Shelf shelf = new Shelf.Bucket();
        Publication night;
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf)) {
            night = commit(keeper, shelf, "night", 1_000);
            publish(keeper, night);
        }
        shelf.delete(night.files().getLast().location());
        shelf.delete(shelf.open().locationOf("night"));
        try (Keeper keeper = keepsLedger
                ? Keeper.resuming(root.resolve("ledger"), shelf)
                : Keeper.founding(root.resolve("rebuilt"), shelf)) {
            keeper.recover(false);
            assertThat(shelf.open().shows(night.receipt())).isTrue();
        }
    }

    @Test
    void aVisibleRunThatHasLostItsClaimsIsPublished() throws Exception {
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), folder());
                Publisher successor = keeper.newPublisher()) {
            Publication night = commit(keeper, folder(), "night", 1_000);
            assertThat(keeper.custody.enter(night)).isTrue();
            folder().open().publish(night);
            folder().delete(night.files().getLast().location());
            PathUtils.deleteDirectory(root.resolve("warehouse/.reckon/claims"));

            successor.start();
            Keeper.await(() -> keeper.run("night").state() == Run.State.PUBLISHED);
        }
    }

    @Test
    void onS3ALateWriteFindsThePlaceOfARunThatIsMadeAgainTaken() throws Exception {
        Shelf.Bucket shelf = new Shelf.Bucket();
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf);
                Publisher successor = keeper.newPublisher()) {
            shelf.delete(
                    commit(keeper, shelf, "night", 1_000).files().getFirst().location());
            successor.start();
            Keeper.await(() -> !keeper.majority.read(LedgerView::remaking).isEmpty());

            assertThat(shelf.store().create(S3Address.parse(shelf.open().locationOf("night")), new byte[1]))
                    .isFalse();
        }
    }

    @Test
    void aRunThatStartedWhileItsClaimsWereBeingForgottenIsPlannedAgain() throws Exception {
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), folder())) {
            publish(keeper, commit(keeper, folder(), "monday", 1_000));
            admit(keeper, "tuesday", 2_000, PROFILE);
            assertThat(keeper.run("tuesday").state()).isEqualTo(Run.State.RUNNING);

            assertThat(keeper.custody.amend(List.of(new Amendment.Forgotten("monday", "ids"))))
                    .isTrue();
            assertThat(keeper.run("tuesday").state()).isEqualTo(Run.State.QUEUED);
        }
    }

    @Test
    void aCommittedReaderThatLacksOnlyRoomHoldsUpNoRetirement() throws Exception {
        Shelf shelf = new RoomForOneRun(folder());
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf);
                Publisher publisher = keeper.newPublisher()) {
            publish(keeper, commit(keeper, shelf, "monday", 1_000));
            admit(
                    keeper,
                    "tuesday",
                    2_000,
                    new RunProfile(
                            true, List.of("bills"), List.of("*/bills/*.parquet"), null, null, PROFILE.indexes()));
            commitAdmitted(keeper, shelf, "tuesday");
            keeper.majority.require(new Command.Retire("monday", true));
            Retiring retiring = new Retiring(keeper.majority, keeper.warehouse, publisher);
            assertThat(keeper.majority.read(retiring::due)).isEmpty();

            publisher.start();
            Keeper.await(() -> !keeper.majority.read(retiring::due).isEmpty());
            retiring.perform(keeper.run("monday"));
            Keeper.await(() -> keeper.run("tuesday").state() == Run.State.PUBLISHED);
        }
    }

    @Test
    void aLedgerWithALongHistoryNoticesThatItHasLostARetirement() throws Exception {
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), folder())) {
            for (int night = 0; night < 70; night++) {
                keeper.bill("night-" + night);
            }
        }
        PathUtils.copyDirectory(root.resolve("ledger"), root.resolve("backup"));
        try (Keeper keeper = Keeper.resuming(root.resolve("ledger"), folder())) {
            keeper.retire("night-0");
        }
        try (Keeper keeper = Keeper.resuming(root.resolve("ledger"), folder())) {
            assertThat(keeper.problem()).isEmpty();
        }
        try (Keeper restored = Keeper.resuming(root.resolve("backup"), folder())) {
            assertThat(restored.problem()).contains("'night-0'", "coordinator recover");
        }
    }

    private record RoomForOneRun(Shelf shelf) implements Shelf {
        @Override
        public String address() {
            return shelf.address();
        }

        @Override
        public Warehouse open() {
            Warehouse real = shelf.open();
            return (Warehouse) Proxy.newProxyInstance(
                    Warehouse.class.getClassLoader(), new Class<?>[] {Warehouse.class}, (_, method, arguments) -> {
                        if (method.getName().equals("publish") && Files.exists(Path.of(address(), "monday"))) {
                            throw new ReckonException(ReckonException.Kind.DISK_FULL, "No space left on device");
                        }
                        try {
                            return method.invoke(real, arguments);
                        } catch (InvocationTargetException e) {
                            throw e.getCause();
                        }
                    });
        }

        @Override
        public void write(String location, String text) throws IOException {
            shelf.write(location, text);
        }

        @Override
        public void delete(String location) throws IOException {
            shelf.delete(location);
        }
    }

    private Shelf folder() {
        return new Shelf.Folder(root.resolve("warehouse"));
    }

    private static void admit(Keeper keeper, String key, long atMillis, RunProfile profile) {
        assertThat(keeper.problem()).isEmpty();
        List<String> seen = keeper.majority.read(view -> view.published().seenBy(profile));
        keeper.majority.require(new Command.Admit(key, key, false, atMillis, 0, new byte[1], profile, seen));
    }

    private static Publication commit(Keeper keeper, Shelf shelf, String key, long atMillis) throws IOException {
        admit(keeper, key, atMillis, PROFILE);
        return commitAdmitted(keeper, shelf, key);
    }

    /** Its last file has its claims. */
    private static Publication commitAdmitted(Keeper keeper, Shelf shelf, String key) throws IOException {
        String id = keeper.run(key).id();
        List<OutputFile> files = new ArrayList<>();
        for (String table : List.of("bills", Claims.tableOf("ids"))) {
            String location = "%s/%s/%s%s%s.parquet"
                    .formatted(
                            Warehouse.stagingOf(shelf.address()),
                            id,
                            table,
                            shelf instanceof Shelf.Bucket ? "/" : "-",
                            key + files.size());
            shelf.write(location, key);
            files.add(new OutputFile(table, location, 1, key.length()));
        }
        keeper.majority.require(new Command.Publish(id, keeper.term, 0, new TreeMap<>(), new TreeMap<>(), files, "{}"));
        return keeper.majority.read(LedgerView::unpublished).getLast();
    }

    private static void publish(Keeper keeper, Publication run) {
        assertThat(keeper.custody.enter(run)).isTrue();
        keeper.majority.require(new Command.MarkPublished(
                run.receipt().runId(), keeper.custody.publish(run).orElseThrow()));
    }
}
