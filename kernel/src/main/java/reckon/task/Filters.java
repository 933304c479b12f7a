package reckon.task;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.columns.RowFilter;
import reckon.columns.RowFilters;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.duck.Database;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;

/**
 * A predicate, cut into the terms that Java tests and the rest. Java's terms cannot raise and go first, so the rest
 * meets no row that it would not have met.
 */
record Filters(List<RowFilter> compiled, List<Expr> rest) {
    private static final Column PASSES = new Column(Integer.MAX_VALUE, "passes", Type.BOOLEAN);

    /** None can raise, so the one that has dropped the most may go first. */
    private static final class Test {
        private final RowFilter filter;
        private final int[] columns;
        private long tested;
        private long passed;

        Test(RowFilter filter, int[] columns) {
            this.filter = filter;
            this.columns = columns;
        }

        Batch columnsOf(Batch batch) {
            return Batches.pick(batch, columns);
        }

        int select(Batch own, int[] selected) {
            int count = filter.select(own, selected);
            tested += own.rows();
            passed += count;
            return count;
        }

        double passingShare() {
            return (passed + 1.0) / (tested + 1.0);
        }
    }

    static Filters of(Expr predicate) {
        List<RowFilter> compiled = new ArrayList<>();
        List<Expr> rest = new ArrayList<>();
        for (Expr term : predicate.conjuncts()) {
            RowFilters.compile(term).ifPresentOrElse(compiled::add, () -> rest.add(term));
        }
        return new Filters(compiled, rest);
    }

    /** The rest as a test that {@link RowFilter#comesLater}, if there is any. */
    List<RowFilter> foretold(Supplier<Database> database) {
        Expr predicate = Expr.and(rest);
        List<Column> columns = List.copyOf(predicate.reads());
        List<Column> numbered = Lists.join(columns, List.of(Evaluator.NUMBER));
        Rel tested = new Rel.Filter(new Rel.Values(numbered, List.of()), predicate);
        return columns.isEmpty()
                ? List.of()
                : List.of(new RowFilter() {
                    @Override
                    public List<Column> columns() {
                        return columns;
                    }

                    @Override
                    public int select(Batch batch, int[] selected) {
                        Vector numbers = new Vector.Longs(
                                LongStream.range(0, batch.rows()).toArray(), null);
                        Fragment fragment = new Fragment(0);
                        String rows = fragment.add(
                                numbered, Batches.stream(List.of(Batches.extend(batch, List.of(numbers)))));
                        int count = 0;
                        try (BatchStream passing = fragment.run(
                                database.get(), tested, List.of(Evaluator.NUMBER), Evaluator.serving(rows))) {
                            for (Batch some = passing.next(); some != null; some = passing.next()) {
                                for (int row = 0; row < some.rows(); row++) {
                                    selected[count++] = (int) ((Vector.Longs) some.vector(0)).values()[row];
                                }
                            }
                        }
                        Arrays.sort(selected, 0, count);
                        return count;
                    }

                    @Override
                    public boolean comesLater() {
                        return true;
                    }
                });
    }

    /** In the order in which {@link #keep} tests them. */
    static List<Expr> safeTermsFirst(Expr predicate) {
        List<Expr> rest = of(predicate).rest();
        return Lists.join(Lists.filter(predicate.conjuncts(), term -> !rest.contains(term)), rest);
    }

    /** The whole predicate in Java, if it can be. DuckDB tests a batch whose numbers are beyond that, and may raise. */
    static Optional<RowFilter> computed(Task task, Expr predicate) {
        return RowFilters.computing(predicate).map(inJava -> new RowFilter() {
            @Override
            public List<Column> columns() {
                return inJava.columns();
            }

            @Override
            public int select(Batch batch, int[] selected) {
                try {
                    return inJava.select(batch, selected);
                } catch (ArithmeticException _) {
                    return new Filters(List.of(), safeTermsFirst(predicate))
                            .foretold(task.slot()::database)
                            .getFirst()
                            .select(batch, selected);
                }
            }
        });
    }

