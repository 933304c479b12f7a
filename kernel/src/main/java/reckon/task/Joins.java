package reckon.task;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.RowFilter;
import reckon.columns.RowSizes;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Fold;
import reckon.plan.Lists;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKey;

/**
 * Joins on equal keys, in Java while the right side, or a sixteenth of it, fits in memory. The left side's other columns then never cross into
 * DuckDB, and a broadcast side is built once for all of a worker's tasks. Any other join is a {@link SqlJoin}.
 */
final class Joins {
    /** For a condition that only DuckDB can test, Java copies each pair of rows. With more pairs for a key, DuckDB tests them first. */
    private static final int MOST_COPIED_MATCHES = 256;

    private static final long BATCH_BYTES = 1 << 20;

    private final Task task;
    private final Operators operators;
    private final SqlOperators sql;

    Joins(Task task, Operators operators, SqlOperators sql) {
        this.task = task;
        this.operators = operators;
        this.sql = sql;
    }

    static boolean hasFlatKeys(Rel.Join join) {
        return join.keys().stream().allMatch(key -> key.left().type().children().isEmpty());
    }

    static boolean supports(Rel.Join join) {
        boolean onlyKeys = join.condition().equals(Expr.Literal.TRUE);
        return hasFlatKeys(join)
                && (TestedJoin.suits(join)
                        || switch (join.kind()) {
                            case INNER -> onlyKeys || !join.keys().isEmpty();
                            case LEFT, SEMI, ANTI -> onlyKeys;
                            case MARK ->
                                onlyKeys
                                        && (join.keys().size() == 1
                                                || join.keys().stream().allMatch(JoinKey::nullsEqual));
                            case FULL -> onlyKeys && !join.keys().isEmpty();
                            case SINGLE -> false;
                        });
    }

    /** Whether it may lose left rows that a later join would drop, since it could raise on none. */
    static boolean passesFilters(Rel.Join join) {
        return supports(join)
                && join.kind() != Rel.JoinKind.SINGLE
                && join.kind() != Rel.JoinKind.FULL
                && !Raising.canRaise(join.condition());
    }

    /** @param above as for {@link Operators#openThinned}, if it {@link #passesFilters} */
    BatchStream open(Rel.Join join, List<RowFilter> above, List<Column> wanted) {
        if (!supports(join)) {
            List<Column> needed = Layouts.union(wanted, join.condition().reads());
            List<Column> left = Layouts.only(join.left().columns(), Layouts.union(needed, join.leftKeys()));
            List<Column> right = Layouts.only(join.right().columns(), Layouts.union(needed, join.rightKeys()));
            return inSql(join, left, right, wanted)
                    .run(operators.open(join.left(), left), operators.open(join.right(), right));
        }
        List<Column> tested = Layouts.union(wanted, join.condition().reads());
        List<Column> leftKeys = join.leftKeys();
        List<Column> rightKeys = join.rightKeys();
        List<Column> leftLayout = Layouts.only(join.left().columns(), Layouts.union(tested, leftKeys));
        List<Column> rightLayout = Layouts.only(join.right().columns(), Layouts.union(tested, rightKeys));

        Build build = build(join, rightLayout);
        Sharing sharing = task.sharing();
        var key = sharing.key(JoinTable.class, join.right(), rightKeys, rightLayout);
        // A table that is shared or streamed may have lost its rows, which a full join needs.
        Optional<JoinTable> table = join.kind() == Rel.JoinKind.FULL
                ? build.get()
                : build.ready != null
                        ? sharing.findOrTake(key, build, JoinTable::sizeInBytes)
                        : sharing.findOrBuild(key, () -> build.get().or(build::streamed), JoinTable::sizeInBytes);
        if (table.isEmpty()) {
            BatchStream left = operators.open(join.left(), leftLayout);
            boolean hasRoom = build.share.availableBytes()
                    > Math.max(BATCH_BYTES, task.budget().limitBytes() / KeyParts.COUNT);
            return hasRoom && !leftKeys.isEmpty() && !HashJoin.marksNull(join)
                    ? inParts(join, left, leftLayout, build, wanted)
                    : inSql(join, leftLayout, build.layout, wanted).run(left, build.allRows());
        }
        JoinTable right = table.get();
        List<RowFilter> own = JoinFilter.suits(join) ? JoinFilter.allOf(join, right) : List.of();
        BatchStream left = operators.openThinned(join.left(), Lists.join(own, above), leftLayout);
        return probe(join, left, leftLayout, right, build, wanted);
    }

    /** Splits both sides by key on disk. A part whose right side still does not fit is a {@link SqlJoin}. */
    private BatchStream inParts(
            Rel.Join join, BatchStream left, List<Column> leftLayout, Build whole, List<Column> wanted) {
        int salt = SqlJoin.SPLITS + 1;
        List<HeldRows> rights =
                KeyParts.split(task, whole.allRows(), new Canonical(join.rightKeys(), whole.layout), salt);
        List<HeldRows> lefts = KeyParts.split(task, left, new Canonical(join.leftKeys(), leftLayout), salt);
        return Streams.concatenate(IntStream.range(0, KeyParts.COUNT)
                .<Supplier<BatchStream>>mapToObj(part -> () -> {
                    Build build = new Build(
                            join,
                            whole.layout,
                            new BatchBuffer(),
                            task.whileWanted(rights.get(part).take()));
                    BatchStream rows = task.whileWanted(lefts.get(part).take());
                    return build.get()
                            .map(table -> probe(join, rows, leftLayout, table, build, wanted))
                            .orElseGet(() -> inSql(join, leftLayout, whole.layout, wanted)
                                    .run(rows, build.allRows()));
                })
                .toList());
    }

