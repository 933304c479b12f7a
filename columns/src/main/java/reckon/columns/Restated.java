package reckon.columns;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import reckon.plan.Expr;
import reckon.plan.Type;

/** Functions that are short for expressions which Java has. */
final class Restated {
    private Restated() {}

    static Optional<Expr> of(Expr value) {
        return switch (value) {
            case Expr.Cast(Expr truth, Type to, boolean _)
            when truth.type().equals(Type.BOOLEAN) && (to.equals(Type.INTEGER) || to.equals(Type.BIGINT)) ->
                Optional.of(new Expr.Case(
                        List.of(truth, new Expr.Not(truth)),
                        List.of(new Expr.Literal(to, "1"), new Expr.Literal(to, "0")),
                        new Expr.Literal(to, null)));
            case Expr.Call(String function, List<Expr> arguments, Type _, boolean _)
            when (function.equals("date_diff") || function.equals("datediff"))
                    && arguments.getFirst() instanceof Expr.Literal(Type _, String part)
                    && part != null ->
                count(part, arguments.get(1))
                        .flatMap(
                                from -> count(part, arguments.get(2)).map(to -> Expr.call("-", Type.BIGINT, to, from)));
            default -> Optional.empty();
        };
    }

    /** The parts that have begun since some fixed day. */
    private static Optional<Expr> count(String part, Expr date) {
        Expr year = Expr.call("year", Type.BIGINT, date);
        return switch (part.toLowerCase(Locale.ROOT)) {
            case "year" -> Optional.of(year);
            case "quarter" -> Optional.of(plus(year, 4, Expr.call("quarter", Type.BIGINT, date)));
            case "month" -> Optional.of(plus(year, 12, Expr.call("month", Type.BIGINT, date)));
            case "day" -> Optional.of(Expr.call(Calendar.DAY_NUMBER, Type.BIGINT, date));
            default -> Optional.empty();
        };
    }

    private static Expr plus(Expr years, int partsPerYear, Expr parts) {
        return Expr.call("+", Type.BIGINT, Expr.call("*", Type.BIGINT, years, Expr.bigint(partsPerYear)), parts);
    }
}
