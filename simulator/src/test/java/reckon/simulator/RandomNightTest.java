package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

    @Test
    void norDoesAFaultyStore() {
        List<String> fired = LongStream.range(0, Long.getLong("reckon.seeds", 150))
                .parallel()
                .mapToObj(seed -> new RandomNight(seed).withFaultyStore().run().faults.fired)
                .flatMap(List::stream)
                .toList();
        for (String kind : List.of(
                "Append: lands after its failure",
                "Publish: lands after its failure",
                "Publish: an answer is lost",
                "the store hangs",
                "the store fails",
                "staging is lost",
                "void",
                "the ledger is lost")) {
            assertThat(fired).anyMatch(fault -> fault.contains(kind));
        }
    }

    @Test
    void norDoTrialsAndPreemptionsOnTop() {
        List<RandomNight> nights = LongStream.range(0, Long.getLong("reckon.seeds", 100))
                .parallel()
                .mapToObj(seed ->
                        new RandomNight(seed).withFaultyStore().withTurns().run())
                .toList();
        assertThat(nights)
                .anyMatch(night -> !night.simulation.promises.preemptions.isEmpty())
                .anyMatch(night -> night.submissions.stream().anyMatch(run -> run.terms.isTrial()));
    }

    /** Every worker was full of blocked attempts, and the task that all waited for was queued behind one more such. */
    @Test
    void aTaskThatWouldBeHoardedDoesNotHideThoseBehindIt() {
        RandomNight night = RandomNight.ofOutages(781, Topology.AUTO)
                .withFaultyStore()
                .withTurns()
                .withLateCopies();
        assertThat(night.run().submissions).allMatch(Submission::isPublished);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSeedReplaysItsNight(boolean faultyStore) {
        LongFunction<RandomNight> night =
                seed -> faultyStore ? new RandomNight(seed).withFaultyStore() : new RandomNight(seed);
        for (long seed = 0; seed < 10; seed++) {
            RandomNight first = night.apply(seed).run();
            RandomNight second = night.apply(seed).run();
            assertThat(second.describe()).isEqualTo(first.describe());
            assertThat(second.simulation.events.scheduled()).isEqualTo(first.simulation.events.scheduled());
            assertThat(second.submissions.getFirst().timeline).isEqualTo(first.submissions.getFirst().timeline);
        }
    }
}
