package reckon.example;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NightWriterTest {
    @ParameterizedTest
    @CsvSource({"1, 3, 1", "2, 3, 2", "16, 1, 1", "16, 3, 3", "500, 3, 3"})
    void eachFileLiesOnAsManyMachinesAsThereAreCopies(int machines, int copies, int expected) {
        for (int file = 0; file < 1000; file++) {
            int index = file;
            assertThat(IntStream.range(0, machines)
                            .filter(machine -> new NightWriter.Share(machine, machines, copies, 1).holds(index)))
                    .hasSize(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 3, 3, 2", "16, 2, 3, 2", "16, 3, 3, 3", "16, 3, 2, 2", "500, 3, 5, 3"})
    void andInAsManyZonesAsCanBe(int machines, int copies, int zones, int expected) {
        for (int file = 0; file < 1000; file++) {
            int index = file;
            assertThat(IntStream.range(0, machines)
                            .filter(machine -> new NightWriter.Share(machine, machines, copies, zones).holds(index))
                            .map(machine -> machine % zones)
                            .distinct())
                    .hasSize(expected);
        }
    }
}
