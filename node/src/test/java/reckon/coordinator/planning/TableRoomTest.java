package reckon.coordinator.planning;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Pinning;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.protocol.WorkerInfo;

class TableRoomTest {
    private static void check(int files, int workers, long mebibytes) {
        var spec = new SourceSpec.Table("db/events", new TreeMap<>());
        var file = new Source.PinnedFile("p".repeat(320), 9, "", 1, 1, List.of());
        TableRoom.check(
                List.of(new Source(spec, List.of(), nCopies(files, file), Pinning.NONE)),
                nCopies(workers, new WorkerInfo("w", "m", "address", 2, 2, mebibytes << 20, 1, "dir")));
    }

    @ParameterizedTest
    @CsvSource({"300000,1,890", "490000,2,1024", "800000,1,3072"})
    void moreOrLargerWorkersMayScanMore(int files, int workers, int mebibytes) {
        assertThatCode(() -> check(files, workers, mebibytes)).doesNotThrowAnyException();
    }

    @Test
    void aScanThatWouldEndTheOnlyWorkerIsRefused() {
        assertThatThrownBy(() -> check(490_000, 1, 1024)).hasMessageContainingAll("db/events", "197 MiB", "144 MiB");
    }
}
