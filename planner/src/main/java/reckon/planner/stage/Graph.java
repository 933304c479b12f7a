package reckon.planner.stage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Split;
import reckon.plan.Stage;
import reckon.plan.Type;
import reckon.planner.PlanSize;
import reckon.planner.estimate.Estimator;

/** The nodes of a plan as they are added, with what is written and agreed. */
final class Graph {
    /** The stages of these nodes give a value that is agreed in a round. */
    record Agreed(String name, List<Node> nodes, boolean choice) {}

    /** The nodes that hold the rows of an operator of the pipeline. */
    record Result(Rel operator, Rows rows) {}

    private record Leading(Rows rows, int count) {}

    private final List<Node> nodes = new ArrayList<>();
    private final Map<Leading, Rows> leading = new HashMap<>();
    private final IdentityHashMap<Rel, Node> byHandle = new IdentityHashMap<>();
    private final Map<Node, Stage.Sink> sinks = new LinkedHashMap<>();
    private final Map<Node, List<List<Split>>> splits = new HashMap<>();
    private final Map<Node, Result> results = new HashMap<>();
    private final List<Agreed> agreed = new ArrayList<>();
    private final Map<Column, Double> widths = new HashMap<>();
    private final Rel noRows = new Rel.Values(List.of(), List.of());
    private final PlanSize size = new PlanSize();
    private final ColumnFactory columns;
    private final Estimator estimator;
    private Node.Purpose purpose = new Node.Purpose("", null);

    Graph(int firstColumnId, Estimator estimator) {
        this.columns = new ColumnFactory(firstColumnId);
        this.estimator = estimator;
    }

    /** Later nodes belong to this step of the pipeline. */
    void enter(String step) {
        purpose = new Node.Purpose(step, null);
    }

    /** Adds nodes that serve one purpose, which names their stages better than their operators would. */
    <T> T inOrderTo(String verb, Supplier<T> adding) {
        Node.Purpose outer = purpose;
        purpose = new Node.Purpose(outer.step(), verb);
        T added = adding.get();
        purpose = outer;
        return added;
    }

    /**
     * Adds a tree of operators over the handles of nodes. Each runs on the tasks of its first input.
     *
     * @param rows the estimate for each operator that can change the count
     */
    Node add(Rel tree, double rows) {
        Node known = byHandle.get(tree);
        if (known != null) {
            return known;
        }
        List<Node> inputs = new ArrayList<>();
        Rel operator = tree.mapInputs(input -> {
            inputs.add(add(input, rows));
            return inputs.getLast().handle();
        });
        Node.Work work = new Node.Work.Operator(operator);
        if (inputs.isEmpty()) {
            return register(work, inputs, Layout.scattered(nodes.size(), 1), rows);
        }
        Node first = inputs.getFirst();
        boolean keepsCount =
                tree instanceof Rel.Project || tree instanceof Rel.Window || tree instanceof Rel.AssignRange;
        Layout layout = first.layout().after(operator, Lists.map(inputs, Node::layout));
        return register(work, inputs, layout, keepsCount ? first.rows() : rows);
    }

    /** Runs operators on every part where it is. The estimate is shared out among the parts. */
    Rows map(Rows input, double rows, UnaryOperator<Rel> operators) {
        double count = input.count();
        return new Rows(
                Lists.map(input.parts(), part -> add(operators.apply(part.handle()), rows * part.rows() / count)));
    }

    Rows map(Rows input, UnaryOperator<Rel> operators) {
        return map(input, input.count(), operators);
    }

    Node scan(Rel.Scan scan, List<List<Split>> tasks, double rows) {
        Node node =
                register(new Node.Work.Operator(scan), List.of(), Layout.scattered(nodes.size(), tasks.size()), rows);
        splits.put(node, tasks);
        return node;
    }

    Node exchange(Rows input, Edge.Routing routing, int partitions) {
        List<Node> senders = Lists.map(
                input.parts(),
                part -> part.isExchange() ? add(Rel.Project.keep(part.handle(), part.columns()), part.rows()) : part);
        Layout layout = switch (routing) {
            case Edge.Routing.Hash hash -> new Layout(nodes.size(), partitions, Lists.map(hash.keys(), List::of), null);
            case Edge.Routing.Forward _ -> input.only().layout();
            case Edge.Routing.Direct _, Edge.Routing.Broadcast _ -> Layout.scattered(nodes.size(), partitions);
        };
        return register(new Node.Work.Exchange(routing), senders, layout, input.count());
    }

    /** An exchange by a column that holds each row's range among some cuts, which start with the keys. */
    Node exchangeByRange(Rows input, Column range, int count, List<Column> keys, Ranges ranges) {
        Layout layout =
                new Layout(ranges.cuts().only().id(), count, Lists.map(keys, List::of), keys.isEmpty() ? null : ranges);
        return register(new Node.Work.Exchange(new Edge.Routing.Direct(range)), input.parts(), layout, input.count());
    }

