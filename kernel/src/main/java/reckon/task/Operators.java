package reckon.task;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.RowFilter;
import reckon.operators.AssignRange;
import reckon.operators.Dedup;
import reckon.operators.Numbering;
import reckon.operators.RankBounds;
import reckon.operators.Sample;
import reckon.operators.SieveBits;
import reckon.operators.Window;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Fold;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.TopRanks;
import reckon.plan.revise.Made;

/** Turns a tree of operators into a stream, choosing for each between Java and {@link SqlOperators}. */
final class Operators {
    private final Task task;
    private final Attempt attempt;
    private final SqlOperators sql;
    private final Joins joins;
    private final Selections selections;
    private final IdentityHashMap<Rel, TopRanks> topRanks = new IdentityHashMap<>();

    Operators(Task task) {
        this.task = task;
        this.attempt = task.attempt();
        this.sql = new SqlOperators(task, this);
        this.selections = new Selections(task, this);
        this.joins = new Joins(task, this, sql);
    }

    /**
     * Some of the operator's columns, in the order given. Nothing happens before the first batch is asked for, and a
     * cancelled attempt ends at the next.
     */
    BatchStream open(Rel rel, List<Column> wanted) {
        return task.whileWanted(Streams.lazy(() -> SqlOperators.runs(rel) ? sql.run(rel, wanted) : start(rel, wanted)));
    }

    BatchStream open(Rel rel) {
        return open(rel, rel.columns());
    }

    /** It may leave out the rows that fail a filter, and does if a scan can. Filters of other columns are ignored. */
    BatchStream openThinned(Rel rel, List<RowFilter> offered, List<Column> wanted) {
        List<RowFilter> filters = Lists.filter(
                offered,
                filter -> filter.columns().stream().allMatch(column -> Layouts.contains(rel.columns(), column)));
        if (filters.isEmpty()) {
            return open(rel, wanted);
        }
        if (selections.reachesScan(rel)) {
            return Streams.lazy(() -> selections.open(rel, filters, wanted));
        }
        return switch (rel) {
            case Rel.Join r
            when !SqlOperators.runs(r) && Joins.passesFilters(r) ->
                task.whileWanted(Streams.lazy(() -> watched(joins.open(r, filters, wanted))));
            case Rel.Project r
            when !SqlOperators.runs(r) && Projections.passesFilters(r) ->
                task.whileWanted(Streams.lazy(() -> project(r, Projections.below(r, filters), wanted)));
            default -> open(rel, wanted);
        };
    }

    private BatchStream start(Rel rel, List<Column> wanted) {
        return switch (rel) {
            case Rel.Scan _, Rel.Filter _, Rel.Sieve _ -> selections.open(rel, List.of(), wanted);
            case Rel.Receive r -> receive(r, wanted);
            case Rel.Read r -> read(r, wanted);
            case Rel.Project r -> project(r, List.of(), wanted);
            case Rel.Union r -> union(r, wanted);
            case Rel.Join r -> watched(joins.open(r, List.of(), wanted));
            case Rel.Dedup r -> dedup(r, List.of(), wanted);
            case Rel.Window r
            when KeyedQuery.suits(r) -> new KeyedQuery(task, sql, r, r.keys(), wanted).run(open(r.input()));
            case Rel.Aggregate r
            when KeyedQuery.suits(r) -> new KeyedQuery(task, sql, r, r.keys(), wanted).run(open(r.input()));
            case Rel.Window r -> window(r, wanted);
            case Rel.Numbering r -> Streams.pick(number(r), r.columns(), wanted);
            case Rel.Lookup r -> Streams.pick(new ClaimLookup(task, r).over(open(r.input())), r.columns(), wanted);
            case Rel.AssignRange r ->
                Streams.pick(Streams.map(open(r.input()), new AssignRange(r, cutsOf(r))::apply), r.columns(), wanted);
            case Rel.Sample r ->
                Streams.pick(
                        r.keys().isEmpty()
                                ? Samples.of(task, r, open(r.input()))
                                : Streams.map(open(r.input()), Sample.ofKeys(r)),
                        r.columns(),
                        wanted);
            case Rel.SieveBits r -> Streams.pick(summarise(r), r.columns(), wanted);
            case Rel.Opaque r -> sql.opaque(r, wanted);
            case Rel.Aggregate r -> new Aggregates(task, this, sql).open(r, wanted);
            case Rel.Unnest r -> watched(Series.open(this, sql, r, wanted));
            case Rel.Values _, Rel.Limit _ -> sql.run(rel, wanted);
        };
    }

