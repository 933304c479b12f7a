package reckon.coordinator.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Source;

/** A coordinator only logs a rehearsal's failure, so nothing else would notice one. */
class RehearsalTest {
    @Test
    void theMadeUpCloseFindsAllButItsLateFilesPrepared(@TempDir Path folder) throws IOException {
        List<Long> late = new ArrayList<>();
        MadeUpClose.rehearse(folder, 2500, 2, billing -> {
            Source items = billing.pipeline().sources().stream()
                    .filter(source -> source.files().size() == 2500)
                    .findFirst()
                    .orElseThrow();
            late.add(IntStream.range(0, 2500)
                    .filter(file -> Objects.requireNonNull(items.hints())
                            .regroupedOf(file)
                            .isEmpty())
                    .count());
        });
        assertThat(late).containsExactly(0L, 25L);
    }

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
