package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static reckon.sql.builtin.NumberOverload.Width.DOUBLE;
import static reckon.sql.builtin.NumberOverload.Width.FLOAT;
import static reckon.sql.builtin.NumberOverload.Width.INTEGER;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Locale;
import reckon.plan.Lists;
import reckon.sql.NativeCalls;
import reckon.sql.exact.Rounding;

/**
 * Replaces the functions of FLOAT and DOUBLE that DuckDB 2.0 changed with those of 1.5, in every database. A macro would
 * compute its argument several times, which is wrong for {@code random()} and doubles at each nested call.
 *
 * <p>2.0 answers a bad argument with NaN, which is greater than any cap, where 1.5 raises. And it rounds the DOUBLE nearest
 * to 85.975 down, by its binary value, so all that round follow {@link Rounding}.
 */
public final class ReleasedNumbers {
    /** It gives its argument, as a true DOUBLE: one for which nothing exact is promised. */
    public static final String INEXACT = "inexact";

    private static final List<NumberOverload> OVERLOADS = List.of(
            new NumberOverload(INEXACT, List.of(DOUBLE), (x, _) -> x),
            rounding("round", Rounding.ROUND, DOUBLE),
            rounding("round", Rounding.ROUND, DOUBLE, INTEGER),
            rounding("round", Rounding.ROUND, FLOAT, INTEGER),
            rounding("round_even", Rounding.ROUND_EVEN, DOUBLE, INTEGER),
            rounding("round_even", Rounding.ROUND_EVEN, FLOAT, INTEGER),
            rounding("roundbankers", Rounding.ROUND_EVEN, DOUBLE, INTEGER),
            rounding("roundbankers", Rounding.ROUND_EVEN, FLOAT, INTEGER),
            rounding("trunc", Rounding.TRUNC, DOUBLE),
            rounding("trunc", Rounding.TRUNC, DOUBLE, INTEGER),
            rounding("ceil", Rounding.CEIL, DOUBLE),
            rounding("ceiling", Rounding.CEIL, DOUBLE),
            rounding("floor", Rounding.FLOOR, DOUBLE),
            new NumberOverload("binary floor", List.of(DOUBLE), (x, _) -> Math.floor(x)),
            new NumberOverload("binary floor", List.of(FLOAT), (x, _) -> Math.floor(x)),
            new NumberOverload(
                    "sqrt",
                    List.of(DOUBLE),
                    (x, _) -> Math.sqrt(unless(x < 0, "cannot take square root of a negative number", x))),
            new NumberOverload(VarianceGuard.CHECK, List.of(DOUBLE), (x, _) -> finite(x)),
            new NumberOverload(
                    VarianceGuard.CHECK_VALUE, List.of(DOUBLE), (x, _) -> finite(Math.abs(x) < 1e140 ? x : Double.NaN)),
            new NumberOverload("ln", List.of(DOUBLE), (x, _) -> Libm.LOG.of(positive(x))),
            new NumberOverload("log", List.of(DOUBLE), (x, _) -> Libm.LOG10.of(positive(x))),
            new NumberOverload("log", List.of(DOUBLE, DOUBLE), ReleasedNumbers::logarithm),
            new NumberOverload("log10", List.of(DOUBLE), (x, _) -> Libm.LOG10.of(positive(x))),
            new NumberOverload("log2", List.of(DOUBLE), (x, _) -> Libm.LOG2.of(positive(x))),
            new NumberOverload("sin", List.of(DOUBLE), (x, _) -> Libm.SIN.of(angle(x))),
            new NumberOverload("cos", List.of(DOUBLE), (x, _) -> Libm.COS.of(angle(x))),
            new NumberOverload("tan", List.of(DOUBLE), (x, _) -> Libm.TAN.of(angle(x))),
            new NumberOverload(
                    "cot",
                    List.of(DOUBLE),
                    (x, _) -> 1 / Libm.TAN.of(unless(x == 0, "cannot take cotangent of zero", angle(x)))),
            new NumberOverload(
                    "asin",
                    List.of(DOUBLE),
                    (x, _) -> Libm.ASIN.of(unless(Math.abs(x) > 1, "ASIN is undefined outside [-1,1]", x))),
            new NumberOverload(
                    "acos",
                    List.of(DOUBLE),
                    (x, _) -> Libm.ACOS.of(unless(Math.abs(x) > 1, "ACOS is undefined outside [-1,1]", x))),
            new NumberOverload(
                    "atanh",
                    List.of(DOUBLE),
                    (x, _) -> Libm.ATANH.of(unless(Math.abs(x) > 1, "ATANH is undefined outside [-1,1]", x))),
            new NumberOverload(
                    "gamma", List.of(DOUBLE), (x, _) -> Libm.TGAMMA.of(unless(x == 0, "cannot take gamma of zero", x))),
            new NumberOverload(
                    "lgamma",
                    List.of(DOUBLE),
                    (x, _) -> Libm.LGAMMA.of(unless(x == 0, "cannot take log gamma of zero", x))));

