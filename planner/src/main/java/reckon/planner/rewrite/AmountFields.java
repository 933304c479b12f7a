package reckon.planner.rewrite;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/** The fields that a pipeline sums, multiplies or divides. Amounts in whole cents can be as unique as ids, and are none. */
public final class AmountFields {
    private static final Set<String> TOTALS = Set.of("sum", "avg");
    private static final Set<String> PRODUCTS = Set.of("*", "/");
    private static final Set<String> KEEPING =
            Set.of("+", "-", "*", "/", "coalesce", "round", "abs", "greatest", "least");

    private final Map<Column, List<Expr>> definitions = new HashMap<>();
    private final Deque<Expr> open = new ArrayDeque<>();

    private AmountFields() {}

    /** Their names. */
    public static List<String> of(Pipeline pipeline, int source) {
        List<Rel> operators = DropUnreadViews.keptSteps(pipeline).stream()
                .flatMap(step -> step.body().operators())
                .toList();
        AmountFields walk = new AmountFields();
        operators.forEach(walk::note);
        Set<Column> amounts = walk.follow();
        return operators.stream()
                .flatMap(rel -> rel instanceof Rel.Scan scan && scan.source() == source
                        ? scan.columns().stream()
                        : Stream.empty())
                .filter(amounts::contains)
                .map(Column::name)
                .distinct()
                .toList();
    }

    private void note(Rel rel) {
        if (rel instanceof Rel.Read read) {
            read.assignments().forEach(this::define);
        } else if (rel instanceof Rel.Project project) {
            project.assignments().forEach(this::define);
        } else if (rel instanceof Rel.Union union) {
            union.branches().forEach(branch -> Rels.assignments(union, branch).forEach(this::define));
        } else if (rel instanceof Rel.Aggregate aggregate) {
            aggregate.calls().stream()
                    .filter(call -> TOTALS.contains(call.function()))
                    .forEach(call -> open.addAll(call.arguments()));
        }
    }

    private void define(Assignment assignment) {
        definitions.merge(assignment.column(), List.of(assignment.value()), Lists::join);
        noteProducts(assignment.value());
    }

    private void noteProducts(Expr value) {
        if (value instanceof Expr.Call call && PRODUCTS.contains(call.function())) {
            open.add(call);
        } else {
            value.operands().forEach(this::noteProducts);
        }
    }

    private Set<Column> follow() {
        Set<Column> amounts = new HashSet<>();
        while (!open.isEmpty()) {
            Expr value = open.pop();
            if (value instanceof Expr.Ref ref && amounts.add(ref.column())) {
                open.addAll(definitions.getOrDefault(ref.column(), List.of()));
            } else if (value instanceof Expr.Case choice) {
                open.addAll(choice.results());
                open.add(choice.otherwise());
            } else if (value instanceof Expr.Cast
                    || (value instanceof Expr.Call call && KEEPING.contains(call.function()))) {
                open.addAll(value.operands());
            }
        }
        return amounts;
    }
}
