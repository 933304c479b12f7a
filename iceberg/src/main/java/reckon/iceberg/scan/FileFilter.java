package reckon.iceberg.scan;

import static org.apache.iceberg.expressions.Expressions.alwaysFalse;
import static org.apache.iceberg.expressions.Expressions.alwaysTrue;
import static org.apache.iceberg.expressions.Expressions.and;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.DateTimeUtil;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/**
 * A filter by which Iceberg skips manifests and files. It passes every row that the plan's does, so whatever has no
 * exact counterpart passes all: floats, for instance, whose NaN and -0 Iceberg orders otherwise.
 *
 * @param promotes whether the table's format lets a DATE column become a TIMESTAMP
 */
record FileFilter(Schema schema, boolean promotes) {
    private static final long DAY = TimeUnit.DAYS.toMicros(1);

    static Expression of(Expr filter, Schema schema, int format) {
        return new FileFilter(schema, format >= 3).of(filter);
    }

    private Expression of(Expr filter) {
        return switch (filter) {
            case Expr.And all -> all.terms().stream().map(this::of).reduce(alwaysTrue(), Expressions::and);
            case Expr.Or any ->
                anyOf(
                        any.terms().stream().map(this::of).toArray(Expression[]::new),
                        0,
                        any.terms().size());
            case Expr.In in ->
                of(Expr.or(in.candidates().stream()
                        .<Expr>map(candidate -> new Expr.Compare(Comparison.EQUAL, in.input(), candidate))
                        .toList()));
            case Expr.IsNull(Expr.Ref(Column column)) when isPlain(column) -> Expressions.isNull(column.name());
            case Expr.Compare(Comparison comparison, Expr left, Expr.Literal right) ->
                valueOf(right).map(value -> compare(comparison, left, value)).orElse(alwaysTrue());
            default -> filter.equals(Expr.Literal.FALSE) ? alwaysFalse() : alwaysTrue();
        };
    }

    /** A balanced tree, since the library walks it by recursion. */
    private static Expression anyOf(Expression[] terms, int first, int end) {
        int middle = (first + end) / 2;
        return end - first == 1 ? terms[first] : Expressions.or(anyOf(terms, first, middle), anyOf(terms, middle, end));
    }

    /** Whether the table holds its values just as plans do. */
    private boolean isPlain(Column column) {
        NestedField field = schema.asStruct().field(column.name());
        return field != null
                && switch (field.type().typeId()) {
                    case BOOLEAN, INTEGER, LONG, DECIMAL, DATE, TIMESTAMP, STRING -> true;
                    default -> false;
                };
    }

    private Expression compare(Comparison comparison, Expr operand, Object value) {
        if (operand instanceof Expr.Ref(Column column) && isPlain(column)) {
            Expression own = compare(comparison, column, value, value);
            return value instanceof Long number ? orAsDate(own, comparison, column, Math.floorDiv(number, DAY)) : own;
        }
        if (!(operand instanceof Expr.Cast(Expr.Ref(Column column), Type to, boolean _)) || !isPlain(column)) {
            return alwaysTrue();
        }
        Kind from = column.type().kind();
        if (to.kind() == Kind.DATE && (from == Kind.TIMESTAMP || from == Kind.TIMESTAMPTZ)) {
            // In any time zone, an instant's date is at most a day from that in UTC.
            long slack = from == Kind.TIMESTAMPTZ ? 1 : 0;
            long first = TimeUnit.DAYS.toMicros((Integer) value - slack);
            long last = TimeUnit.DAYS.toMicros((Integer) value + slack + 1) - 1;
            Expression own = switch (comparison) {
                case LESS -> Expressions.lessThan(column.name(), first + TimeUnit.DAYS.toMicros(2 * slack));
                case GREATER -> Expressions.greaterThan(column.name(), last - TimeUnit.DAYS.toMicros(2 * slack));
                default -> compare(comparison, column, first, last);
            };
            return orAsDate(own, comparison, column, (Integer) value);
        }
        return from == Kind.INTEGER && to.kind() == Kind.BIGINT
                ? compare(comparison, column, value, value)
                : alwaysTrue();
    }

    /**
     * Files from before a promotion have bounds of four bytes, which count days, and the library takes them for
     * microseconds. The table's schemas do not tell whether there are such files, since old schemas expire.
     */
    private Expression orAsDate(Expression own, Comparison comparison, Column column, long day) {
        if (!promotes || column.type().kind() != Kind.TIMESTAMP) {
            return own;
        }
        Comparison inclusive = switch (comparison) {
            case LESS -> Comparison.LESS_OR_EQUAL;
            case GREATER -> Comparison.GREATER_OR_EQUAL;
            default -> comparison;
        };
        Expression inFourBytes = compare(Comparison.EQUAL, column, (long) Integer.MIN_VALUE, (long) Integer.MAX_VALUE);
        return Expressions.or(own, and(inFourBytes, compare(inclusive, column, day, day)));
    }

    /** With a value that stands for all of the column's from {@code first} to {@code last}. */
    private static Expression compare(Comparison comparison, Column column, Object first, Object last) {
        String name = column.name();
        return switch (comparison) {
            case EQUAL ->
                first.equals(last)
                        ? Expressions.equal(name, first)
                        : and(Expressions.greaterThanOrEqual(name, first), Expressions.lessThanOrEqual(name, last));
            case LESS -> Expressions.lessThan(name, first);
            case LESS_OR_EQUAL -> Expressions.lessThanOrEqual(name, last);
            case GREATER -> Expressions.greaterThan(name, last);
            case GREATER_OR_EQUAL -> Expressions.greaterThanOrEqual(name, first);
            case NOT_EQUAL, DISTINCT, NOT_DISTINCT -> alwaysTrue();
        };
    }

    /** Empty for NULL, and for what only DuckDB can read, such as 'infinity' or an instant without an offset. */
    private static Optional<Object> valueOf(Expr.Literal literal) {
        try {
            return Optional.ofNullable(literal.text()).map(text -> switch (literal.of()
                    .kind()) {
                case BOOLEAN -> text.matches("true|false") ? Boolean.valueOf(text) : null;
                case INTEGER, BIGINT -> Long.valueOf(text);
                case DECIMAL -> new BigDecimal(text).setScale(literal.of().scale());
                case DATE -> DateTimeUtil.daysFromDate(LocalDate.parse(text));
                case TIMESTAMP -> DateTimeUtil.microsFromTimestamp(LocalDateTime.parse(text.replace(' ', 'T')));
                case TIMESTAMPTZ -> DateTimeUtil.microsFromTimestamptz(OffsetDateTime.parse(text.replace(' ', 'T')));
                case VARCHAR -> text;
                default -> null;
            });
        } catch (DateTimeException | NumberFormatException | ArithmeticException e) {
            return Optional.empty();
        }
    }
}
