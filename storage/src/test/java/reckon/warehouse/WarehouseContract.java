package reckon.warehouse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Lists;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Claims;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

/** What every kind of warehouse promises. */
abstract class WarehouseContract {
    static final Map<String, String> WHOLE = Map.of(
            "night/invoices/part-00000.parquet", "first",
            "night/lines/part-00000.parquet", "second",
            "night/lines/part-00001.parquet", "third");

    abstract Warehouse warehouse();

    abstract Staging staging(String runId);

    abstract String read(String location) throws IOException;

    /** The contents of every file outside the warehouse, sorted. */
    abstract List<String> staged() throws IOException;

    /** Those of a published run that remain outside the warehouse after collection. */
    abstract List<String> stagedForGood();

    abstract void damageManifest(String key, String text) throws IOException;

    @Test
    void publishesOnlyTheNamedFilesAndCanBeRepeated() throws IOException {
        Publication run = stageRun("run-1", "night");
        stage(staging("run-1"), "lines", "loser");
        assertThat(visible()).isEmpty();
        assertThat(warehouse().find("night")).isEmpty();

        warehouse().publish(run);
        warehouse().publish(run);
        assertThat(visible()).isEqualTo(WHOLE);
        assertThat(warehouse().receipts()).containsExactly(run.receipt().abridged());
        assertThat(warehouse().contents().series()).isEqualTo(run.receipt().seriesEnds());
        assertThat(warehouse().find("night").orElseThrow().location())
                .isEqualTo(warehouse().locationOf("night"));
    }

    @Test
    void confirmationNamesEveryFileThatIsAbsentOrHasAnotherSize() throws IOException {
        List<OutputFile> files = new ArrayList<>(stageRun("run-1", "night").files());
        assertThat(warehouse().missing("run-1", files)).isEmpty();

        OutputFile first = files.getFirst();
        OutputFile longer = new OutputFile(first.table(), first.location(), 1, first.bytes() + 1);
        OutputFile absent = new OutputFile(first.table(), first.location() + "x", 1, first.bytes());
        files.addAll(List.of(longer, absent));
        assertThat(warehouse().missing("run-1", files)).containsExactly(longer, absent);
    }

    @Test
    void retiredRunLeavesItsReceiptAndNoFile() throws IOException {
        Publication run = stageRun("run-1", "night");
        warehouse().publish(run);
        Receipt retired = run.receipt().with(Retention.RETIRED);
        Receipt deletedByHand = receipt("run-0", "gone").with(Retention.RETIRED);
        List.of(retired, retired, deletedByHand).forEach(warehouse()::retire);

        assertThat(warehouse().receipts()).containsExactlyInAnyOrder(retired.abridged(), deletedByHand.abridged());
        assertThat(warehouse().contents().series())
                .isEqualTo(Logbook.merged(retired.seriesEnds(), deletedByHand.seriesEnds()));
        assertThat(warehouse().find("night")).isEmpty();
        assertThat(staged()).isEmpty();
    }

    /** The ledger was lost between a void's marker and its entry, so the key was admitted again. */
    @Test
    void aVoidRunsMarkerBarsTheNextRunOfItsKey() throws IOException {
        assertThat(warehouse().bar(receipt("run-0", "night"))).isTrue();
        Publication again = stageRun("run-1", "night");

        assertThatThrownBy(() -> warehouse().publish(again)).hasMessageContaining("night");
        assertThat(warehouse().isBarred(again.receipt())).isTrue();
        assertThat(warehouse().bar(again.receipt())).isTrue();
        warehouse().retire(again.receipt().withoutNumbers());
        assertThat(warehouse().receipts()).containsExactly(again.receipt().withoutNumbers());
        assertThat(warehouse().find("night")).isEmpty();
        assertThat(staged()).isEmpty();
    }

