package reckon.planner.stage;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.StableScan;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.Type;

/** Refuses a plan that could not run, or could run wrongly. A failure here is a fault of the planner. */
public final class PlanChecker {
    private final StagePlan plan;
    private final Stage stage;
    private final Map<String, List<Column>> steps = new HashMap<>();

    private PlanChecker(StagePlan plan, Stage stage) {
        this.plan = plan;
        this.stage = stage;
    }

    public static void check(StagePlan plan) {
        BitSet sent = new BitSet();
        BitSet received = new BitSet();
        for (Stage stage : plan.stages()) {
            new PlanChecker(plan, stage).checkStage(sent);
            stage.receives().forEach(received::set);
        }
        if (sent.cardinality() != plan.edges().size() || !sent.equals(received)) {
            throw new IllegalStateException("The plan sends on edges " + sent + " and receives on " + received);
        }
    }

    private void checkStage(BitSet sent) {
        long scans = stage.steps().stream()
                .flatMap(step -> step.body().operators())
                .filter(Rel.Scan.class::isInstance)
                .count();
        require(scans <= 1 && stage.splits().size() == scans * stage.tasks(), "has splits that do not fit its scan");
        boolean agreed = plan.makesChoice(stage.id());
        for (Stage.Step step : stage.steps()) {
            step.body().operators().forEach(this::checkOperator);
            checkScans(step.body(), List.of());
            if (step.body().operators().anyMatch(Operands::makesChoice)) {
                require(agreed, "makes a choice that no round agrees");
                require(step.sinks().stream().allMatch(Stage.Sink.Send.class::isInstance), "writes a choice");
            }
            List<Column> columns = step.body().columns();
            step.sinks().forEach(sink -> checkSink(sink, columns, agreed, sent));
            require(steps.put(step.name(), columns) == null, "has two steps of one name");
        }
    }

    /** A scan must meet no column and no row that its source's stored rows lack. */
    private void checkScans(Rel rel, List<Expr> above) {
        StableScan stable =
                rel instanceof Rel.Scan scan ? plan.sources().get(scan.source()).stable() : null;
        if (stable != null) {
            List<Expr> first = stable.termsOver(rel.columns());
            require(
                    first.equals(above.subList(0, Math.min(first.size(), above.size()))),
                    "does not test its source's stable filter first");
            require(
                    stable.equals(stable.withColumns(rel.columns())),
                    "scans a column that its source's stable scan lacks");
        }
        List<Expr> own = rel instanceof Rel.Filter filter ? filter.predicate().conjuncts() : List.of();
        rel.inputs().forEach(input -> checkScans(input, own));
    }

    private void checkSink(Stage.Sink sink, List<Column> columns, boolean choice, BitSet sent) {
        switch (sink) {
            case Stage.Sink.Send(int id) -> {
                Edge edge = plan.edges().get(id);
                require(edge.producer() == stage.id() && !sent.get(id), "sends on an edge that is not its own");
                require(
                        !choice || edge.mode() == Edge.Mode.DURABLE,
                        "makes a choice and has an edge that is not durable");
                requireAll(columns, edge.columns());
                requireAll(edge.columns(), edge.routing().columns());
                require(
                        switch (edge.routing()) {
                            case Edge.Routing.Hash hash -> !hash.keys().isEmpty() || edge.partitions() == 1;
                            case Edge.Routing.Direct direct ->
                                direct.partition().type().equals(Type.INTEGER);
                            case Edge.Routing.Forward _ -> edge.partitions() == stage.tasks();
                            case Edge.Routing.Broadcast _ -> edge.partitions() == 1;
                        },
                        "has an edge whose routing does not fit its partitions");
                sent.set(id);
            }
            case Stage.Sink.Write(String name) ->
                require(
                        plan.tables().stream()
                                .anyMatch(table -> table.name().equals(name)
                                        && types(table.columns()).equals(types(columns))),
                        "writes other columns than its table has");
            case Stage.Sink.Discard _ -> {}
        }
    }

    private void checkOperator(Rel operator) {
        List<Column> available = operator.inputs().stream()
                .flatMap(input -> input.columns().stream())
                .toList();
        requireAll(available, Operands.columns(operator).toList());
        if (operator instanceof Rel.Receive receive) {
            Edge edge = plan.edges().get(receive.edge());
            require(edge.producer() < stage.id(), "receives from a stage that is not earlier");
            require(
                    edge.routing() instanceof Edge.Routing.Broadcast || edge.partitions() == stage.tasks(),
                    "has not one task for each partition of an edge");
            requireSameTypes(edge.columns(), receive.columns());
        } else if (operator instanceof Rel.Read read) {
            requireAll(steps.getOrDefault(read.step(), List.of()), read.origins());
            requireSameTypes(read.origins(), read.columns());
        } else if (operator instanceof Rel.Union union) {
            union.branches().forEach(branch -> requireSameTypes(branch.columns(), union.columns()));
        } else if (operator instanceof Rel.AssignRange assign) {
            requireSameTypes(SortKey.columnsOf(assign.order()), assign.cuts().columns());
        } else if (operator instanceof Rel.Join join) {
            require(
                    Collections.disjoint(join.left().columns(), join.right().columns()),
                    "joins sides that share a column");
            requireSameTypes(join.leftKeys(), join.rightKeys());
        }
    }

    private void requireAll(List<Column> available, List<Column> used) {
        if (!new HashSet<>(available).containsAll(used)) {
            throw fault("uses " + used + " but has " + available);
        }
    }

    private void requireSameTypes(List<Column> one, List<Column> other) {
        if (!types(one).equals(types(other))) {
            throw fault("matches " + one + " " + types(one) + " with " + other + " " + types(other));
        }
    }

    private void require(boolean condition, String fault) {
        if (!condition) {
            throw fault(fault);
        }
    }

    private IllegalStateException fault(String text) {
        return new IllegalStateException("Stage " + stage.id() + " (" + stage.name() + ") " + text);
    }

    private static List<Type> types(List<Column> columns) {
        return Lists.map(columns, Column::type);
    }
}
