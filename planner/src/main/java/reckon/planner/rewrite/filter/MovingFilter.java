package reckon.planner.rewrite.filter;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import reckon.plan.Expr;
import reckon.plan.Raising;
import reckon.planner.rewrite.Simplifier;

/**
 * One conjunct on its way down. In a list of them, each may be the guard of the later ones that can raise.
 *
 * @param optional whether another filter above makes it redundant, so that it is applied only where it pays. An
 *     optional filter never raises.
 */
record MovingFilter(Expr predicate, boolean optional) {
    static List<MovingFilter> required(Expr predicate) {
        return Simplifier.simplify(predicate).conjuncts().stream()
                .map(term -> new MovingFilter(term, false))
                .toList();
    }

    static List<MovingFilter> optional(Expr predicate) {
        return Simplifier.simplify(predicate).conjuncts().stream()
                .flatMap(term -> Raising.lenient(term).stream())
                .map(term -> new MovingFilter(term, true))
                .toList();
    }

    static List<MovingFilter> translated(List<MovingFilter> filters, UnaryOperator<Expr> translation) {
        return filters.stream()
                .flatMap(filter -> {
                    Expr predicate = translation.apply(filter.predicate);
                    return (filter.optional ? optional(predicate) : required(predicate)).stream();
                })
                .toList();
    }

    /** A predicate that cannot raise, holds wherever the given one holds or raises, and is made of allowed parts. */
    static Expr weakened(Expr predicate, Predicate<Expr> allowed) {
        if (predicate instanceof Expr.And || (predicate instanceof Expr.Or && !Raising.callsError(predicate))) {
            return Simplifier.simplify(predicate.mapOperands(term -> weakened(term, allowed)));
        }
        return Raising.lenient(predicate).filter(allowed).orElse(Expr.Literal.TRUE);
    }
}
