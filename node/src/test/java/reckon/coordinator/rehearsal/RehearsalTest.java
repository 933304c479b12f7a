package reckon.coordinator.rehearsal;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator only logs a rehearsal's failure, so nothing else would notice one. */
class RehearsalTest {
    @Test
    void plansForAMadeUpCluster(@TempDir Path folder) {
        assertThatCode(() -> Rehearsal.planLarge(folder, afterOnePlan())).doesNotThrowAnyException();
    }

    @Test
    void plansInACoordinatorsOwnFolder(@TempDir Path folder) throws IOException {
        Files.createFile(Files.createDirectory(folder.resolve("ledger")).resolve("member.json"));
        Path scratch = Files.createDirectory(folder.resolve("scratch"));

        assertThatCode(() -> Rehearsal.planLarge(scratch, afterOnePlan())).doesNotThrowAnyException();
    }

    private static BooleanSupplier afterOnePlan() {
        AtomicBoolean asked = new AtomicBoolean();
        return () -> asked.getAndSet(true);
    }
}
