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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.WarehouseMark;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;

class FolderWarehouseTest extends WarehouseContract {
    @TempDir
    Path root;

    private Path folder;

    @BeforeEach
    void place() throws IOException {
        folder = root.toRealPath().resolve("warehouse");
    }

    @Override
    Warehouse warehouse() {
        return Warehouse.open(folder.toString());
    }

    @Override
    Staging staging(String runId) {
        return new FolderStaging(new FolderLayout(folder), runId);
    }

    @Override
    String read(String location) throws IOException {
        return Files.readString(Path.of(location));
    }

    @Override
    List<String> staged() throws IOException {
        return parquetUnder(root.resolve("warehouse.staging")).values().stream()
                .sorted()
                .toList();
    }

    @Override
    List<String> stagedForGood() {
        return List.of();
    }

    /** @param dies whether every later step fails too, as when the process is killed there */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readerSeesAllOrNothingWhicheverStepFails(boolean dies) throws IOException {
        List<String> steps = stepsOfPublishing();
        for (int failing = 0; failing < steps.size(); failing++) {
            FileUtils.cleanDirectory(root.toFile());
            Publication run = stageRun("run-1", "night");
            int first = failing;
            AtomicInteger step = new AtomicInteger();
            Disk disk = new Disk((_, _) -> {
                assertThat(parquetUnder(folder)).isIn(Map.of(), WHOLE);
                int now = step.getAndIncrement();
                if (now == first || (dies && now > first)) {
                    throw new IOException("injected");
                }
            });
            assertThatThrownBy(() -> new FolderWarehouse(folder, disk).publish(run), steps.get(failing))
                    .hasMessageContaining("injected");
            assertThat(parquetUnder(folder)).isIn(Map.of(), WHOLE);

            warehouse().publish(run);
            warehouse().collect(_ -> RunFate.PUBLISHED);
            assertThat(parquetUnder(folder)).isEqualTo(WHOLE);
            assertThat(root.resolve("warehouse.staging")).isEmptyDirectory();
        }
    }

    @Test
    void oldLeaderWakingAtAnyStepChangesNothing() throws IOException {
        int steps = stepsOfPublishing().size();
        for (int paused = 0; paused < steps; paused++) {
            FileUtils.cleanDirectory(root.toFile());
            Publication run = stageRun("run-1", "night");
            AtomicInteger untilPause = new AtomicInteger(paused);
            Disk disk = new Disk((_, _) -> {
                if (untilPause.getAndDecrement() == 0) {
                    warehouse().publish(run);
                    warehouse().collect(_ -> RunFate.PUBLISHED);
                }
            });
            new FolderWarehouse(folder, disk).publish(run);
            assertThat(untilPause).hasNegativeValue();
            assertThat(parquetUnder(folder)).isEqualTo(WHOLE);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".parquet", "_run.json"})
    void aFileThatIsDeletedFromTheDraftAtAnyStepLeavesNoPartOfARun(String ending) throws IOException {
        int steps = stepsOfPublishing().size();
        for (int struck = 0; struck < steps; struck++) {
            FileUtils.cleanDirectory(root.toFile());
            Publication run = stageRun("run-1", "night");
            AtomicInteger untilStruck = new AtomicInteger(struck);
            Disk disk = new Disk((_, _) -> {
                if (untilStruck.getAndDecrement() == 0) {
                    FileUtils.listFiles(root.toFile(), null, true).stream()
                            .filter(file -> file.getPath().contains("/draft-")
                                    && file.getName().endsWith(ending))
                            .limit(1)
                            .forEach(FileUtils::deleteQuietly);
                }
            });
            try {
                new FolderWarehouse(folder, disk).publish(run);
            } catch (ReckonException e) {
                assertThat(parquetUnder(folder)).isEmpty();
                warehouse().publish(run);
            }
            assertThat(parquetUnder(folder)).isEqualTo(WHOLE);
        }
    }

