package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reckon.ledger.Command;

/** A majority goes on by itself, without some entries that were not yet safe, while their leader lives and acts on them. */
class RescuedNightsTest {
    private static final double STORM_SECONDS = 10;
    private static final int MOST_RESCUES = 4;

    @Test
    void lostEntriesBreakNoPromiseAndFailNoRun() {
        List<String> lost = LongStream.range(0, Long.getLong("reckon.seeds", 150))
                .parallel()
                .mapToObj(RescuedNightsTest::lostIn)
                .flatMap(List::stream)
                .toList();
        assertThat(lost).contains("Admit", "Agree", "Revise", "Fail", "Publish", "MarkPublished");
    }

    /** Gives the kinds of the commands that the night has lost. */
    private static List<String> lostIn(long seed) {
        RandomNight night = new RandomNight(seed).withFaultyStore();
        night = seed % 2 == 0 ? night.withTurns() : night.withRevisions();
        Simulation simulation = night.simulation;
        Consensus consensus = simulation.consensus;
        Faults faults = night.faults;
        var dice = new SplittableRandom(seed ^ 0x3E5C0EL).split();
        double calmAtSeconds = simulation.events.seconds() + STORM_SECONDS;
        double longestSecuring = Math.pow(10, dice.nextDouble(-2, 0));
        consensus.securingSeconds = () -> dice.nextDouble(longestSecuring);
        simulation.events.after(dice.nextDouble(1, 4), () -> failARun(consensus));
        List<String> lost = new ArrayList<>();
        List<Command> causes = new ArrayList<>();
        consensus.beforeCommit = command -> {
            double share = command instanceof Command.Fail ? 0.7 : command instanceof Command.NoOp ? 0 : 0.15;
            if (simulation.events.seconds() < calmAtSeconds
                    && causes.size() < (command instanceof Command.Fail ? 2 : 1) * MOST_RESCUES
                    && dice.nextDouble() < share) {
                causes.add(command);
                simulation.events.after(dice.nextDouble(longestSecuring), () -> {
                    SimulatedCoordinator leader = consensus.leader();
                    if (leader != null) {
                        // It still reaches the workers and the warehouse.
                        faults.cut(
                                "a rescue without " + leader.address,
                                (from, to) -> from instanceof SimulatedCoordinator
                                        && to instanceof SimulatedCoordinator
                                        && (from.equals(leader) || to.equals(leader)),
                                dice.nextDouble(0.5, 4));
                    }
                    consensus
                            .rescue(dice.nextBoolean() ? 0 : dice.nextDouble())
                            .forEach(each -> lost.add(each.getClass().getSimpleName()));
                });
            }
        };
        try {
            var _ = night.run();
        } catch (RuntimeException e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
        return lost;
    }

    private static void failARun(Consensus consensus) {
        SimulatedCoordinator leader = consensus.leader();
        if (leader != null) {
            consensus.view().undecided().stream()
                    .limit(1)
                    .forEach(run -> leader.submit(new Command.Fail(
                            run.id(), consensus.term(), "A task gave up after 5 failures: hiccup", "")));
        }
    }
}
