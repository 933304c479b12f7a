package reckon.simulator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiPredicate;

/** What can go wrong with a simulated cluster. Each fault happens at once, and is mended after the given time. */
final class Faults {
    static final double FOR_GOOD = 1e9;

    /** Every fault so far, with its time. */
    final List<String> fired = new ArrayList<>();

    private final Simulation simulation;

    Faults(Simulation simulation) {
        this.simulation = simulation;
    }

    /** @param keepsAddress whether it listens on the same port again */
    void kill(SimulatedWorker worker, double restartSeconds, boolean keepsAddress) {
        worker.die();
        worker.machine.workers.remove(worker);
        simulation.network.close(worker, simulation.consensus.coordinators);
        fire("kill " + worker.address, restartSeconds, () -> {
            if (!worker.machine.destroyed) {
                simulation.startWorker(worker.machine, worker.id, keepsAddress ? worker.address : null);
            }
        });
    }

    /** It ends once it has handed over, and starts again so long after. */
    void drain(SimulatedWorker worker, double restartSeconds) {
        drain(worker, restartSeconds, 25_000);
    }

    void drain(SimulatedWorker worker, double restartSeconds, long noticeMillis) {
        worker.onDrained = () -> kill(worker, restartSeconds, true);
        worker.handle(() -> worker.drain(noticeMillis));
        fire("drain " + worker.address, 0, () -> {});
    }

    /** It goes silent with its disk, and a new machine joins later. */
    void destroy(Machine machine, double replaceSeconds) {
        machine.destroy();
        fire("destroy " + machine.name, replaceSeconds, simulation::addMachine);
    }

    void pause(Node node, double seconds) {
        node.pause();
        fire("pause " + node.address, seconds, node::wake);
    }

    void kill(SimulatedCoordinator coordinator, double restartSeconds) {
        coordinator.die();
        simulation.network.close(coordinator, simulation.workers());
        fire("kill " + coordinator.address, restartSeconds, () -> simulation.consensus.restart(coordinator));
    }

    /** No message passes between these machines and the others. */
    void isolate(Collection<Machine> side, double seconds) {
        cut(
                "isolate " + side.stream().map(machine -> machine.name).toList(),
                (from, to) -> side.contains(from.machine) != side.contains(to.machine),
                seconds);
    }

    void cutOneWay(Machine sender, Machine receiver, double seconds) {
        cut(
                "cut " + sender.name + " to " + receiver.name,
                (from, to) -> from.machine.equals(sender) && to.machine.equals(receiver),
                seconds);
    }

    /** No message passes between the two groups. Both still reach all others. */
    void cutBetween(Collection<Machine> some, Collection<Machine> others, double seconds) {
        cut(
                "cut " + some.stream().map(machine -> machine.name).toList() + " from " + others.size(),
                (from, to) -> (some.contains(from.machine) && others.contains(to.machine))
                        || (some.contains(to.machine) && others.contains(from.machine)),
                seconds);
    }

    void cut(String name, BiPredicate<Node, Node> drops, double seconds) {
        simulation.network.cuts.add(drops);
        fire(name, seconds, () -> simulation.network.cuts.remove(drops));
    }

    /** Every page that the worker holds now will fail its checksum. */
    void rot(SimulatedWorker worker) {
        worker.store.rot();
        fire("rot " + worker.address, 0, () -> {});
    }

    void fillDisk(Machine machine, double seconds) {
        machine.diskFull = true;
        fire("fill " + machine.name, seconds, () -> machine.diskFull = false);
    }

    void slowDown(Machine machine, double factor, double seconds) {
        machine.slowness *= factor;
        fire("slow " + machine.name, seconds, () -> machine.slowness /= factor);
    }

    private void fire(String what, double seconds, Runnable mend) {
        fired.add("%.3f %s for %.1f s".formatted(simulation.events.seconds(), what, seconds));
        simulation.events.after(seconds, mend);
    }
}
