package reckon.task;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.columns.Vector;
import reckon.duck.Query;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.sql.write.LongLists;

/**
 * Lets DuckDB compute expressions for a stream. Only the columns that they read go in and only their values come out,
 * in the same order, so the other columns never leave Java. DuckDB does not promise that order, so each row's number goes
 * with it and is checked.
 *
 * <p>The other columns wait while DuckDB reads ahead. When too many do, its input ends, and the query is executed again
 * for the rest. That is the exception, since DuckDB plans a prepared query anew for each execution.
 */
final class Evaluator implements BatchStream {
    static final Column NUMBER = new Column(Integer.MAX_VALUE - 1, "number", Type.BIGINT);

    private final Task task;
    private final List<Assignment> assignments;
    private final List<Column> arguments;
    private final int[] positions;
    private final BatchStream input;
    private final Queue<Batch> waiting = new ArrayDeque<>();
    private final BatchBuffer values = new BatchBuffer();
    private long waitingBytes;
    private long sent;
    private long received;
    private @Nullable Batch ahead;
    private @Nullable Query query;

    private Evaluator(Task task, List<Assignment> assignments, BatchStream input, List<Column> layout) {
        this.task = task;
        this.assignments = assignments;
        this.arguments = reads(assignments);
        this.positions = Batches.positions(arguments, layout);
        this.input = input;
    }

    /** The batches have the layout's columns, and then the assigned ones. The order of the rows can change. */
    static BatchStream open(Task task, List<Assignment> assignments, BatchStream input, List<Column> layout) {
        if (assignments.stream().map(Assignment::value).noneMatch(LongLists::needsJoin)) {
            return new Evaluator(task, assignments, input, layout);
        }
        // A join does not keep the order, so whole rows must go through it.
        Fragment fragment = new Fragment(task.attempt().task());
        Rel extended = Rel.Project.extend(new Rel.Values(layout, List.of()), assignments);
        return fragment.run(task.slot().database(), extended, extended.columns(), serving(fragment.add(layout, input)));
    }

    static List<Column> reads(List<Assignment> assignments) {
        return assignments.stream()
                .map(assignment -> List.copyOf(assignment.value().reads()))
                .reduce(List.of(), Layouts::union);
    }

    @Override
    public @Nullable Batch next() {
        while (waiting.isEmpty() || values.rows() < waiting.element().rows()) {
            Batch computed = query == null ? null : query.next();
            if (computed != null) {
                values.add(withoutNumbers(computed));
            } else if (!waiting.isEmpty() || values.rows() > 0) {
                throw new IllegalStateException("DuckDB did not compute one value for each row");
            } else if (!execute()) {
                return null;
            }
        }
        Batch batch = waiting.remove();
        waitingBytes -= Batches.sizeInBytes(batch);
        Batch all = values.take();
        if (all.rows() > batch.rows()) {
            values.add(Batches.slice(all, batch.rows(), all.rows() - batch.rows()));
        }
        return Batches.extend(batch, Batches.slice(all, 0, batch.rows()).vectors());
    }

    /** Starts an execution, unless the input has ended. */
    private boolean execute() {
        ahead = input.next();
        if (query == null) {
            query = ahead == null ? null : prepare();
        } else if (ahead == null) {
            query.close();
        } else {
            query.restart();
        }
        return ahead != null;
    }

    private @Nullable Batch nextArguments() {
        Batch batch = ahead != null || waitingBytes > task.budget().limitBytes() / 16 ? ahead : input.next();
        ahead = null;
        if (batch == null) {
            return null;
        }
        waiting.add(Deferred.make(batch));
        waitingBytes += Batches.sizeInBytes(batch);
        long[] numbers = new long[batch.rows()];
        for (int row = 0; row < numbers.length; row++) {
            numbers[row] = sent + row;
        }
        sent += numbers.length;
        return Batches.extend(Batches.pick(batch, positions), List.of(new Vector.Longs(numbers, null)));
    }

    private Batch withoutNumbers(Batch computed) {
        long[] numbers = ((Vector.Longs) computed.vectors().getLast()).values();
        for (int row = 0; row < computed.rows(); row++) {
            if (numbers[row] != received + row) {
                throw new IllegalStateException("DuckDB changed the order of the rows");
            }
        }
        received += computed.rows();
        return new Batch(computed.rows(), computed.vectors().subList(0, assignments.size()));
    }

    private Query prepare() {
        Fragment fragment = new Fragment(task.attempt().task());
        List<Column> numbered = Lists.join(arguments, List.of(NUMBER));
        String rows = fragment.addRepeatable(numbered, () -> this::nextArguments);
        Rel project = new Rel.Project(
                new Rel.Values(numbered, List.of()), Lists.join(assignments, List.of(Assignment.keep(NUMBER))));
        return fragment.prepare(task.slot().database(), project, project.columns(), serving(rows));
    }

    static Function<Rel, Optional<String>> serving(String rows) {
        return rel -> rel instanceof Rel.Values ? Optional.of(rows) : Optional.empty();
    }
}
