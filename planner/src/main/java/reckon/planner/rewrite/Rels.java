package reckon.planner.rewrite;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.planner.ExprText;

/** Builds and walks operators. */
public final class Rels {
    private Rels() {}

    public static Rel bottomUp(Rel rel, UnaryOperator<Rel> map) {
        return map.apply(rel.mapInputs(input -> bottomUp(input, map)));
    }

    public static Rel filter(Rel input, List<Expr> terms) {
        return terms.isEmpty() ? input : new Rel.Filter(input, Expr.and(terms));
    }

    /** Exactly these columns, by a projection only if one is needed. */
    public static Rel exactly(Rel input, List<Column> columns) {
        return input.columns().equals(columns) ? input : Rel.Project.keep(input, columns);
    }

    /** Whether the projection only picks and renames columns. */
    public static boolean onlyRenames(Rel.Project project) {
        return project.assignments().stream().allMatch(assignment -> assignment.value() instanceof Expr.Ref);
    }

    /** Turns an expression over assigned columns into one over the columns that they were assigned from. */
    public static UnaryOperator<Expr> inlining(List<Assignment> assignments) {
        Map<Column, Expr> values = new HashMap<>();
        for (Assignment assignment : assignments) {
            Expr value = assignment.value();
            boolean typed = value.type().equals(assignment.column().type());
            values.put(
                    assignment.column(),
                    typed ? value : new Expr.Cast(value, assignment.column().type(), false));
        }
        return expr -> expr.substitute(column -> values.getOrDefault(column, column.ref()));
    }

    /** Each column of a union with the branch's column in the same position. */
    public static List<Assignment> assignments(Rel.Union union, Rel branch) {
        return Assignment.pairs(union.columns(), branch.columns());
    }

    public static boolean covers(Rel rel, Expr expr) {
        return rel.columns().containsAll(expr.reads());
    }

    /** Whether two attempts of this operator can differ on the same input. */
    public static boolean makesChoice(Rel rel) {
        return (rel instanceof Rel.Opaque opaque && opaque.makesChoice())
                || (rel instanceof Rel.Project project
                        && project.assignments().stream()
                                .anyMatch(assignment -> assignment.value().makesChoice()));
    }

    /** An inner join that pairs every row with every row. */
    public static boolean isCrossProduct(Rel rel) {
        return rel instanceof Rel.Join join
                && join.kind() == Rel.JoinKind.INNER
                && join.keys().isEmpty()
                && join.condition().equals(Expr.Literal.TRUE);
    }

    /** The name of the step behind each Read, once for each. */
    public static Stream<String> readSteps(Rel rel) {
        return rel.operators().filter(Rel.Read.class::isInstance).map(read -> ((Rel.Read) read).step());
    }

    /** The operator as a note names it. */
    public static String describe(Rel rel) {
        return switch (rel) {
            case Rel.Dedup r -> "the dedup by " + ExprText.names(r.keys());
            case Rel.Aggregate r -> r.keys().isEmpty() ? "the total" : "the grouping by " + ExprText.names(r.keys());
            case Rel.Window r ->
                r.calls().getFirst().function() + "() over "
                        + (r.keys().isEmpty() ? "all rows" : ExprText.names(r.keys()));
            case Rel.Join r -> r.keys().isEmpty() ? "the join" : "the join on " + ExprText.names(r.leftKeys());
            case Rel.Numbering _ -> "next_number";
            case Rel.Opaque _ -> "a query that runs on one worker";
            case Rel.Scan _,
                    Rel.Values _,
                    Rel.Read _,
                    Rel.Filter _,
                    Rel.Project _,
                    Rel.Union _,
                    Rel.Limit _,
                    Rel.Unnest _,
                    Rel.SieveBits _,
                    Rel.Sieve _,
                    Rel.Receive _,
                    Rel.Lookup _,
                    Rel.AssignRange _,
                    Rel.Sample _ -> "the " + rel.getClass().getSimpleName().toLowerCase(Locale.ROOT);
        };
    }
}
