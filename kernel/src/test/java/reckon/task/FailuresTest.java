package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;

class FailuresTest {
    @ParameterizedTest
    @CsvSource({"THROTTLED", "UNREACHABLE"})
    void anUploadInPartsPassesOnTheStoresOutage(Kind kind) {
        var failure = new UncheckedIOException(new IOException(new ReckonException(kind, "Cannot write a part")));
        assertThat(Failures.explain(failure, "a write").kind()).isEqualTo(kind);
    }

    @ParameterizedTest
    @CsvSource({"No space left on device, DISK_FULL", "Disk quota exceeded, DISK_FULL", "Input/output error, TRANSIENT"
    })
    void aFailedWriteIsAFullDiskOrWorthAnotherAttempt(String message, Kind kind) {
        ReckonException failure = Failures.explain(new UncheckedIOException(new IOException(message)), "lines");
        assertThat(failure).hasMessageContainingAll("In lines", message);
        assertThat(failure.kind()).isEqualTo(kind);
    }
}
