package reckon.task;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.KeyTable;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.sql.database.Types;

/**
 * Answers {@code (a, b) IN (subquery)}, and an IN with a condition. DuckDB compares each row that has a NULL with all of the
 * other side, and with a condition every row.
 *
 * <p>Two rows may be equal if they agree wherever neither has a NULL. So the rows of each side are grouped by where their
 * NULLs are, and each pair of groups is a hash join on the other keys.
 */
final class RowMarks {
    /** Finds by a semi join which of some left rows match one of some right rows. */
    interface Matcher {
        IntStream matching(int[] leftRows, int[] rightRows, List<Rel.JoinKey> keys, Expr condition);
    }

    /** @param nulls the keys that are NULL in all of these rows, of those whose NULLs equal nothing */
    private record Group(BitSet nulls, int[] rows, Batch keys) {}

    private final Task task;
    private final Rel.Join join;
    private final List<Group> rights;

    /** @param rightKeys canonical */
    RowMarks(Task task, Rel.Join join, Batch rightKeys) {
        this.task = task;
        this.join = join;
        this.rights = groups(rightKeys);
    }

    static boolean suits(Rel.Join join) {
        return join.kind() == Rel.JoinKind.MARK
                && join.keys().stream().filter(key -> !key.nullsEqual()).count()
                        > (join.condition().equals(Expr.Literal.TRUE) ? 1 : 0)
                && join.leftKeys().stream().map(Column::type).noneMatch(RowMarks::holdsRow);
    }

    /** A NULL in a list or struct is a value, but DuckDB can take one in a row within the row for unknown. */
    private static boolean holdsRow(Type type) {
        return Types.isTuple(type) || type.children().stream().anyMatch(RowMarks::holdsRow);
    }

    /** @param leftKeys canonical */
    Vector of(Batch leftKeys, Matcher matcher) {
        long[] marks = new long[leftKeys.rows()];
        BitSet unknown = new BitSet();
        Expr mayHold = new Expr.Compare(Expr.Comparison.DISTINCT, join.condition(), Expr.Literal.FALSE);
        for (Group left : groups(leftKeys)) {
            for (Group right : rights) {
                task.attempt().checkWanted();
                int[] known = IntStream.range(0, join.keys().size())
                        .filter(key -> !left.nulls.get(key) && !right.nulls.get(key))
                        .toArray();
                IntConsumer mark = known.length == join.keys().size() ? row -> marks[row] = 1 : unknown::set;
                if (join.condition().equals(Expr.Literal.TRUE)) {
                    withEqualKeys(left, right, known).forEach(mark);
                    continue;
                }
                List<Rel.JoinKey> keys =
                        Arrays.stream(known).mapToObj(join.keys()::get).toList();
                matcher.matching(left.rows, right.rows, keys, mayHold).forEach(unknown::set);
                if (known.length == join.keys().size()) {
                    matcher.matching(left.rows, right.rows, keys, join.condition())
                            .forEach(mark);
                }
            }
        }
        return new Vector.Longs(marks, Vectors.nullsWhere(marks.length, row -> marks[row] == 0 && unknown.get(row)));
    }

    private static IntStream withEqualKeys(Group left, Group right, int[] known) {
        int[] found = known.length == 0
                ? new int[left.rows.length]
                : new KeyTable(Batches.pick(right.keys, known)).find(Batches.pick(left.keys, known));
        return IntStream.range(0, found.length)
                .filter(i -> found[i] != KeyTable.NONE)
                .map(i -> left.rows[i]);
    }

    private List<Group> groups(Batch keys) {
        Map<BitSet, IntStream.Builder> byNulls = new LinkedHashMap<>();
        for (int row = 0; row < keys.rows(); row++) {
            BitSet nulls = new BitSet();
            for (int key = 0; key < join.keys().size(); key++) {
                nulls.set(
                        key,
                        !join.keys().get(key).nullsEqual() && keys.vector(key).isNull(row));
            }
            byNulls.computeIfAbsent(nulls, _ -> IntStream.builder()).add(row);
        }
        return Lists.map(List.copyOf(byNulls.entrySet()), entry -> {
            int[] rows = entry.getValue().build().toArray();
            return new Group(entry.getKey(), rows, Batches.keep(keys, rows, rows.length));
        });
    }
}