    @Test
    void aReaderNeverSeesAPartOfARunWhoseStagingIsEmptiedAtAnyStep() throws IOException {
        int steps = stepsOfPublishing().size();
        for (int struck = 0; struck < steps; struck++) {
            FileUtils.cleanDirectory(root.toFile());
            Publication run = stageRun("run-1", "night");
            AtomicInteger untilStruck = new AtomicInteger(struck);
            Disk disk = new Disk((_, _) -> {
                assertThat(parquetUnder(folder)).isIn(Map.of(), WHOLE);
                if (untilStruck.getAndDecrement() == 0) {
                    // It has not reached every file yet.
                    FileUtils.listFiles(root.resolve("warehouse.staging").toFile(), null, true).stream()
                            .filter(file -> !file.getPath().contains("invoices"))
                            .forEach(FileUtils::deleteQuietly);
                }
            });
            try {
                new FolderWarehouse(folder, disk).publish(run);
            } catch (ReckonException e) {
                assertThat(parquetUnder(folder)).isEmpty();
                warehouse().publish(stageRun("run-1", "night"));
            }
            warehouse().collect(_ -> RunFate.PUBLISHED);
            assertThat(parquetUnder(folder)).isEqualTo(WHOLE);
            assertThat(root.resolve("warehouse.drafts")).isEmptyDirectory();
        }
    }

    @Test
    void aPublisherThatStallsAfterItsRenameLeavesTheKeysNextRunAlone() throws IOException {
        Publication stalled = stageRun("run-1", "night");
        Publication next = new Publication(receipt("run-2", "night"), List.of(stage(staging("run-2"), "t", "next")));
        Disk disk = new Disk((step, path) -> {
            if (step.equals("list") && path.equals(folder.resolve("night"))) {
                warehouse().retire(stalled.receipt().with(Retention.VOID));
                warehouse().publish(next);
            }
        });
        assertThatThrownBy(() -> new FolderWarehouse(folder, disk).publish(stalled))
                .isInstanceOf(ReckonException.class);
        assertThat(parquetUnder(folder).values()).containsExactly("next");
    }

    @Test
    void whatANodeLeavesThatDiesAtAnyStepOfARecordOrProbeIsCollected() throws IOException {
        boolean isDone = false;
        for (int steps = 0; !isDone; steps++) {
            FileUtils.cleanDirectory(root.toFile());
            AtomicInteger untilDeath = new AtomicInteger(steps);
            FolderWarehouse dying = new FolderWarehouse(folder, new Disk((_, _) -> {
                if (untilDeath.getAndDecrement() <= 0) {
                    throw new IOException("dead");
                }
            }));
            try {
                dying.checkWritable();
                assertThat(dying.records().create("entry", new byte[1])).isTrue();
                isDone = true;
            } catch (ReckonException e) {
                assertThat(e).hasRootCauseMessage("dead");
            }

            Warehouse leader = warehouse();
            leader.collect(_ -> RunFate.OPEN);
            leader.collect(_ -> RunFate.OPEN);
            assertThat(FileUtils.listFiles(root.toFile(), null, true))
                    .allMatch(file -> file.getName().equals("entry"));
        }
    }

    @Test
    void pausedNodeWhoseDraftWasCollectedStartsAgain() {
        AtomicInteger links = new AtomicInteger();
        FolderWarehouse paused = new FolderWarehouse(folder, new Disk((step, _) -> {
            if (step.equals("link") && links.getAndIncrement() % 2 == 0) {
                Warehouse leader = warehouse();
                leader.collect(_ -> RunFate.OPEN);
                leader.collect(_ -> RunFate.OPEN);
            }
        }));

        paused.checkWritable();

        assertThat(paused.records().create("entry", new byte[1])).isTrue();
        assertThat(paused.records().names("")).containsExactly("entry");
        assertThat(links).hasValue(4);
    }

