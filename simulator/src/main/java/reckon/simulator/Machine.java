package reckon.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Processors, and a network link and a disk, each of which does one thing at a time. */
final class Machine {
    /** Work that is served in the order of its arrival. */
    static final class Line {
        double bytesPerSecond;
        private long freeMicros;

        Line(double bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }

        /** Returns when the bytes are through. */
        long pass(long bytes, long nowMicros) {
            freeMicros = Math.max(freeMicros, nowMicros) + Events.micros(bytes / bytesPerSecond);
            return freeMicros;
        }
    }

    /** A task on a machine that is so slow hangs. */
    static final double HANGING = 1e9;

    final String name;
    final Line out;
    final Line in;
    final Line disk;
    final Processor processor;
    final List<SimulatedWorker> workers = new ArrayList<>();

    @Nullable
    String zone;

    double slowness = 1;
    /** A destroyed machine does not even refuse connections. */
    boolean destroyed;

    boolean diskFull;
    boolean diskHangs;
    boolean lacksInput;

    /** The paths of the files that it has though they were not pinned here. */
    Predicate<String> hasLateCopy = _ -> false;

    /** Those of them that have other bytes than the pinned copies. */
    Predicate<String> lateCopyDiffers = _ -> false;

    Machine(String name, int cores, ClusterModel model) {
        this.name = name;
        this.out = new Line(model.wireBytesPerSecond());
        this.in = new Line(model.wireBytesPerSecond());
        this.disk = new Line(model.diskBytesPerSecond());
        this.processor = new Processor(cores, this::runningTasks);
    }

    void destroy() {
        destroyed = true;
        workers.forEach(Node::die);
        workers.clear();
    }

    private int runningTasks() {
        int running = 0;
        for (SimulatedWorker worker : workers) {
            running += worker.runningTasks;
        }
        return running;
    }
}
