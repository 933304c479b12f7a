package reckon.planner.stage;

import java.util.List;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.planner.PlanOptions;

/** What work costs on one core, in seconds. The figures are rough: they choose between plans that differ severalfold. */
public final class Costs {
    /** Each way, for each core of a worker. */
    public static final double WIRE_BYTES_PER_SECOND = 75e6;

    /** Encoding a page, or decoding it. */
    public static final double CODEC_BYTES_PER_SECOND = 1.5e9;

    public static final double DISK_BYTES_PER_SECOND = 300e6;
    static final double TASK_SECONDS = 0.003;
    static final double BLOCK_SECONDS = 5e-6;

    /** From the end of a stage's last task to the start of its readers. */
    public static final double STAGE_SECONDS = 0.01;

    static final double ROUND_SECONDS = 0.005;
    public static final double FILE_OPEN_SECONDS = 0.0003;
    static final double FILE_WRITE_SECONDS = 0.005;
    public static final double BUILD_ROW_SECONDS = 60e-9;
    static final double PROBE_ROW_SECONDS = 25e-9;
    static final double WRITE_ROW_SECONDS = 300e-9;

    private static final double PARQUET_BYTES_PER_SECOND = 500e6;
    private static final double CSV_BYTES_PER_SECOND = 150e6;

    private Costs() {}

    /** Reading some columns of all of a source's rows, without opening its files. */
    public static double scanSeconds(Source source, List<Column> columns) {
        if (source.spec().format() == SourceSpec.Format.CSV) {
            return source.files().stream().mapToDouble(Source.PinnedFile::bytes).sum() / CSV_BYTES_PER_SECOND;
        }
        double bytes = columns.stream()
                .mapToDouble(column -> source.storedBytes(column.name()))
                .sum();
        return bytes / PARQUET_BYTES_PER_SECOND + (double) source.rows() * 5e-9;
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
            case Rel.Sample _, Rel.Sieve _, Rel.SieveBits _, Rel.Numbering _ -> 20e-9;
            case Rel.Join _ -> PROBE_ROW_SECONDS;
            case Rel.Aggregate _, Rel.AssignRange _, Rel.Limit _, Rel.Unnest _ -> 50e-9;
            case Rel.Dedup _ -> 80e-9;
            case Rel.Window _, Rel.Opaque _ -> 250e-9;
        };
    }

    /** How long some tasks take when they share a cluster's slots. */
    static double stageSeconds(int tasks, double taskSeconds, PlanOptions.Cluster cluster) {
        return STAGE_SECONDS + taskSeconds * Math.max(1, (double) tasks / cluster.slots());
    }

    /** What a worker's link carries in a second. */
    public static double workerBytesPerSecond(PlanOptions.Cluster cluster) {
        return WIRE_BYTES_PER_SECOND * cluster.slots() / cluster.workers();
    }

    /** The bytes of an edge that leave their worker. */
    static double wireBytes(Edge.Routing routing, double bytes, int readers, PlanOptions.Cluster cluster) {
        double elsewhere = 1 - 1.0 / cluster.workers();
        return switch (routing) {
            case Edge.Routing.Forward _ -> 0;
            case Edge.Routing.Hash _, Edge.Routing.Direct _ -> bytes * elsewhere;
            case Edge.Routing.Broadcast _ -> bytes * Math.min(readers, cluster.workers()) * elsewhere;
        };
    }
}
