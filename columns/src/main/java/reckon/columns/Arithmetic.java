package reckon.columns;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Wides;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Type;

/**
 * Adds, subtracts, multiplies, rounds and casts signed integers and decimals, divides integers by constants, and counts days. It
 * counts in 64 bits. A batch with a value beyond those, or beyond its type, throws {@link ArithmeticException}: only DuckDB
 * knows whether that is an error, and its words for it.
 */
final class Arithmetic {
    private static final int LONG_DIGITS = 18;

    /** Far from the two values that stand for infinity. */
    private static final int MOST_DAYS = 1 << 30;

    private interface Term {
        Longs of(Batch batch);
    }

    private interface Loop {
        void run(long[] left, long[] right, long[] result, int rows);
    }

    private interface ConstantLoop {
        void run(long[] values, long constant, long[] result, int rows);
    }

    private final List<Column> layout;

    private Arithmetic(List<Column> layout) {
        this.layout = layout;
    }

    /** For batches that have the layout's columns. Empty when any part of the expression is beyond it. */
    static Optional<Function<Batch, Vector>> of(Expr value, List<Column> layout) {
        if (value.type().equals(Type.DOUBLE)) {
            return FloatArithmetic.of(value, layout);
        }
        boolean wide = Vectors.isWide(value.type());
        return new Arithmetic(layout)
                .term(value)
                .map(term -> wide ? batch -> widen(term.of(batch), batch.rows()) : term::of);
    }

    private Optional<Term> term(Expr value) {
        Type type = value.type();
        if (type.kind() == Type.Kind.DATE) {
            return date(value).map(term -> batch -> {
                Longs days = term.of(batch);
                checkRange(days.values(), batch.rows(), MOST_DAYS);
                return days;
            });
        }
        if (!type.isExact()) {
            return Optional.empty();
        }
        Optional<Expr> restated = Restated.of(value);
        if (restated.isPresent()) {
            return term(restated.get());
        }
        if (value instanceof Expr.Ref
                || value instanceof Expr.Literal
                || Expressions.isChoice(value)
                || Calendar.has(value)) {
            return Expressions.compile(value, layout).map(values -> batch -> narrow(values.apply(batch), batch.rows()));
        }
        Optional<Term> unchecked = switch (value) {
            case Expr.Cast cast when cast.input().type().isExact() -> scaled(cast.input(), type.scale());
            case Expr.Call call when call.arguments().size() == 1 -> unary(call);
            case Expr.Call call when call.arguments().size() == 2 -> binary(call);
            default -> Optional.empty();
        };
        return unchecked.map(term -> checked(term, type));
    }

    private Optional<Term> date(Expr value) {
        if (!(value instanceof Expr.Call call) || Expressions.isChoice(value) || Calendar.has(value)) {
            return value instanceof Expr.Cast
                    ? Operands.compile(value, layout).map(operand -> batch -> (Longs) operand.apply(batch))
                    : Expressions.compile(value, layout).map(values -> batch -> (Longs) values.apply(batch));
        }
        return call.arguments().size() == 2 && call.function().matches("[-+]") ? binary(call) : Optional.empty();
    }

    private Optional<Term> unary(Expr.Call call) {
        Expr input = call.arguments().getFirst();
        boolean keepsType = call.type().equals(input.type());
        return switch (call.function()) {
            case "-" -> by(term(input), -1, Arithmetic::multiplyBy).filter(_ -> keepsType);
            case "abs" ->
                by(term(input), 0, (values, _, result, rows) -> abs(values, result, rows))
                        .filter(_ -> keepsType);
            case "round" -> rounded(call, 0);
            default -> Optional.empty();
        };
    }

