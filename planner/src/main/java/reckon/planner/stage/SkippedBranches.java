package reckon.planner.stage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.Type;

/**
 * Keeps a filter on a shared union from the branches that can have no row for it. What follows is then not planned for
 * those, and a single branch that is left still lies by its keys.
 *
 * <pre>v = Filter(kind = 'a', x) UNION ALL Filter(kind = 'b', y);  Filter(kind = 'a', v)  reads only the rows of x</pre>
 */
final class SkippedBranches {
    private static final Set<Type> INTEGERS =
            Set.of(Type.of(Type.Kind.TINYINT), Type.of(Type.Kind.SMALLINT), Type.INTEGER, Type.BIGINT);
    private static final Pattern PLAIN_INTEGER = Pattern.compile("0|-?[1-9][0-9]*");

    /** That a column equals one of some literals. */
    private record OneOf(Column column, List<Expr> values) {}

    private final boolean isOn;
    private final List<Node> skipped = new ArrayList<>();

    SkippedBranches(boolean isOn) {
        this.isOn = isOn;
    }

    /** At least those parts that can have a passing row. */
    Rows narrow(Rows input, Expr predicate) {
        if (!isOn || input.parts().size() == 1 || Raising.canRaise(predicate)) {
            return input;
        }
        List<Node> barren =
                Lists.filter(input.parts(), part -> testsIn(predicate).anyMatch(test -> rulesOut(part, test)));
        if (barren.size() == input.parts().size()) {
            return input;
        }
        skipped.addAll(barren);
        return new Rows(Lists.filter(input.parts(), part -> !barren.contains(part)));
    }

    /** A branch that lost its last reader would draw no numbers, and its files would not be read. */
    boolean areStillMade(Needs needs) {
        return skipped.stream().allMatch(part -> {
            Node maker = part;
            while (maker.isRowByRow()) {
                maker = maker.inputs().getFirst();
            }
            return needs.isLive(maker);
        });
    }

    /** An outer join adds only NULLs, which pass no test. */
    private static boolean rulesOut(Node node, OneOf test) {
        if (!node.columns().contains(test.column())) {
            return false;
        }
        return switch (node.work()) {
            case Node.Work.Operator(Rel.Filter filter) ->
                testsIn(filter.predicate())
                                .anyMatch(own -> own.column().equals(test.column())
                                        && Collections.disjoint(own.values(), test.values()))
                        || rulesOut(node.inputs().getFirst(), test);
            case Node.Work.Operator(Rel.Project project) ->
                project.assignments().stream()
                        .filter(made -> made.column().equals(test.column()))
                        .map(Assignment::value)
                        .allMatch(value -> value instanceof Expr.Ref(Column origin)
                                ? rulesOut(node.inputs().getFirst(), new OneOf(origin, test.values()))
                                : hasOneSpelling(value) && !test.values().contains(value));
            case Node.Work.Operator(Rel.Join _),
                    Node.Work.Operator(Rel.Lookup _),
                    Node.Work.Operator(Rel.Dedup _),
                    Node.Work.Operator(Rel.Sieve _),
                    Node.Work.Operator(Rel.AssignRange _) ->
                rulesOut(node.inputs().getFirst(), test);
            case Node.Work.Exchange _ ->
                node.inputs().size() == 1 && rulesOut(node.inputs().getFirst(), test);
            case Node.Work.Operator _ -> false;
        };
    }

    private static Stream<OneOf> testsIn(Expr predicate) {
        return predicate.conjuncts().stream()
                .flatMap(term -> asTest(term).stream())
                .filter(test -> test.values().stream()
                        .allMatch(value -> hasOneSpelling(value)
                                && value.type().equals(test.column().type())));
    }

    private static Optional<OneOf> asTest(Expr term) {
        if (term instanceof Expr.In(Expr.Ref(Column column), List<Expr> values)) {
            return Optional.of(new OneOf(column, values));
        }
        return term instanceof Expr.Compare(Expr.Comparison comparison, Expr.Ref(Column column), Expr value)
                        && comparison == Expr.Comparison.EQUAL
                ? Optional.of(new OneOf(column, List.of(value)))
                : Optional.empty();
    }

    /** Unlike the DECIMALs 1.0 and 1.00, two such literals are equal only if their texts are. */
    private static boolean hasOneSpelling(Expr value) {
        return value instanceof Expr.Literal(Type type, String text)
                && text != null
                && (type.equals(Type.VARCHAR)
                        || (INTEGERS.contains(type)
                                && PLAIN_INTEGER.matcher(text).matches()));
    }
}
