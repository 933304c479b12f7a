package reckon.task;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKey;
import reckon.plan.Stage;

/**
 * Joins on equal keys, in Java while the right side fits in memory. The left side's other columns then never cross into
 * DuckDB, and a broadcast side is built once for all of a worker's tasks.
 */
final class Joins {
    private final Task task;
    private final Operators operators;
    private final SqlOperators sql;

    Joins(Task task, Operators operators, SqlOperators sql) {
        this.task = task;
        this.operators = operators;
        this.sql = sql;
    }

    static boolean supports(Rel.Join join) {
        boolean onlyKeys = join.condition().equals(Expr.Literal.TRUE);
        boolean flat = join.keys().stream()
                .allMatch(key -> key.left().type().children().isEmpty());
        return flat
                && switch (join.kind()) {
                    case INNER -> onlyKeys || !join.keys().isEmpty();
                    case LEFT, SEMI, ANTI -> onlyKeys;
                    case MARK -> onlyKeys && join.keys().stream().allMatch(JoinKey::nullsEqual);
                    case FULL, SINGLE -> false;
                };
    }

    BatchStream open(Rel.Join join, List<Column> wanted) {
        if (!join.condition().equals(Expr.Literal.TRUE)) {
            Rel matches = new Rel.Join(join.kind(), join.left(), join.right(), join.keys(), Expr.Literal.TRUE, null);
            return operators.open(new Rel.Filter(matches, join.condition()), wanted);
        }
        List<Column> leftKeys = join.keys().stream().map(JoinKey::left).toList();
        List<Column> rightKeys = join.keys().stream().map(JoinKey::right).toList();
        List<Column> leftLayout = Layouts.only(join.left().columns(), Layouts.union(wanted, leftKeys));
        List<Column> rightLayout = Layouts.only(join.right().columns(), Layouts.union(wanted, rightKeys));
        BatchStream left = operators.open(join.left(), leftLayout);
        Build build = new Build(join.keys(), rightLayout, operators.open(join.right(), rightLayout));
        Optional<JoinTable> table = isSameInEveryTask(join.right())
                ? task.broadcasts().get(cacheKey(join, rightLayout), build)
                : build.get();
        if (table.isPresent()) {
            return Streams.atEnd(new HashJoin(join, table.get(), left, leftLayout, wanted), build.share::release);
        }
        Rel narrow = new Rel.Join(
                join.kind(),
                new Rel.Values(leftLayout, List.of()),
                new Rel.Values(rightLayout, List.of()),
                join.keys(),
                join.condition(),
                join.mark());
        return sql.runAlone(narrow, List.of(left, build.allRows()), wanted);
    }

    private BroadcastCache.Key cacheKey(Rel.Join join, List<Column> layout) {
        Attempt attempt = task.attempt();
        return new BroadcastCache.Key(attempt.run().runId(), attempt.stage().id(), join.right(), join.keys(), layout);
    }

    /** Also false where skipping the operator would be noticed: a numbering counts, and held rows await each reader. */
    private boolean isSameInEveryTask(Rel rel) {
        boolean itself = switch (rel) {
            case Rel.Receive r ->
                task.attempt().plan().edges().get(r.edge()).routing() instanceof Edge.Routing.Broadcast;
            case Rel.Read r -> {
                Stage.Step step = task.steps().named(r.step());
                yield task.steps().isInlined(step) && isSameInEveryTask(step.body());
            }
            case Rel.Filter r -> isSameInEveryTask(r.predicate());
            case Rel.Project r -> r.assignments().stream().allMatch(each -> isSameInEveryTask(each.value()));
            case Rel.Join r -> isSameInEveryTask(r.condition());
            case Rel.Aggregate _, Rel.Dedup _, Rel.Window _, Rel.Union _, Rel.Limit _ -> true;
            case Rel.Scan _, Rel.Values _, Rel.Unnest _, Rel.Numbering _, Rel.Opaque _ -> false;
            case Rel.AssignRange _, Rel.Sample _, Rel.Sieve _, Rel.SieveBits _ -> false;
        };
        return itself && rel.inputs().stream().allMatch(this::isSameInEveryTask);
    }

    private static boolean isSameInEveryTask(Expr expr) {
        return !(expr instanceof Expr.TaskIndex)
                && !expr.makesChoice()
                && expr.operands().stream().allMatch(Joins::isSameInEveryTask);
    }

    /** Reads the right side into a table, if it fits. */
    private final class Build implements Supplier<Optional<JoinTable>> {
        private final MemoryBudget.Share share = task.budget().share();
        private final List<JoinKey> keys;
        private final List<Column> layout;
        private final BatchStream unread;
        private final BatchBuffer buffer = new BatchBuffer();

        Build(List<JoinKey> keys, List<Column> layout, BatchStream rows) {
            this.keys = keys;
            this.layout = layout;
            this.unread = rows;
        }

        @Override
        public Optional<JoinTable> get() {
            for (Batch batch = unread.next(); batch != null; batch = unread.next()) {
                buffer.add(batch);
                if (!share.demand(buffer.bytes() + JoinTable.BYTES_PER_ROW * buffer.rows())) {
                    return Optional.empty();
                }
            }
            Batch rows = buffer.rows() == 0 ? Batches.empty(Streams.types(layout)) : buffer.take();
            return Optional.of(JoinTable.of(rows, layout, keys));
        }

        /** Once no table was made. */
        BatchStream allRows() {
            return Streams.followedBy(Streams.atEnd(Batches.stream(buffer.takeParts()), share::release), unread);
        }
    }
}
