package reckon.planner.stage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.estimate.Costs;

/**
 * Brings a small value, such as cuts, offsets or a total, to every task that reads it. Where the readers would otherwise
 * wait for it, each derives it from what the producers send, and it needs no stage of its own.
 *
 * <pre>
 * producers -> collect -> one task: f -> broadcast -> readers       two waits
 * producers -> broadcast -> readers: f                              one
 * </pre>
 *
 * That is legal because a task's output is a function of its input as a multiset, so all derive the same value. It is
 * not for an operator that draws numbers, makes a choice or asks for its task's index.
 */
final class SmallValues {
    /**
     * @param readerSeconds what each reader spends on it
     * @param treeSeconds until its inputs have reached the last worker
     */
    private record Price(double readerSeconds, double treeSeconds) {}

    private final Graph graph;
    private final Exchanges exchanges;
    private final PlanOptions options;
    private final Map<Node, Boolean> derivable = new HashMap<>();
    private final Map<Node, Node> derived = new HashMap<>();

    SmallValues(Graph graph, Exchanges exchanges, PlanOptions options) {
        this.graph = graph;
        this.exchanges = exchanges;
        this.options = options;
    }

    /** All rows of the value, in each of the readers' tasks. */
    Rows at(Rows value, Rows readers) {
        return isDerivedAt(value, readers)
                ? Rows.of(derive(value.only()))
                : exchanges.broadcast(value, readers.tasks());
    }

    /** Adds to each task of some rows those of a value that name it. */
    Rows addByTask(Rows rows, Rows value, Column task) {
        Rows all = Rows.of(graph.unite(List.of(rows.only(), at(value, rows).only()), rows.count() + value.count()));
        Expr isOwn = new Expr.Compare(Expr.Comparison.EQUAL, task.ref(), new Expr.TaskIndex());
        return graph.declare(
                graph.map(all, part -> new Rel.Filter(part, isOwn)), rows.only().layout());
    }

    /** A value that a round agrees keeps its stage, since the round names that. */
    boolean isDerivedAt(Rows value, Rows readers) {
        return isQuickToDeriveAt(value, readers)
                && priceOf(value.only()).treeSeconds() <= Costs.COLLECTING_STAGE_SECONDS;
    }

    /** On a large cluster such a value still gets a stage, since its inputs would take longer to reach everybody. */
    boolean isQuickToDeriveAt(Rows value, Rows readers) {
        return options.enabled(Rule.DERIVE_SMALL_VALUES)
                && options.enabled(Rule.SKIP_DETERMINED_ROUNDS)
                && value.tasks() == 1
                && readers.parts().stream().anyMatch(reader -> reader.waits() <= value.waits())
                && canDerive(value.only())
                && priceOf(value.only()).readerSeconds() <= Costs.waitSeconds(options.cluster());
    }

    private boolean canDerive(Node node) {
        Boolean known = derivable.get(node);
        if (known == null) {
            known = node.isEverywhere()
                    || exchanges.isCollection(node)
                    || (node.work() instanceof Node.Work.Operator(Rel operator)
                            && node.tasks() == 1
                            && isRepeatable(operator)
                            && node.inputs().stream().allMatch(this::canDerive));
            derivable.put(node, known);
        }
        return known;
    }

    private static boolean isRepeatable(Rel operator) {
        boolean itself = switch (operator) {
            case Rel.Filter _, Rel.Project _, Rel.Join _, Rel.Aggregate _, Rel.Window _, Rel.Dedup _ -> true;
            case Rel.Union _, Rel.Limit _, Rel.AssignRange _ -> true;
            case Rel.Scan _, Rel.Values _, Rel.Read _, Rel.Receive _, Rel.Numbering _, Rel.Opaque _ -> false;
            case Rel.Unnest _, Rel.Lookup _, Rel.Sample _, Rel.Sieve _, Rel.SieveBits _ -> false;
        };
        return itself && Operands.of(operator).allMatch(Expr::isSameInEveryTask);
    }

    /** A node that is read twice is computed twice, so a value with many of those is not worth deriving. */
    private Price priceOf(Node value) {
        Set<Node> collections = new LinkedHashSet<>();
        List<Node> open = new ArrayList<>(List.of(value));
        double seconds = 0;
        while (!open.isEmpty() && seconds <= Costs.waitSeconds(options.cluster())) {
            Node node = open.removeLast();
            seconds += Costs.OPERATOR_SECONDS;
            if (node.work() instanceof Node.Work.Operator(Rel operator)) {
                seconds += node.inputs().getFirst().rows() * Costs.rowSeconds(operator);
                open.addAll(node.inputs());
            } else if (!node.isBroadcast()) {

                open.addAll(Lists.filter(node.inputs(), sender -> isDerivedSender(sender, node)));
                collections.add(node);
            }
        }
        double bytes = collections.stream()
                .mapToDouble(node -> graph.bytes(Rows.of(node)))
                .sum();
        int blocks = collections.stream()
                .mapToInt(node -> new Rows(node.inputs()).tasks())
                .sum();
        PlanOptions.Cluster cluster = options.cluster();
        return new Price(
                seconds + 2 * bytes * Costs.PACKED_SHARE / Costs.workerBytesPerSecond(cluster),
                Costs.broadcastSeconds(bytes, 1, cluster.workers(), cluster)
                        + Costs.smallBlocksSeconds(blocks, cluster));
    }

    private Node derive(Node node) {
        Node known = derived.get(node);
        if (known == null) {
            if (node.isEverywhere()) {
                known = node;
            } else if (node.work() instanceof Node.Work.Operator(Rel operator)) {
                Iterator<Node> inputs = node.inputs().iterator();
                known = graph.derive(
                        operator.mapInputs(_ -> derive(inputs.next()).handle()), node);
            } else {
                known = deriveCollection(node);
            }
            derived.put(node, known);
        }
        return known;
    }

    private Node deriveCollection(Node collection) {
        List<Node> late = Lists.filter(collection.inputs(), sender -> isDerivedSender(sender, collection));
        List<Node> others = Lists.filter(collection.inputs(), sender -> !late.contains(sender));
        List<Node> parts = new ArrayList<>(Lists.map(late, this::derive));
        if (!others.isEmpty()) {
            parts.add(exchanges.broadcastAsIs(new Rows(others)).only());
        }
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        List<Column> columns = collection.columns();
        List<Rel> branches = Lists.map(
                parts,
                part -> graph.derive(Rel.Project.keep(part.handle(), columns), part)
                        .handle());
        return graph.derive(new Rel.Union(branches, columns), collection);
    }

    /** A small value that would come later than all else in the collection is derived too. */
    private boolean isDerivedSender(Node sender, Node collection) {
        return sender.tasks() == 1
                && canDerive(sender)
                && collection.inputs().stream().allMatch(other -> other.tasks() == 1 || other.waits() < sender.waits());
    }
}