    /** The rows that pass all of its terms. */
    BatchStream keep(Task task, BatchStream input, List<Column> layout, List<Column> wanted) {
        if (rest.isEmpty()) {
            return apply(compiled, input, layout, wanted);
        }
        Expr others = Expr.and(rest);
        List<Column> tested = Layouts.union(wanted, others.reads());
        return evaluate(task, others, apply(compiled, input, layout, tested), tested, wanted);
    }

    static List<Column> reads(List<RowFilter> filters) {
        return filters.stream().map(RowFilter::columns).reduce(List.of(), Layouts::union);
    }

    /** The same test, of the columns that stand for its own. */
    static RowFilter on(List<Column> columns, RowFilter filter) {
        return new RowFilter() {
            @Override
            public List<Column> columns() {
                return columns;
            }

            @Override
            public int select(Batch batch, int[] selected) {
                return filter.select(batch, selected);
            }

            @Override
            public boolean isFixed() {
                return filter.isFixed();
            }

            @Override
            public boolean comesLater() {
                return filter.comesLater();
            }

            @Override
            public boolean mayPass(Batch bounds) {
                return filter.mayPass(bounds);
            }
        };
    }

    /** Copies only the columns that are still to be tested. The others are {@link Deferred}. */
    static BatchStream apply(List<RowFilter> filters, BatchStream input, List<Column> layout, List<Column> wanted) {
        if (filters.isEmpty()) {
            return Streams.pick(input, layout, wanted);
        }
        int[] kept = Batches.positions(wanted, layout);
        List<Test> tests = new ArrayList<>();
        filters.forEach(filter -> tests.add(new Test(filter, Batches.positions(filter.columns(), layout))));
        return Streams.map(input, batch -> {
            try (Scratch scratch = Scratch.open()) {
                Batch view = scratch.view(batch);
                int[] rows = scratch.ints(batch.rows());
                int count = tests.getFirst().select(tests.getFirst().columnsOf(view), rows);
                for (int i = 1; i < tests.size() && count > 0; i++) {
                    count = narrow(tests.get(i), view, rows, count, scratch.ints(count));
                }
                tests.sort(Comparator.comparingDouble(Test::passingShare));
                Batch all = Batches.pick(batch, kept);
                return count == batch.rows() ? all : Deferred.select(all, Arrays.copyOf(rows, count), count);
            }
        });
    }

    /** @param rows where each of the candidates stands in the whole batch; only those that pass are left */
    private static int narrow(Test test, Batch batch, int[] rows, int candidates, int[] passing) {
        int count = test.select(Deferred.select(test.columnsOf(batch), rows, candidates), passing);
        for (int i = 0; i < count; i++) {
            rows[i] = rows[passing[i]];
        }
        return count;
    }

    static BatchStream evaluate(
            Task task, Expr predicate, BatchStream input, List<Column> layout, List<Column> wanted) {
        RowFilter inJava = RowFilters.computing(predicate).orElse(null);
        if (inJava == null) {
            return inDatabase(task, predicate, input, layout, wanted);
        }
        int[] read = Batches.positions(inJava.columns(), layout);
        int[] kept = Batches.positions(wanted, layout);
        return Streams.untilDeclined(
                input,
                batch -> {
                    int[] rows = new int[batch.rows()];
                    return Deferred.select(
                            Batches.pick(batch, kept), rows, inJava.select(Batches.pick(batch, read), rows));
                },
                rest -> inDatabase(task, predicate, rest, layout, wanted));
    }

    private static BatchStream inDatabase(
            Task task, Expr predicate, BatchStream input, List<Column> layout, List<Column> wanted) {
        // As a value, "x <> 0 AND 1 / x > 1" would compute both terms for every row. As a condition it does not.
        Expr passes = new Expr.Case(List.of(predicate), List.of(Expr.Literal.TRUE), Expr.Literal.FALSE);
        int[] kept = Batches.positions(wanted, layout);
        return Streams.map(Evaluator.open(task, List.of(new Assignment(PASSES, passes)), input, layout), batch -> {
            long[] flags = ((Vector.Longs) batch.vector(layout.size())).values();
            int[] rows = new int[batch.rows()];
            int count = 0;
            for (int row = 0; row < rows.length; row++) {
                rows[count] = row;
                count += (int) flags[row];
            }
            return Deferred.select(Batches.pick(batch, kept), rows, count);
        });
    }
}