    private Optional<Term> binary(Expr.Call call) {
        Expr left = call.arguments().getFirst();
        Expr right = call.arguments().getLast();
        int scale = call.type().scale();
        boolean losesDigits = scale < Math.max(left.type().scale(), right.type().scale());
        return switch (call.function()) {
            case "+" ->
                both(scaled(left, scale), scaled(right, scale), Arithmetic::add).filter(_ -> !losesDigits);
            case "-" ->
                both(scaled(left, scale), scaled(right, scale), Arithmetic::subtract)
                        .filter(_ -> !losesDigits);
            case "*" ->
                scale == left.type().scale() + right.type().scale()
                        ? both(term(left), term(right), Arithmetic::multiply)
                        : Optional.empty();
            case "%" -> divided(call, Arithmetic::remainder);
            case "//" -> divided(call, Arithmetic::divide);
            case "round" -> integer(right).filter(digits -> digits >= 0).flatMap(digits -> rounded(call, digits));
            default -> Optional.empty();
        };
    }

    private Optional<Term> rounded(Expr.Call call, long digits) {
        Expr input = call.arguments().getFirst();
        int scale = call.type().scale();
        return scale == Math.min(digits, input.type().scale()) ? scaled(input, scale) : Optional.empty();
    }

    /** Division by zero and by -1 have rules of their own. */
    private Optional<Term> divided(Expr.Call call, ConstantLoop loop) {
        Expr input = call.arguments().getFirst();
        return integer(call.arguments().getLast())
                .filter(divisor -> divisor > 0 && Literals.integerBits(input.type()) > 0)
                .filter(_ -> call.type().equals(input.type()))
                .flatMap(divisor -> by(term(input), divisor, loop));
    }

    /** The value of a constant. */
    private static Optional<Long> integer(Expr value) {
        return value.reads().isEmpty() && value.type().isExact() && Literals.integerBits(value.type()) > 0
                ? Operands.compile(value, List.of())
                        .map(operand -> (Longs) operand.apply(new Batch(1, List.of())))
                        .filter(row -> !row.isNull(0))
                        .map(row -> row.values()[0])
                : Optional.empty();
    }

    /** The value with so many digits after its point. Halves are rounded away from zero. */
    private Optional<Term> scaled(Expr value, int scale) {
        int needed = neededScale(value);
        if (needed < value.type().scale() && scale < value.type().scale()) {
            return rescaled(withoutZeros(value), scale - needed);
        }
        return rescaled(term(value), scale - value.type().scale());
    }

    /** A wide decimal can have more zeros after its point than 64 bits hold. With 19 digits before it, it cannot overflow. */
    private static int neededScale(Expr value) {
        Type type = value.type();
        boolean isRoomy = type.kind() == Type.Kind.DECIMAL && type.width() - type.scale() > LONG_DIGITS;
        return switch (value) {
            case Expr.Cast cast
            when isRoomy && cast.input().type().isExact() && cast.input().type().scale() <= type.scale() ->
                neededScale(cast.input());
            case Expr.Call(String function, List<Expr> factors, Type _, boolean _)
            when isRoomy
                    && function.equals("*")
                    && factors.stream()
                                    .mapToInt(factor -> factor.type().scale())
                                    .sum()
                            == type.scale() ->
                factors.stream().mapToInt(Arithmetic::neededScale).sum();
            default -> type.scale();
        };
    }

    /** The value at its {@link #neededScale}. */
    private Optional<Term> withoutZeros(Expr value) {
        if (neededScale(value) == value.type().scale()) {
            return term(value);
        }
        List<Expr> operands = value.operands();
        return operands.size() == 1
                ? withoutZeros(operands.getFirst())
                : both(withoutZeros(operands.getFirst()), withoutZeros(operands.getLast()), Arithmetic::multiply);
    }

    private static Optional<Term> rescaled(Optional<Term> term, int digits) {
        if (Math.abs(digits) > LONG_DIGITS) {
            return Optional.empty();
        }
        long power = Math.powExact(10L, Math.abs(digits));
        return digits == 0 ? term : by(term, power, digits > 0 ? Arithmetic::multiplyBy : Arithmetic::divideRounding);
    }

    /** @param loop leaves zero as zero, for the NULLs */
    private static Optional<Term> by(Optional<Term> input, long constant, ConstantLoop loop) {
        return input.map(term -> batch -> {
            Longs values = term.of(batch);
            long[] result = Scratch.of(batch).longs(batch.rows());
            loop.run(values.values(), constant, result, batch.rows());
            return new Longs(result, values.nulls());
        });
    }

