package reckon.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.schedule.AttemptView;

/**
 * Where the seconds of several closes go, in the mean. A moment belongs to the latest stage that has begun, or to a recovery
 * while a task of a stage before that one is under way.
 */
final class PhaseTable {
    private static final double STEP_SECONDS = 0.25;
    private static final int RECOVERY = FullClose.STAGES.size();
    private static final int ELECTION = RECOVERY + 1;

    /** In seconds of one slot, but for the first. */
    private static final class Phase {
        double seconds;
        double slots;
        double computing;
        double reading;
        double waiting;
        /** When half of the machines had finished their last task of the stage, when 90% had, and when all. */
        final double[] done = new double[3];
    }

    private final SortedMap<Integer, Phase> phases = new TreeMap<>();
    private int nights;

    /** Runs the close, and returns when it was published. */
    double add(FullClose close) {
        Map<Integer, Map<Machine, Double>> finished = new HashMap<>();
        int[] latest = {FullClose.STAGES.indexOf("scan")};
        Simulation simulation = close.night.simulation;
        simulation.onStart = (_, job) -> latest[0] = Math.max(latest[0], job.stage());
        simulation.onFinish = (worker, job) ->
                finished.computeIfAbsent(job.stage(), _ -> new HashMap<>()).put(worker.machine, close.clock());
        sampleLater(close, latest);
        double seconds = close.seconds();
        nights++;
        finished.forEach((stage, byMachine) -> {
            List<Double> times = byMachine.values().stream().sorted().toList();
            double[] done = phase(stage).done;
            done[0] += times.get((times.size() - 1) / 2);
            done[1] += times.get((times.size() - 1) * 9 / 10);
            done[2] += times.getLast();
        });
        return seconds;
    }

    private Phase phase(int id) {
        return phases.computeIfAbsent(id, _ -> new Phase());
    }

    private void sampleLater(FullClose close, int[] latest) {
        close.night.simulation.events.after(STEP_SECONDS, () -> {
            sample(close, latest[0]);
            sampleLater(close, latest);
        });
    }

    private void sample(FullClose close, int latest) {
        List<AttemptView> live = close.liveAttempts();
        boolean recovers = live.stream().anyMatch(attempt -> isBefore(attempt.stage(), latest, close));
        SimulatedCoordinator leader = close.night.leader();
        Phase phase = phase(leader == null || !leader.isAwake() ? ELECTION : recovers ? RECOVERY : latest);
        phase.seconds += STEP_SECONDS;
        int slots = close.night.simulation.model.slotsPerWorker();
        for (SimulatedWorker worker : close.night.simulation.workers()) {
            List<AttemptView> own = live.stream()
                    .filter(attempt -> attempt.worker().equals(worker.id))
                    .toList();
            long started =
                    own.stream().filter(attempt -> attempt.startedMillis() >= 0).count();
            int running = Math.clamp(started, worker.runningTasks, slots);
            phase.slots += STEP_SECONDS * slots;
            phase.computing += STEP_SECONDS * worker.runningTasks;
            phase.reading += STEP_SECONDS * (running - worker.runningTasks);
            phase.waiting += STEP_SECONDS * Math.clamp(own.size() - running, 0, slots - running);
        }
    }

    private static boolean isBefore(int stage, int later, FullClose close) {
        return close.night.plan.stages().get(later).receives().stream()
                .map(edge -> close.night.plan.edges().get(edge).producer())
                .anyMatch(producer -> producer == stage || isBefore(stage, producer, close));
    }

    void print() {
        System.out.println(
                "Phase | Seconds | Half, 90%, all done | Slots | Compute, read the store, wait for input, free");
        phases.values().removeIf(phase -> phase.seconds == 0);
        phases.forEach((id, phase) -> System.out.printf(
                "%s | %.1f | %.1f, %.1f, %.1f | %.0f | %.0f, %.0f, %.0f, %.0f%%%n",
                id == ELECTION ? "election" : id == RECOVERY ? "recovery" : FullClose.STAGES.get(id),
                phase.seconds / nights,
                phase.done[0] / nights,
                phase.done[1] / nights,
                phase.done[2] / nights,
                phase.slots / phase.seconds,
                100 * phase.computing / phase.slots,
                100 * phase.reading / phase.slots,
                100 * phase.waiting / phase.slots,
                100 * (1 - (phase.computing + phase.reading + phase.waiting) / phase.slots)));
    }
}
