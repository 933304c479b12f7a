package reckon.simulator;

import com.fasterxml.jackson.annotation.JsonProperty;
import reckon.plan.cost.Speed;
import reckon.planner.estimate.Costs;
import reckon.protocol.Topology;

/**
 * The machines to simulate.
 *
 * @param coresPerMachine fewer than its slots on an overloaded machine
 * @param taskFactor a task's mean time over the planner's estimate
 * @param taskVariation the standard deviation of a task's time over its mean; the times are log-normal
 * @param slowShare the share of the machines that are five times slower
 */
public record ClusterModel(
        int machines,
        int workersPerMachine,
        int slotsPerWorker,
        int coresPerMachine,
        double taskFactor,
        double taskVariation,
        double slowShare,
        Overheads overheads,
        Topology topology) {
    static final double SLOW_FACTOR = 5;

    /** Cloud machines with 4 GiB for each core, as fast as the planner expects them to be. */
    public static ClusterModel of(int machines, int workers, int slots) {
        return new ClusterModel(
                machines, workers, slots, workers * slots, 1, Costs.TASK_VARIATION, 0, Overheads.NONE, Topology.AUTO);
    }

    public ClusterModel withTasks(double factor, double variation, double slow) {
        return new ClusterModel(
                machines,
                workersPerMachine,
                slotsPerWorker,
                coresPerMachine,
                factor,
                variation,
                slow,
                overheads,
                topology);
    }

    public ClusterModel withTopology(Topology forced) {
        return new ClusterModel(
                machines,
                workersPerMachine,
                slotsPerWorker,
                coresPerMachine,
                taskFactor,
                taskVariation,
                slowShare,
                overheads,
                forced);
    }

    public ClusterModel withProcessors(int cores, Overheads added) {
        return new ClusterModel(
                machines,
                workersPerMachine,
                slotsPerWorker,
                cores,
                taskFactor,
                taskVariation,
                slowShare,
                added,
                topology);
    }

    public int workers() {
        return machines * workersPerMachine;
    }

    /** Each way, for a machine. */
    @JsonProperty
    public double wireBytesPerSecond() {
        return Speed.LINK.assumed() * coresPerMachine;
    }

    @JsonProperty
    public double diskBytesPerSecond() {
        return Speed.DISK.assumed();
    }

    /** What a worker holds in memory before it spills. */
    @JsonProperty
    public long keptBlockBytes() {
        return (600L << 20) * slotsPerWorker;
    }
}