    private static final long CALLBACK =
            NativeCalls.callback(MethodHandles.lookup(), FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG));

    /** The C library's functions, which DuckDB calls too. Java's differ in the last bit. */
    private enum Libm {
        LOG,
        LOG10,
        LOG2,
        SIN,
        COS,
        TAN,
        ASIN,
        ACOS,
        ATANH,
        TGAMMA,
        LGAMMA;

        private static final MethodHandle CALL = Linker.nativeLinker()
                .downcallHandle(FunctionDescriptor.of(JAVA_DOUBLE, JAVA_DOUBLE), Linker.Option.critical(false));

        @SuppressWarnings("ImmutableEnumChecker") // An address of length zero.
        private final MemorySegment function =
                Linker.nativeLinker().defaultLookup().findOrThrow(name().toLowerCase(Locale.ROOT));

        double of(double argument) {
            try {
                return (double) CALL.invokeExact(function, argument);
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private ReleasedNumbers() {}

    /** @param connection of DuckDB's C API */
    public static void register(long connection) {
        for (int index = 0; index < OVERLOADS.size(); index++) {
            NumberOverload overload = OVERLOADS.get(index);
            List<Integer> types = Lists.map(overload.parameters(), width -> width.code);
            ScalarApi.replace(connection, overload.name(), types, types.getFirst(), index + 1L, CALLBACK);
        }
    }

    @SuppressWarnings("unused") // DuckDB calls it.
    private static void execute(long call, long chunk, long output) {
        ScalarApi.reportingFailure(call, tag -> OVERLOADS.get(tag - 1).compute(chunk, output));
    }

    private static NumberOverload rounding(String name, Rounding rounding, NumberOverload.Width... parameters) {
        return new NumberOverload(
                name, List.of(parameters), (x, digits) -> rounding.of(x, parameters.length == 1 ? 0 : (int) digits));
    }

    private static double logarithm(double base, double value) {
        double divisor = Libm.LOG10.of(unless(base == 1, "cannot take logarithm to the base 1", positive(base)));
        return Libm.LOG10.of(positive(value)) / divisor;
    }

    private static double positive(double value) {
        return unless(
                value <= 0,
                value == 0 ? "cannot take logarithm of zero" : "cannot take logarithm of a negative number",
                value);
    }

    private static double finite(double variance) {
        return unless(
                !Double.isFinite(variance),
                "a variance is out of range; leave out NaN and infinities, as with FILTER (isfinite(x))",
                variance);
    }

    private static double angle(double value) {
        return unless(Double.isInfinite(value), "an infinite angle is out of range for a numeric function", value);
    }

    private static double unless(boolean isBad, String message, double value) {
        if (isBad) {
            throw new ArithmeticException(message);
        }
        return value;
    }
}
