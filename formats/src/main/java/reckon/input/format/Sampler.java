package reckon.input.format;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.input.Database;
import reckon.input.Parallel;
import reckon.input.Scratch;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/**
 * Takes one sample in bounded memory. A sample serves only estimates, so rows that DuckDB cannot read in that memory, or
 * at all, give an empty one. Whether they are wrong is for the scan to say.
 */
public final class Sampler {
    private static final Logger LOG = LoggerFactory.getLogger(Sampler.class);
    private static final long MEMORY_BYTES = 256 << 20;
    private static final int AT_ONCE = 16;

    /** DuckDB's limit leaves out the footer, which it holds at five times its size. */
    public static final int FOOTER_BYTES_A_TURN = 1 << 20;

    /** For the whole process. */
    private static final Semaphore TURNS = new Semaphore(AT_ONCE, true);

    private final SampleRequest request;
    private final Database database;
    private final SortedMap<String, List<Long>> bounds = new TreeMap<>();
    private final Path target = Scratch.newPath(".parquet");
    private final Path spare = Scratch.newPath(".csv");

    /** @param database opened with {@link #settings} */
    public Sampler(SampleRequest request, Database database) {
        this.request = request;
        this.database = database;
    }

    public static Databases.Settings settings(List<Path> folders) {
        return new Databases.Settings(1, MEMORY_BYTES, null, "UTC", folders, "");
    }

    /** @param footerBytes what opening the file reads into memory that DuckDB does not count */
    public Sample take(int footerBytes, Supplier<Pieces> pieces) {
        int turns = Math.max(1, Math.ceilDiv(footerBytes, FOOTER_BYTES_A_TURN));
        try {
            if (turns > AT_ONCE || !writeRows(turns, pieces)) {
                inTurn(AT_ONCE, () -> database.rows(copy("SELECT " + select(Sampler::nothing) + " LIMIT 0")));
            }
            return new Sample(Sample.Form.PARQUET, Files.readAllBytes(target), bounds);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Scratch.delete(target);
            Scratch.delete(spare);
        }
    }

    /** The second try is alone, so that the sample does not depend on what else took memory at the time. */
    private boolean writeRows(int turns, Supplier<Pieces> pieces) {
        String query = inTurn(turns, () -> query(pieces.get()));
        return inTurn(turns, () -> tryCopy(query)) || inTurn(AT_ONCE, () -> tryCopy(query));
    }

    private static <T> T inTurn(int turns, Supplier<T> work) {
        try {
            TURNS.acquire(turns);
        } catch (InterruptedException e) {
            throw Parallel.interrupted(e);
        }
        try {
            return work.get();
        } finally {
            TURNS.release(turns);
        }
    }

    private boolean tryCopy(String query) {
        try {
            var _ = database.rows(copy(query));
            return true;
        } catch (ReckonException e) {
            LOG.debug("No sample of {}", request.pin().file().path(), e);
            return false;
        }
    }

    private String copy(String query) {
        return "COPY (" + query + ") TO " + Sql.literal(target.toString())
                + " (FORMAT parquet, COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0)";
    }

    /** For {@link Pieces#firstRows}: JSON lines with the keys c0, c1 and so on, as a table. */
    public static String tableOfJson(byte[] lines, List<Type> types, Path spare) {
        List<Integer> positions = IntStream.range(0, types.size()).boxed().toList();
        return "read_json(" + Sql.literal(Sql.glob(Scratch.write(spare, lines).toString()))
                + ", format = 'newline_delimited', records = true, hive_partitioning = false, ignore_errors = true, columns = {"
                + Sql.commas(
                        positions,
                        position -> "c" + position + ": "
                                + Sql.literal(types.get(position).sql())) + "})";
    }

    public static int mostRows(SampleRequest request) {
        return Math.clamp(
                request.bytes() / ((long) Long.BYTES * request.fields().size()), 1, request.rows());
    }

    public static SortedMap<String, List<Long>> boundsOf(SampleRequest request, Pieces pieces) {
        SortedMap<String, List<Long>> bounds = new TreeMap<>();
        for (Source.Field field : request.fields()) {
            pieces.boundsOf(request.pin().layout().positionOf(field.name()), field.type())
                    .ifPresent(range -> bounds.put(field.name(), List.of(range.getMin(), range.getMax())));
        }
        return bounds;
    }

    private String query(Pieces pieces) {
        long fixedBytes = (long) Long.BYTES * request.fields().size();
        int rows = mostRows(request);
        List<Integer> stored = request.fields().stream()
                .map(field -> request.pin().layout().positionOf(field.name()))
                .filter(position -> position >= 0)
                .toList();
        bounds.putAll(boundsOf(request, pieces));
        String first = "SELECT " + select(field -> valueOf(field)) + " FROM "
                + pieces.firstRows(request.piece(), rows, stored, spare) + " LIMIT " + rows;
        List<Source.Field> variable = request.fields().stream()
                .filter(field -> field.type().kind() == Type.Kind.VARCHAR
                        || field.type().kind() == Type.Kind.BLOB
                        || !field.type().children().isEmpty())
                .toList();
        if (variable.isEmpty()) {
            return first;
        }
        String sizes = Sql.commas(variable, field -> "strlen(CAST(" + Sql.identifier(field.name()) + " AS VARCHAR))");
        return "FROM (%s) QUALIFY sum(list_sum([%d, %s])) OVER (ROWS UNBOUNDED PRECEDING) <= %d"
                .formatted(first, fixedBytes, sizes, request.bytes());
    }

    private String select(Function<Source.Field, String> value) {
        return Sql.commas(request.fields(), field -> value.apply(field) + " AS " + Sql.identifier(field.name()));
    }

    private String valueOf(Source.Field field) {
        Pin pin = request.pin();
        try {
            String constant = pin.constantOf(field.name(), field.type());
            return constant != null
                    ? constant
                    : "TRY_CAST(#" + (pin.positionOf(field.name(), field.type()) + 1) + " AS "
                            + field.type().sql() + ")";
        } catch (ReckonException refused) {
            // Only a scan of this column may fail the run, and there may be none.
            return nothing(field);
        }
    }

    private static String nothing(Source.Field field) {
        return "CAST(NULL AS " + field.type().sql() + ")";
    }
}
