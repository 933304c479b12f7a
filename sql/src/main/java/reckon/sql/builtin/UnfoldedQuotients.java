package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static reckon.sql.builtin.NumberOverload.Width.DOUBLE;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandles;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import reckon.sql.NativeCalls;
import reckon.sql.Refusal;

/**
 * Keeps a quotient of constants in the plan, for a database that binds. DuckDB computes {@code 1 / 3} as it binds, and the
 * fraction would be lost, unless the division fails. So it fails as it starts.
 *
 * <p>Some arguments must be known to bind, as in {@code quantile_cont(x, 1 / 2)}. Then the query is bound again, and just
 * that computation goes through.
 */
public final class UnfoldedQuotients {
    private static final int MOST_NEEDED = 1_000;

    private static final List<NumberOverload> OVERLOADS = List.of(
            new NumberOverload("/", List.of(DOUBLE, DOUBLE), (a, b) -> a / b),
            new NumberOverload("//", List.of(DOUBLE, DOUBLE), UnfoldedQuotients::divide),
            new NumberOverload("divide", List.of(DOUBLE, DOUBLE), UnfoldedQuotients::divide));

    private static final ScopedValue<UnfoldedQuotients> CURRENT = ScopedValue.newInstance();

    private static final long CALLBACK =
            NativeCalls.callback(MethodHandles.lookup(), FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG));

    /** By their order within one binding, the computations that go through. */
    private final BitSet needed = new BitSet();

    private boolean keeps;
    private int started;
    private int lastFailed = -1;

    private static final class Start {
        static final long CALLBACK = NativeCalls.callback(MethodHandles.lookup(), FunctionDescriptor.ofVoid(JAVA_LONG));

        @SuppressWarnings("unused") // DuckDB calls it.
        private static void execute(long start) {
            if (CURRENT.isBound() && CURRENT.get().fails()) {
                try (Arena arena = Arena.ofConfined()) {
                    ScalarApi.SCALAR_FUNCTION_INIT_SET_ERROR.call(
                            start,
                            arena.allocateFrom("too many quotients must be constants; write them as decimals")
                                    .address());
                }
            }
        }
    }

    /** @param connection of DuckDB's C API, to a database with one thread */
    public static void register(long connection) {
        for (int index = 0; index < OVERLOADS.size(); index++) {
            ScalarApi.replaceStarted(
                    connection, OVERLOADS.get(index).name(), DOUBLE.code, index + 1L, Start.CALLBACK, CALLBACK);
        }
    }

    /** Binds as DuckDB does. */
    public <T> T computing(Supplier<T> binding) {
        return ScopedValue.where(CURRENT, this).call(binding::get);
    }

    public boolean hasComputed() {
        return started > 0;
    }

    /** @param binding one that works when {@link #computing}. It may be repeated. */
    public <T> T keeping(Supplier<T> binding) {
        keeps = true;
        while (true) {
            started = 0;
            lastFailed = -1;
            try {
                return computing(binding);
            } catch (Refusal refusal) {
                if (lastFailed < 0 || needed.cardinality() == MOST_NEEDED) {
                    throw refusal;
                }
                needed.set(lastFailed);
            }
        }
    }

    private boolean fails() {
        boolean fails = keeps && !needed.get(started);
        lastFailed = fails ? started : lastFailed;
        started++;
        return fails;
    }

    /** DuckDB's own gives NULL, which no argument that must be known can use. */
    private static double divide(double dividend, double divisor) {
        if (divisor == 0) {
            throw new ArithmeticException("a constant is divided by zero");
        }
        return dividend / divisor;
    }

    @SuppressWarnings("unused") // DuckDB calls it.
    private static void execute(long call, long chunk, long output) {
        ScalarApi.reportingFailure(call, tag -> OVERLOADS.get(tag - 1).compute(chunk, output));
    }
}
