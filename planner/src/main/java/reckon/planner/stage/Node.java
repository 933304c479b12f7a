package reckon.planner.stage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Rel;

/** One operator or exchange, and where it runs. Nodes form a graph, so they are equal only to themselves. */
final class Node {
    sealed interface Work {
        /** Its inputs are the {@link #handle handles} of the node's inputs. */
        record Operator(Rel operator) implements Work {}

        /** Moves the rows of all the node's inputs, each on an edge of its own. */
        record Exchange(Edge.Routing routing) implements Work {}
    }

    /**
     * What the node is for, which names its stage.
     *
     * @param verb stands in for that of the operator, if the planner added it for a purpose of its own
     */
    record Purpose(String step, @Nullable String verb) {}

    private final int id;
    private final Purpose purpose;
    private final Work work;
    private final List<Node> inputs;
    private final Layout layout;
    private final double rows;
    private double unfilteredRows;
    private final Rel handle;

    private final boolean derived;
    private final int waits;

    /** @param derived see {@link #isDerived} */
    Node(int id, Purpose purpose, Work work, List<Node> inputs, Layout layout, double rows, boolean derived) {
        this.derived = derived;
        waits = inputs.stream().mapToInt(Node::waits).max().orElse(0) + (waitsForAll(work) ? 1 : 0);
        this.id = id;
        this.purpose = purpose;
        this.work = work;
        this.inputs = inputs;
        this.layout = layout;
        this.rows = rows;
        unfilteredRows = Math.max(rows, unfiltered(work, inputs, rows));
        List<Column> columns = work instanceof Work.Operator(Rel operator)
                ? operator.columns()
                : inputs.getFirst().columns();
        handle = new Rel.Read(Integer.toString(id), columns, columns);
    }

    private static double unfiltered(Work work, List<Node> inputs, double rows) {
        return switch (work) {
            case Work.Exchange _, Work.Operator(Rel.Union _) ->
                inputs.stream().mapToDouble(Node::unfilteredRows).sum();
            case Work.Operator(Rel.Aggregate _), Work.Operator(Rel.Limit _), Work.Operator(Rel.Sample _) -> rows;
            case Work.Operator(Rel.Dedup _) ->
                rows * inputs.getFirst().unfilteredRows() / inputs.getFirst().rows();
            case Work.Operator _ -> inputs.isEmpty() ? rows : inputs.getFirst().unfilteredRows();
        };
    }

    private static boolean waitsForAll(Work work) {
        return work instanceof Work.Exchange(Edge.Routing routing) && !(routing instanceof Edge.Routing.Forward);
    }

    /** The longest chain of exchanges before its rows that each need all of their senders. */
    int waits() {
        return waits;
    }

    /** Whether it adds one to that chain. */
    boolean waitsForAll() {
        return waitsForAll(work);
    }

    /** Whether it is in no stage of its own, but is computed from broadcasts in every task that reads it. */
    boolean isDerived() {
        return derived;
    }

    /** Whether each of its readers gets all of its rows. */
    boolean isEverywhere() {
        return derived || isBroadcast();
    }

    /** Above those of its inputs. */
    int id() {
        return id;
    }

    Purpose purpose() {
        return purpose;
    }

    Work work() {
        return work;
    }

    List<Node> inputs() {
        return inputs;
    }

    Layout layout() {
        return layout;
    }

    int tasks() {
        return layout.tasks();
    }

    /** The estimate, over all tasks. */
    double rows() {
        return rows;
    }

    /** Before any node reads it: there may be this many rows, even if nothing was dropped on the way. */
    void doubt(double mostRows) {
        unfilteredRows = Math.max(unfilteredRows, mostRows);
    }

    /** The estimate if no filter or join had dropped a row, or the most that is plausible if that is more. */
    double unfilteredRows() {
        return unfilteredRows;
    }

    /** Stands for this node in an operator that is given to {@link Graph#add}. */
    Rel handle() {
        return handle;
    }

    List<Column> columns() {
        return handle.columns();
    }

    boolean isExchange() {
        return work instanceof Work.Exchange;
    }

    boolean isBroadcast() {
        return work instanceof Work.Exchange(Edge.Routing.Broadcast _);
    }

    /** A filter or projection that would give the same for a row in any task. */
    boolean isRowByRow() {
        return work instanceof Work.Operator(Rel operator)
                && (operator instanceof Rel.Filter || operator instanceof Rel.Project)
                && Operands.of(operator).allMatch(Expr::isSameInEveryTask);
    }

    boolean isScan() {
        return work instanceof Work.Operator(Rel.Scan _);
    }
}
