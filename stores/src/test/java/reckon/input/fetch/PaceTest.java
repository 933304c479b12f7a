package reckon.input.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaceTest {
    private static final long BLOCK_BYTES = 8 << 20;
    private static final double CONNECTION_BYTES_PER_NANO = 0.064;

    @ParameterizedTest
    @CsvSource({"0.1, 24, 24", "0.5, 32, 50", "5, 64, 64"})
    void aLittleMoreIsUnderWayThanFillsTheLink(double linkBytesPerNano, int least, int most) {
        Pace.Link link = new Pace.Link();
        for (int request = 0; request < 1_000; request++) {
            // The last requests of a task have the link to themselves.
            double connections = request % 40 == 0 ? 1 : link.permits() / 4.0;
            double rate = Math.min(CONNECTION_BYTES_PER_NANO, linkBytesPerNano / connections);
            link.record(BLOCK_BYTES, (long) (BLOCK_BYTES / rate));
        }
        assertThat(link.permits()).isBetween(least, most);
    }
}
