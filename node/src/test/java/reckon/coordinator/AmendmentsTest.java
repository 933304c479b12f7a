package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.index.Amendment;
import reckon.warehouse.Logbook;

/** Amendments to the indexes outlast the loss of the ledger or of the warehouse, and a leader's death between the two. */
class AmendmentsTest {
    private static final List<Amendment> SKIP = List.of(new Amendment.Skipped("monday", "days"));

    @TempDir
    Path root;

    @Test
    void aLedgerThatMissedOneLearnsItBeforeItAdmitsARun() throws Exception {
        try (Keeper keeper = founding("own")) {
            keeper.bill("monday");
            Logbook logbook = new Logbook(keeper.warehouse);
            Logbook.Entry last = logbook.read(null).last();
            var _ = logbook.amend(
                            last,
                            List.of(new Amendment.Batch(
                                    last.mark().epoch(), last.mark().entry() + 1, SKIP)))
                    .orElseThrow();

            assertThat(keeper.problem()).isEmpty();
            assertSkipped(keeper);
        }
    }

    @Test
    void anOlderWarehouseGetsThemBackAndHandsThemToARebuiltLedger() throws Exception {
        Path warehouse = root.resolve("warehouse");
        try (Keeper lost = founding("lost")) {
            lost.bill("monday");
            PathUtils.copyDirectory(warehouse, root.resolve("backup"));
            assertThat(lost.custody.amend(SKIP)).isTrue();
            assertSkipped(lost);

            PathUtils.deleteDirectory(warehouse);
            Files.move(root.resolve("backup"), warehouse);
            assertThat(lost.problem()).contains("older copy");
            lost.recover(true);
        }
        try (Keeper rebuilt = founding("rebuilt")) {
            rebuilt.recover(false);
            assertSkipped(rebuilt);
            assertThat(rebuilt.bill("tuesday")).isEqualTo(3);
        }
    }

    private Keeper founding(String name) throws Exception {
        return Keeper.founding(root.resolve(name), root.resolve("warehouse"));
    }

    private static void assertSkipped(Keeper keeper) {
        List<String> skipped = keeper.majority.read(
                view -> view.published().indexes().skippedBy(view.run("monday").orElseThrow()));
        assertThat(skipped).containsExactly("days");
    }
}
