package reckon.planner.rewrite;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/**
 * Tells {@code amount > credit} from {@code amount > billed}, where both are values of a pipeline's earlier tables. Such
 * a test leaves out what is billed only if the pipeline publishes that very amount, or the difference, in the column
 * that it reads back. Then a second run finds nothing more to bill. Any other number is a balance.
 */
final class Balances {
    /** Those that give one of their arguments, or nearly. */
    private static final Set<String> WRAPPERS = Set.of("coalesce", "greatest", "round", "abs");

    private final Map<Column, Expr> definitions = new HashMap<>();
    private final Set<Column> counts = new HashSet<>();
    private final Set<Column> totals = new HashSet<>();
    private final List<Column> published;

    Balances(List<Pipeline.Step> steps) {
        steps.stream().flatMap(step -> step.body().operators()).forEach(this::define);
        published = steps.stream()
                .filter(step -> step.role() == Pipeline.Role.OUTPUT)
                .flatMap(step -> step.body().columns().stream())
                .toList();
    }

    /**
     * Whether only rows pass that were not billed, or not with this value.
     *
     * @param isEarlier of the values that come from earlier tables
     */
    boolean showsUnbilled(Expr.Compare test, Predicate<Expr> isEarlier) {
        List<Expr> sides = variablesAmong(List.of(test.left(), test.right()));
        boolean equal = test.comparison() == Expr.Comparison.EQUAL || test.comparison() == Expr.Comparison.NOT_DISTINCT;
        if (testsACount(test)) {
            Expr other = sides.getFirst().equals(test.left()) ? test.right() : test.left();
            return equal && isZero(other) && isEarlier.test(sides.getFirst());
        }
        List<Expr> compared = sides.size() == 1 ? operandsOfDifference(coreOf(sides.getFirst())) : sides;
        List<Expr> earlier = compared.stream().filter(isEarlier).toList();
        List<Expr> tonight = compared.stream().filter(isEarlier.negate()).toList();
        if (equal || earlier.size() != 1 || tonight.size() != 1) {
            return false;
        }
        boolean tonightIsLeft = sides.size() == 1
                ? sides.getFirst().equals(test.left()) == compared.getFirst().equals(tonight.getFirst())
                : test.left().equals(tonight.getFirst());
        boolean beyond = test.comparison() == (tonightIsLeft ? Expr.Comparison.GREATER : Expr.Comparison.LESS)
                || test.comparison() == Expr.Comparison.NOT_EQUAL
                || test.comparison() == Expr.Comparison.DISTINCT;
        return beyond && isPublishedAs(tonight.getFirst(), earlier.getFirst());
    }

    boolean testsACount(Expr.Compare test) {
        List<Expr> sides = variablesAmong(List.of(test.left(), test.right()));
        return sides.size() == 1 && coreOf(sides.getFirst()) instanceof Expr.Ref ref && counts.contains(ref.column());
    }

    /** Whether it is an aggregate without a default. */
    boolean isTotal(Column column) {
        Expr value = column.ref();
        while (value instanceof Expr.Ref ref && !totals.contains(ref.column())) {
            value = definitions.get(ref.column());
        }
        return value instanceof Expr.Ref;
    }

    private static boolean isZero(Expr value) {
        return value instanceof Expr.Cast cast
                ? isZero(cast.input())
                : value instanceof Expr.Literal literal && "0".equals(literal.text());
    }

    private boolean isPublishedAs(Expr tonight, Expr earlier) {
        List<Expr> read = variablesAmong(coreOf(earlier).operands());
        // A margin, as in max(id) - 100, changes nothing.
        return coreOf(read.size() == 1 ? read.getFirst() : earlier) instanceof Expr.Ref stored
                && published.stream()
                        .filter(column ->
                                column.name().equalsIgnoreCase(stored.column().name()))
                        .map(column -> coreOf(column.ref()))
                        .flatMap(value -> Stream.concat(
                                Stream.of(value),
                                operandsOfDifference(value).stream().limit(1).map(this::coreOf)))
                        .anyMatch(coreOf(tonight)::equals);
    }

    /** The value behind names, casts, sums and defaults. */
    private Expr coreOf(Expr value) {
        Expr core = value;
        while (true) {
            List<Expr> inner = List.of();
            if (core instanceof Expr.Ref ref) {
                inner = Stream.ofNullable(definitions.get(ref.column())).toList();
            } else if (core instanceof Expr.Case choice) {
                inner = Stream.concat(choice.results().stream(), Stream.of(choice.otherwise()))
                        .toList();
            } else if (core instanceof Expr.Cast
                    || (core instanceof Expr.Call call && WRAPPERS.contains(call.function()))) {
                inner = core.operands();
            }
            inner = variablesAmong(inner);
            if (inner.size() != 1) {
                return core;
            }
            core = inner.getFirst();
        }
    }

    private static List<Expr> operandsOfDifference(Expr value) {
        return value instanceof Expr.Call call
                        && call.function().equals("-")
                        && variablesAmong(call.arguments()).size() == 2
                ? call.arguments()
                : List.of();
    }

    private static List<Expr> variablesAmong(List<Expr> values) {
        return values.stream().filter(value -> !value.reads().isEmpty()).toList();
    }

    private void define(Rel rel) {
        if (rel instanceof Rel.Scan scan) {
            // Every scan of a field gets one name, with an id that no column has.
            scan.columns()
                    .forEach(column -> definitions.put(
                            column, new Column(-1 - scan.source(), column.name(), column.type()).ref()));
        } else if (rel instanceof Rel.Read read) {
            read.assignments().forEach(this::define);
        } else if (rel instanceof Rel.Project project) {
            project.assignments().forEach(this::define);
        } else if (rel instanceof Rel.Union union) {
            Rels.assignments(union, union.branches().getFirst()).forEach(this::define);
        } else if (rel instanceof Rel.Aggregate aggregate) {
            aggregate.calls().forEach(this::define);
        }
    }

    private void define(AggregateCall call) {
        totals.add(call.result());
        if (call.function().startsWith("count")) {
            counts.add(call.result());
        } else if (!call.arguments().isEmpty()) {
            definitions.put(call.result(), call.arguments().getFirst());
        }
    }

    private void define(Assignment assignment) {
        if (!assignment.value().reads().contains(assignment.column())) {
            definitions.put(assignment.column(), assignment.value());
        }
    }
}
