package reckon.simulator;

/**
 * The machines to simulate.
 *
 * @param wireBytesPerSecond each way, for a machine
 * @param keptBlockBytes what a worker holds in memory before it spills
 * @param taskVariation the standard deviation of a task's time over its mean; the times are log-normal
 * @param slowShare the share of the machines that are five times slower
 */
public record ClusterModel(
        int machines,
        int workersPerMachine,
        int slotsPerWorker,
        double wireBytesPerSecond,
        double diskBytesPerSecond,
        long keptBlockBytes,
        double taskVariation,
        double slowShare) {
    static final double SLOW_FACTOR = 5;

    /** Cloud machines with 4 GiB and 75 MB/s for each core, and a disk of 300 MB/s. */
    public static ClusterModel of(int machines, int workersPerMachine, int slotsPerWorker) {
        return new ClusterModel(
                machines,
                workersPerMachine,
                slotsPerWorker,
                75e6 * workersPerMachine * slotsPerWorker,
                300e6,
                (600L << 20) * slotsPerWorker,
                0.25,
                0);
    }

    public ClusterModel withNoise(double variation, double slow) {
        return new ClusterModel(
                machines,
                workersPerMachine,
                slotsPerWorker,
                wireBytesPerSecond,
                diskBytesPerSecond,
                keptBlockBytes,
                variation,
                slow);
    }

    public int workers() {
        return machines * workersPerMachine;
    }
}
