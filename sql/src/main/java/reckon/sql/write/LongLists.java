package reckon.sql.write;

import java.util.Collections;
import java.util.List;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Raising;
import reckon.plan.Type;

/**
 * Makes a hash join of {@code x IN (1, 2, ...)}, which otherwise compares each row with each constant. The join computes
 * {@code x} for every row, so a list stays as it is where a guard may keep {@code x} from raising.
 */
public final class LongLists {
    /** Up to here, comparing is as fast as hashing. */
    private static final int MOST_COMPARED = 10;

    private LongLists() {}

    /** Whether a filter or projection of it is written with a join, so that its rows can change their order. */
    public static boolean needsJoin(Expr expr) {
        return !asJoins(expr).equals(expr);
    }

    /** @param expr of a filter or a projection, which compute it for every row */
    public static Expr asJoins(Expr expr) {
        return asJoins(expr, true);
    }

    private static Expr asJoins(Expr expr, boolean onEveryRow) {
        // A TRY cannot hold a subquery. Nor can a lambda, which may be in any template.
        if (expr instanceof Expr.Template || isCall(expr, "try")) {
            return expr;
        }
        if (expr instanceof Expr.In in && isLong(in) && (onEveryRow || !Raising.canRaise(in.input()))) {
            return join(asJoins(in.input(), onEveryRow), in.candidates());
        }
        if (expr instanceof Expr.Case
                || expr instanceof Expr.And
                || expr instanceof Expr.Or
                || isCall(expr, "coalesce")) {
            List<Expr> operands = expr.operands();
            return expr.mapOperands(operand -> asJoins(operand, onEveryRow && operand.equals(operands.getFirst())));
        }
        return expr.mapOperands(operand -> asJoins(operand, onEveryRow));
    }

    private static boolean isCall(Expr expr, String function) {
        return expr instanceof Expr.Call call && call.function().equals(function);
    }

    private static boolean isLong(Expr.In in) {
        return in.candidates().size() > MOST_COMPARED
                && in.input().type().children().isEmpty()
                && in.candidates().stream().allMatch(Expr.Literal.class::isInstance);
    }

    private static Expr join(Expr value, List<Expr> constants) {
        List<String> opening = List.of("(", " IN (SELECT unnest([");
        List<String> commas = Collections.nCopies(constants.size() - 1, ", ");
        return new Expr.Template(
                Lists.join(Lists.join(opening, commas), List.of("])))")),
                Lists.join(List.of(value), constants),
                Type.BOOLEAN);
    }
}
