package reckon.task;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Vectors;
import reckon.duck.Database;
import reckon.duck.Input;
import reckon.duck.Query;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.Statistic;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.write.SqlWriter;

/** One SQL query for a connected part of a step's operators, and the streams that it reads. */
final class Fragment {
    private final int taskIndex;

    private final List<Input> inputs = new ArrayList<>();
    private final List<BatchStream> readOnce = new ArrayList<>();

    Fragment(int taskIndex) {
        this.taskIndex = taskIndex;
    }

    /** Adds rows that can be read once, and gives the SELECT that reads them. */
    String add(List<Column> columns, BatchStream rows) {
        return add(columns, rows, 0);
    }

    /** @param expectedRows as for an {@link Input} */
    String add(List<Column> columns, BatchStream rows, long expectedRows) {
        BatchStream padded = pad(columns, rows);
        readOnce.add(padded);
        return add(Input.once(names(columns), types(columns), padded).expecting(expectedRows));
    }

    /** Adds rows that can be read any number of times. */
    String addRepeatable(List<Column> columns, Supplier<BatchStream> rows) {
        return add(new Input(names(columns), types(columns), () -> pad(columns, rows.get())));
    }

    private String add(Input input) {
        inputs.add(input);
        return "SELECT * FROM " + Input.table(inputs.size() - 1);
    }

    /** @param served as for {@link SqlWriter}; it is called before this returns, and adds the inputs */
    Query prepare(Database database, Rel root, List<Column> wanted, Function<Rel, Optional<String>> served) {
        return database.prepare(select(root, wanted, served), Streams.types(wanted), inputs);
    }

    /** For a user's own query, whose inputs are all repeatable. */
    BatchStream runOpaque(
            Slot slot, Rel root, List<Column> wanted, Function<Rel, Optional<String>> served, boolean apart) {
        return slot.runOpaque(select(root, wanted, served), Streams.types(wanted), inputs, apart);
    }

    private String select(Rel root, List<Column> wanted, Function<Rel, Optional<String>> served) {
        Rel result = wanted.isEmpty() || wanted.equals(root.columns())
                ? root
                : new Rel.Project(root, wanted.stream().map(Assignment::keep).toList());
        return new SqlWriter(served, taskIndex, Statistic::exactly).select(result);
    }

    /**
     * DuckDB leaves an input unread when it knows the result, as for a join with an empty side. The rest is read here,
     * or a numbering below would not meet all of its rows.
     */
    BatchStream run(Database database, Rel root, List<Column> wanted, Function<Rel, Optional<String>> served) {
        Query query = prepare(database, root, wanted, served);
        BatchStream rows = Streams.atEnd(query, () -> {
            query.close();
            readOnce.forEach(Streams::drain);
        });
        return new BatchStream() {
            @Override
            public @Nullable Batch next() {
                return rows.next();
            }

            @Override
            public void close() {
                query.close();
            }
        };
    }

    /** SQL has no rows without columns, so those get one. */
    private static BatchStream pad(List<Column> columns, BatchStream rows) {
        return columns.isEmpty() ? Streams.map(rows, Fragment::withPadding) : rows;
    }

    private static Batch withPadding(Batch batch) {
        return Batches.extend(batch, List.of(Vectors.nulls(Type.BOOLEAN, batch.rows())));
    }

    private static List<String> names(List<Column> columns) {
        return columns.isEmpty()
                ? List.of("padding")
                : columns.stream().map(Sql::name).toList();
    }

    private static List<Type> types(List<Column> columns) {
        return columns.isEmpty() ? List.of(Type.BOOLEAN) : Streams.types(columns);
    }
}
