package reckon.coordinator.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.FileRead;
import reckon.plan.ReckonException;
import reckon.plan.Scanned;

class EarlyRecordsTest {
    private final EarlyRecords records = new EarlyRecords();
    private final Scanned scan = scanOf("first copy");

    @Test
    void aRecordServesOnlyItsOwnRunAndScans() {
        byte[] bytes = {1};
        records.begin("run", List.of(scan), () -> bytes);

        assertThat(records.recordOf("run", List.of(scan))).containsSame(bytes);
        assertThat(records.recordOf("other", List.of(scan))).isEmpty();
        assertThat(records.recordOf("run", List.of(scanOf("second copy")))).isEmpty();
    }

    @Test
    void aFailureIsLeftToTheCommit() {
        records.begin("run", List.of(scan), () -> {
            throw new ReckonException(ReckonException.Kind.TRANSIENT, "No machine answers");
        });

        assertThat(records.recordOf("run", List.of(scan))).isEmpty();
    }

    private static Scanned scanOf(String stamp) {
        return new Scanned(0, List.of(new FileRead("a.parquet", stamp, new long[] {0, 9}, 7)));
    }
}
