package reckon.columns;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import reckon.columns.Vector.Longs;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;

/**
 * Adds, subtracts, multiplies and divides DOUBLE, and makes it of decimals. A batch with a result that is not finite throws
 * {@link ArithmeticException}, so infinities, the bits of NaNs and errors stay DuckDB's.
 */
final class FloatArithmetic {
    private static final long EXACT_IN_A_DOUBLE = 1L << 53;
    private static final int MOST_SCALE = 18;
    private static final List<String> OPERATORS = List.of("+", "-", "*", "/");

    private FloatArithmetic() {}

    /** For batches that have the layout's columns. Empty when any part of the expression is beyond it. */
    static Optional<Function<Batch, Vector>> of(Expr value, List<Column> layout) {
        if (value instanceof Expr.Cast(Expr input, Type _, boolean _)
                && input.type().isExact()
                && input.type().scale() <= MOST_SCALE) {
            double power = (double) Math.powExact(10L, input.type().scale());
            return Expressions.compile(input, layout)
                    .map(values -> batch ->
                            ofExact(Arithmetic.narrow(values.apply(batch), batch.rows()), power, batch.rows()));
        }
        if (!(value instanceof Expr.Call call)
                || !OPERATORS.contains(call.function())
                || !Lists.map(call.arguments(), Expr::type).equals(List.of(Type.DOUBLE, Type.DOUBLE))) {
            return Optional.empty();
        }
        char operator = call.function().charAt(0);
        return Expressions.compile(call.arguments().getFirst(), layout)
                .flatMap(left -> Expressions.compile(call.arguments().getLast(), layout)
                        .map(right -> batch ->
                                apply(operator, (Longs) left.apply(batch), (Longs) right.apply(batch), batch.rows())));
    }

    /** Beyond 53 bits DuckDB takes the whole part and the fraction apart. */
    private static Longs ofExact(Longs numbers, double power, int rows) {
        long[] values = numbers.values();
        long[] bits = new long[rows];
        long signs = 0;
        for (int i = 0; i < rows; i++) {
            signs |= (EXACT_IN_A_DOUBLE - values[i]) | (EXACT_IN_A_DOUBLE + values[i]);
            bits[i] = Double.doubleToRawLongBits(values[i] / power);
        }
        if (signs < 0) {
            throw new ArithmeticException("beyond 53 bits");
        }
        return new Longs(bits, numbers.nulls());
    }

    private static Longs apply(char operator, Longs left, Longs right, int rows) {
        long[] first = left.values();
        long[] second = right.values();
        long[] bits = new long[rows];
        for (int i = 0; i < rows; i++) {
            double one = Double.longBitsToDouble(first[i]);
            double other = Double.longBitsToDouble(second[i]);
            bits[i] = Double.doubleToRawLongBits(
                    operator == '+'
                            ? one + other
                            : operator == '-' ? one - other : operator == '*' ? one * other : one / other);
        }
        boolean[] nulls = Arithmetic.clearNulls(left, right, bits, bits.length);
        long signs = 0;
        for (long result : bits) {
            signs |= Double.doubleToRawLongBits(Double.MAX_VALUE) - (result & Long.MAX_VALUE);
        }
        if (signs < 0) {
            throw new ArithmeticException("not finite");
        }
        return new Longs(bits, nulls);
    }
}
