package reckon.columns;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import reckon.plan.Column;
import reckon.plan.Expr;

/** Evaluates the predicates that need no DuckDB: those that cannot raise and whose meaning is matched exactly. */
public final class RowFilters {
    private RowFilters() {}

    /** Empty when any part of the predicate is beyond it; its conjuncts may still compile one by one. */
    public static Optional<RowFilter> compile(Expr predicate) {
        List<Column> columns = List.copyOf(predicate.reads());
        return new PredicateCompiler(columns, false)
                .compile(predicate, true)
                .map(mask -> new Compiled(predicate, columns, mask, new BoundsTests(columns).compile(predicate)));
    }

    /** The same, with arithmetic too. It throws {@link ArithmeticException} for a batch that only DuckDB can test. */
    public static Optional<RowFilter> computing(Expr predicate) {
        List<Column> columns = List.copyOf(predicate.reads());
        return new PredicateCompiler(columns, true)
                .compile(predicate, true)
                .map(mask -> new Compiled(predicate, columns, mask, _ -> true));
    }

    private record Compiled(Expr term, List<Column> columns, Mask mask, Predicate<Batch> boundsTest)
            implements RowFilter {
        @Override
        public Optional<Expr> predicate() {
            return Optional.of(term);
        }

        @Override
        public boolean isFixed() {
            return true;
        }

        @Override
        public boolean mayPass(Batch bounds) {
            return boundsTest.test(bounds);
        }

        @Override
        public int select(Batch batch, int[] selected) {
            byte[] passes = mask.of(batch);
            int count = 0;
            for (int row = 0; row < passes.length; row++) {
                selected[count] = row;
                count += passes[row];
            }
            return count;
        }
    }
}