    private BatchStream probe(
            Rel.Join join,
            BatchStream left,
            List<Column> leftLayout,
            JoinTable right,
            Build build,
            List<Column> wanted) {
        // Where each row has one pair, its columns need not be copied at all.
        if (TestedJoin.suits(join)
                && !(join.kind() == Rel.JoinKind.INNER && right.keys().isUnique())) {
            return Streams.atEnd(new TestedJoin(task, join, right, left, leftLayout, wanted), build.share::release);
        }
        if (join.condition().equals(Expr.Literal.TRUE)) {
            return Streams.atEnd(new HashJoin(join, right, left, leftLayout, wanted), build.share::release);
        }
        if (right.rowsPerKey() > MOST_COPIED_MATCHES) {
            BatchStream rows = Streams.atEnd(Batches.stream(List.of(right.rows())), build.share::release);
            return inSql(join, leftLayout, right.layout(), wanted).run(left, RowSizes.cut(rows, BATCH_BYTES));
        }
        List<Column> tested = Layouts.union(wanted, join.condition().reads());
        BatchStream pairs = Streams.atEnd(new HashJoin(join, right, left, leftLayout, tested), build.share::release);
        return Filters.of(join.condition()).keep(task, task.whileWanted(pairs), tested, wanted);
    }

    private SqlJoin inSql(Rel.Join join, List<Column> left, List<Column> right, List<Column> wanted) {
        Rel.Join narrow = new Rel.Join(
                join.kind(),
                new Rel.Values(left, List.of()),
                new Rel.Values(right, List.of()),
                join.keys(),
                join.condition(),
                join.mark());
        return new SqlJoin(task, sql, narrow, wanted);
    }

    private Build build(Rel.Join join, List<Column> layout) {
        Task.Resumed resumed = task.resume(join.right()).orElse(null);
        if (resumed == null) {
            return new Build(join, layout, new BatchBuffer(), operators.open(join.right(), layout));
        }
        BatchBuffer rows =
                resumed.folded() instanceof Folded.Unindexed unindexed ? unindexed.rows() : new BatchBuffer();
        Build build = new Build(join, join.right().columns(), rows, resumed.rest());
        build.ready = resumed.folded() instanceof Folded.Indexed(JoinTable table) ? table : null;
        return build;
    }

    /** Reads the right side into a table, if it fits. */
    private final class Build implements Supplier<Optional<JoinTable>> {
        private final MemoryBudget.Share share = task.budget().share();
        private final Rel.Join join;
        private final List<Column> layout;
        private final BatchBuffer buffer;
        private BatchStream unread;
        private @Nullable JoinTable ready;

        /** @param buffer the rows that have been read already */
        Build(Rel.Join join, List<Column> layout, BatchBuffer buffer, BatchStream rows) {
            this.buffer = buffer;
            this.join = join;
            this.layout = layout;
            this.unread = rows;
        }

        @Override
        public Optional<JoinTable> get() {
            if (ready != null) {
                share.occupy(ready.sizeInBytes());
                return Optional.of(ready);
            }
            for (Batch batch = unread.next(); batch != null; batch = unread.next()) {
                buffer.add(batch);
                if (!share.demand(buffer.bytes() + DenseKeys.BYTES_PER_ROW * buffer.rows())) {
                    return Optional.empty();
                }
            }
            long bytes = buffer.bytes();
            // Without room for a hash table, dense keys may still fit in what there is.
            share.demand(bytes + KeyIndex.MOST_BYTES_PER_ROW * buffer.rows());
            Batch rows = buffer.rows() == 0 ? Batches.empty(Streams.types(layout)) : buffer.take();
            Optional<JoinTable> table = JoinTable.of(join, rows, layout, Math.max(0, share.availableBytes() - bytes));
            table.ifPresentOrElse(built -> share.resize(built.sizeInBytes()), () -> buffer.add(rows));
            return table;
        }

        /** Once the rows have not fitted. Those of an edge can be read again, so they need not. */
        Optional<JoinTable> streamed() {
            if (join.keys().isEmpty() || !Fold.isOfEdges(join.right())) {
                return Optional.empty();
            }
            Supplier<BatchStream> rows = () -> task.whileWanted(operators.open(join.right(), layout));
            buffer.clear();
            unread.close();
            unread = Streams.lazy(rows);
            Optional<JoinTable> table =
                    new StreamedTable(rows, layout, join.rightKeys()).build(share.availableBytes() / 2);
            share.occupy(table.map(JoinTable::sizeInBytes).orElse(0L));
            return table;
        }

        /** Once no table was made. */
        BatchStream allRows() {
            return Streams.followedBy(Streams.atEnd(Batches.stream(buffer.takeParts()), share::release), unread);
        }
    }
}
