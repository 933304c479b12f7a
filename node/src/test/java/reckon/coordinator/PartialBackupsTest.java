package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.commit.Recovery;
import reckon.coordinator.commit.Retiring;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Project;
import reckon.plan.Retention;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;
import reckon.warehouse.Logbook;
import reckon.warehouse.Records;

/** A backup's parts were copied at different moments, or some not at all. */
class PartialBackupsTest {
    @TempDir
    Path root;

    @Test
    void onS3ARunWhoseMarkerIsAllThatTellsOfItsRetirementIsRetiredAndNotVoid() throws Exception {
        Shelf shelf = new Shelf.Bucket();
        try (Keeper lost = Keeper.founding(root.resolve("lost"), shelf)) {
            lost.bill("monday");
            lost.retire("monday");
        }
        Records records = shelf.open().records();
        records.delete("retired-monday.json");

        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), shelf)) {
            rebuilt.recover(false);
            assertThat(rebuilt.run("monday").state()).isEqualTo(Run.State.PUBLISHED);
            Retiring retiring = new Retiring(rebuilt.majority, rebuilt.warehouse, rebuilt.publisher);
            rebuilt.majority.read(retiring::due).forEach(retiring::perform);

            assertThat(rebuilt.run("monday").retention()).isEqualTo(Retention.RETIRED);
            assertThat(records.names("retired-")).containsExactly("retired-monday.json");
            assertThat(shelf.open().receipts()).extracting(Receipt::retention).containsExactly(Retention.RETIRED);
            assertThat(rebuilt.bill("tuesday")).isEqualTo(3);
        }
    }

    @Test
    void onS3TheMarkerOfARunThatTheLogbookLacksKeepsItsKeyAndNumbers() throws Exception {
        Shelf shelf = new Shelf.Bucket();
        Records records = shelf.open().records();
        List<String> copied;
        try (Keeper lost = Keeper.founding(root.resolve("lost"), shelf)) {
            lost.bill("monday");
            copied = records.names("log-");
            publish(lost, "tuesday", "", Map.of("INV", 2L));
            lost.retire("tuesday");
        }
        records.delete("retired-tuesday.json");
        records.names("log-").stream().filter(name -> !copied.contains(name)).forEach(records::delete);

        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), shelf)) {
            assertThatThrownBy(() -> rebuilt.recover(false)).hasMessageContainingAll("'tuesday'", "--accept-loss");
            rebuilt.recover(true);
            assertThat(rebuilt.run("tuesday").retention()).isNotEqualTo(Retention.KEPT);
            assertThat(rebuilt.bill("wednesday")).isEqualTo(5);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCutLogbookIsSeenBesideAProjectWithMoreRuns(boolean lateIsInTheProject) throws Exception {
        String late = lateIsInTheProject ? "acme" : "";
        try (Keeper lost = Keeper.founding(root.resolve("lost"), folder())) {
            lost.majority.require(new Command.Declare("acme", List.of(), true));
            publish(lost, "first", late, Map.of());
            for (int report = 0; report < 3; report++) {
                publish(lost, "report-" + report, lateIsInTheProject ? "" : "acme", Map.of());
            }
            publish(lost, "late", late, Map.of());
        }
        try (Keeper whole = Keeper.founding(root.resolve("whole"), folder())) {
            assertThat(whole.recover(false)).isEqualTo(5);
        }
        Records records = folder().open().records();
        for (int entry = 0; entry < 2; entry++) {
            records.delete(Collections.max(records.names("log-")));
        }

        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), folder())) {
            assertThatThrownBy(() -> rebuilt.recover(false)).hasMessageContainingAll("late'", "--accept-loss");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onS3ACopyWithoutTheDataIsToldWhatItLacks(boolean keepsLedger) throws Exception {
        Shelf shelf = new Shelf.Bucket();
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), shelf)) {
            publish(keeper, "monday", "", Map.of());
        }
        Records records = shelf.open().records();
        records.names("log-").forEach(records::delete);
        records.delete("identity.json");

        try (Keeper keeper = keepsLedger
                ? Keeper.resuming(root.resolve("ledger"), shelf)
                : Keeper.founding(root.resolve("rebuilt"), shelf)) {
            assertThatThrownBy(() -> keeper.recover(false)).hasMessageContaining(shelf.address() + ".data/");
        }
    }

    @Test
    void aWarehouseWithoutItsIdentityGetsItsOldOneBack() throws Exception {
        Logbook logbook = new Logbook(folder().open());
        try (Keeper lost = Keeper.founding(root.resolve("lost"), folder())) {
            lost.bill("monday");
        }
        String id = logbook.identity().orElseThrow();
        folder().open().records().delete("identity.json");

        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), folder())) {
            rebuilt.recover(true);
            assertThat(logbook.identity()).contains(id);
            assertThat(rebuilt.bill("tuesday")).isEqualTo(3);
            assertThat(logbook.read(null).holesSince(null)).isEmpty();
        }
    }

    @Test
    void readingsHoldEachSeriesAndEachRunOnceAndARecoveryLosesNone() throws Exception {
        try (Keeper lost = Keeper.founding(root.resolve("lost"), folder())) {
            lost.majority.require(new Command.StartSeries("CRN", 41));
            for (int night = 0; night < 5; night++) {
                lost.bill("night-" + night);
            }
        }
        Logbook.Reading entries = new Logbook(folder().open()).read(null);
        List<Receipt> manifests = folder().open().receipts();
        assertThat(entries.entries())
                .filteredOn(entry -> !entry.series().isEmpty())
                .containsExactly(entries.last());
        assertThat(manifests).hasSize(5).allSatisfy(run -> {
            assertThat(run.seriesEnds()).containsOnlyKeys("INV");
            assertThat(entries.receipts())
                    .anyMatch(entered -> System.identityHashCode(entered) == System.identityHashCode(run));
        });

        Records records = folder().open().records();
        records.names("log-").forEach(records::delete);
        try (Keeper rebuilt = Keeper.founding(root.resolve("rebuilt"), folder())) {
            rebuilt.recover(true);
            assertThat(rebuilt.majority.read(LedgerView::series)).isEqualTo(Map.of("CRN", 41L, "INV", 10L));
        }
    }

    @Test
    void aCommitThatAKeptOneReplacesIsNotDiscarded() throws Exception {
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), folder())) {
            publish(keeper, "day", "", Map.of());
            keeper.commit("day-b", Map.of(), new RunProfile(true, List.of("bills"), List.of(), "day"));
            keeper.commit("day-c", Map.of(), new RunProfile(true, List.of("bills"), List.of(), "day-b"));
            Records records = folder().open().records();
            records.delete(Collections.max(records.names("log-")));

            assertThatThrownBy(() ->
                            keeper.custody.recover(new Recovery.Choices(true, List.of("day-c"), List.of("day-b"))))
                    .hasMessageContaining("'day-c' replaces 'day-b'");
            keeper.custody.recover(new Recovery.Choices(true, List.of(), List.of("day-b", "day-c")));
            assertThat(keeper.majority.read(LedgerView::published).all())
                    .extracting(Run::key)
                    .containsExactly("day");
        }
    }

    private Shelf folder() {
        return new Shelf.Folder(root.resolve("warehouse"));
    }

    private static void publish(Keeper keeper, String name, String project, Map<String, Long> drawn)
            throws IOException {
        assertThat(keeper.problem()).isEmpty();
        var use = new IndexUse(List.of(), List.of(), List.of(), List.of(), new Waivers(false, true));
        RunProfile profile = new RunProfile(true, List.of("bills"), List.of(), null, null, use).in(project);
        Publication run = keeper.commit(Project.fullName(project, name), drawn, profile);
        assertThat(keeper.custody.enter(run)).isTrue();
        keeper.majority.require(new Command.MarkPublished(
                run.receipt().runId(), keeper.custody.publish(run).orElseThrow()));
    }
}
