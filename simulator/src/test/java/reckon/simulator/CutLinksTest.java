package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Edge.Mode;
import reckon.plan.Lists;
import reckon.protocol.PeerMessage;
import reckon.protocol.Topology;
import reckon.schedule.AttemptView;

/** All workers reach the leader, but not all reach each other. */
class CutLinksTest {
    private static final int MACHINES = 48;

    private static Scenario night(Topology topology, int copies) {
        var plan = PlanBuilder.settlement(MACHINES, 0.3, Mode.KEEP, copies).build();
        return new Scenario(ClusterModel.of(MACHINES, 1, 1).withTopology(topology), plan, 1);
    }

    /** The first machines lose their links to the last. Returns the first. */
    private static List<Machine> cut(Scenario night, int faulty, int unreached, double seconds) {
        List<Machine> all = List.copyOf(night.simulation.machines);
        night.faults.cutBetween(all.subList(0, faulty), all.reversed().subList(0, unreached), seconds);
        return all.subList(0, faulty);
    }

    private static List<String> sittingOut(Scenario night) {
        List<String> machines = new ArrayList<>();
        night.leader()
                .schedule(scheduler -> scheduler.workers().stream()
                        .filter(view -> view.sitsOut() != null)
                        .forEach(view -> machines.add(view.worker().machine())));
        return machines;
    }

    @ParameterizedTest
    @CsvSource({"FLAT, 3, 16", "GRID, 3, 16", "FLAT, 16, 32"})
    void theFewestThatExplainTheCutsSitOutAndTheNextRunKnowsIt(Topology topology, int count, int unreached) {
        Scenario dead = night(topology, 0);
        List.copyOf(dead.simulation.machines.subList(0, count)).forEach(Machine::destroy);
        dead.simulation.events.runUntil(() -> false, 5);
        dead.run();

        Scenario night = night(topology, 0);
        List<Machine> faulty = cut(night, count, unreached, Faults.FOR_GOOD);
        assertThat(night.run().seconds()).isLessThan(dead.seconds() + 4);
        assertThat(sittingOut(night)).containsExactlyInAnyOrderElementsOf(Lists.map(faulty, machine -> machine.name));

        night.simulation.events.runUntil(() -> false, 100);
        assertThat(night.run().seconds()).isLessThan(dead.seconds() + 0.7);
        assertThat(night.redoneShare()).isZero();
    }

    @Test
    void aWorkerIsTakenBackOnceItsLinksPassATest() {
        Scenario night = night(Topology.FLAT, 0);
        cut(night, 1, 5, 60);
        night.at(59, s -> assertThat(sittingOut(s)).containsExactly("m0")).run();
        night.simulation.events.runUntil(() -> false, 64 - night.seconds());
        assertThat(sittingOut(night)).isEmpty();
        assertThat(night.run().timeline()).extracting(AttemptView::worker).contains("m0w0");
    }

    /** Whichever end is blamed, the run needs the one that has the file. */
    @ParameterizedTest
    @CsvSource({"1", "3"})
    void theOnlyMachineWithAFileStaysAndTheOtherEndsSitOut(int unreached) {
        var plan = new PlanBuilder();
        int first = plan.stage(8, 0.5, plan.hash(plan.stage(8, 0.1), 8, 1_000_000));
        int scan = plan.scan(1, 0.5, 8, 1, plan.broadcast(first, 1_000));
        plan.stage(8, 0.5, plan.hash(scan, 8, 1_000_000));
        var night = new Scenario(ClusterModel.of(8, 1, 1), plan.build(), 1);
        cut(night, 1, unreached, Faults.FOR_GOOD);
        assertThat(night.run().seconds()).isLessThan(8);
    }

    @Test
    void aCutBetweenTwoMachinesThatBothHaveFilesOfTheirOwnDoesNotStopTheRun() {
        Scenario night = night(Topology.FLAT, 1);
        cut(night, 1, 1, Faults.FOR_GOOD);
        assertThat(night.run().seconds())
                .isLessThan(night(Topology.FLAT, 1).run().seconds() + 10);
    }

    @Test
    void aLinkThatPassesPingsButNoBlocksIsLeftOutToo() {
        Scenario night = night(Topology.FLAT, 0);
        night.simulation.network.tap = (from, _, packet) ->
                from == night.worker(0) && packet.message() instanceof PeerMessage ? List.of() : List.of(packet);
        assertThat(night.run().seconds())
                .isLessThan(night(Topology.FLAT, 0).run().seconds() + 10);
    }
}
