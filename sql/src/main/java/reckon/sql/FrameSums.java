package reckon.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.Type;

/**
 * Adds the floating-point values of a window's frame as integers. DuckDB adds them in a tree over all rows of the task,
 * so its last bits follow the plan. These depend on the frame's values alone, if their magnitudes are from 2^-107 to
 * 2^88. Other values, NaN and the infinities are added as they are.
 *
 * @param value a DOUBLE
 * @param overFrame completes an aggregate call so that it sees the frame's rows
 */
record FrameSums(String value, UnaryOperator<String> overFrame) {
    private static final int LEAST = -107;
    private static final int BEYOND = 88;
    /** A value's last bit is this many powers of two below its first. */
    private static final int FRACTION_BITS = 52;

    private static final int DIGIT_BITS = 62;

    /** An integer that counts units of two to the {@code power}. */
    private record Part(String count, int power) {}

    String sum() {
        List<String> terms = new ArrayList<>();
        for (Part part : digits()) {
            // DuckDB rounds twice when it casts a negative HUGEINT.
            terms.add("coalesce(sign(%1$s) * CAST(abs(%1$s) AS DOUBLE) * %2$s, 0)"
                    .formatted(call("sum", part.count()), twoTo(part.power())));
        }
        terms.add(call("sum", "CASE WHEN " + isInRange() + " THEN 0 ELSE " + value + " END"));
        return "(" + String.join(" + ", terms) + ")";
    }

    String average() {
        return "(" + sum() + " / " + call("count", value) + ")";
    }

    /** Each value is cut into the same places, least first. */
    private List<Part> digits() {
        return IntStream.iterate(LEAST - FRACTION_BITS - 1, power -> power < BEYOND, power -> power + DIGIT_BITS)
                .mapToObj(power -> new Part(
                        "CASE WHEN %s THEN CAST(%s - %s * %s AS BIGINT) END"
                                .formatted(
                                        isInRange(),
                                        wholeUnits(power),
                                        wholeUnits(power + DIGIT_BITS),
                                        twoTo(DIGIT_BITS)),
                        power))
                .toList();
    }

    private String wholeUnits(int power) {
        return "trunc(" + value + " * " + twoTo(-power) + ")";
    }

    private String isInRange() {
        return "abs(%1$s) >= %2$s AND abs(%1$s) < %3$s".formatted(value, twoTo(LEAST), twoTo(BEYOND));
    }

    private String call(String function, String argument) {
        return overFrame.apply(function + "(" + argument + ")");
    }

    private static String twoTo(int power) {
        return ExprWriter.cast(Sql.literal(Double.toString(Math.scalb(1.0, power))), Type.DOUBLE);
    }
}
