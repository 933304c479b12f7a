package reckon.example;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NightWriterTest {
    @Test
    void theEarlyAndTheLatePartLeaveTheWholeNight() throws IOException {
        Night night = new Night(1_000_000, 7, LocalDate.parse(Night.USUAL_DAY)).withUploads(3);
        Map<String, String> whole = new HashMap<>();
        night.files().forEach(file -> whole.put(file.name(), file.query()));
        Map<String, String> arrived = new HashMap<>();

        Arrival.EARLY.of(night, _ -> true).written().forEach(file -> arrived.put(file.name(), file.query()));
        assertThat(whole).hasSize(900 * 3 + 2);
        assertThat(arrived).hasSize(whole.size() - 27 + 2);
        assertThat(arrived.keySet().stream().filter(name -> !arrived.get(name).equals(whole.get(name))))
                .hasSize(2);

        Arrival.Changes late = Arrival.LATE.of(night, _ -> true);
        late.written().forEach(file -> arrived.put(file.name(), file.query()));
        late.withdrawn().forEach(arrived::remove);
        assertThat(arrived).isEqualTo(whole);
    }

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
