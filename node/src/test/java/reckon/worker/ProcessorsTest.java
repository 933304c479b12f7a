package reckon.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.coordinator.running.ClusterShape;
import reckon.protocol.WorkerInfo;

class ProcessorsTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "0 0 0 0 | 1 | 1",
                "0 1 2 3 | 1 | 4",
                "0-31 0-31 | 2 | 4",
                "0-1,8 1,8,10-11 0 | 2 | 5",
                "0 | 4 | 4",
                "unknown unknown | 2 | 4"
            })
    void aPlanCountsOnTheSlotsThatHaveACore(String allowed, int slotsEach, int slotsOfMachine) {
        List<WorkerInfo> workers = Stream.of("one", "other")
                .flatMap(machine -> Stream.of(allowed.split(" "))
                        .map(list -> Processors.in(List.of("Cpus_allowed:\t0f", "Cpus_allowed_list:\t" + list)))
                        .map(processors ->
                                new WorkerInfo("", machine, "", slotsEach, 1, processors, 1 << 30, 0, "", null)))
                .toList();
        assertThat(ClusterShape.of(workers).slots()).isEqualTo(2 * slotsOfMachine);
    }
}