    /**
     * Runs the operators of a chain of nodes once more, on other rows with the same columns. A join keeps its right side.
     *
     * @param share how many these are, for each of the chain's own
     */
    Rows repeat(List<Node> chain, Rows input, double share) {
        Rows rows = input;
        for (Node node : chain) {
            if (node.work() instanceof Node.Work.Operator(Rel operator)) {
                rows = map(
                        rows,
                        share * node.rows(),
                        part -> operator instanceof Rel.Join join
                                ? Joins.over(join, part, join.right())
                                : operator.mapInputs(_ -> part));
            }
        }
        return rows;
    }

    /** The first columns of some rows, under ids of their own. Asked again it gives the same node, which is sent once. */
    Rows leading(Rows rows, int count) {
        List<Column> first = rows.columns().subList(0, count);
        return leading.computeIfAbsent(
                new Leading(rows, count), _ -> map(rows, all -> Build.rename(all, first, copies(first))));
    }

    /** The same rows, with what the caller knows of how they lie. */
    Rows declare(Rows rows, Layout layout) {
        Node.Work work = new Node.Work.Operator(Rel.Project.keep(rows.handle(), rows.columns()));
        return Rows.of(register(work, rows.parts(), layout, rows.count()));
    }

    /** The union of nodes that have the first one's columns, on its tasks. */
    Node unite(List<Node> parts, double rows) {
        List<Column> columns = parts.getFirst().columns();
        List<Rel> branches = Lists.map(parts, part -> {
            Rel kept = Rel.Project.keep(part.handle(), columns);
            return (part.isEverywhere() ? derive(kept, part) : add(kept, part.rows())).handle();
        });
        return add(new Rel.Union(branches, columns), rows);
    }

    /** Adds one operator over nodes that are {@link Node#isEverywhere everywhere}, for the same rows as another node. */
    Node derive(Rel operator, Node like) {
        List<Node> inputs = Lists.map(operator.inputs(), input -> Objects.requireNonNull(byHandle.get(input)));
        Layout layout = Layout.scattered(nodes.size(), 1);
        return register(new Node(
                nodes.size(), like.purpose(), new Node.Work.Operator(operator), inputs, layout, like.rows(), true));
    }

    private Node register(Node.Work work, List<Node> inputs, Layout layout, double rows) {
        return register(new Node(nodes.size(), purpose, work, List.copyOf(inputs), layout, Math.max(1, rows), false));
    }

    private Node register(Node node) {
        size.addOperator(
                node.columns().size(),
                node.work() instanceof Node.Work.Operator(Rel operator) ? Operands.of(operator) : Stream.of());
        nodes.add(node);
        byHandle.put(node.handle(), node);
        return node;
    }

    void sink(Rows rows, List<Column> columnsInOrder, Stage.Sink sink) {
        map(rows, input -> Rel.Project.keep(input, columnsInOrder)).parts().forEach(part -> sinks.put(part, sink));
    }

    /** An exchange runs nowhere, so its senders answer for it. */
    void agree(String what, Rows rows, boolean choice) {
        List<Node> makers = rows.parts().stream()
                .flatMap(part -> part.isExchange() ? part.inputs().stream() : Stream.of(part))
                .toList();
        agreed.add(new Agreed(what + " " + purpose.step(), makers, choice));
    }

    Column column(String name, Type type) {
        return columns.create(name, type);
    }

    List<Column> copies(List<Column> originals) {
        return Lists.map(originals, original -> {
            Column copy = columns.copy(original);
            widths.put(copy, width(original));
            return copy;
        });
    }

    /** Remembers the estimated widths of the columns of an operator of the pipeline. */
    void measure(Rel operator) {
        operator.columns()
                .forEach(column -> widths.computeIfAbsent(column, _ -> estimator.rowBytes(operator, List.of(column))));
    }

    void noteResult(Rel operator, Rows rows) {
        var result = new Result(operator, rows);
        double doubt = estimator.mostRows(operator) / estimator.rows(operator);
        for (Node part : rows.parts()) {
            if (results.putIfAbsent(part, result) == null && operator instanceof Rel.Join) {
                part.doubt(part.rows() * doubt);
            }
        }
    }

    Optional<Result> resultOf(Node node) {
        return Optional.ofNullable(results.get(node));
    }

    void setWidth(Column column, double bytes) {
        widths.put(column, bytes);
    }

    double width(Column column) {
        return widths.computeIfAbsent(column, _ -> estimator.rowBytes(noRows, List.of(column)));
    }

    double rowBytes(Collection<Column> row) {
        return row.stream().mapToDouble(this::width).sum();
    }

    double bytes(Rows rows) {
        return rows.count() * rowBytes(rows.columns());
    }

    List<Node> nodes() {
        return nodes;
    }

    Optional<Stage.Sink> sinkOf(Node node) {
        return Optional.ofNullable(sinks.get(node));
    }

    List<List<Split>> splitsOf(Node scan) {
        return Objects.requireNonNull(splits.get(scan));
    }

    List<Agreed> agreed() {
        return agreed;
    }
}
