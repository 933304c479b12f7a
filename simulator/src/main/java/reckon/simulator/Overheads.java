package reckon.simulator;

import reckon.plan.cost.Speed;

/**
 * What real machines add to the planner's estimates.
 *
 * @param taskShare a task's own processor time over the planner's estimate, which allows for messages too
 * @param speedSpread the slowest machine's task time over the fastest one's
 * @param starvedShare the share of its time for which a machine gets only a third of its processors
 * @param messageSeconds of a processor, at each end of a message
 * @param blockSeconds the same for each block in it
 * @param byteSeconds the same for each byte
 * @param admissionSecondsPerFile for pinning the input and planning, beyond a fixed part
 * @param storeRowsPerSecond what the warehouse takes from all workers together
 */
public record Overheads(
        double taskShare,
        double speedSpread,
        double starvedShare,
        double messageSeconds,
        double blockSeconds,
        double byteSeconds,
        double admissionSecondsPerFile,
        double storeRowsPerSecond) {
    public static final Overheads NONE = new Overheads(1, 1, 0, 0, 0, 0, 0, Double.POSITIVE_INFINITY);

    private static final double LEAST_ADMISSION_SECONDS = 0.4;

    /** Fitted to one-core cloud machines whose traffic passes through tunnels, with MinIO as the warehouse. */
    public static Overheads measured(int storeCores) {
        return new Overheads(
                0.5,
                2.2,
                0.05,
                1 / Speed.TUNNEL_MESSAGES.assumed(),
                1 / Speed.TUNNEL_BLOCKS.assumed(),
                1 / Speed.TUNNEL_BYTES.assumed(),
                0.07e-3,
                storeCores * Speed.STORE_CORE_ROWS.assumed());
    }

    /** Of a processor at one end, without the messages themselves. */
    double exchangeSeconds(int blocks, long bytes) {
        return blocks * blockSeconds + bytes * byteSeconds;
    }

    double admissionSeconds(int files) {
        return admissionSecondsPerFile == 0 ? 0 : LEAST_ADMISSION_SECONDS + files * admissionSecondsPerFile;
    }
}
