package reckon.columns;

import java.util.List;
import java.util.function.Predicate;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;

/**
 * Turns a predicate into the test of {@link RowFilter#mayPass}. Every one of the {@link Operands} keeps the order of its
 * column, so a comparison with a constant needs to be tried only on the bounds.
 */
record BoundsTests(List<Column> layout) {
    private static final int LEAST = 0;
    private static final int GREATEST = 1;

    /** A longer IN is not worth trying value by value. */
    private static final int MAX_CANDIDATES = 64;

    Predicate<Batch> compile(Expr predicate) {
        return switch (predicate) {
            case Expr.And and -> {
                List<Predicate<Batch>> terms =
                        and.terms().stream().map(this::compile).toList();
                yield bounds -> terms.stream().allMatch(term -> term.test(bounds));
            }
            case Expr.Or or -> {
                List<Predicate<Batch>> terms =
                        or.terms().stream().map(this::compile).toList();
                yield bounds -> terms.stream().anyMatch(term -> term.test(bounds));
            }
            case Expr.In in
            when in.candidates().size() <= MAX_CANDIDATES -> compile(new Expr.Or(PredicateCompiler.equalities(in)));
            case Expr.Compare compare when compare.right().reads().isEmpty() -> compare(compare);
            default -> _ -> true;
        };
    }

    private Predicate<Batch> compare(Expr.Compare compare) {
        return switch (compare.comparison()) {
            case LESS, LESS_OR_EQUAL -> holdsAt(LEAST, compare.comparison(), compare);
            case GREATER, GREATER_OR_EQUAL -> holdsAt(GREATEST, compare.comparison(), compare);
            case EQUAL ->
                holdsAt(LEAST, Comparison.LESS_OR_EQUAL, compare)
                        .and(holdsAt(GREATEST, Comparison.GREATER_OR_EQUAL, compare));
            case NOT_EQUAL, DISTINCT, NOT_DISTINCT -> _ -> true;
        };
    }

    private Predicate<Batch> holdsAt(int bound, Comparison comparison, Expr.Compare sides) {
        return new PredicateCompiler(layout, false)
                .compile(new Expr.Compare(comparison, sides.left(), sides.right()), true)
                .<Predicate<Batch>>map(mask -> bounds -> mask.of(bounds)[bound] == 1)
                .orElse(_ -> true);
    }
}
