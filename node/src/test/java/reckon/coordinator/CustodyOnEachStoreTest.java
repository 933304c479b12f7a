package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.coordinator.checks.RunChecks;
import reckon.coordinator.checks.WorkerReads;
import reckon.coordinator.commit.Housekeeping;
import reckon.input.pin.PublishedFile;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.protocol.WorkerInfo;
import reckon.s3.FaultyProxy;
import reckon.s3.LocalS3;
import reckon.s3.S3Settings;
import reckon.s3.S3Store;
import reckon.warehouse.Logbook;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

/** What a ledger makes of the writes that another left half done, or that the store forgot, in a folder and on S3. */
class CustodyOnEachStoreTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryFinishesTheRunOfAPausedLeaderAndNotAVoidOne(boolean onS3) throws Exception {
        Shelf shelf = shelf(onS3);
        Warehouse warehouse = shelf.open();
        Keeper paused = Keeper.founding(root.resolve("paused"), shelf);
        Receipt given;
        Publication run;
        try (paused) {
            assertThat(paused.problem()).isEmpty();
            Publication stuck = paused.commit("stuck", Map.of());
            assertThat(paused.custody.enter(stuck)).isTrue();
            // As if a leader had died just after the entry that makes it void, with its files still staged.
            given = stuck.receipt().with(Retention.VOID);
            Logbook logbook = new Logbook(warehouse);
            assertThat(logbook.append(logbook.read(null).last(), given.seriesEnds(), new Publication(given, List.of())))
                    .isPresent();
            run = paused.commit("night");
            assertThat(logbook.append(logbook.read(null).last(), run.receipt().seriesEnds(), run))
                    .isPresent();
        }
        assertThat(warehouse.receipts()).isEmpty();

        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), shelf)) {
            assertThat(rebuilt.recover(false)).isEqualTo(2);
            assertThat(rebuilt.majority.read(LedgerView::series)).isEqualTo(Map.of("INV", 2L));
            assertThat(rebuilt.run("stuck").state()).isEqualTo(Run.State.VOID);
            assertThat(warehouse.find("stuck")).isEmpty();
            assertThat(warehouse.shows(run.receipt())).isTrue();
            Warehouse.Published whole = warehouse.find("night").orElseThrow();
            assertThat(whole.files()).hasSize(1);

            // The step that follows a leader's entry, taken long after the recovery.
            paused.warehouse.publish(run);
            assertThat(warehouse.find("night")).contains(whole);
            assertThat(warehouse.shows(run.receipt())).isTrue();
            assertThat(warehouse.receipts()).containsExactly(run.receipt(), given);
            assertThat(rebuilt.bill("next")).isEqualTo(3);
        }
    }

    /** A store that does not sync can forget any of its last writes at a power loss. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachWriteThatTheStoreForgetsIsNoticed(boolean onS3) throws Exception {
        Shelf shelf = shelf(onS3);
        Warehouse warehouse = shelf.open();
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf);
                Housekeeping housekeeping = new Housekeeping(keeper.majority, keeper.warehouse, keeper.publisher)) {
            keeper.bill("monday");
            keeper.bill("tuesday");
            Warehouse.Published last = warehouse.find("tuesday").orElseThrow();
            String file = last.files().getFirst().location();

            shelf.delete(file);
            housekeeping.lookForFiles();
            housekeeping.audit();
            assertThat(keeper.missing.contains(keeper.run("tuesday"))).isTrue();
            assertThat(keeper.missing.contains(keeper.run("monday"))).isFalse();
            shelf.write(file, "tuesday");
            housekeeping.audit();
            assertThat(keeper.missing.contains(keeper.run("tuesday"))).isFalse();

            shelf.delete(onS3 ? last.location() : last.location() + "/_run.json");
            housekeeping.audit();
            assertThat(keeper.missing.contains(keeper.run("tuesday"))).isTrue();

            for (String entry : warehouse.records().names("log-").reversed().subList(0, 2)) {
                shelf.delete((onS3 ? Warehouse.stagingOf(shelf.address()) : shelf.address()) + "/.reckon/" + entry);
            }
            shelf.delete(file);
            assertThat(keeper.problem()).contains("is an older copy", "'tuesday'");
            keeper.recover(true);
            assertThat(keeper.bill("wednesday")).isEqualTo(5);
        }
        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), shelf)) {
            assertThat(rebuilt.recover(false)).isEqualTo(3);
            assertThat(rebuilt.missing.contains(rebuilt.run("tuesday"))).isTrue();
            assertThat(warehouse.find("tuesday")).isEmpty();
        }
    }

    @Test
    void runWithoutChecksumsGetsThemOnceAndLaterDamageIsFound() throws Exception {
        Shelf shelf = shelf(false);
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf)) {
            keeper.bill("monday");
            WorkerInfo worker = new WorkerInfo("w", "m", "w", 1, 1, 1 << 30, 0, "");
            RunChecks checks = new RunChecks(
                    keeper.majority,
                    keeper.warehouse,
                    keeper.address(),
                    (_, _, _) -> {},
                    new WorkerReads(
                            () -> List.of(worker),
                            () -> true,
                            (_, files) -> CompletableFuture.completedFuture(
                                    Optional.of(PublishedFile.summed(shelf.address(), files)))));
            checks.requireUnchanged(keeper.run("monday"));
            RunChecks alone = new RunChecks(
                    keeper.majority,
                    keeper.warehouse,
                    keeper.address(),
                    (_, _, _) -> {},
                    new WorkerReads(() -> fail("no worker is up"), () -> false, (_, _) -> fail("no worker is up")));
            alone.requireUnchanged(keeper.run("monday"));
            var unmounted = new ReckonException(ReckonException.Kind.DATA, "The file is missing");
            new RunChecks(
                            keeper.majority,
                            keeper.warehouse,
                            keeper.address(),
                            (_, _, _) -> {},
                            new WorkerReads(
                                    () -> List.of(worker),
                                    () -> true,
                                    (_, _) -> CompletableFuture.failedFuture(unmounted)))
                    .requireUnchanged(keeper.run("monday"));

            shelf.write(
                    shelf.open().find("monday").orElseThrow().files().getFirst().location(), "Monday");
            assertThatThrownBy(() -> alone.requireUnchanged(keeper.run("monday")))
                    .hasMessageContaining("has changed");
            assertThatThrownBy(() -> checks.requireUnchanged(keeper.run("monday")))
                    .hasMessageContaining("has changed");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryWaitsForARestoreThatHasLeftOutAnEntrySoFar(boolean onS3) throws Exception {
        Shelf shelf = shelf(onS3);
        try (Keeper lost = Keeper.founding(root.resolve("lost"), shelf)) {
            lost.bill("monday");
            lost.bill("tuesday");
        }
        Records records = shelf.open().records();
        records.delete(records.names("log-").stream().sorted().toList().get(2));

        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), shelf)) {
            assertThatThrownBy(() -> rebuilt.recover(false)).hasMessageContainingAll("lacks entry 3", "--accept-loss");
            assertThat(rebuilt.recover(true)).isEqualTo(2);
        }
        try (Keeper later = Keeper.founding(root.resolve("later"), shelf)) {
            assertThat(later.recover(false)).isEqualTo(2);
        }
        records.delete(records.names("log-").stream().sorted().toList().get(1));
        try (Keeper last = Keeper.founding(root.resolve("last"), shelf)) {
            assertThatThrownBy(() -> last.recover(false)).hasMessageContaining("lacks entry 2");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aDamagedEntryIsAskedAboutOnce(int number) throws Exception {
        Shelf shelf = shelf(false);
        try (Keeper lost = Keeper.founding(root.resolve("lost"), shelf)) {
            lost.bill("monday");
            lost.bill("tuesday");
        }
        Records records = shelf.open().records();
        List<String> entries = records.names("log-");
        assertThat(entries).hasSize(5);
        shelf.write(records.locationOf(entries.get(number - 1)), "{");

        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), shelf)) {
            assertThatThrownBy(() -> rebuilt.recover(false)).hasMessageContaining(entries.get(number - 1));
            rebuilt.recover(true);
        }
        try (Keeper later = Keeper.founding(root.resolve("later"), shelf)) {
            later.recover(false);
            assertThat(later.bill("wednesday")).isEqualTo(5);
        }
        shelf.write(records.locationOf(entries.get(1)), "{");
        assertThat(new Logbook(shelf.open()).read(null).damage())
                .singleElement()
                .asString()
                .contains(entries.get(1));
    }

    @Test
    void aVoidRunDoesNotTakeItsNumbersBackWhenABackupLacksItsEntry() throws Exception {
        Shelf shelf = shelf(false);
        Records records = shelf.open().records();
        Receipt stuck;
        List<String> copied;
        try (Keeper lost = Keeper.founding(root.resolve("lost"), shelf)) {
            lost.bill("monday");
            Publication run = lost.commit("tuesday", Map.of("INV", 10L));
            assertThat(lost.custody.enter(run)).isTrue();
            stuck = run.receipt();
            copied = records.names("");
            lost.custody.makeVoid(stuck);
            assertThat(lost.bill("wednesday")).isEqualTo(3);
        }
        records.names("").stream().filter(name -> !copied.contains(name)).forEach(records::delete);

        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), shelf)) {
            rebuilt.recover(true);
            assertThat(rebuilt.publisher.shownSeries()).isEqualTo(Map.of("INV", 4L));
            rebuilt.custody.makeVoid(stuck);

            assertThat(rebuilt.bill("thursday")).isEqualTo(5);
        }
    }

    @Test
    void noRunIsMissingFromAnUnmountedWarehouseUntilItIsGivenUp() throws Exception {
        Shelf shelf = shelf(false);
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf)) {
            keeper.bill("monday");
            Run monday = keeper.run("monday");
            Files.move(Path.of(shelf.address()), root.resolve("unmounted"));
            RunChecks checks = new RunChecks(
                    keeper.majority,
                    keeper.warehouse,
                    keeper.address(),
                    (_, _, _) -> {},
                    new WorkerReads(List::of, () -> false, (_, _) -> fail("no worker is up")));

            assertThat(keeper.problem()).contains("not mounted");
            keeper.missing.lookForFiles(List.of(monday), shelf.open());
            assertThat(keeper.missing.contains(monday)).isFalse();
            assertThatThrownBy(() -> checks.requireUnchanged(monday)).hasMessageContaining("not mounted");
            Optional<String> damage = keeper.majority.read(view -> RunChecks.knownDamageOf(monday, view));
            assertThat(damage).isEmpty();

            keeper.recover(true);
            assertThat(keeper.missing.contains(monday)).isTrue();
        }
    }

    @Test
    void aLookThatTheStoreRefusesCallsNoRunMissing() throws Exception {
        LocalS3 s3 = LocalS3.shared();
        Shelf.Bucket shelf = new Shelf.Bucket();
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf);
                FaultyProxy door = new FaultyProxy(s3.endpoint(), _ -> FaultyProxy.Fault.DENY)) {
            keeper.bill("monday");
            S3Store refused = new S3Store(s3.settings(S3Settings.DEFAULT_TIMEOUT, door.endpoint()));
            keeper.missing.lookForFiles(List.of(keeper.run("monday")), Warehouse.open(shelf.address(), refused));
            assertThat(door.faults).hasPositiveValue();
            assertThat(keeper.missing.contains(keeper.run("monday"))).isFalse();
        }
    }

    @Test
    void aRecordThatTheStoreRefusesIsNotDamaged() throws Exception {
        LocalS3 s3 = LocalS3.shared();
        Shelf.Bucket shelf = new Shelf.Bucket();
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf);
                FaultyProxy door = new FaultyProxy(
                        "127.0.0.1",
                        s3.endpoint(),
                        (_, line) -> line.matches("GET [^?]*(_run|/log-.*)\\.json.*")
                                ? FaultyProxy.Fault.DENY
                                : FaultyProxy.Fault.NONE)) {
            keeper.bill("monday");
            Warehouse refused = Warehouse.open(
                    shelf.address(), new S3Store(s3.settings(S3Settings.DEFAULT_TIMEOUT, door.endpoint())));
            assertThat(keeper.missing.compare(List.of(keeper.run("monday")), refused.contents(), refused))
                    .isEmpty();
            assertThat(door.faults).hasPositiveValue();
            assertThatThrownBy(() -> new Logbook(refused).read(null)).matches(S3Store::isForbidden);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "false, /monday/bills/part-00003.parquet",
        "false, /.reckon/account-0a.bin",
        "false, /.reckon/claims/ids/id=7/_files",
        "true, .data/id-1-a/bills/rows.parquet",
        "true, .data/.reckon/account-0a.bin",
        "true, .data/.reckon/claims/ids/id=7/_files"
    })
    void aNewLedgerFoundsNoWarehouseWhereARestoreHasBegun(boolean onS3, String restored) throws Exception {
        Shelf shelf = shelf(onS3);
        shelf.write(shelf.address() + restored, "restored");
        try (Keeper fresh = Keeper.founding(root.resolve("ledger"), shelf)) {
            assertThat(fresh.problem()).contains("only partly restored", "--accept-loss");
            assertThatThrownBy(() -> fresh.recover(false)).hasMessageContaining("only partly restored");
            assertThat(new Logbook(shelf.open()).identity()).isEmpty();

            fresh.recover(true);
            assertThat(fresh.bill("first")).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "false, /README.txt /exports/2026/part-00000-7f.snappy.parquet /.reckon/draft-0a /.reckon/.nfs0001, /.reckon/",
        "true, /README.txt .data/README.txt .data/.reckon/probes/7 .old/a/b, .data/.reckon/"
    })
    void butItDoesBesideStrayFilesAndAfterAFoundingThatWasCutShort(boolean onS3, String strays, String records)
            throws Exception {
        Shelf shelf = shelf(onS3);
        for (String stray : strays.split(" ", -1)) {
            shelf.write(shelf.address() + stray, "");
        }
        shelf.write(shelf.address() + records + "identity.json", "{\"format\":5,\"id\":\"own\"}");
        try (Keeper fresh = Keeper.founding(root.resolve("ledger"), shelf)) {
            assertThat(fresh.bill("first")).isEqualTo(1);
        }
    }

    private Shelf shelf(boolean onS3) throws IOException {
        return onS3 ? new Shelf.Bucket() : new Shelf.Folder(root.resolve("warehouse"));
    }
}