    @Test
    void claimsAreNoTableAndOutliveTheirRunUntilTheyAreDeleted() throws IOException {
        Publication tables = stageRun("run-1", "night");
        List<OutputFile> keys = List.of(stage(staging("run-1"), Claims.tableOf("ids"), "keys"));
        Publication run = new Publication(tables.receipt(), Lists.join(tables.files(), keys));
        String folder = Claims.folderOf(keys);

        warehouse().publish(run);
        warehouse().collect(_ -> RunFate.PUBLISHED);
        warehouse().publish(run);

        assertThat(warehouse().find("night").orElseThrow().files()).hasSameSizeAs(tables.files());
        warehouse().retire(run.receipt().with(Retention.RETIRED));
        warehouse().collect(_ -> RunFate.PUBLISHED);
        OutputFile kept = warehouse().claims().filesIn(folder).orElseThrow().getFirst();
        assertThat(read(kept.location())).isEqualTo("keys");
        assertThat(kept.checksum()).isNotNull().isEqualTo(keys.getFirst().checksum());
        warehouse().claims().delete(folder);
        assertThat(warehouse().claims().filesIn(folder)).isEmpty();
    }

    @Test
    void oldLedgerCanAppendNothingAfterATakeover() throws IOException {
        Logbook old = new Logbook(warehouse());
        Logbook.Entry first = takeOver(old, "old");
        Logbook.Entry second = takeOver(new Logbook(warehouse()), "new");

        assertThat(second.mark()).isEqualTo(new WarehouseMark(first.mark().warehouseId(), 2, 2));
        assertThat(old.append(first, new TreeMap<>(), stageRun("run-1", "night")))
                .isEmpty();
        assertThat(old.read(null).last()).isEqualTo(second);
        assertThat(visible()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null", "{\"format\": 2, \"rec", "{\"format\": 2, \"receipt\": null}", "\0\0\0\0\0"})
    void damagedManifestHidesNoOtherAndItsRunCanBeRetired(String text) throws IOException {
        Publication run = stageRun("run-1", "night");
        warehouse().publish(run);
        warehouse().publish(stageRun("run-2", "next"));
        damageManifest("night", text);

        Contents contents = warehouse().contents();
        assertThat(contents.receipts()).extracting(Receipt::key).containsExactly("next");
        assertThat(contents.damageBeyond(List.of("night"))).isEmpty();
        assertThat(contents.damageBeyond(List.of("next")).orElseThrow()).contains("night/_run.json is damaged");
        warehouse().collect(_ -> RunFate.PUBLISHED);
        warehouse().retire(run.receipt().with(Retention.RETIRED));
        assertThat(warehouse().receipts()).extracting(Receipt::key).containsExactly("next", "night");
    }

    @Test
    void ofARaceBetweenAPublicationAndATakeoverOneWins() throws IOException {
        for (int round = 0; round < 10; round++) {
            Logbook old = new Logbook(warehouse());
            Logbook.Entry last = takeOver(old, "old");
            Publication run = stageRun("run-" + round, "night-" + round);
            Logbook.Reading before = old.read(null);
            var publication = CompletableFuture.supplyAsync(() -> old.append(last, new TreeMap<>(), run));
            var takeover = new Logbook(warehouse()).takeOver(before, null, "new", new TreeMap<>());
            assertThat(publication.join().isPresent()).isNotEqualTo(takeover.isPresent());
        }
    }

    @Test
    void recordIsNotWrittenWhereTheWarehouseHasGone() {
        Records records = warehouse().records();
        assertThatThrownBy(() -> records.add("input", new byte[1])).hasMessageContaining("not mounted");
        takeOver(new Logbook(warehouse()), "ledger");
        records.add("input", new byte[1]);
        assertThat(records.names("input")).containsExactly("input");
    }

    static Logbook.Entry takeOver(Logbook logbook, String ledgerId) {
        return logbook.takeOver(logbook.read(null), null, ledgerId, new TreeMap<>())
                .orElseThrow();
    }

    @Test
    void keyNeverTakesASecondRun() throws IOException {
        warehouse().publish(stageRun("run-1", "night"));
        Publication other = new Publication(receipt("run-2", "night"), List.of(stage(staging("run-2"), "t", "other")));
        assertThatThrownBy(() -> warehouse().publish(other)).hasMessageContaining("holds run run-1");
        assertThat(visible()).isEqualTo(WHOLE);
    }

    @Test
    void collectsLosersZombiesAndFailedRunsButNeverAnOpenRun() throws IOException {
        Publication run = stageRun("run-1", "night");
        stage(staging("run-1"), "lines", "loser");
        stage(staging("run-2"), "lines", "failed");
        warehouse().collect(_ -> RunFate.OPEN);
        assertThat(staged()).containsExactly("failed", "first", "loser", "second", "third");

        warehouse().publish(run);
        Map<String, RunFate> fates = Map.of("run-1", RunFate.PUBLISHED, "run-2", RunFate.FAILED);
        warehouse().collect(fates::get);
        assertThat(staged()).isEqualTo(stagedForGood());

        stage(staging("run-1"), "lines", "zombie");
        warehouse().publish(run);
        warehouse().collect(fates::get);
        assertThat(staged()).isEqualTo(stagedForGood());
        assertThat(visible()).isEqualTo(WHOLE);
    }

    @Test
    void ledgerThatWronglyCallsAPublishedRunFailedDestroysNothing() throws IOException {
        warehouse().publish(stageRun("run-1", "night"));
        warehouse().collect(_ -> RunFate.FAILED);
        assertThat(visible()).isEqualTo(WHOLE);
    }

    @Test
    void anyKeyStaysOneNameInsideTheWarehouse() throws IOException {
        List<String> keys = List.of("..", "../up", "a/b", "a%2Fb", "*", "Tür 1", "x".repeat(900), "x".repeat(901));
        for (int i = 0; i < keys.size(); i++) {
            OutputFile file = stage(staging("run-" + i), "../odd table", keys.get(i));
            warehouse().publish(new Publication(receipt("run-" + i, keys.get(i)), List.of(file)));
        }
        assertThat(warehouse().receipts()).extracting(Receipt::key).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(visible().values()).containsExactlyInAnyOrderElementsOf(keys);
        assertThatThrownBy(() -> Warehouse.checkKey("")).hasMessageContaining("run key");
    }

    @Test
    void tableMayBeNamedLikeTheManifest() throws IOException {
        OutputFile file = stage(staging("run-1"), "_run.json", "rows");
        warehouse().publish(new Publication(receipt("run-1", "night"), List.of(file)));
        assertThat(visible()).isEqualTo(Map.of("night/_run%2Ejson/part-00000.parquet", "rows"));
    }

    @Test
    void placeThatHoldsAnotherKeysRunIsRefusedBeforeAdmission() throws IOException {
        // Half a surrogate pair becomes a question mark in UTF-8, so these two keys have one place.
        warehouse().publish(stageRun("run-1", "night?"));
        warehouse().checkPlaceOf("night?");
        assertThatThrownBy(() -> warehouse().checkPlaceOf("night\ud800"))
                .hasMessageContaining("holds the run of key 'night?'");
        assertThatThrownBy(() -> Warehouse.checkKey("night\ud800")).hasMessageContaining("Unicode");
    }

    @Test
    void unfinishedFileAndTheWriteCheckLeaveNothing() throws IOException {
        warehouse().checkWritable();
        Path written;
        try (Staging.File file = staging("run-1").create("lines", "attempt", 0)) {
            written = Files.writeString(file.path(), "half");
        }
        assertThat(written.getParent()).isEmptyDirectory();
        assertThat(staged()).isEmpty();
    }

    Map<String, String> visible() throws IOException {
        Map<String, String> contents = new TreeMap<>();
        for (Receipt receipt : warehouse().receipts()) {
            for (Warehouse.Published run :
                    warehouse().find(receipt.key()).stream().toList()) {
                for (int i = 0; i < run.files().size(); i++) {
                    contents.put(run.paths().get(i), read(run.files().get(i).location()));
                }
            }
        }
        return contents;
    }

    Publication stageRun(String runId, String key) throws IOException {
        return stageRun(staging(runId), runId, key);
    }

    static Publication stageRun(Staging staging, String runId, String key) throws IOException {
        List<OutputFile> files = new ArrayList<>();
        files.add(stage(staging, "invoices", "first"));
        files.add(stage(staging, "lines", "second"));
        files.add(stage(staging, "lines", "third"));
        return new Publication(receipt(runId, key), files);
    }

    static OutputFile stage(Staging staging, String table, String contents) throws IOException {
        try (Staging.File file = staging.create(table, "attempt", 0)) {
            Files.writeString(file.path(), contents);
            return file.finish(1);
        }
    }

    static Receipt receipt(String runId, String key) {
        return new Receipt(
                "ledger",
                7,
                runId,
                key,
                "digest",
                true,
                1_000,
                new TreeMap<>(Map.of("INV", new Receipt.Numbers(1, 41, true))),
                new TreeMap<>(Map.of("INV", 41L, "OLD", 5L)),
                "{\"tasks\":3}",
                RunProfile.UNRECORDED,
                Retention.KEPT);
    }
}
