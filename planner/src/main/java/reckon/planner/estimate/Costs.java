package reckon.planner.estimate;

import java.util.List;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.cost.Speed;
import reckon.planner.PlanOptions;

/**
 * What work costs on one core, in seconds, at each assumed {@link Speed}. The figures are rough: they choose between plans
 * that differ severalfold.
 */
public final class Costs {
    public static final double TASK_SECONDS = 0.003;
    /** How task times vary around their mean, which makes the slowest of 500 take 1.9 times as long. */
    public static final double TASK_VARIATION = 0.25;

    public static final double BLOCK_SECONDS = 5e-6;

    /** From the end of a stage's last task to the start of its readers. */
    public static final double STAGE_SECONDS = 0.01;

    /** What a stage that could be avoided is charged: it is one more wait for the slowest of many workers. */
    public static final double EXTRA_STAGE_SECONDS = 0.1;

    /** What it takes to bring rows to one task of a large cluster, and to start the readers of its result. */
    public static final double COLLECTING_STAGE_SECONDS = 0.2;
    /** Setting up one operator of a task. */
    public static final double OPERATOR_SECONDS = 0.0003;

    public static final double ROUND_SECONDS = 0.005;
    public static final double FILE_OPEN_SECONDS = 0.0003;
    public static final double FILE_WRITE_SECONDS = 0.005;
    public static final double BUILD_ROW_SECONDS = 60e-9;
    public static final double PROBE_ROW_SECONDS = 25e-9;

    /** Setting or testing the bit of a whole number. */
    public static final double KEY_BIT_SECONDS = 3e-9;

    public static final double WRITE_ROW_SECONDS = 300e-9;

    /** Pages pack integers and keep dictionaries. On the settlement job they are a fifth to a third of the plain size. */
    public static final double PACKED_SHARE = 0.35;

    /** What each worker adds to the time from a stage's last task to its readers' first. */
    private static final double WAIT_SECONDS_A_WORKER = 0.0006;

    /** What a worker spends on passing one small block of a broadcast to one other. */
    private static final double RELAYED_BLOCK_SECONDS = 8e-6;

    private Costs() {}

    /** What it adds to a broadcast that its rows are in so many small blocks, which go down one tree together. */
    public static double smallBlocksSeconds(int blocks, PlanOptions.Cluster cluster) {
        return blocks * RELAYED_BLOCK_SECONDS * copiesInTurn(cluster.workers() - 1);
    }

    /** How many copies of a block are sent one after another before so many workers have it. */
    private static double copiesInTurn(int workers) {
        double levels = Math.ceil(Math.log(workers + 1.0) / Math.log(Edge.Routing.Broadcast.FAN_OUT + 1.0));
        return levels * Math.min(workers, Edge.Routing.Broadcast.FAN_OUT);
    }

    /** What one more wait for all producers adds to a chain. */
    public static double waitSeconds(PlanOptions.Cluster cluster) {
        return STAGE_SECONDS + WAIT_SECONDS_A_WORKER * cluster.workers();
    }

    /** Reading some columns of all of a source's rows, without opening its files. */
    public static double scanSeconds(Source source, List<Column> columns) {
        if (!source.spec().format().isColumnar()) {
            return source.files().stream().mapToDouble(Source.PinnedFile::bytes).sum() / Speed.CSV_SCAN.assumed();
        }
        double bytes = columns.stream()
                .mapToDouble(column -> source.storedBytes(column.name()))
                .sum();
        return bytes / Speed.PARQUET_SCAN.assumed() + (double) source.rows() * 5e-9;
    }

    /** For each row of its first input. A join also pays for building on its second. */
    public static double rowSeconds(Rel operator) {
        return switch (operator) {
            case Rel.Scan _, Rel.Values _, Rel.Read _, Rel.Receive _, Rel.Union _ -> 0;
            case Rel.Project project ->
                project.assignments().stream()
                                .filter(assignment -> !(assignment.value() instanceof Expr.Ref))
                                .count()
                        * 10e-9;
            case Rel.Filter _ -> 5e-9;
            case Rel.Sieve sieve when sieve.shape().listsKeys() -> KEY_BIT_SECONDS;
            case Rel.Sample _, Rel.Sieve _, Rel.SieveBits _, Rel.Numbering _ -> 20e-9;
            case Rel.Join _ -> PROBE_ROW_SECONDS;
            case Rel.Aggregate _, Rel.AssignRange _, Rel.Limit _, Rel.Unnest _ -> 50e-9;
            case Rel.Dedup _, Rel.Lookup _ -> 80e-9;
            case Rel.Window _, Rel.Opaque _ -> 250e-9;
        };
    }

    /** A broadcast table of whole numbers is a sieve for the scan that it is joined to, which spares the probes that fail. */
    public static double sparedProbeSeconds(Rel.Join join, double leftRows, double joinedRows) {
        boolean sieves = (join.kind() == Rel.JoinKind.INNER || join.kind() == Rel.JoinKind.SEMI)
                && join.leftKeys().stream().anyMatch(key -> key.type().isCounted());
        return sieves ? Math.max(0, leftRows - joinedRows) * (PROBE_ROW_SECONDS - KEY_BIT_SECONDS) : 0;
    }

    /** How long some tasks take when they share a cluster's slots. */
    public static double stageSeconds(int tasks, double taskSeconds, PlanOptions.Cluster cluster) {
        return STAGE_SECONDS + taskSeconds * Math.max(1, (double) tasks / cluster.slots());
    }

    /** What a worker's link carries in a second. */
    public static double workerBytesPerSecond(PlanOptions.Cluster cluster) {
        return Speed.LINK.assumed() * cluster.slots() / cluster.workers();
    }

    /** From the start of a broadcast until the last worker has all of it. Each sender's block has a tree of its own. */
    public static double broadcastSeconds(double bytes, int senders, int readers, PlanOptions.Cluster cluster) {
        int others = Math.min(readers, cluster.workers() - 1);
        double copiesInTurn = copiesInTurn(others) / Math.min(senders, cluster.workers());
        return Math.max(Math.min(1, others), copiesInTurn) * bytes * PACKED_SHARE / workerBytesPerSecond(cluster)
                + BLOCK_SECONDS * senders;
    }

    /** What leaves its worker of an edge's bytes, once they are packed. */
    public static double wireBytes(Edge.Routing routing, double bytes, int readers, PlanOptions.Cluster cluster) {
        double elsewhere = PACKED_SHARE * (1 - 1.0 / cluster.workers());
        return switch (routing) {
            case Edge.Routing.Forward _ -> 0;
            case Edge.Routing.Hash _, Edge.Routing.Direct _ -> bytes * elsewhere;
            case Edge.Routing.Broadcast _ -> bytes * Math.min(readers, cluster.workers()) * elsewhere;
        };
    }
}
