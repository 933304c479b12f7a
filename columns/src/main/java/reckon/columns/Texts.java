package reckon.columns;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Longs;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;

/** Joins texts, and writes integers as text. A batch whose result would be large throws {@link ArithmeticException}. */
final class Texts {
    private static final long MOST_BYTES = 4 << 20;
    private static final int MOST_LETTERS_OF_A_NUMBER = 20;

    private Texts() {}

    /** For batches that have the layout's columns. Empty when any part of the expression is beyond it. */
    static Optional<Function<Batch, Vector>> of(Expr value, List<Column> layout) {
        if (value instanceof Expr.Cast(Expr input, Type _, boolean _)
                && input.type().isExact()
                && Literals.integerBits(input.type()) > 0) {
            return Expressions.compile(input, layout)
                    .map(numbers -> batch -> written((Longs) numbers.apply(batch), batch.rows()));
        }
        if (!(value instanceof Expr.Call call)
                || !call.function().equals("||")
                || !Lists.map(call.arguments(), Expr::type).equals(List.of(Type.VARCHAR, Type.VARCHAR))) {
            return Optional.empty();
        }
        return Expressions.compile(call.arguments().getFirst(), layout)
                .flatMap(left -> Expressions.compile(call.arguments().getLast(), layout)
                        .map(right -> batch -> joined(left.apply(batch), right.apply(batch), batch.rows())));
    }

    private static Bytes written(Longs numbers, int rows) {
        int[] offsets = new int[rows + 1];
        for (int row = 0; row < rows; row++) {
            offsets[row + 1] = Math.addExact(offsets[row], numbers.isNull(row) ? 0 : letters(numbers.values()[row]));
        }
        byte[] data = new byte[offsets[rows] + Memory.SHORT_COPY_BYTES];
        for (int row = 0; row < rows; row++) {
            long value = numbers.values()[row];
            // Counted below zero, where there is room for the least long.
            long rest = value < 0 ? value : -value;
            for (int at = offsets[row + 1] - 1; at >= offsets[row]; at--) {
                long tens = rest / 10;
                data[at] = (byte) ('0' + tens * 10 - rest);
                rest = tens;
            }
            if (value < 0) {
                data[offsets[row]] = '-';
            }
        }
        return new Bytes(data, offsets, numbers.nulls());
    }

    private static int letters(long value) {
        long negative = value < 0 ? value : -value;
        int digits = 1;
        for (long limit = -10; digits < MOST_LETTERS_OF_A_NUMBER - 1 && negative <= limit; limit *= 10) {
            digits++;
        }
        return value < 0 ? digits + 1 : digits;
    }

    private static Bytes joined(Vector left, Vector right, int rows) {
        if (RowSizes.total(new Batch(rows, List.of(left, right))) > MOST_BYTES) {
            throw new ArithmeticException("long texts");
        }
        Bytes first = Vectors.plain(left, rows);
        Bytes second = Vectors.plain(right, rows);
        boolean[] nulls = left.nulls() == null && right.nulls() == null
                ? null
                : Vectors.nullsWhere(rows, row -> left.isNull(row) || right.isNull(row));
        int[] offsets = new int[rows + 1];
        byte[] data = new byte
                [first.offsets()[rows]
                        - first.offsets()[0]
                        + second.offsets()[rows]
                        - second.offsets()[0]
                        + Memory.SHORT_COPY_BYTES];
        for (int row = 0; row < rows; row++) {
            offsets[row + 1] = nulls != null && nulls[row]
                    ? offsets[row]
                    : append(second, row, data, append(first, row, data, offsets[row]));
        }
        return new Bytes(data, offsets, nulls);
    }

    private static int append(Bytes texts, int row, byte[] target, int at) {
        int from = texts.offsets()[row];
        int length = texts.offsets()[row + 1] - from;
        Memory.append(texts.data(), from, target, at, length);
        return at + length;
    }
}
