package reckon.planner.rewrite.join;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;
import reckon.planner.Rule;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;

/**
 * Drops the rows of a join that a later filter would drop.
 *
 * <pre>
 * Filter(b.x &gt; 0, a LEFT JOIN b)  =>  Filter(b.x &gt; 0, a JOIN b)
 * Filter(b.k IS NULL, a LEFT JOIN b ON a.k = b.k)  =>  a ANTI JOIN b
 * Filter(mark, a MARK JOIN b)     =>  a SEMI JOIN b
 * </pre>
 */
public record SimplifyJoins(Context.Site site) {
    /** These give NULL whenever an argument is NULL, but for {@code +} of lists, which skips it. */
    private static final Set<String> STRICT_FUNCTIONS =
            Set.of("+", "-", "*", "/", "~~", "!~~", "~~*", "lower", "upper", "year");

    public static Pipeline apply(Pipeline pipeline, Context context) {
        return context.mapSteps(pipeline, (body, site) -> new SimplifyJoins(site).visit(body, Set.of()));
    }

    /** @param requiredAbove rows in which one of these columns is NULL are dropped further up */
    private Rel visit(Rel rel, Set<Column> requiredAbove) {
        // Such a row may be just the one that a guard is there for.
        Set<Column> required = Raising.callsError(rel) ? Set.of() : requiredAbove;
        if (rel instanceof Rel.Filter filter) {
            Set<Column> more = new HashSet<>(required);
            filter.predicate().reads().stream()
                    .filter(column -> rejectsNull(filter.predicate(), column))
                    .forEach(more::add);
            return withoutMark(visit(filter.input(), more), filter.predicate());
        }
        if (rel instanceof Rel.Project project && !Rels.makesChoice(project)) {
            Set<Column> below = new HashSet<>();
            for (Assignment assignment : project.assignments()) {
                if (required.contains(assignment.column())) {
                    assignment.value().reads().stream()
                            .filter(column -> isNullWith(assignment.value(), column))
                            .forEach(below::add);
                }
            }
            return project.mapInputs(input -> visit(input, below));
        }
        return rel instanceof Rel.Join join ? join(join, required) : rel.mapInputs(input -> visit(input, Set.of()));
    }

    private Rel join(Rel.Join join, Set<Column> required) {
        boolean needsLeft = join.left().columns().stream().anyMatch(required::contains);
        boolean needsRight = join.right().columns().stream().anyMatch(required::contains);
        JoinKind kind = join.kind();
        if (kind == JoinKind.FULL && needsLeft) {
            kind = JoinKind.LEFT;
        }
        if (kind == JoinKind.LEFT && needsRight) {
            kind = JoinKind.INNER;
        }
        if (kind != join.kind()) {
            site.applied(
                    Rule.SIMPLIFY_JOINS,
                    "A later filter drops the unmatched rows of " + Rels.describe(join) + ", so it is an " + kind
                            + " join");
        }
        Set<Column> onLeft = new HashSet<>(kind == JoinKind.FULL ? Set.of() : required);
        Set<Column> onRight = new HashSet<>(kind == JoinKind.INNER ? required : Set.of());
        if (kind == JoinKind.INNER || kind == JoinKind.SEMI) {
            join.keys().stream().filter(key -> !key.nullsEqual()).forEach(key -> {
                onLeft.add(key.left());
                onRight.add(key.right());
            });
        }
        return new Rel.Join(
                kind,
                visit(join.left(), onLeft),
                visit(join.right(), onRight),
                join.keys(),
                join.condition(),
                join.mark());
    }