    @Test
    void everythingIsSyncedBeforeTheRenameAndTheRenameAfterIt() throws IOException {
        assertThat(stepsOfPublishing())
                .endsWith(
                        "write _run.json",
                        "sync _run.json",
                        "sync invoices",
                        "sync lines",
                        "sync draft",
                        "list draft",
                        "list invoices",
                        "list lines",
                        "rename night",
                        "list night",
                        "list invoices",
                        "list lines",
                        "sync warehouse",
                        "sync " + root.getFileName());
    }

    @Test
    void everyNewNameOfANightAndItsClaimsIsSynced() throws IOException {
        Publication run = stageRun("run-1", "night");
        List<Path> unsynced = new ArrayList<>();
        FolderWarehouse watched = new FolderWarehouse(folder, new Disk((step, path) -> {
            if (step.equals("sync")) {
                unsynced.removeIf(name -> path.equals(name.getParent()));
            } else if (List.of("link", "rename", "create").contains(step) && !Files.exists(path)) {
                unsynced.add(path);
            }
        }));
        watched.claims().keep("ids/id=1", run.files());
        watched.publish(run);
        assertThat(unsynced)
                .filteredOn(name -> name.startsWith(folder) && Files.exists(name))
                .isEmpty();
    }

    @Test
    void failedStagingStepIsReportedAndLeavesNoFile() throws IOException {
        for (int failing = 0; failing < 5; failing++) {
            AtomicInteger untilFailure = new AtomicInteger(failing);
            Staging staging = new FolderStaging(new FolderLayout(folder), "run-1", new Disk((_, _) -> {
                if (untilFailure.getAndDecrement() == 0) {
                    throw new IOException("No space left on device");
                }
            }));
            assertThatThrownBy(() -> stage(staging, "lines", "rows"))
                    .isInstanceOfSatisfying(
                            ReckonException.class, e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.DISK_FULL));
            assertThat(staged()).isEmpty();
        }
    }

    @Test
    void folderOfSomeoneElseIsNamedBeforeAdmissionAndNeverReplaced() throws IOException {
        Path theirs = Files.writeString(
                Files.createDirectories(folder.resolve("night")).resolve("notes"), "theirs");
        assertThatThrownBy(() -> warehouse().checkPlaceOf("night")).hasMessageContaining("is not a published run");
        Publication run = stageRun("run-1", "night");
        assertThatThrownBy(() -> warehouse().publish(run)).hasMessageContaining("Cannot publish");
        assertThat(theirs).hasContent("theirs");

        Files.delete(theirs);
        warehouse().checkPlaceOf("night");
        warehouse().publish(run);
        warehouse().checkPlaceOf("night");
        assertThat(visible()).isEqualTo(WHOLE);
    }

    @Test
    void linkToNothingIsNamedBeforeAdmission() throws IOException {
        Files.createSymbolicLink(Files.createDirectories(folder).resolve("night"), root.resolve("unmounted"));
        assertThatThrownBy(() -> warehouse().checkPlaceOf("night")).hasMessageContaining("is not a published run");
    }

    /** The stored files must never be changed: every release has to read what this one wrote. */
    @Test
    void readsAWarehouseOfFormat2WithItsLogbook() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/format-2/warehouse"), folder);
        Logbook logbook = new Logbook(warehouse());
        assertThat(logbook.read(null).receipts()).extracting(Receipt::key).containsExactly("k1", "k2");
        assertThat(warehouse().receipts()).extracting(Receipt::key).containsExactly("k1", "k2");

        Logbook.Entry taken = takeOver(logbook, "next");
        assertThat(taken.mark()).isEqualTo(new WarehouseMark("c77d4611-cfd0-4002-9c87-7474803b7260", 2, 4));
        assertThat(taken.series()).isEqualTo(Map.of("INV", 6L));
    }

    @Test
    void runThatWasRenamedKeepsItsNewPlaceFromAnotherKey() throws IOException {
        warehouse().publish(stageRun("run-1", "monday"));
        Files.move(folder.resolve("monday"), folder.resolve("tuesday"));
        assertThatThrownBy(() -> warehouse().checkPlaceOf("tuesday"))
                .hasMessageContaining("holds the run of key 'monday'");
    }

    @Test
    void placeThatCannotBeExaminedIsNotTakenForNoRun() throws IOException {
        warehouse().publish(stageRun("run-1", "monday"));
        Files.writeString(folder.resolve("README"), "no run");
        assertThat(warehouse().receipts())
                .containsExactly(receipt("run-1", "monday").abridged());

        Files.createSymbolicLink(folder.resolve("tuesday"), folder.resolve("tuesday"));
        assertThatThrownBy(() -> warehouse().receipts()).hasMessageContainingAll("Cannot read", "tuesday");
    }

    @Override
    void damageManifest(String key, String text) throws IOException {
        Files.writeString(folder.resolve(key).resolve("_run.json"), text);
    }

    @Test
    void partialRunOfAPublisherThatDiedIsReplacedByAWholeOne() throws IOException {
        Publication run = stageRun("run-1", "night");
        warehouse().publish(run);
        Files.delete(folder.resolve("night/lines/part-00001.parquet"));
        assertThat(warehouse().shows(run.receipt())).isFalse();

        warehouse().publish(run);
        assertThat(warehouse().shows(run.receipt())).isTrue();
        assertThat(visible()).isEqualTo(WHOLE);
    }

    @Test
    void retirementMakesRoomOnAFullDisk() throws IOException {
        Publication run = stageRun("run-1", "night");
        warehouse().publish(run);
        warehouse().collect(_ -> RunFate.PUBLISHED);
        Disk full = new Disk((step, path) -> {
            boolean needsRoom = List.of("write", "create", "link").contains(step) && !Files.exists(path);
            if (needsRoom && !parquetUnder(folder.getParent()).isEmpty()) {
                throw new IOException("No space left on device");
            }
        });
        Receipt retired = run.receipt().with(Retention.RETIRED);
        new FolderWarehouse(folder, full).retire(retired);
        assertThat(warehouse().receipts()).containsExactly(retired.abridged());
    }

    @Test
    void truncatedStagedFileIsNotPublished() throws IOException {
        Publication run = stageRun("run-1", "night");
        Files.writeString(Path.of(run.files().getLast().location()), "");
        assertThatThrownBy(() -> warehouse().publish(run)).hasMessageContaining("no longer has 5 bytes");
        assertThat(folder).isEmptyDirectory();
    }

    /** The stored files must never be changed: every release has to read what this one wrote. */
    @Test
    void readsAWarehouseOfFormat1AndRefusesALaterFormat() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/format-1/warehouse"), folder);
        assertThat(warehouse().receipts())
                .containsExactly(receipt("run-1", "night").abridged());
        assertThat(visible()).isEqualTo(WHOLE);

        Files.writeString(folder.resolve("night/_run.json"), "{\"format\": 99}");
        assertThatThrownBy(() -> warehouse().receipts()).hasMessageContaining("has format 99");
    }

    private List<String> stepsOfPublishing() throws IOException {
        List<String> steps = new ArrayList<>();
        Disk disk = new Disk((step, path) ->
                steps.add(step + " " + path.getFileName().toString().replaceAll("^draft.*", "draft")));
        new FolderWarehouse(folder, disk).publish(stageRun("run-1", "night"));
        return steps;
    }

    /** What a reader finds by globbing. */
    private static Map<String, String> parquetUnder(Path top) throws IOException {
        Map<String, String> contents = new TreeMap<>();
        try (Stream<Path> paths = Files.exists(top) ? Files.walk(top) : Stream.empty()) {
            for (Path path :
                    paths.filter(it -> it.toString().endsWith(".parquet")).toList()) {
                contents.put(top.relativize(path).toString(), Files.readString(path));
            }
        }
        return contents;
    }
}
