package reckon.sample;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.columns.Pages;
import reckon.duck.Database;
import reckon.duck.Input;
import reckon.duck.Query;
import reckon.input.Scratch;
import reckon.input.format.Sample;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/** Takes the samples of one pipeline's sources, and lends them DuckDB for what Java cannot compute. Thread-safe. */
public final class SampleTables implements AutoCloseable {
    /** Opening one takes longer than sampling a small pipeline. */
    private static final Queue<Database> IDLE = new ArrayBlockingQueue<>(8);

    private final Function<Source, List<Sample>> sample;
    private @Nullable Database database;
    private boolean hasFailed;

    /** @param sample gives a source's fields at each place that it was sampled at */
    public SampleTables(Function<Source, List<Sample>> sample) {
        this.sample = sample;
    }

    public SampleTable of(Source source) {
        return of(source, sample.apply(source));
    }

    /** Only conditions on text count, since a sample has other values in another time zone, or as NULL if they do not fit. */
    public boolean mayPass(Source source, Sample rows, Expr filter) {
        SampleTable table = of(source, List.of(rows));
        List<Expr> onText = Lists.filter(
                filter.conjuncts(),
                term -> term.reads().stream().allMatch(column -> column.type().equals(Type.VARCHAR))
                        && term.isSameInEveryTask()
                        && hasNoTime(term)
                        && table.passing(term).isPresent());
        return table.rows() > 0
                && table.passing(Expr.and(onText)).filter(BitSet::isEmpty).isEmpty();
    }

    private static boolean hasNoTime(Expr part) {
        return List.of(Type.VARCHAR, Type.BOOLEAN, Type.INTEGER, Type.BIGINT).contains(part.type())
                && part.operands().stream().allMatch(SampleTables::hasNoTime);
    }

    private SampleTable of(Source source, List<Sample> samples) {
        List<Type> types = Lists.map(source.fields(), Source.Field::type);
        return new SampleTable(
                source, Lists.map(samples, each -> rowsOf(each, types)), Lists.map(samples, Sample::bounds), this);
    }

    private Batch rowsOf(Sample taken, List<Type> types) {
        return switch (taken.form()) {
            case PAGE -> Deferred.make(Pages.decode(taken.rows()));
            case PARQUET -> {
                Path file = Scratch.write(Scratch.newPath(".parquet"), taken.rows());
                try {
                    String fields = Sql.commas(
                            IntStream.range(0, types.size()).boxed().toList(),
                            field -> "TRY_CAST(#" + (field + 1) + " AS "
                                    + types.get(field).sql() + ")");
                    yield query(
                                    "SELECT " + fields + " FROM read_parquet(" + Sql.literal(file.toString()) + ")",
                                    types,
                                    List.of())
                            .orElseGet(() -> Batches.empty(types));
                } finally {
                    Scratch.delete(file);
                }
            }
        };
    }

    /** Empty if it raises. The run may never meet that row, and if it does, it fails with its own message. */
    synchronized Optional<Batch> query(String sql, List<Type> types, List<Input> inputs) {
        if (database == null) {
            database = Objects.requireNonNullElseGet(
                    IDLE.poll(), () -> Database.open(Databases.Settings.reading(List.of(Scratch.FOLDER))));
        }
        try (Query query = database.prepare(sql, types, inputs)) {
            return Optional.of(Batches.collect(query, types));
        } catch (ReckonException e) {
            LoggerFactory.getLogger(SampleTables.class).debug("The sample cannot answer {}", sql, e);
            hasFailed = true;
            return Optional.empty();
        }
    }

    /** DuckDB refuses all queries once one has met an internal error. */
    @Override
    public synchronized void close() {
        boolean isSound = !hasFailed
                || query("SELECT 1", List.of(Type.INTEGER), List.of()).isPresent();
        if (database != null && !(isSound && IDLE.offer(database))) {
            database.close();
        }
        database = null;
    }
}
