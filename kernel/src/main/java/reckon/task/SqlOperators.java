package reckon.task;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.operators.Aggregation;
import reckon.operators.Window;
import reckon.plan.Column;
import reckon.plan.ReckonException;
import reckon.plan.Rel;

/** The operators that DuckDB runs, gathered into as few queries as they can be. */
final class SqlOperators {
    private final Task task;
    private final Operators operators;

    SqlOperators(Task task, Operators operators) {
        this.task = task;
        this.operators = operators;
    }

    /** Whether the operator is the root of a query. Filters and projections stay on the side of their input. */
    static boolean runs(Rel rel) {
        return switch (rel) {
            case Rel.Values _, Rel.Limit _ -> true;
            case Rel.Unnest r -> !Series.suits(r);
            case Rel.Aggregate r -> !KeyedQuery.suits(r) && !Aggregation.supports(r);
            case Rel.Filter r -> runs(r.input());
            case Rel.Project r -> runs(r.input());
            case Rel.Join _ -> false;
            case Rel.Window r -> !KeyedQuery.suits(r) && !Window.supports(r);
            case Rel.Scan _, Rel.Receive _, Rel.Read _, Rel.Union _, Rel.Dedup _, Rel.Numbering _ -> false;
            case Rel.Lookup _, Rel.AssignRange _, Rel.Sample _, Rel.Sieve _, Rel.SieveBits _, Rel.Opaque _ -> false;
        };
    }

    /** Below a query, a projection that computes is part of it too: its values need not come out and go in again. */
    private static boolean belongsToQuery(Rel rel) {
        // A query takes all columns of its inputs, and those of an unnest include the list, once for each element.
        return runs(rel)
                || rel instanceof Rel.Unnest
                || (rel instanceof Rel.Project project
                        && project.assignments().stream().anyMatch(Projections::needsDatabase));
    }

    /** Most tasks of a check that passes have no rows, and opening a database for them would delay the run's end. */
    BatchStream run(Rel root, List<Column> wanted) {
        Rel input = root;
        while (belongsToQuery(input) && makesNothingOfNothing(input)) {
            input = input.inputs().getFirst();
        }
        if (belongsToQuery(input)) {
            return run(root, wanted, operators::open);
        }
        BatchStream rows = operators.open(input);
        Batch first = rows.next();
        return first == null
                ? Batches.stream(List.of())
                : run(root, wanted, _ -> Streams.followedBy(Batches.stream(List.of(first)), rows));
    }

    private static boolean makesNothingOfNothing(Rel rel) {
        return rel instanceof Rel.Filter
                || rel instanceof Rel.Project
                || (rel instanceof Rel.Limit limit && limit.count() > 0)
                || (rel instanceof Rel.Aggregate aggregate && !aggregate.keys().isEmpty());
    }

    private BatchStream run(Rel root, List<Column> wanted, Function<Rel, BatchStream> inputs) {
        Fragment fragment = new Fragment(task.attempt().task());
        return fragment.run(
                task.slot().database(),
                root,
                wanted,
                rel -> belongsToQuery(rel)
                        ? Optional.empty()
                        : Optional.of(fragment.add(rel.columns(), inputs.apply(rel))));
    }

    /** Runs one operator on streams that have the columns of its inputs. */
    BatchStream runAlone(Rel rel, List<BatchStream> inputs, List<Column> wanted) {
        return runOver(overPlaceholders(rel), inputs, wanted, 0);
    }

    /**
     * @param inputs one for each {@link Rel.Values} of the tree, from left to right
     * @param expectedRows of each input, or 0 to tell DuckDB nothing
     */
    BatchStream runOver(Rel root, List<BatchStream> inputs, List<Column> wanted, long expectedRows) {
        Fragment fragment = new Fragment(task.attempt().task());
        Iterator<BatchStream> next = inputs.iterator();
        return fragment.run(
                task.slot().database(),
                root,
                wanted,
                rel -> rel instanceof Rel.Values
                        ? Optional.of(fragment.add(rel.columns(), next.next(), expectedRows))
                        : Optional.empty());
    }

    /**
     * A user's query may read a table twice, and its result may depend on the order of the rows, so each table is held
     * sorted. The result is held too, so that two databases never need their memory at once.
     */
    BatchStream opaque(Rel.Opaque opaque, List<Column> wanted) {
        Fragment fragment = new Fragment(task.attempt().task());
        List<HeldRows> tables = new ArrayList<>();
        List<String> selects = new ArrayList<>();
        for (Rel table : opaque.tables()) {
            Rel sorted = new Rel.Limit(table, List.of(), table.columns(), Long.MAX_VALUE, 0);
            HeldRows rows = task.hold().addAll(operators.open(sorted));
            tables.add(rows);
            selects.add(fragment.addRepeatable(table.columns(), rows::read));
        }
        try {
            BatchStream result = fragment.runOpaque(
                    task.slot(), overPlaceholders(opaque), wanted, inTurn(selects), FrameTrees.mayBeIn(opaque));
            return task.hold().addAll(result).take();
        } catch (ReckonException e) {
            throw Failures.ifShortage(
                    e,
                    "a statement that runs whole on one worker, since " + opaque.reason() + ", does not fit",
                    "move its windows and large steps into views");
        } finally {
            task.slot().closeOpaqueDatabase();
            tables.forEach(HeldRows::close);
        }
    }

    private static Rel overPlaceholders(Rel rel) {
        return rel.mapInputs(input -> new Rel.Values(input.columns(), List.of()));
    }

    private static Function<Rel, Optional<String>> inTurn(List<String> selects) {
        Iterator<String> next = selects.iterator();
        return rel -> rel instanceof Rel.Values ? Optional.of(next.next()) : Optional.empty();
    }
}
