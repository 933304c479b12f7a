package reckon.columns;

import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import reckon.columns.Vector.Longs;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/** The values that a filter can compute itself: columns, literals, and casts that cannot fail and keep the order. */
final class Operands {
    private static final long MICROS_PER_DAY = 86_400_000_000L;

    interface Operand {
        Vector apply(Batch batch);
    }

    private Operands() {}

    static Optional<Operand> compile(Expr value, List<Column> layout) {
        return switch (value) {
            case Expr.Ref ref -> {
                int position = Batches.positions(List.of(ref.column()), layout)[0];
                yield Optional.of(batch -> batch.vector(position));
            }
            case Expr.Literal literal ->
                Literals.parse(literal).map(row -> batch -> Vectors.repeat(row, 0, batch.rows()));
            case Expr.Cast(Expr.Literal(Type from, String text), Type to, boolean _)
            when text == null || from.equals(Type.VARCHAR) -> compile(new Expr.Literal(to, text), layout);
            case Expr.Cast cast -> compile(cast.input(), layout).flatMap(input -> cast(input, cast));
            default -> Optional.empty();
        };
    }

    private static Optional<Operand> cast(Operand input, Expr.Cast cast) {
        Type from = cast.input().type();
        Type to = cast.to();
        if (from.equals(to) || widensInteger(from, to) || (from.kind() == Kind.FLOAT && to.kind() == Kind.DOUBLE)) {
            return Optional.of(input);
        }
        if (from.kind() == Kind.TIMESTAMP && to.kind() == Kind.DATE) {
            return converting(input, Operands::toDates);
        }
        if (Literals.integerBits(from) > 0 && from.kind() != Kind.UBIGINT && to.kind() == Kind.DOUBLE) {
            return converting(input, Operands::toDoubles);
        }
        if (widensToDecimal(from, to)) {
            long factor = Math.powExact(10L, to.scale() - from.scale());
            return converting(input, (values, rows) -> scale(values, rows, factor));
        }
        return Optional.empty();
    }

    private static boolean widensInteger(Type from, Type to) {
        return Literals.integerBits(from) > 0
                && Literals.integerBits(from) < Literals.integerBits(to)
                && (Literals.isUnsigned(from) || !Literals.isUnsigned(to));
    }

    private static boolean widensToDecimal(Type from, Type to) {
        int wholeDigits = switch (from.kind()) {
            case TINYINT, UTINYINT -> 3;
            case SMALLINT, USMALLINT -> 5;
            case INTEGER, UINTEGER -> 10;
            case DECIMAL -> from.width() - from.scale();
            default -> Integer.MAX_VALUE;
        };
        return to.kind() == Kind.DECIMAL
                && !Vectors.isWide(to)
                && to.scale() >= from.scale()
                && to.width() - to.scale() >= wholeDigits;
    }

    /** @param convert works in place on a copy, and leaves zero as zero for the NULLs */
    private static Optional<Operand> converting(Operand input, ObjIntConsumer<long[]> convert) {
        return Optional.of(batch -> {
            Longs values = (Longs) input.apply(batch);
            long[] copy = Scratch.of(batch).longs(batch.rows());
            System.arraycopy(values.values(), 0, copy, 0, batch.rows());
            convert.accept(copy, batch.rows());
            return new Longs(copy, values.nulls());
        });
    }

    private static void toDates(long[] values, int rows) {
        for (int i = 0; i < rows; i++) {
            long micros = values[i];
            boolean infinite = Math.abs(micros) == Long.MAX_VALUE;
            values[i] =
                    infinite ? (long) Long.signum(micros) * Integer.MAX_VALUE : Math.floorDiv(micros, MICROS_PER_DAY);
        }
    }

    private static void toDoubles(long[] values, int rows) {
        for (int i = 0; i < rows; i++) {
            values[i] = Double.doubleToRawLongBits((double) values[i]);
        }
    }

    private static void scale(long[] values, int rows, long factor) {
        for (int i = 0; i < rows; i++) {
            values[i] *= factor;
        }
    }
}
