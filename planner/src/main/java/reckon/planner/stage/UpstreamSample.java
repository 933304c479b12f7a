package reckon.planner.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.cost.Speed;
import reckon.planner.PlanOptions;
import reckon.planner.estimate.Costs;

/**
 * Samples rows for cuts before the rows exist: from pieces throughout the files that they come from. The cuts are then
 * there when the rows are, and nothing waits for them.
 *
 * <p>It follows the columns back to a scan and its own filters, or the filter that its sieve was made from. If at least half of those rows get to where the cuts are
 * used, no range has more than twice its share, however the others were chosen.
 */
final class UpstreamSample {
    private static final double LEAST_SHARE_KEPT = 0.5;

    /** Rows that lie together in a file are alike, so a range's share of a sorted input must span several pieces. */
    private static final int PIECES_A_RANGE = 2;

    /** @param nodes a scan, then the filters and projections on it */
    private record Origin(List<Node> nodes, List<Column> columns) {}

    private UpstreamSample() {}

    /** In one task, with the given columns. It is of the rows themselves if no earlier ones can stand for them. */
    static Rows of(Context context, Rows rows, List<Column> columns, int ranges) {
        return of(context, rows, columns, ranges, false);
    }

    /** @param seldomRepeat see {@link Context#sample} */
    static Rows of(Context context, Rows rows, List<Column> columns, int ranges, boolean seldomRepeat) {
        return Optional.of(rows)
                .filter(all -> all.parts().size() == 1)
                .flatMap(all -> originOf(all.only(), columns))
                .filter(origin -> rows.count()
                        >= LEAST_SHARE_KEPT * origin.nodes().getLast().rows())
                .flatMap(origin -> thinned(context, origin, rows, ranges))
                .map(thinned ->
                        context.graph().map(thinned.rows(), part -> Build.rename(part, thinned.columns(), columns)))
                .map(thinned -> context.sample(thinned, columns, ranges, seldomRepeat))
                .orElseGet(() -> context.sample(rows, columns, ranges, seldomRepeat));
    }

    private static Optional<Origin> originOf(Node last, List<Column> wanted) {
        List<Node> path = new ArrayList<>();
        List<Column> columns = wanted;
        List<Column> atEndOfPath = wanted;
        List<Node> afterGrouping = List.of();
        for (Node node = last;
                node.columns().containsAll(columns);
                node = node.inputs().getFirst()) {
            if (node.isScan() || node.isRowByRow()) {
                atEndOfPath = path.isEmpty() ? columns : atEndOfPath;
                path.add(node);
                if (node.isScan()) {
                    return Optional.of(new Origin(path.reversed(), atEndOfPath));
                }
                if (node.work() instanceof Node.Work.Operator(Rel.Project project)) {
                    Map<Column, Column> sources = Build.sources(project.assignments());
                    if (!sources.keySet().containsAll(columns)) {
                        return computedOnScan(path, atEndOfPath);
                    }
                    columns = Lists.map(columns, sources::get);
                }
            } else if (passesRowsOn(node)) {
                afterGrouping = node.work() instanceof Node.Work.Exchange ? afterGrouping : List.copyOf(path);
                path.clear();
            } else if (path.isEmpty() && !afterGrouping.isEmpty() && standsFor(afterGrouping.getLast(), node)) {
                path.add(afterGrouping.getLast());
                atEndOfPath = columns;
            } else {
                break;
            }
        }
        return Optional.empty();
    }

    /** Columns that the path's last projection computes can be sampled only if that runs straight on the scan. */
    private static Optional<Origin> computedOnScan(List<Node> path, List<Column> columns) {
        List<Node> nodes = new ArrayList<>(path);
        while (nodes.getLast().isRowByRow()) {
            nodes.add(nodes.getLast().inputs().getFirst());
        }
        return nodes.getLast().isScan() ? Optional.of(new Origin(nodes.reversed(), columns)) : Optional.empty();
    }

    /** Whether the second is a sieve of the keys that pass the filter, so that the filter keeps much the same rows. */
    private static boolean standsFor(Node filter, Node sieve) {
        return filter.work() instanceof Node.Work.Operator(Rel.Filter test)
                && sieve.work() instanceof Node.Work.Operator(Rel.Sieve _)
                && sieve.columns().containsAll(test.predicate().reads())
                && !Raising.canRaise(test.predicate())
                && sourceOf(sieve).isPresent()
                && sourceOf(sieve).equals(sourceOf(sieve.inputs().getLast()));
    }

    private static Optional<Integer> sourceOf(Node node) {
        if (node.work() instanceof Node.Work.Operator(Rel.Scan scan)) {
            return Optional.of(scan.source());
        }
        return node.inputs().isEmpty()
                ? Optional.empty()
                : sourceOf(node.inputs().getFirst());
    }

    /** It drops rows of its first input, and at most repeats a few. */
    private static boolean passesRowsOn(Node node) {
        return switch (node.work()) {
            case Node.Work.Exchange _ -> node.inputs().size() == 1;
            case Node.Work.Operator(Rel.Dedup _), Node.Work.Operator(Rel.Window _) -> true;
            case Node.Work.Operator(Rel.Join _) ->
                node.rows() <= node.inputs().getFirst().rows() / LEAST_SHARE_KEPT;
            case Node.Work.Operator _ -> false;
        };
    }

    private record Thinned(Rows rows, List<Column> columns) {}

    /** Empty if reading the pieces would take longer than the rows would wait for a sample of their own. */
    private static Optional<Thinned> thinned(Context context, Origin origin, Rows rows, int ranges) {
        Graph graph = context.graph();
        if (!(origin.nodes().getFirst().work() instanceof Node.Work.Operator(Rel.Scan scan))) {
            return Optional.empty();
        }
        Source source = context.sources().get(scan.source());
        long pieces =
                source.files().stream().mapToLong(Source.PinnedFile::pieces).sum();
        double share = Math.min(1, (double) PIECES_A_RANGE * ranges / Math.max(1, pieces));
        PlanOptions.Cluster cluster = context.options().cluster();
        double readSeconds =
                share * Costs.scanSeconds(source, Lists.filter(scan.columns(), column -> isRead(column, origin)));
        double heldSeconds = 2 * graph.bytes(rows) / Speed.CODEC.assumed();
        if ((readSeconds - heldSeconds) / cluster.slots() > Costs.waitSeconds(cluster)) {
            return Optional.empty();
        }
        List<List<Split>> tasks = new SplitBundler(source, 0).evenlySpread(PIECES_A_RANGE * ranges, cluster.slots());
        double picked = tasks.stream()
                .flatMap(List::stream)
                .mapToDouble(split -> split.endPiece() - split.firstPiece())
                .sum();
        double read = Math.max(share, picked / Math.max(1, pieces));
        Node node = graph.inOrderTo(
                "sample",
                () -> graph.scan(scan, tasks, read * origin.nodes().getFirst().rows()));
        List<Node> above = origin.nodes().subList(1, origin.nodes().size());
        return Optional.of(new Thinned(graph.repeat(above, Rows.of(node), read), origin.columns()));
    }

    /** Whether the sampled columns are made from it. */
    private static boolean isRead(Column scanned, Origin origin) {
        List<Column> read = origin.columns();
        for (Node node : origin.nodes().reversed()) {
            if (node.work() instanceof Node.Work.Operator(Rel.Project project)) {
                List<Column> made = read;
                read = project.assignments().stream()
                        .filter(assignment -> made.contains(assignment.column()))
                        .flatMap(assignment -> assignment.value().reads().stream())
                        .distinct()
                        .toList();
            }
        }
        return read.contains(scanned);
    }
}
