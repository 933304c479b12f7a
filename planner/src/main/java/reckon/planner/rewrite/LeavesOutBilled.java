package reckon.planner.rewrite;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/**
 * Whether a pipeline's own earlier tables decide which rows it numbers: by an anti join, a test of a joined column, or a
 * comparison with their latest value. To read them is not enough. A pipeline that only carries a balance forward, or
 * takes up yesterday's held rows again, would bill a night twice like any other.
 */
public final class LeavesOutBilled {
    /** Where an operator's rows come from, and whether the earlier tables have thinned them out. */
    private record Flow(boolean earlier, boolean input, boolean thinned) {
        static final Flow NONE = new Flow(false, false, false);

        Flow with(Flow other) {
            return new Flow(earlier || other.earlier, input || other.input, thinned || other.thinned);
        }
    }

    private final IntPredicate isEarlierTable;
    private final IntPredicate isInput;
    private final Map<String, Flow> steps = new HashMap<>();
    private final Set<Column> fromEarlier = new HashSet<>();
    private final Balances balances;
    private Flow numbered = Flow.NONE;

    private LeavesOutBilled(IntPredicate isEarlierTable, IntPredicate isInput, Balances balances) {
        this.balances = balances;
        this.isEarlierTable = isEarlierTable;
        this.isInput = isInput;
    }

    /** The predicates are of the indexes of sources. One that is neither has no bearing. */
    public static boolean in(Pipeline pipeline, IntPredicate isEarlierTable, IntPredicate isInput) {
        if (IntStream.range(0, pipeline.sources().size()).noneMatch(isEarlierTable)) {
            return false;
        }
        List<Pipeline.Step> kept = DropUnreadViews.keptSteps(pipeline);
        LeavesOutBilled walk = new LeavesOutBilled(isEarlierTable, isInput, new Balances(kept));
        boolean thinsAnOutput = false;
        for (Pipeline.Step step : kept) {
            Flow flow = walk.visit(step.body());
            walk.steps.put(step.name(), flow);
            thinsAnOutput |= flow.thinned() && step.role() == Pipeline.Role.OUTPUT;
        }
        return walk.numbered.input() ? walk.numbered.thinned() : thinsAnOutput;
    }

    private Flow visit(Rel rel) {
        List<Flow> inputs = rel.inputs().stream().map(this::visit).toList();
        Flow flow = inputs.stream().reduce(Flow.NONE, Flow::with);
        boolean thins = false;
        switch (rel) {
            case Rel.Scan scan ->
                flow = new Flow(isEarlierTable.test(scan.source()), isInput.test(scan.source()), false);
            case Rel.Read read -> {
                flow = Objects.requireNonNull(steps.get(read.step()));
                follow(read.assignments());
            }
            case Rel.Project project -> follow(project.assignments());
            case Rel.Aggregate aggregate ->
                aggregate.calls().stream()
                        .filter(call -> call.arguments().stream().anyMatch(argument -> isEarlier(argument)))
                        .forEach(call -> fromEarlier.add(call.result()));
            case Rel.Filter filter -> thins = isEarlier(filter.predicate());
            case Rel.Join join -> thins = thins(join, inputs.getLast());
            case Rel.Opaque _ -> thins = flow.earlier();
            case Rel.Numbering _ -> numbered = numbered.with(flow);
            case Rel.Values _, Rel.Window _, Rel.Dedup _, Rel.Union _, Rel.Limit _, Rel.Unnest _ -> {}
            case Rel.SieveBits _, Rel.Sieve _, Rel.Receive _, Rel.AssignRange _, Rel.Sample _ -> {}
        }
        if (flow.earlier() && !flow.input()) {
            fromEarlier.addAll(rel.columns());
        }
        return flow.with(new Flow(false, false, thins && flow.input()));
    }

    private boolean thins(Rel.Join join, Flow right) {
        if (join.mark() != null && right.earlier()) {
            fromEarlier.add(join.mark());
        }
        return switch (join.kind()) {
            case ANTI -> right.earlier();
            case INNER, SEMI -> isEarlier(join.condition());
            case LEFT, FULL, MARK, SINGLE -> false;
        };
    }

    private void follow(List<Assignment> assignments) {
        assignments.stream()
                .filter(assignment -> isEarlier(assignment.value()))
                .forEach(assignment -> fromEarlier.add(assignment.column()));
    }

    /** A balance that is added to tonight's amount says nothing of what was billed, even if the sum is then tested. */
    private boolean isEarlier(Expr value) {
        if (value instanceof Expr.Ref ref) {
            return fromEarlier.contains(ref.column());
        }
        boolean addsInput = value instanceof Expr.Call call
                && call.function().equals("+")
                && !fromEarlier.containsAll(value.reads());
        return !addsInput
                && value.operands().stream().anyMatch(this::isEarlier)
                && !(value instanceof Expr.Compare test && balances.areTestedBy(test, this::mentionsEarlier));
    }

    private boolean mentionsEarlier(Expr value) {
        return value.reads().stream().anyMatch(fromEarlier::contains);
    }
}
