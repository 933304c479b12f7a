package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.WindowCall;

/**
 * Finds each key's first row without sorting the others.
 *
 * <pre>Filter(n = 1, Window(X, n := row_number()))  =>  Project(Dedup(X), n := 1)</pre>
 */
public final class DedupFromRowNumber {
    private DedupFromRowNumber() {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        return context.mapOperators(pipeline, (rel, _) -> rel instanceof Rel.Filter filter ? convert(filter) : rel);
    }

    private static Rel convert(Rel.Filter filter) {
        Rel input = filter.input();
        List<Expr> remaining = new ArrayList<>();
        for (Expr term : filter.predicate().conjuncts()) {
            Rel current = input;
            Optional<Rel> converted =
                    testedForFirst(Simplifier.simplify(term)).flatMap(column -> firstRows(current, column));
            if (converted.isPresent()) {
                input = converted.get();
            } else {
                remaining.add(term);
            }
        }
        return Rels.filter(input, remaining);
    }

    private static Optional<Column> testedForFirst(Expr term) {
        if (!(term instanceof Expr.Compare(Expr.Comparison comparison, Expr.Ref ref, Expr.Literal limit))) {
            return Optional.empty();
        }
        boolean first = switch (comparison) {
            case EQUAL, NOT_DISTINCT, LESS_OR_EQUAL -> "1".equals(limit.text());
            case LESS -> "2".equals(limit.text());
            case NOT_EQUAL, DISTINCT, GREATER, GREATER_OR_EQUAL -> false;
        };
        return first ? Optional.of(ref.column()) : Optional.empty();
    }

    private static Optional<Rel> firstRows(Rel rel, Column number) {
        if (rel instanceof Rel.Filter filter) {
            return firstRows(filter.input(), number).map(input -> new Rel.Filter(input, filter.predicate()));
        }
        if (rel instanceof Rel.Project project
                && Rels.inlining(project.assignments()).apply(number.ref()) instanceof Expr.Ref ref) {
            return firstRows(project.input(), ref.column()).map(input -> new Rel.Project(input, project.assignments()));
        }
        // A second call, such as count(*), would need the rows that a dedup drops.
        if (rel instanceof Rel.Window window
                && window.calls().size() == 1
                && numbersRows(window.calls().getFirst(), number)) {
            Rel first = window.keys().isEmpty()
                    ? new Rel.Limit(window.input(), window.orderBy(), window.ties(), 1, 0)
                    : new Rel.Dedup(window.input(), window.keys(), window.orderBy(), window.ties());
            return Optional.of(Rel.Project.extend(first, List.of(new Assignment(number, Expr.bigint(1)))));
        }
        return Optional.empty();
    }

    private static boolean numbersRows(WindowCall call, Column number) {
        return call.result().equals(number)
                && call.function().equals("row_number")
                && call.call().orderBy().isEmpty();
    }
}
