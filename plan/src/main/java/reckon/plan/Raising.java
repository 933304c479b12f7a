package reckon.plan;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.Type.Kind;

/** Which expressions can fail on some row. Whatever is not known to be safe can. */
public final class Raising {
    private static final Set<String> SAFE_FUNCTIONS = Set.of(
            "~~",
            "!~~",
            "~~*",
            "!~~*",
            "||",
            "concat",
            "concat_ws",
            "contains",
            "prefix",
            "suffix",
            "starts_with",
            "ends_with",
            "strpos",
            "instr",
            "position",
            "length",
            "len",
            "strlen",
            "char_length",
            "lower",
            "upper",
            "lcase",
            "ucase",
            "trim",
            "ltrim",
            "rtrim",
            "replace",
            "reverse",
            "md5",
            "hash",
            "coalesce",
            "least",
            "greatest",
            "isnan",
            "isinf",
            "isfinite",
            "list_contains",
            "struct_extract",
            "struct_extract_at",
            "year",
            "quarter",
            "month",
            "day",
            "dayofmonth",
            "dayofweek",
            "dayofyear",
            "isodow",
            "week",
            "hour",
            "minute",
            "second");
    /** These fail only on absurd positions, which a short literal is not. */
    private static final Set<String> SUBSTRINGS = Set.of("substring", "substr", "left", "right");

    private static final Set<String> DATE_PARTS = Set.of("year", "quarter", "month", "day", "week", "dow", "doy");
    /** Their failures are of the kinds that TRY catches. */
    private static final Set<String> CATCHABLE_FUNCTIONS = Set.of(
            "+",
            "-",
            "*",
            "/",
            "//",
            "%",
            "abs",
            "round",
            "ln",
            "log",
            "sqrt",
            "exact double",
            "exact fraction",
            "exact whole",
            "exact tried whole");

    private static final List<Kind> SIGNED =
            List.of(Kind.TINYINT, Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.HUGEINT);
    private static final List<Integer> SIGNED_DIGITS = List.of(3, 5, 10, 19, 39);

    private Raising() {}

    /** A choice counts as raising too: both must meet exactly the rows that they were written for. */
    public static boolean canRaise(Expr expr) {
        if (expr instanceof Expr.Call call && call.function().equals("try")) {
            return !isCatchable(call.arguments().getFirst());
        }
        return raisesItself(expr) || expr.operands().stream().anyMatch(Raising::canRaise);
    }

    /**
     * A test that cannot raise, and that keeps every row on which the predicate holds or raises. So it can run early,
     * and leave the verdict on a bad row to the predicate itself.
     */
    public static Optional<Expr> lenient(Expr predicate) {
        if (!canRaise(predicate)) {
            return Optional.of(predicate);
        }
        return isCatchable(predicate)
                ? Optional.of(Expr.call("coalesce", Type.BOOLEAN, tried(predicate), Expr.Literal.TRUE))
                : Optional.empty();
    }

    /** A list stays outside the TRY where it can, since a long one is hashed only there. */
    private static Expr tried(Expr predicate) {
        if (predicate instanceof Expr.Not not) {
            return new Expr.Not(tried(not.input()));
        }
        return predicate instanceof Expr.In in && in.candidates().stream().noneMatch(Raising::canRaise)
                ? new Expr.In(Expr.call("try", in.input().type(), in.input()), in.candidates())
                : Expr.call("try", Type.BOOLEAN, predicate);
    }

    /** Whether it has a call of {@code error}, also in the text of a lambda. */
    public static boolean callsError(Expr expr) {
        return (expr instanceof Expr.Call call && call.function().equals("error"))
                || (expr instanceof Expr.Template template
                        && template.parts().stream().anyMatch(part -> part.contains("\"error\"(")))
                || expr.operands().stream().anyMatch(Raising::callsError);
    }

    /** Whether the operator calls {@code error} on the rows of its input. The others take only columns and constants. */
    public static boolean callsError(Rel rel) {
        return (rel instanceof Rel.Filter filter && callsError(filter.predicate()))
                || (rel instanceof Rel.Join join && callsError(join.condition()))
                || (rel instanceof Rel.Project project && anyCallsError(project.assignments()))
                || (rel instanceof Rel.Unnest unnest && anyCallsError(unnest.lists()));
    }

    private static boolean anyCallsError(List<Assignment> assignments) {
        return assignments.stream().anyMatch(assignment -> callsError(assignment.value()));
    }

    /** The columns that the expression reads inside a TRY. Their definitions must not be inlined there unseen. */
    public static Stream<Column> readInsideTry(Expr expr) {
        return expr instanceof Expr.Call call && call.function().equals("try")
                ? expr.reads().stream()
                : expr.operands().stream().flatMap(Raising::readInsideTry);
    }

    /** Whether TRY would catch every failure. DuckDB refuses to run a TRY around {@code error()}. */
    public static boolean isCatchable(Expr expr) {
        boolean caught = expr instanceof Expr.Cast
                || (expr instanceof Expr.Call call && CATCHABLE_FUNCTIONS.contains(call.function()));
        return (caught || !raisesItself(expr)) && expr.operands().stream().allMatch(Raising::isCatchable);
    }

    private static boolean raisesItself(Expr expr) {
        return switch (expr) {
            case Expr.Call call -> call.isVolatile() || !isSafe(call);
            case Expr.Cast cast -> !cast.tryCast() && !alwaysFits(cast.input().type(), cast.to());
            case Expr.Template _ -> true;
            case Expr.Ref _,
                    Expr.Literal _,
                    Expr.TaskIndex _,
                    Expr.Compare _,
                    Expr.And _,
                    Expr.Or _,
                    Expr.Not _,
                    Expr.IsNull _,
                    Expr.In _,
                    Expr.Case _ -> false;
        };
    }

    private static boolean isSafe(Expr.Call call) {
        List<Expr> arguments = call.arguments();
        if (SUBSTRINGS.contains(call.function())) {
            return arguments.stream()
                    .skip(1)
                    .allMatch(argument -> text(argument).matches("-?[0-9]{1,9}"));
        }
        if (call.function().equals("date_part")) {
            return DATE_PARTS.contains(text(arguments.getFirst()).toLowerCase(Locale.ROOT))
                    && Set.of(Kind.DATE, Kind.TIMESTAMP)
                            .contains(arguments.getLast().type().kind());
        }
        return SAFE_FUNCTIONS.contains(call.function()) || call.function().equals("try");
    }

    private static String text(Expr expr) {
        return expr instanceof Expr.Literal(Type _, String text) && text != null ? text : "";
    }

    private static boolean alwaysFits(Type from, Type to) {
        int fromRank = SIGNED.indexOf(from.kind());
        boolean exact = fromRank >= 0 || from.kind() == Kind.DECIMAL;
        if (to.kind() == Kind.DECIMAL && exact) {
            int digits = fromRank >= 0 ? SIGNED_DIGITS.get(fromRank) : from.width() - from.scale();
            return to.scale() >= from.scale() && to.width() - to.scale() >= digits;
        }
        return from.equals(to)
                || to.equals(Type.VARCHAR)
                || (fromRank >= 0 && SIGNED.indexOf(to.kind()) >= fromRank)
                || (to.kind() == Kind.DOUBLE && (exact || from.kind() == Kind.FLOAT))
                || (from.kind() == Kind.BOOLEAN && SIGNED.contains(to.kind()))
                || (from.kind() == Kind.TIMESTAMP && to.kind() == Kind.DATE);
    }
}
