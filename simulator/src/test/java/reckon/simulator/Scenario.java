package reckon.simulator;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import reckon.plan.StagePlan;
import reckon.schedule.AttemptView;
import reckon.schedule.RunFigures;

/** One run on a fresh cluster, with faults that a script sets up. Every promise is checked on the way. */
final class Scenario {
    final Simulation simulation;
    final Faults faults;
    final StagePlan plan;
    Submission run;

    Scenario(ClusterModel model, StagePlan plan, long seed) {
        this(new Simulation(model, seed), plan);
    }

    Scenario(Simulation simulation, StagePlan plan) {
        this.simulation = simulation;
        this.faults = new Faults(simulation);
        this.plan = plan;
    }

    Scenario at(double seconds, Consumer<Scenario> fault) {
        simulation.events.after(seconds, () -> fault.accept(this));
        return this;
    }

    /** Strikes when so many attempts of a stage have finished, and names the worker of the last. */
    Scenario whenFinished(int stage, int attempts, BiConsumer<Scenario, SimulatedWorker> fault) {
        int[] finished = {0};
        simulation.onFinish = (worker, job) -> {
            if (job.stage() == stage && ++finished[0] == attempts) {
                simulation.events.after(0, () -> fault.accept(this, worker));
            }
        };
        return this;
    }

    /** Every worker stands still for a share of its time, in stalls of random length. */
    Scenario stalling(double meanSeconds, double share, double forSeconds) {
        double untilSeconds = simulation.events.seconds() + forSeconds;
        simulation.workers().forEach(worker -> stallLater(worker, meanSeconds, share, untilSeconds));
        return this;
    }

    private void stallLater(Node node, double meanSeconds, double share, double untilSeconds) {
        node.after(meanSeconds * (1 / share - 1) * simulation.random.nextExponential(), () -> {
            if (simulation.events.seconds() < untilSeconds) {
                faults.pause(node, meanSeconds * simulation.random.nextExponential());
                node.after(0, () -> stallLater(node, meanSeconds, share, untilSeconds));
            }
        });
    }

    /** Returns once the run is published or has failed. */
    Scenario run() {
        return runFor(3_000);
    }

    Scenario runFor(double seconds) {
        run = simulation.submit(plan, true);
        if (!simulation.finish(seconds)) {
            throw new BrokenPromise("The run neither finished nor failed: " + faults.fired);
        }
        return this;
    }

    double seconds() {
        if (!run.isPublished()) {
            throw new BrokenPromise("The run failed: " + run.failures + " after " + faults.fired);
        }
        return run.seconds;
    }

    RunFigures figures() {
        return run.figures;
    }

    /** By the workers' own count, which a change of leader does not cut short. */
    double extraWorkOver(Scenario calm) {
        return simulation.workedSeconds / calm.simulation.workedSeconds - 1;
    }

    double redoneShare() {
        return figures().redoneSeconds() / figures().taskSeconds();
    }

    Machine machine(int index) {
        return simulation.machines.get(index);
    }

    SimulatedWorker worker(int machine) {
        return machine(machine).workers.getFirst();
    }

    SimulatedCoordinator leader() {
        return simulation.consensus.leader();
    }

    /** Every n-th machine. */
    List<Machine> share(int oneIn) {
        return IntStream.range(0, Math.ceilDiv(simulation.machines.size(), oneIn))
                .mapToObj(index -> machine(index * oneIn))
                .toList();
    }

    List<AttemptView> timeline() {
        return run.timeline;
    }
}
