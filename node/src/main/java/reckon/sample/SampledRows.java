package reckon.sample;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Expressions;
import reckon.columns.Vector;
import reckon.duck.Input;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.PlanningThread;
import reckon.plan.Spelling;
import reckon.sql.Sql;
import reckon.sql.write.SqlWriter;

/**
 * Rows of some fields, and the values of expressions on them: in Java where it can, as in a task.
 *
 * @param fields one for each vector
 */
record SampledRows(List<Column> fields, Batch batch, SampleTables database) {
    /** The planner has many columns for one field. Empty if there are no rows, or the value is not cheap. */
    Optional<Expr> overFields(Expr value) {
        PlanningThread.checkpoint();
        return Optional.of(value)
                .filter(_ -> batch.rows() > 0 && CheapExpressions.isCheap(value))
                .filter(_ -> value.reads().stream()
                        .allMatch(column -> fieldOf(column).isPresent()))
                .map(_ ->
                        value.substitute(column -> fieldOf(column).orElseThrow().ref()));
    }

    private Optional<Column> fieldOf(Column column) {
        return fields.stream()
                .filter(field -> Spelling.same(field.name(), column.name())
                        && field.type().equals(column.type()))
                .findFirst();
    }

    /** Of a predicate {@link #overFields}. Empty if it raises. */
    Optional<BitSet> passing(Expr predicate) {
        Expr passes = new Expr.Case(List.of(predicate), List.of(Expr.Literal.TRUE), Expr.Literal.FALSE);
        return valuesOf(passes).map(verdicts -> {
            long[] flags = ((Vector.Longs) verdicts).values();
            long[] words = new long[Math.ceilDiv(batch.rows(), Long.SIZE)];
            for (int row = 0; row < batch.rows(); row++) {
                words[row >>> 6] |= flags[row] << row;
            }
            return BitSet.valueOf(words);
        });
    }

    /** Of an expression {@link #overFields}. Empty if it raises. */
    Optional<Vector> valuesOf(Expr value) {
        try {
            return Expressions.compile(value, fields)
                    .map(values -> values.apply(batch))
                    .or(() -> inDatabase(value));
        } catch (ArithmeticException _) {
            return inDatabase(value);
        }
    }

    /** The database has one thread, so it keeps the order of the rows. */
    private Optional<Vector> inDatabase(Expr value) {
        List<Column> read = value.reads().isEmpty() ? fields.subList(0, 1) : List.copyOf(value.reads());
        Input input = new Input(
                Lists.map(read, Sql::name),
                Lists.map(read, Column::type),
                () -> Batches.stream(List.of(Batches.pick(batch, Batches.positions(read, fields)))));
        String sql = "SELECT CAST(%s AS %s) FROM %s"
                .formatted(SqlWriter.expression(value, 0), value.type().sql(), Input.table(0));
        return database.query(sql, List.of(value.type()), List.of(input))
                .filter(result -> result.rows() == batch.rows())
                .map(result -> result.vector(0));
    }
}
