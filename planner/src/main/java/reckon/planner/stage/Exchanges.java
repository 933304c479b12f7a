package reckon.planner.stage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.ShelfHints;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.cost.Footprint;
import reckon.planner.PlanOptions;
import reckon.planner.estimate.Costs;

/** Moves rows between tasks. The same move of the same rows is made once. */
final class Exchanges {
    /** Moving rows only to have more or fewer tasks pays when the count is wrong by this factor. */
    private static final int RESIZE_FACTOR = 4;

    /** If the estimate is far too low, a writer still gets the rows of only so many tasks. */
    private static final int MOST_TASKS_PER_WRITER = 8;

    private record Move(Rows rows, Edge.Routing routing, int partitions) {}

    private final Graph graph;
    private final Sizing sizing;
    private final PlanOptions.Cluster cluster;
    private final Map<Move, Rows> made = new HashMap<>();
    private final Set<Node> collections = new HashSet<>();
    private final Set<Node> regrouped = new HashSet<>();

    Exchanges(Graph graph, Sizing sizing, PlanOptions.Cluster cluster) {
        this.graph = graph;
        this.sizing = sizing;
        this.cluster = cluster;
    }

    /** Most rows of this scan lie in slices. */
    void noteRegrouped(Node scan) {
        regrouped.add(scan);
    }

    /** Rows that come straight from such a scan get the next count at which each partition is a run of whole slices. */
    private int inWholeSlices(Rows rows, int partitions) {
        Node node = rows.parts().getFirst();
        while (node.isRowByRow()) {
            node = node.inputs().getFirst();
        }
        return regrouped.contains(node)
                ? IntStream.rangeClosed(partitions, ShelfHints.SLICES)
                        .filter(count -> ShelfHints.SLICES % count == 0)
                        .findFirst()
                        .orElse(partitions)
                : partitions;
    }

    /** How many tasks should share these rows. */
    int partitions(Rows rows) {
        return inWholeSlices(rows, sizing.partitions(sizing.hedged(rows), graph.bytes(rows)));
    }

    /** The same for a window, which sorts them. */
    int partitionsToSort(Rows rows, Rel.Window window) {
        List<Column> read = Lists.join(
                window.keys(),
                SortKey.columnsOf(window.orderBy()),
                window.calls().stream()
                        .flatMap(call -> call.call().reads().stream())
                        .toList());
        List<Column> carried = Lists.filter(
                rows.columns(), column -> graph.width(column) >= Footprint.LONG_TEXT_BYTES && !read.contains(column));
        double carriedBytes = rows.count() * graph.rowBytes(carried);
        long needed = Footprint.ofSort(
                (long) rows.count(),
                (long) (rows.count() * heldRowBytes(rows.columns()) - carriedBytes),
                (long) carriedBytes,
                window.calls().stream()
                        .anyMatch(call -> !call.call().arguments().isEmpty()));
        return inWholeSlices(rows, sizing.partitions(sizing.hedged(rows), graph.bytes(rows), (double) needed));
    }

    /** The same for an aggregate, which holds a table of so many groups. */
    int partitionsToGroup(Rows rows, Rel.Aggregate aggregate, double groups) {
        double table =
                Math.min(groups, rows.count()) * (heldRowBytes(aggregate.columns()) + Footprint.TABLE_BYTES_PER_GROUP);
        return inWholeSlices(
                rows, sizing.partitions(sizing.hedged(rows), graph.bytes(rows), Footprint.GROWING_TABLE * table));
    }

    /** In memory the narrowest number takes a long. */
    private double heldRowBytes(List<Column> columns) {
        return columns.stream()
                .mapToDouble(column -> Math.max(Long.BYTES, graph.width(column)))
                .sum();
    }

    /** Whether one task would need several times its memory to hold them. */
    boolean outgrowsOneTask(Rows rows) {
        return sizing.partitions(0, graph.bytes(rows)) >= RESIZE_FACTOR * RESIZE_FACTOR;
    }

    /** Whether their tasks have room for them, by the measure that sizes partitions. */
    boolean fitTheirTasks(Rows rows) {
        return sizing.partitions(0, graph.bytes(rows)) <= rows.tasks();
    }

    /** Always an exchange, even from one task to one. Without keys it has one partition. */
    Rows hash(Rows rows, List<Column> keys, int partitions) {
        return keys.isEmpty() || partitions == 1
                ? move(rows, new Edge.Routing.Hash(List.of()), 1)
                : move(rows, new Edge.Routing.Hash(keys), partitions);
    }

