package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reckon.protocol.Topology;

class RandomNightTest {
    @Test
    void stormsBreakNoPromiseAndEveryKeyIsPublished() {
        List<String> fired = LongStream.range(0, 150)
                .parallel()
                .mapToObj(seed -> new RandomNight(seed).run().faults.fired)
                .flatMap(List::stream)
                .toList();
        for (String kind : List.of(
                "kill m", "kill c", "destroy", "pause m", "pause c", "isolate", "cut", "rot", "fill", "mangled")) {
            assertThat(fired).anyMatch(fault -> fault.contains(kind));
        }
    }

    @Test
    void norDoOutagesOfManyMachines() {
        List<Topology> topologies = List.of(Topology.FLAT, Topology.MIXED, Topology.GRID);
        assertThat(IntStream.range(0, 90)
                        .parallel()
                        .mapToObj(
                                seed -> RandomNight.ofOutages(seed, topologies.get(seed % 3)).run().submissions.stream()
                                        .allMatch(Submission::isPublished)))
                .containsOnly(true);
    }

    /** On these nights every new session brought back a holder that lacked the block, until the attempts ran out. */
    @Test
    void aSpentHolderDoesNotStopARerun() {
        for (long seed : new long[] {7244, 7873}) {
            assertThat(new RandomNight(seed).run().submissions).allMatch(run -> run.failures.isEmpty());
        }
    }

    /** On these nights the disk of the only machine is full for a moment, three or four times. */
    @Test
    void aDiskThatKeepsFillingDoesNotWearOutTheClient() {
        for (long seed : new long[] {2880, 3848}) {
            assertThat(new RandomNight(seed).run().submissions).allMatch(run -> run.failures.size() <= 1);
        }
    }

    @Test
    void aSeedReplaysItsNight() {
        for (long seed = 0; seed < 10; seed++) {
            RandomNight first = new RandomNight(seed).run();
            RandomNight second = new RandomNight(seed).run();
            assertThat(second.describe()).isEqualTo(first.describe());
            assertThat(second.simulation.events.scheduled()).isEqualTo(first.simulation.events.scheduled());
            assertThat(second.submissions.getFirst().timeline).isEqualTo(first.submissions.getFirst().timeline);
        }
    }
}
