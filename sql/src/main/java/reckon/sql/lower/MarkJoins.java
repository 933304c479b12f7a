package reckon.sql.lower;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;
import reckon.sql.database.Types;

/**
 * {@code Filter(mark, MARK join)} becomes a SEMI join, and {@code Filter(NOT mark, MARK join)} an ANTI join if the mark
 * is never NULL. NOT IN stays as it is: one NULL on its right side leaves no row.
 */
public final class MarkJoins {
    private MarkJoins() {}

    static Expr isTrue(Expr predicate) {
        return new Expr.Compare(Expr.Comparison.NOT_DISTINCT, predicate, Expr.Literal.TRUE);
    }

    /** In {@code (a, b) <> ANY (...)}, which {@code = ALL} negates, a NULL field is unknown. Elsewhere it is a value. */
    static Expr fieldByField(Expr term) {
        if (!(term instanceof Expr.Compare(Expr.Comparison comparison, Expr left, Expr right))
                || comparison != Expr.Comparison.NOT_EQUAL
                || !Types.isTuple(left.type())) {
            return term;
        }
        return Expr.or(IntStream.range(0, left.type().children().size())
                .mapToObj(i -> fieldByField(new Expr.Compare(comparison, field(left, i), field(right, i))))
                .toList());
    }

    private static Expr field(Expr tuple, int index) {
        return Expr.call("struct_extract_at", tuple.type().children().get(index), tuple, Expr.bigint(index + 1L));
    }

    public static Rel simplify(Rel rel) {
        Rel simplified = rel.mapInputs(MarkJoins::simplify);
        if (!(simplified instanceof Rel.Filter filter)) {
            return simplified;
        }
        Rel input = filter.input();
        List<Expr> rest = new ArrayList<>();
        for (Expr term : filter.predicate().conjuncts()) {
            Rel decided = switch (term) {
                case Expr.Ref(Column mark) -> decide(input, mark, true);
                case Expr.Not(Expr.Ref(Column mark)) -> decide(input, mark, false);
                default -> null;
            };
            if (decided == null) {
                rest.add(term);
            } else {
                input = decided;
            }
        }
        return rest.isEmpty() ? input : new Rel.Filter(input, Expr.and(rest));
    }

    /** Only the rows whose mark has this value, or null if no join below can drop the others. */
    private static @Nullable Rel decide(Rel rel, Column mark, boolean value) {
        return switch (rel) {
            case Rel.Join join when mark.equals(join.mark()) -> replace(join, mark, value);
            case Rel.Join join
            when join.kind() != JoinKind.FULL -> {
                Rel left = decide(join.left(), mark, value);
                yield left == null
                        ? null
                        : new Rel.Join(join.kind(), left, join.right(), join.keys(), join.condition(), join.mark());
            }
            case Rel.Filter filter -> {
                Rel input = decide(filter.input(), mark, value);
                yield input == null ? null : new Rel.Filter(input, filter.predicate());
            }
            case Rel.Project project -> {
                for (Assignment assignment : project.assignments()) {
                    if (assignment.column().equals(mark) && assignment.value() instanceof Expr.Ref(Column source)) {
                        Rel input = decide(project.input(), source, value);
                        yield input == null ? null : new Rel.Project(input, project.assignments());
                    }
                }
                yield null;
            }
            default -> null;
        };
    }

    /** Whether the mark is true if the row has a match, and false otherwise. */
    public static boolean isNeverNull(Rel.Join join) {
        return join.keys().stream().allMatch(Rel.JoinKey::nullsEqual)
                && join.condition().conjuncts().stream().allMatch(MarkJoins::isNeverNull);
    }

    /** The condition of a SEMI join that keeps the rows whose mark is true. */
    public static Expr matching(Rel.Join join) {
        return Expr.and(Lists.map(join.condition().conjuncts(), MarkJoins::withoutIsTrue));
    }

    private static @Nullable Rel replace(Rel.Join join, Column mark, boolean value) {
        if (!value && !isNeverNull(join)) {
            return null;
        }
        Expr condition = matching(join);
        return Rel.Project.extend(
                new Rel.Join(
                        value ? JoinKind.SEMI : JoinKind.ANTI, join.left(), join.right(), join.keys(), condition, null),
                List.of(new Assignment(mark, value ? Expr.Literal.TRUE : Expr.Literal.FALSE)));
    }

    private static boolean isNeverNull(Expr term) {
        return term instanceof Expr.Compare compare
                && (compare.comparison() == Expr.Comparison.DISTINCT
                        || compare.comparison() == Expr.Comparison.NOT_DISTINCT);
    }

    private static Expr withoutIsTrue(Expr term) {
        return term instanceof Expr.Compare compare && term.equals(isTrue(compare.left())) ? compare.left() : term;
    }
}
