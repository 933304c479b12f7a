package reckon.input.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.parquet.ByteRange;

class RequestsTest {
    @ParameterizedTest
    @CsvSource({"1, 15", "4, 4", "8, 2", "16, 1"})
    void scansSideBySideShareTheConnectionsThatOneWouldTakeForItsFirstBytes(int scans, int requests) {
        long bytes = 15 << 20;

        List<Requests.Run> runs = Requests.of(List.of(List.of(new ByteRange(0, bytes))), bytes, 128 << 20, 0, scans);

        assertThat(runs).flatMap(Requests.Run::blocks).hasSize(requests);
    }
}
