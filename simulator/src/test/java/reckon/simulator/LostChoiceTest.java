package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.ledger.Command;
import reckon.protocol.PeerMessage;

/** Forty choices are agreed in one round, and each has a reader. Both holders of one are destroyed before it is read. */
class LostChoiceTest {
    private static final int CHOICES = 40;
    private static final int LOST = CHOICES - 1;

    private final Map<Integer, Set<Machine>> holders = new HashMap<>();
    private final int[] draws = new int[CHOICES];

    Scenario night() {
        var plan = new PlanBuilder();
        int[] choices = IntStream.range(0, CHOICES).map(_ -> plan.stage(1, 2)).toArray();
        IntStream.of(choices).forEach(choice -> plan.writes(plan.stage(4, 0.5, plan.hash(choice, 4, 1_000_000))));
        var night = new Scenario(
                ClusterModel.of(24, 1, 1), plan.round(true, choices).build(), 1);

        night.simulation.network.tap = (from, to, packet) -> {
            if (packet.message() instanceof PeerMessage.Seal seal) {
                holders.putIfAbsent(seal.result().stage(), new LinkedHashSet<>(List.of(from.machine, to.machine)));
            }
            return List.of(packet);
        };
        night.simulation.onStart = (_, job) -> {
            if (job.stage() < CHOICES && !night.faults.fired.isEmpty()) {
                draws[job.stage()]++;
            }
        };
        night.simulation.consensus.beforeCommit = command -> {
            if (command instanceof Command.Agree && night.faults.fired.isEmpty()) {
                holders.get(LOST).forEach(machine -> night.faults.destroy(machine, Faults.FOR_GOOD));
            }
        };
        return night;
    }

    @Test
    void onlyWhatThoseTwoAloneHeldIsDrawnAgain() {
        Scenario night = night().run();
        assertThat(night.seconds()).isPositive();
        assertThat(night.run.restarts).isEqualTo(1);
        assertThat(IntStream.range(0, CHOICES).filter(stage -> draws[stage] > 0))
                .hasSizeLessThan(3)
                .isEqualTo(IntStream.range(0, CHOICES)
                        .filter(stage -> holders.get(stage).equals(holders.get(LOST)))
                        .boxed()
                        .toList());
        assertThat(night.redoneShare()).isBetween(0.005, 0.05);
    }

    /** At each step from the restart to the inheritance, and together with a third of the machines. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.002, 0.0045, 0.01, 0.02, 0.03, 0.5})
    void aLeaderThatIsLostMeanwhileMixesNoDraws(double afterSeconds) {
        Scenario night = night();
        night.simulation.consensus.beforeCommit = night.simulation.consensus.beforeCommit.andThen(command -> {
            if (command instanceof Command.Restart restart && restart.execution() == 0) {
                night.at(afterSeconds, s -> {
                    s.faults.kill(s.leader(), 1);
                    s.share(3).forEach(Machine::destroy);
                });
            }
        });
        assertThat(night.run().seconds()).isLessThan(40);
        assertThat(night.simulation.consensus.term()).isEqualTo(2);
    }
}