    private static Optional<Term> both(Optional<Term> first, Optional<Term> second, Loop loop) {
        return first.flatMap(left -> second.map(right -> batch -> {
            Longs one = left.of(batch);
            Longs other = right.of(batch);
            long[] result = Scratch.of(batch).longs(batch.rows());
            loop.run(one.values(), other.values(), result, batch.rows());
            return new Longs(result, clearNulls(one, other, result, batch.rows()));
        }));
    }

    static boolean @Nullable [] clearNulls(Longs one, Longs other, long[] result, int rows) {
        if (one.nulls() == null && other.nulls() == null) {
            return null;
        }
        boolean[] nulls = new boolean[rows];
        for (int i = 0; i < rows; i++) {
            nulls[i] = one.isNull(i) || other.isNull(i);
            result[i] = nulls[i] ? 0 : result[i];
        }
        return nulls;
    }

    private static void add(long[] left, long[] right, long[] result, int rows) {
        for (int i = 0; i < rows; i++) {
            result[i] = Math.addExact(left[i], right[i]);
        }
    }

    private static void subtract(long[] left, long[] right, long[] result, int rows) {
        for (int i = 0; i < rows; i++) {
            result[i] = Math.subtractExact(left[i], right[i]);
        }
    }

    private static void multiply(long[] left, long[] right, long[] result, int rows) {
        for (int i = 0; i < rows; i++) {
            result[i] = Math.multiplyExact(left[i], right[i]);
        }
    }

    private static void multiplyBy(long[] values, long factor, long[] result, int rows) {
        for (int i = 0; i < rows; i++) {
            result[i] = Math.multiplyExact(values[i], factor);
        }
    }

    private static void divide(long[] values, long divisor, long[] result, int rows) {
        for (int i = 0; i < rows; i++) {
            result[i] = values[i] / divisor;
        }
    }

    private static void remainder(long[] values, long divisor, long[] result, int rows) {
        for (int i = 0; i < rows; i++) {
            result[i] = values[i] % divisor;
        }
    }

    private static void divideRounding(long[] values, long even, long[] result, int rows) {
        long half = even / 2;
        for (int i = 0; i < rows; i++) {
            long sign = values[i] >> 63;
            result[i] = Math.addExact(values[i], (half ^ sign) - sign) / even;
        }
    }

    private static void abs(long[] values, long[] result, int rows) {
        for (int i = 0; i < rows; i++) {
            result[i] = Math.absExact(values[i]);
        }
    }

    private static Term checked(Term term, Type type) {
        if (Vectors.isWide(type) || type.equals(Type.BIGINT)) {
            return term;
        }
        long most = type.kind() == Type.Kind.DECIMAL
                ? Math.powExact(10L, type.width()) - 1
                : (1L << (Literals.integerBits(type) - 1)) - 1;
        return batch -> {
            Longs values = term.of(batch);
            checkRange(values.values(), batch.rows(), most);
            return values;
        };
    }

    /** Either difference is negative for a value outside the range, even if the other overflows. */
    private static void checkRange(long[] values, int rows, long most) {
        long signs = 0;
        for (int i = 0; i < rows; i++) {
            signs |= (most - values[i]) | (most + values[i]);
        }
        if (signs < 0) {
            throw new ArithmeticException("beyond its type");
        }
    }

    static Longs narrow(Vector vector, int rows) {
        if (!(vector instanceof Wides wides)) {
            return (Longs) vector;
        }
        long differences = 0;
        for (int i = 0; i < rows; i++) {
            differences |= wides.high()[i] ^ (wides.low()[i] >> 63);
        }
        if (differences != 0) {
            throw new ArithmeticException("beyond 64 bits");
        }
        return new Longs(wides.low(), wides.nulls());
    }

    private static Wides widen(Longs vector, int rows) {
        long[] high = new long[rows];
        for (int i = 0; i < rows; i++) {
            high[i] = vector.values()[i] >> 63;
        }
        return new Wides(vector.values(), high, vector.nulls());
    }
}
