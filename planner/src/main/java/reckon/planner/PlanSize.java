package reckon.planner;

import java.util.Locale;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.PlanningBudget;
import reckon.plan.ReckonException;

/**
 * Counts a plan as it is made, and refuses one that is too large. Planning takes time in the square of the operators, and a
 * stored plan has a formula once for each use.
 */
public final class PlanSize {
    private static final int MOST_WRITTEN_OPERATORS = 50_000;
    private static final int MOST_OPERATORS = 100_000;
    private static final int MOST_TERMS = 4_000_000;

    /** A long constant counts as many terms. */
    private static final int CHARACTERS_PER_TERM = 50;

    private int operators;
    private long terms;

    public static void checkWritten(Pipeline pipeline) {
        if (pipeline.steps().stream()
                        .mapToLong(step -> step.body().operators().count())
                        .sum()
                > MOST_WRITTEN_OPERATORS) {
            throw tooLarge(MOST_WRITTEN_OPERATORS, "operators, of which each grouping set takes about five");
        }
    }

    public void addOperator(int columns, Stream<Expr> formulas) {
        if (++operators > MOST_OPERATORS) {
            throw tooLarge(
                    MOST_OPERATORS, "operators, with the copies for each branch of a union and each grouping set");
        }
        addTerms(columns);
        formulas.forEach(this::add);
    }

    private void add(Expr formula) {
        addTerms(
                formula instanceof Expr.Literal literal && literal.text() != null
                        ? 1 + literal.text().length() / CHARACTERS_PER_TERM
                        : 1);
        formula.operands().forEach(this::add);
    }

    private void addTerms(int count) {
        terms += count;
        if (terms > MOST_TERMS) {
            throw tooLarge(
                    MOST_TERMS, "columns and terms, with the copies for each branch of a union and each grouping set");
        }
    }

    private static ReckonException tooLarge(int most, String what) {
        return PlanningBudget.tooLarge(String.format(Locale.ROOT, "it has over %,d %s", most, what));
    }
}
