package reckon.plan.cost;

import java.util.List;

/**
 * The one table of speeds, for the planner, the scheduler and the simulator. Each is in bytes a second for one slot,
 * unless it says otherwise. The ledger stores the names of those that a cluster measures.
 */
public enum Speed {
    /** Each way. */
    LINK(75e6),
    /** Writing blocks and syncing them. */
    DISK(300e6),
    /** Small writes that are synced in a second, one after another. */
    SYNCS(200),
    /** Making a file durable in the warehouse. */
    STORE(25e6),
    /** The seconds of estimated work that are done in a second. */
    TASKS(1),

    /** Keeping blocks that fit in memory costs only some more work for the garbage collector. */
    MEMORY(5e9),
    /** Encoding a page, or decoding it. */
    CODEC(1.5e9),
    PARQUET_SCAN(500e6),
    CSV_SCAN(150e6),

    /** From a worker that is busy: measured between one-core machines, where sending takes as long as computing. */
    BUSY_PULL(25e6),
    /** Only the reader's core limits it: from many producers that share the sending, or within one host. */
    FREE_PULL(100e6),
    /** A relayed broadcast passes several workers, each of which sends it several times. */
    RELAY(3e6),

    /** What one core passes, at either end, of traffic that goes through the tunnels of small cloud machines. */
    TUNNEL_BYTES(1 / 18e-9),
    /** The same in blocks. */
    TUNNEL_BLOCKS(1 / 10e-6),
    /** The same in messages. */
    TUNNEL_MESSAGES(1 / 150e-6),
    /** The rows that one core of a MinIO server takes. */
    STORE_CORE_ROWS(3e6);

    public static final List<Speed> MEASURED = List.of(LINK, DISK, SYNCS, STORE, TASKS);

    private final double assumed;

    Speed(double assumed) {
        this.assumed = assumed;
    }

    /** All but the modes of edges is planned with this, so that no measurement can change a plan's stages. */
    public double assumed() {
        return assumed;
    }
}
