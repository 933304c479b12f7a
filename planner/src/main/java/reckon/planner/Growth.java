package reckon.planner;

import java.util.function.UnaryOperator;
import reckon.plan.Expr;

/**
 * How far the planner lets an expression grow by putting definitions in the place of columns. A chain of views that each
 * use a column twice would otherwise double it at every view.
 */
public final class Growth {
    private static final int SMALL_WEIGHT = 64;
    private static final int SMALL_DEPTH = 50;

    private Growth() {}

    /** Whether the result is small, or else repeats no definition and is not deep. */
    public static boolean isBounded(Expr expr, UnaryOperator<Expr> inline) {
        int withoutRepeats = weight(expr)
                + expr.reads().stream()
                        .mapToInt(column -> Math.max(0, weight(inline.apply(column.ref())) - 1))
                        .sum();
        return weight(inline.apply(expr)) <= Math.max(SMALL_WEIGHT, withoutRepeats) && staysShallow(expr, inline);
    }

    public static boolean staysShallow(Expr expr, UnaryOperator<Expr> inline) {
        return depth(inline.apply(expr)) <= Math.max(SMALL_DEPTH, depth(expr));
    }

    /** Its nodes without the literals, since a long list of those is ordinary. */
    public static int weight(Expr expr) {
        int weight = expr instanceof Expr.Literal ? 0 : 1;
        for (Expr operand : expr.operands()) {
            weight += weight(operand);
        }
        return weight;
    }

    private static int depth(Expr expr) {
        int below = 0;
        for (Expr operand : expr.operands()) {
            below = Math.max(below, depth(operand));
        }
        return below + 1;
    }
}