    Rows gather(Rows rows) {
        return rows.tasks() == 1 ? rows : hash(rows, List.of(), 1);
    }

    /** A gather of rows that are few however wrong the estimates are, so that every worker could take them. */
    Rows collect(Rows rows) {
        Rows gathered = gather(rows);
        if (!gathered.equals(rows)) {
            collections.add(gathered.only());
        }
        return gathered;
    }

    boolean isCollection(Node node) {
        return collections.contains(node);
    }

    Rows direct(Rows rows, Column partition, int partitions) {
        return move(rows, new Edge.Routing.Direct(partition), partitions);
    }

    Rows forward(Rows rows) {
        return new Rows(Lists.map(
                rows.parts(),
                part -> move(Rows.of(part), new Edge.Routing.Forward(), part.tasks())
                        .only()));
    }

    /** To every task of the readers. Where a few workers would take long to send all the copies, more first get a share. */
    Rows broadcast(Rows rows, int readers) {
        int senders = bestSenders(graph.bytes(rows), rows.tasks(), rows.count(), readers);
        return broadcastAsIs(senders == rows.tasks() ? rows : hash(rows, rows.columns(), senders));
    }

    /** Each sender makes a block that every worker has to pass on. Where that takes longer than a stage, one task joins them. */
    Rows broadcastAsIs(Rows rows) {
        boolean joins = Edge.Routing.Broadcast.sharesOneTree(graph.bytes(rows), rows.tasks())
                && Costs.smallBlocksSeconds(rows.tasks(), cluster) > Costs.COLLECTING_STAGE_SECONDS;
        return move(joins ? gather(rows) : rows, new Edge.Routing.Broadcast(), 1);
    }

    /** From the senders' start until every reader's worker has the rows. */
    double broadcastSeconds(Rows rows, int readers) {
        double bytes = graph.bytes(rows);
        return relaySeconds(bytes, rows.tasks(), bestSenders(bytes, rows.tasks(), rows.count(), readers), readers);
    }

    /** The count of senders that is quickest, for rows that are now in {@code tasks}. */
    int bestSenders(double bytes, int tasks, double rows, int readers) {
        int best = tasks;
        int most = (int) Math.min(rows, cluster.workers());
        for (int doubled = tasks * 2; doubled < most * 2; doubled *= 2) {
            int senders = Math.min(doubled, most);
            if (senders > tasks
                    && relaySeconds(bytes, tasks, senders, readers) < 0.8 * relaySeconds(bytes, tasks, best, readers)) {
                best = senders;
            }
        }
        return best;
    }

    private double relaySeconds(double bytes, int tasks, int senders, int readers) {
        double sending = Costs.broadcastSeconds(bytes, senders, readers, cluster);
        double sharing =
                bytes * Costs.PACKED_SHARE / tasks / Costs.workerBytesPerSecond(cluster) + Costs.EXTRA_STAGE_SECONDS;
        return senders == tasks ? sending : sending + sharing;
    }

    /** Spreads rows whose tasks are far too few for the work ahead of them, given in rows. */
    Rows spreadFor(Rows rows, double work) {
        int wanted = (int) Math.min(sizing.partitions(work, 0), rows.count());
        return wanted >= rows.tasks() * RESIZE_FACTOR ? hash(rows, rows.columns(), wanted) : rows;
    }

    /** Every task that writes makes a file, so rows that are thinly spread are first brought together. */
    Rows forWriting(Rows rows) {
        int writers = Math.max(sizing.partitions(rows.count(), graph.bytes(rows)), leastWriters(rows));
        if (rows.tasks() <= writers * RESIZE_FACTOR) {
            return rows;
        }
        if (writers == 1) {
            return gather(rows);
        }
        Column writer = graph.column("writer", Type.INTEGER);
        Expr turn = Build.infix(new Expr.TaskIndex(), "%", new Expr.Literal(Type.INTEGER, Integer.toString(writers)));
        return direct(
                graph.map(rows, input -> Rel.Project.extend(input, List.of(new Assignment(writer, turn)))),
                writer,
                writers);
    }

    int leastWriters(Rows rows) {
        return Math.ceilDiv(rows.tasks(), MOST_TASKS_PER_WRITER);
    }

    private Rows move(Rows rows, Edge.Routing routing, int partitions) {
        return made.computeIfAbsent(
                new Move(rows, routing, partitions), _ -> Rows.of(graph.exchange(rows, routing, partitions)));
    }
}
