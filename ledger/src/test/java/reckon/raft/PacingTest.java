package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacingTest {
    @ParameterizedTest
    @CsvSource({"1, 1, false", "2, 200, false", "2, 10, true", "6, 40, true"})
    void onlyManyCommandsFromSeveralClientsWait(int size, long everyMillis, boolean waits) {
        var pacing = new Pacing(0);
        long nanos = 0;
        for (int round = 0; round < 200; round++) {
            nanos += everyMillis * 1_000_000;
            pacing.began(size, nanos);
        }

        assertThat(pacing.pauseNanos(nanos)).isEqualTo(waits ? 40_000_000 : 0);
        assertThat(pacing.pauseNanos(nanos + 40_000_000)).isZero();
    }
}
