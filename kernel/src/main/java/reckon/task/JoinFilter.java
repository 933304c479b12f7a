package reckon.task;

import java.util.ArrayList;
import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Canonical;
import reckon.columns.RowFilter;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;

/**
 * Drops inside a scan the rows that a join will find no match for, so that their other columns are never decoded. The
 * rows that pass are looked up again, so once most of them do, it lets all pass.
 */
final class JoinFilter implements RowFilter {
    private static final int TRIAL_ROWS = 1 << 15;
    private static final double MOST_PASSING_SHARE = 0.4;

    private final RowFilter test;
    private long triedRows;
    private long passedRows;

    private JoinFilter(RowFilter test) {
        this.test = test;
    }

    static boolean suits(Rel.Join join) {
        return (join.kind() == Rel.JoinKind.INNER || join.kind() == Rel.JoinKind.SEMI)
                && !join.keys().isEmpty();
    }

    /** Whether the join's table should have {@link JoinTable#bits}. */
    static boolean wantsBits(Rel.Join join) {
        return suits(join) && join.left().operators().anyMatch(Rel.Scan.class::isInstance);
    }

    /** One for each key that has bits, and unless that is the only key, one that looks all of them up. */
    static List<RowFilter> allOf(Rel.Join join, JoinTable table) {
        List<RowFilter> tests = new ArrayList<>();
        table.bits().forEach((key, bits) -> tests.add(bits.on(join.leftKeys().get(key))));
        if (join.keys().size() > 1 || tests.size() < join.keys().size()) {
            tests.add(new LookUp(join.leftKeys(), new Canonical(join.leftKeys(), join.leftKeys()), table));
        }
        return Lists.map(tests, JoinFilter::new);
    }

    private record LookUp(List<Column> columns, Canonical canonical, JoinTable table) implements RowFilter {
        @Override
        public int select(Batch batch, int[] selected) {
            int[] matches = table.keys().find(canonical.of(batch));
            int count = 0;
            for (int row = 0; row < matches.length; row++) {
                selected[count] = row;
                count += ~matches[row] >>> 31;
            }
            return count;
        }

        @Override
        public boolean mayPass(Batch bounds) {
            Batch canonicalBounds = canonical.of(bounds);
            for (int key = 0; key < columns.size(); key++) {
                if (canonicalBounds.vector(key) instanceof Vector.Longs longs
                        && longs.nulls() == null
                        && !table.spans().get(key).meets(longs.values()[0], longs.values()[1])) {
                    return false;
                }
            }
            return true;
        }
    }

    @Override
    public List<Column> columns() {
        return test.columns();
    }

    @Override
    public int select(Batch batch, int[] selected) {
        if (triedRows >= TRIAL_ROWS && passedRows > MOST_PASSING_SHARE * triedRows) {
            for (int row = 0; row < batch.rows(); row++) {
                selected[row] = row;
            }
            return batch.rows();
        }
        int count = test.select(batch, selected);
        triedRows += batch.rows();
        passedRows += count;
        return count;
    }

    /** A table of the days of one month spares a scan the row groups of all other months. */
    @Override
    public boolean mayPass(Batch bounds) {
        return test.mayPass(bounds);
    }
}
