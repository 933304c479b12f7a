package reckon.simulator;

import java.util.ArrayList;
import java.util.List;
import reckon.plan.Edge;

/** Nights on which many machines fail or come at once, on the outline of the main job . Input has three copies, or is shared if a third leaves for good. */
enum Outage {
    NONE,
    /** Every process ends as lines are written. Four seconds later they start, and one worker is quicker than the rest. */
    POWER_CUT,
    THIRD_CUT_OFF_FOR_40_SECONDS,
    THIRD_PAUSED_FOR_4_SECONDS,
    THIRD_KILLED,
    THIRD_DRAINED,
    ALL_PAUSED_FOR_35_SECONDS,
    HALF_WAKE_AFTER_THE_START,
    THREE_LACK_A_THIRD_OF_THEIR_LINKS,
    ONE_REPLACED_EVERY_3_SECONDS;

    private static final int SCAN = 1;
    private static final int DEDUP = 2;
    private static final int LINES = 6;

    Scenario on(int machines, long seed) {
        var plan = PlanBuilder.settlement(
                        machines, 1, Edge.Mode.KEEP, this == THIRD_KILLED || this == THIRD_DRAINED ? 0 : 3)
                .build();
        var model = ClusterModel.of(machines, 1, 1).withProcessors(1, Overheads.measured(machines / 4));
        var night = new Scenario(model, plan, seed);
        Faults faults = night.faults;
        List<Machine> all = List.copyOf(night.simulation.machines);
        List<Machine> third = all.subList(0, machines / 3);
        switch (this) {
            case NONE -> {}
            case POWER_CUT ->
                night.whenFinished(LINES, machines / 2, (s, _) -> {
                    List.copyOf(s.simulation.consensus.coordinators).forEach(each -> faults.kill(each, 4));
                    for (SimulatedWorker worker : s.simulation.workers()) {
                        double lateSeconds =
                                worker.machine == all.getFirst() ? 0 : s.simulation.random.nextDouble(1.5, 3);
                        faults.kill(worker, 4 + lateSeconds, true);
                    }
                });
            case THIRD_CUT_OFF_FOR_40_SECONDS ->
                night.whenFinished(SCAN, 5 * machines, (s, _) -> {
                    List<Machine> side = new ArrayList<>(third);
                    side.add(s.leader().machine);
                    faults.isolate(side, 40);
                });
            case THIRD_PAUSED_FOR_4_SECONDS ->
                night.whenFinished(SCAN, 5 * machines, (_, _) -> pause(faults, third, 4));
            case THIRD_KILLED ->
                night.whenFinished(
                        DEDUP,
                        machines,
                        (_, _) -> third.forEach(
                                machine -> faults.kill(machine.workers.getFirst(), Faults.FOR_GOOD, false)));
            case THIRD_DRAINED ->
                night.whenFinished(
                        DEDUP,
                        machines,
                        (_, _) -> third.forEach(machine -> faults.drain(machine.workers.getFirst(), Faults.FOR_GOOD)));
            case ALL_PAUSED_FOR_35_SECONDS -> night.whenFinished(DEDUP, machines / 2, (_, _) -> pause(faults, all, 35));
            case HALF_WAKE_AFTER_THE_START -> {
                pause(faults, night.share(2), 8);
                night.simulation.events.runUntil(() -> false, 7);
            }
            case THREE_LACK_A_THIRD_OF_THEIR_LINKS ->
                faults.cutBetween(all.subList(machines - 3, machines), third, Faults.FOR_GOOD);
            case ONE_REPLACED_EVERY_3_SECONDS -> replaceOneLater(night);
        }
        return night;
    }

    private static void pause(Faults faults, List<Machine> machines, double seconds) {
        machines.forEach(machine -> faults.pause(machine.workers.getFirst(), seconds));
    }

    private static void replaceOneLater(Scenario night) {
        night.at(3, s -> {
            List<SimulatedWorker> workers = s.simulation.workers();
            s.faults.kill(workers.get(s.simulation.random.nextInt(workers.size())), 1, false);
            replaceOneLater(s);
        });
    }
}
