package reckon.columns;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector.Longs;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Type;

/**
 * The year, quarter, month or day of a DATE or TIMESTAMP, and {@code date_trunc} to them. A batch with a day outside the
 * years 1 to 9999 throws {@link ArithmeticException}, so infinities and eras stay DuckDB's.
 */
final class Calendar {
    /** A part that SQL has no name for. */
    static final String DAY_NUMBER = "Days since 1970";

    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    /** A power of two. The days of most columns are few, and each is worked out once. */
    private static final int KNOWN_DAYS = 1 << 15;

    private Calendar() {}

    static boolean has(Expr value) {
        return value instanceof Expr.Call call
                && !call.arguments().isEmpty()
                && isDated(call.arguments().getLast().type())
                && ofDate(call) != null;
    }

    /** For a call that it {@link #has}, batches with the layout's columns, and one thread. */
    static Optional<Function<Batch, Vector>> of(Expr.Call call, List<Column> layout) {
        Expr input = call.arguments().getLast();
        long unit = input.type().kind() == Type.Kind.DATE ? 1 : MICROS_PER_DAY;
        return Optional.ofNullable(ofDate(call))
                .flatMap(ofDate -> Expressions.compile(input, layout).map(values -> {
                    Known known = new Known(ofDate);
                    return batch -> known.of((Longs) values.apply(batch), unit, batch.rows());
                }));
    }

    private static boolean isDated(Type type) {
        return type.kind() == Type.Kind.DATE || type.kind() == Type.Kind.TIMESTAMP;
    }

    private static @Nullable ToLongFunction<LocalDate> ofDate(Expr.Call call) {
        if (call.arguments().size() == 1) {
            return call.type().equals(Type.BIGINT) ? part(call.function()) : null;
        }
        if (call.arguments().size() != 2
                || !(call.arguments().getFirst() instanceof Expr.Literal(Type _, String text))
                || text == null) {
            return null;
        }
        String part = text.toLowerCase(Locale.ROOT);
        if (call.function().matches("date_?part") && call.type().equals(Type.BIGINT)) {
            return part(part);
        }
        UnaryOperator<LocalDate> start =
                call.function().matches("date_?trunc") && isDated(call.type()) ? start(part) : null;
        long unit = call.type().kind() == Type.Kind.DATE ? 1 : MICROS_PER_DAY;
        return start == null ? null : date -> start.apply(date).toEpochDay() * unit;
    }

    private static @Nullable ToLongFunction<LocalDate> part(String name) {
        return switch (name) {
            case "year" -> LocalDate::getYear;
            case "quarter" -> date -> date.get(IsoFields.QUARTER_OF_YEAR);
            case "month" -> LocalDate::getMonthValue;
            case "day" -> LocalDate::getDayOfMonth;
            case DAY_NUMBER -> LocalDate::toEpochDay;
            default -> null;
        };
    }

    private static @Nullable UnaryOperator<LocalDate> start(String name) {
        return switch (name) {
            case "year" -> date -> date.withDayOfYear(1);
            case "quarter" -> date -> date.with(IsoFields.DAY_OF_QUARTER, 1);
            case "month" -> date -> date.withDayOfMonth(1);
            case "week" -> date -> date.with(DayOfWeek.MONDAY);
            case "day" -> date -> date;
            default -> null;
        };
    }

    private static final class Known {
        private final ToLongFunction<LocalDate> ofDate;
        private long[] days = {};
        private long[] results = {};
        private long learned;

        Known(ToLongFunction<LocalDate> ofDate) {
            this.ofDate = ofDate;
        }

        Longs of(Longs input, long unit, int rows) {
            if (days.length == 0 || (learned > 2L * days.length && days.length < KNOWN_DAYS)) {
                days = new long[days.length == 0 ? KNOWN_DAYS / 8 : KNOWN_DAYS];
                results = new long[days.length];
                Arrays.fill(days, Long.MIN_VALUE);
            }
            long[] values = input.values();
            long[] found = new long[rows];
            for (int row = 0; row < rows; row++) {
                long day = unit == 1 ? values[row] : Math.floorDiv(values[row], MICROS_PER_DAY);
                int slot = (int) day & (days.length - 1);
                if (days[slot] != day) {
                    learn(day, slot);
                }
                found[row] = input.isNull(row) ? 0 : results[slot];
            }
            return new Longs(found, input.nulls());
        }

        private void learn(long day, int slot) {
            if (day < FIRST_DAY || day > LAST_DAY) {
                throw new ArithmeticException("beyond the usual years");
            }
            results[slot] = ofDate.applyAsLong(LocalDate.ofEpochDay(day));
            days[slot] = day;
            learned++;
        }
    }
}