    /** {@code NOT mark} is an anti join only if the mark is never NULL, as it is for NOT IN with a NULL. */
    private Rel withoutMark(Rel input, Expr predicate) {
        if (input instanceof Rel.Join outer && outer.kind() == JoinKind.LEFT) {
            return withoutMatches(outer, predicate);
        }
        if (!(input instanceof Rel.Join join) || join.kind() != JoinKind.MARK) {
            return new Rel.Filter(input, predicate);
        }
        Column mark = Objects.requireNonNull(join.mark());
        boolean neverNull =
                isNeverNull(join.condition()) && join.keys().stream().allMatch(Rel.JoinKey::nullsEqual);
        List<Expr> rest = new ArrayList<>(predicate.conjuncts());
        boolean matches = rest.remove(mark.ref());
        if (!matches && !(neverNull && rest.remove(new Expr.Not(mark.ref())))) {
            return new Rel.Filter(input, predicate);
        }
        JoinKind kind = matches ? JoinKind.SEMI : JoinKind.ANTI;
        site.applied(Rule.SIMPLIFY_JOINS, "The subquery test of " + Rels.describe(join) + " runs as " + kind + " JOIN");
        Rel tested = new Rel.Join(kind, join.left(), join.right(), join.keys(), join.condition(), null);
        return Rels.filter(
                Rel.Project.extend(
                        tested, List.of(new Assignment(mark, matches ? Expr.Literal.TRUE : Expr.Literal.FALSE))),
                rest);
    }

    /** A key that has matched is not NULL, unless NULL matches NULL. Any other column of a matching row may be. */
    private Rel withoutMatches(Rel.Join join, Expr predicate) {
        List<Expr> rest = new ArrayList<>(predicate.conjuncts());
        List<Expr> tests = join.keys().stream()
                .filter(key -> !key.nullsEqual())
                .<Expr>map(key -> new Expr.IsNull(key.right().ref()))
                .toList();
        // Whatever may raise has to meet the matching rows as it does now.
        if (Raising.canRaise(predicate) || Raising.canRaise(join.condition()) || !rest.removeAll(tests)) {
            return new Rel.Filter(join, predicate);
        }
        site.applied(
                Rule.SIMPLIFY_JOINS,
                "A later filter keeps only the unmatched rows of " + Rels.describe(join) + ", so it is an ANTI join");
        Rel unmatched = new Rel.Join(JoinKind.ANTI, join.left(), join.right(), join.keys(), join.condition(), null);
        List<Assignment> nulls = Lists.map(
                join.right().columns(), column -> new Assignment(column, new Expr.Literal(column.type(), null)));
        return Rels.filter(Rel.Project.extend(unmatched, nulls), rest);
    }

    private static boolean isNeverNull(Expr test) {
        if (test instanceof Expr.And || test instanceof Expr.Or || test instanceof Expr.Not) {
            return test.operands().stream().allMatch(SimplifyJoins::isNeverNull);
        }
        if (test instanceof Expr.Call call && call.function().equals("coalesce")) {
            return isNeverNull(call.arguments().getLast());
        }
        return test instanceof Expr.IsNull
                || (test instanceof Expr.Literal literal && literal.text() != null)
                || (test instanceof Expr.Compare compare && treatsNullAsValue(compare));
    }

    private static boolean treatsNullAsValue(Expr.Compare compare) {
        return compare.comparison() == Expr.Comparison.DISTINCT || compare.comparison() == Expr.Comparison.NOT_DISTINCT;
    }

    private static boolean rejectsNull(Expr predicate, Column column) {
        if (predicate instanceof Expr.And and) {
            return and.terms().stream().anyMatch(term -> rejectsNull(term, column));
        }
        if (Raising.callsError(predicate)) {
            return false;
        }
        if (predicate instanceof Expr.Or or) {
            return or.terms().stream().allMatch(term -> rejectsNull(term, column));
        }
        return predicate instanceof Expr.Not(Expr.IsNull test)
                ? isNullWith(test.input(), column)
                : isNullWith(predicate, column);
    }

    private static boolean isNullWith(Expr expr, Column column) {
        boolean strict = switch (expr) {
            case Expr.Cast _, Expr.Not _ -> true;
            case Expr.Compare compare -> !treatsNullAsValue(compare);
            case Expr.Call call ->
                STRICT_FUNCTIONS.contains(call.function())
                        && call.type().children().isEmpty();
            case Expr.Ref _,
                    Expr.Literal _,
                    Expr.And _,
                    Expr.Or _,
                    Expr.IsNull _,
                    Expr.In _,
                    Expr.Case _,
                    Expr.Template _,
                    Expr.TaskIndex _ -> false;
        };
        return expr.equals(column.ref())
                || (expr instanceof Expr.In in && isNullWith(in.input(), column))
                || (strict && expr.operands().stream().anyMatch(operand -> isNullWith(operand, column)));
    }
}