    /** No edge counts these rows, so the leader would not learn that a stage of a few tasks is far too small for them. */
    private BatchStream watched(BatchStream made) {
        if (attempt.stage().tasks() > Made.FEW_TASKS) {
            return made;
        }
        long[] rows = {0};
        return Streams.map(made, batch -> {
            rows[0] += batch.rows();
            if (rows[0] >= Made.MULTIPLIED_ROWS) {
                attempt.ports().multiplied();
            }
            return batch;
        });
    }

    /** Says, before the window is opened, which of its rows are wanted. */
    void expect(TopRanks top) {
        topRanks.put(top.window(), top);
    }

    private BatchStream window(Rel.Window rel, List<Column> wanted) {
        TopRanks top = topRanks.get(rel);
        return new Blocking(task, sql, rel, rel.keys(), () -> new Window(rel), List.of(), wanted)
                .resumeOrRun(top == null ? open(rel.input()) : candidates(top));
    }

    private BatchStream candidates(TopRanks top) {
        RankBounds bounds = new RankBounds(top);
        MemoryBudget.Share share = task.budget().share();
        long mostBytes = task.budget().limitBytes() / KeyParts.COUNT;
        return Streams.atEnd(
                Streams.map(
                        open(top.window().input()),
                        batch -> bounds.sizeInBytes() <= mostBytes && share.resize(bounds.sizeInBytes())
                                ? bounds.thin(batch)
                                : batch),
                share::release);
    }

    BatchStream dedup(Rel.Dedup rel, List<RowFilter> filters, List<Column> wanted) {
        return new Blocking(task, sql, rel, rel.keys(), () -> new Dedup(rel), filters, wanted)
                .resumeOrRun(open(rel.input()));
    }

    /** Deriving them can take as long as a small task, so a worker does it once. */
    private BatchStream cutsOf(Rel.AssignRange rel) {
        Sharing sharing = task.sharing();
        List<Column> columns = rel.cuts().columns();
        return Batches.stream(List.of(sharing.findOrBuild(
                        sharing.key(Batch.class, rel.cuts(), List.of(), columns),
                        () -> Optional.of(Batches.collect(open(rel.cuts()), Streams.types(columns))),
                        Batches::sizeInBytes)
                .orElseThrow()));
    }

    private BatchStream receive(Rel.Receive receive, List<Column> wanted) {
        int[] positions = Batches.positions(wanted, receive.columns());
        // Pages that only pass through die young, which costs nothing.
        boolean isHeld = Fold.of(attempt.stage()).stream()
                .filter(fold -> fold.operator() instanceof Rel.Dedup || fold.operator() instanceof Rel.Window)
                .anyMatch(fold -> fold.feeds().stream().anyMatch(feed -> feed.edge() == receive.edge()));
        // What is built from a broadcast may serve later tasks.
        boolean isShared = attempt.plan().edges().get(receive.edge()).routing() instanceof Edge.Routing.Broadcast;
        return task.rowsOf(
                receive.edge(),
                isHeld && !isShared
                        ? attempt.ports().receive(receive.edge(), task.loan()::bytes)
                        : attempt.ports().receive(receive.edge()),
                positions);
    }

    private BatchStream read(Rel.Read read, List<Column> wanted) {
        return task.steps().isInlined(task.steps().named(read.step()))
                ? selections.open(read, List.of(), wanted)
                : task.steps().read(read.step(), Layouts.corresponding(wanted, read.columns(), read.origins()));
    }

    private BatchStream project(Rel.Project project, List<RowFilter> filters, List<Column> wanted) {
        List<Assignment> assignments = Projections.of(project, wanted);
        return Projections.apply(
                task, assignments, openThinned(project.input(), filters, Evaluator.reads(assignments)));
    }

    private BatchStream union(Rel.Union union, List<Column> wanted) {
        return Streams.concatenate(union.branches().stream()
                .<Supplier<BatchStream>>map(
                        branch -> () -> open(branch, Layouts.corresponding(wanted, union.columns(), branch.columns())))
                .toList());
    }

    private BatchStream number(Rel.Numbering rel) {
        Numbering numbering = new Numbering(rel, attempt.run().series());
        task.add(numbering);
        return Streams.map(open(rel.input()), numbering::apply);
    }

    private BatchStream summarise(Rel.SieveBits rel) {
        SieveBits bits = new SieveBits(rel, attempt.task(), attempt.stage().tasks());
        HeldRows rows = task.hold();
        Streams.forEach(open(rel.input()), batch -> {
            bits.add(batch);
            rows.add(batch);
        });
        return Batches.stream(List.of(bits.finish(task.whileWanted(rows.take()))));
    }
}
