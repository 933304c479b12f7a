package reckon.sql.database;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.sql.NativeCalls;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.builtin.CastApi;
import reckon.sql.builtin.UnfoldedQuotients;
import reckon.sql.builtin.WholeText;

/**
 * Replaces the casts of text to dates, times and intervals in a database that binds. DuckDB computes constant arguments
 * as it binds, so those casts are in no plan, and {@code CastWriter} never sees them. Here they obey {@link WholeText}.
 * Each value calls back into Java, which is too slow for a database that reads rows.
 *
 * @param ordinary a connection to an ordinary database, whose casts do the conversion
 * @param known by the SQL of the cast; DuckDB computes a constant again for each call around it
 * @param partial if not null, gets a complaint for each text that DuckDB would read in part, and a cast gives NULL
 *     instead of failing
 * @param zoned whether TIME and TIMESTAMP stand for the types with a zone
 */
public record StrictCasts(
        long ordinary, Map<String, Outcome> known, @Nullable List<String> partial, boolean zoned) {
    private static final List<String> TARGETS =
            List.of("DATE", "TIME", "TIME_NS", "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS", "INTERVAL");

    /** The ICU extension has registered casts to the last three when a database starts, and the first one stays. */
    public static final List<String> TYPES = Lists.join(TARGETS, List.of("TIMETZ", "TIMESTAMPTZ", "TIMESTAMPTZ_NS"));

    /** A {@code duckdb_string_t}, which starts with its length. */
    private static final long STRING_BYTES = 16;

    private static final ScopedValue<StrictCasts> CURRENT = ScopedValue.newInstance();
    private static final long CALLBACK = CastApi.callback(MethodHandles.lookup());

    /** What DuckDB's own cast makes of a text. */
    sealed interface Outcome {
        /** @param bytes as a vector holds them */
        record Value(MemorySegment bytes) implements Outcome {}

        record Failure(String message) implements Outcome {}
    }

    /**
     * Also registers {@link UnfoldedQuotients}.
     *
     * @param database has one thread, and is used only within {@link #during} */
    public static void register(Connection database) {
        CastApi.replace(
                CastApi.handleOf(database),
                Lists.map(TARGETS, target -> new CastApi.Cast("VARCHAR", target, CastApi.EXPLICIT)),
                CALLBACK);
        UnfoldedQuotients.register(CastApi.handleOf(database));
    }

    /** @param ordinary on a database without these casts, in the same time zone, and used only by this thread */
    public static <T> T during(Session ordinary, Supplier<T> work) {
        return ScopedValue.where(
                        CURRENT, new StrictCasts(CastApi.handleOf(ordinary.connection()), new HashMap<>(), null, false))
                .call(work::get);
    }

    /**
     * Refuses a query in which an ordinary database would read a part of some text as it binds.
     *
     * @return whether it bound, so that all of it was seen
     */
    public static boolean requireNoPartialConstant(Session strict, String query, boolean zoned) {
        List<String> partial = new ArrayList<>();
        boolean bound = true;
        try {
            ScopedValue.where(CURRENT, new StrictCasts(CURRENT.get().ordinary, CURRENT.get().known, partial, zoned))
                    .run(() -> strict.plan(query, 0));
        } catch (Refusal _) {
            // A cast that gave NULL instead of failing can cause this. The statement's own plan tells of real faults.
            bound = false;
        }
        if (!partial.isEmpty()) {
            throw new Refusal(partial.getFirst());
        }
        return bound;
    }

    @SuppressWarnings("unused") // DuckDB calls it.
    private static boolean execute(long call, long rows, long input, long output) {
        return CastApi.reportingFailure(call, () -> CURRENT.get().castRows(call, rows, input, output));
    }

    private boolean castRows(long call, long rows, long input, long output) {
        String type = TARGETS.get(CastApi.indexOf(call));
        long texts = CastApi.VECTOR_GET_DATA.call(input);
        long validity = CastApi.VECTOR_GET_VALIDITY.call(input);
        long values = CastApi.VECTOR_GET_DATA.call(output);
        String failure = "";
        for (long row = 0; row < rows; row++) {
            boolean isNull = (byte) CastApi.VALIDITY_ROW_IS_VALID.call(validity, row) == 0;
            switch (isNull ? new Outcome.Failure(failure) : cast(textAt(texts + row * STRING_BYTES), type)) {
                case Outcome.Value(MemorySegment bytes) ->
                    NativeCalls.MEMORY.asSlice(values + row * bytes.byteSize()).copyFrom(bytes);
                case Outcome.Failure(String message) -> {
                    failure = failure.isEmpty() ? message : failure;
                    CastApi.failRow(call, failure, row, output);
                }
            }
        }
        return failure.isEmpty() || partial != null;
    }

    private static String textAt(long string) {
        MemorySegment bytes = NativeCalls.MEMORY.asSlice(
                CastApi.STRING_T_DATA.call(string), NativeCalls.MEMORY.get(JAVA_INT, string));
        return new String(bytes.toArray(JAVA_BYTE), UTF_8);
    }

    private Outcome cast(String text, String target) {
        String type = zoned && target.matches("TIME|TIMESTAMP") ? target + "TZ" : target;
        WholeText form = WholeText.of(type).orElseThrow();
        int bytes = form == WholeText.DATE ? Integer.BYTES : form == WholeText.INTERVAL ? 2 * Long.BYTES : Long.BYTES;
        Outcome outcome =
                known.computeIfAbsent("SELECT CAST(" + Sql.literal(text) + " AS " + type + ")", sql -> ask(sql, bytes));
        if (outcome instanceof Outcome.Failure || form.matches(text)) {
            // The bits of a TIMETZ are no TIME.
            return form == WholeText.TIMETZ ? new Outcome.Value(MemorySegment.ofArray(new byte[bytes])) : outcome;
        }
        if (partial != null) {
            partial.add(form.complaint() + text);
        }
        return new Outcome.Failure(form.complaint() + text);
    }

    private Outcome ask(String sql, int bytes) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment result = arena.allocate(NativeCalls.RESULT);
            try {
                if ((int) CastApi.QUERY.call(ordinary, arena.allocateFrom(sql).address(), result.address()) != 0) {
                    String message = NativeCalls.MEMORY.getString(CastApi.RESULT_ERROR.call(result.address()));
                    return new Outcome.Failure(message.replaceAll("(?s)^Conversion Error: |\n+LINE \\d+:.*", ""));
                }
                long chunk = CastApi.FETCH_CHUNK.callWithResult(result);
                long data = CastApi.VECTOR_GET_DATA.call(CastApi.DATA_CHUNK_GET_VECTOR.call(chunk, 0));
                byte[] value = NativeCalls.MEMORY.asSlice(data, bytes).toArray(JAVA_BYTE);
                CastApi.DESTROY_DATA_CHUNK.destroy(chunk, arena);
                return new Outcome.Value(MemorySegment.ofArray(value));
            } finally {
                CastApi.DESTROY_RESULT.call(result.address());
            }
        }
    }
}
