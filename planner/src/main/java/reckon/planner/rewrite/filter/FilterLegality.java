package reckon.planner.rewrite.filter;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.planner.ExprText;
import reckon.planner.Growth;
import reckon.planner.rewrite.Rels;

/** The one place that decides whether a filter may run before an operator rather than after it. */
final class FilterLegality {

    private static final String WOULD_MEET_MORE_ROWS =
            "it can raise an error, and would meet rows that it does not meet as written";

    private FilterLegality() {}

    /** Why a predicate on the operator's rows may not be applied to one of its inputs instead; empty if it may. */
    static Optional<String> obstacle(Rel operator, Rel input, Expr predicate) {
        if (Rels.makesChoice(operator)) {
            return Optional.of("its rows are fixed before anything reads them");
        }
        return switch (operator) {
            case Rel.Filter _, Rel.Union _ -> Optional.empty();
            case Rel.Project project -> project(project, predicate);
            // A filter on the keys drops whole groups, and meets the same key values before as after.
            case Rel.Aggregate aggregate ->
                unlessOnKeys(aggregate.keys(), predicate, "the rows that it drops count towards the totals");
            case Rel.Dedup dedup ->
                unlessOnKeys(dedup.keys(), predicate, "a row that it drops may be the one that replaces another");
            case Rel.Window window ->
                unlessOnKeys(
                        window.keys(), predicate, "the rows that it drops count towards the results of the others");
            case Rel.Join join -> join(join, input, predicate);
            case Rel.Unnest _, Rel.Sieve _ ->
                unless(
                                Rels.covers(input, predicate)
                                        && input.equals(operator.inputs().getFirst()),
                                "it reads a column that is made here")
                        .or(() -> unless(!Raising.canRaise(predicate), WOULD_MEET_MORE_ROWS));
            case Rel.Lookup _ -> Optional.empty();
            case Rel.Numbering _ -> Optional.of("the rows that it drops are numbered too");
            case Rel.Limit _ -> Optional.of("other rows would take the place of those that it drops");
            case Rel.Opaque _,
                    Rel.Scan _,
                    Rel.Values _,
                    Rel.Read _,
                    Rel.Receive _,
                    Rel.SieveBits _,
                    Rel.AssignRange _,
                    Rel.Sample _ -> Optional.of("it runs as a whole");
        };
    }

    private static Optional<String> project(Rel.Project project, Expr predicate) {
        UnaryOperator<Expr> inline = Rels.inlining(project.assignments());
        return unless(Growth.isBounded(predicate, inline), "it would grow too large")
                .or(() -> unless(
                        predicate.reads().stream().noneMatch(column -> Raising.callsError(inline.apply(column.ref()))),
                        "it reads a value that calls error, and might not reach that call"))
                .or(() -> unless(
                        Raising.readInsideTry(predicate)
                                .allMatch(column -> Raising.isCatchable(inline.apply(column.ref()))),
                        "its TRY would come to hold a value whose errors it cannot catch"))
                // Only a TRY that reads a column can be written so that DuckDB leaves its casts inside.
                .or(() -> unless(
                        Raising.readInsideTry(predicate)
                                .noneMatch(column ->
                                        inline.apply(column.ref()).reads().isEmpty()),
                        "its TRY would come to hold a constant"));
    }

    private static Optional<String> unlessOnKeys(List<Column> keys, Expr predicate, String harm) {
        List<Column> others = predicate.reads().stream()
                .filter(column -> !keys.contains(column))
                .toList();
        if (keys.isEmpty()) {
            return Optional.of(harm);
        }
        return unless(others.isEmpty(), "it reads " + ExprText.names(others) + ", which is not in the key, and " + harm)
                .or(() -> unless(treatsEqualsAlike(predicate), "it can tell equal keys apart, such as 0.0 and -0.0"));
    }

    private static Optional<String> join(Rel.Join join, Rel input, Expr predicate) {
        boolean isLeft = input.equals(join.left());
        boolean neverPadded = join.kind() == Rel.JoinKind.INNER || (isLeft && join.kind() != Rel.JoinKind.FULL);
        boolean keepsEveryRow = switch (join.kind()) {
            case LEFT, SINGLE, MARK, FULL -> true;
            case INNER, SEMI, ANTI -> false;
        };
        return unless(Rels.covers(input, predicate), "it reads both sides")
                .or(() -> unless(neverPadded, "the join would fill the place of the rows that it drops with NULLs"))
                .or(() -> unless(
                        keepsEveryRow || !Raising.canRaise(predicate) || joinsCrossProduct(input, predicate),
                        WOULD_MEET_MORE_ROWS));
    }

    /**
     * Whether the predicate is what joins two tables of a FROM list, as in {@code FROM a, b WHERE a.x + 1 = b.y}. As
     * written it meets every pair of their rows.
     */
    static boolean joinsCrossProduct(Rel rel, Expr predicate) {
        if (!(rel instanceof Rel.Join join) || !(predicate instanceof Expr.Compare)) {
            return false;
        }
        return join.inputs().stream()
                .filter(input -> Rels.covers(input, predicate))
                .findFirst()
                .map(input -> joinsCrossProduct(input, predicate))
                .orElseGet(() -> Rels.isCrossProduct(join));
    }

    /** False if values that are equal as keys can get different verdicts: 0.0 and -0.0, or 1 month and 30 days. */
    static boolean treatsEqualsAlike(Expr expr) {
        if (expr instanceof Expr.Ref ref) {
            return !ref.type().hidesDifferences();
        }
        boolean onlyCompares = expr instanceof Expr.Compare || expr instanceof Expr.In || expr instanceof Expr.IsNull;
        return expr.operands().stream()
                .allMatch(operand -> (onlyCompares && operand instanceof Expr.Ref) || treatsEqualsAlike(operand));
    }

    private static Optional<String> unless(boolean allowed, String reason) {
        return allowed ? Optional.empty() : Optional.of(reason);
    }
}
