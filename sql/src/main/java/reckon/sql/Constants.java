package reckon.sql;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import tools.jackson.databind.JsonNode;

/** Reads and folds constants, so that the planner and the scanner meet plain literals as DuckDB prints them. */
final class Constants {
    /** A longer value stays a call, such as {@code repeat('x', 1000000)}, to keep the plan small. */
    private static final int LONGEST_FOLDED = 1_000;

    private static final Instant FIRST_DAY = Instant.parse("0001-01-01T00:00:00Z");
    private static final Instant LAST_DAY = Instant.parse("9999-12-31T23:59:59Z");
    private static final Set<Kind> REPRINTED = Set.of(Kind.TIMESTAMP, Kind.TIMESTAMPTZ, Kind.INTERVAL);
    private static final Set<Kind> WIDER_THAN_INTEGER = Set.of(Kind.BIGINT, Kind.HUGEINT);

    private final Session session;
    private final Map<Expr, Expr> folded = new HashMap<>();

    Constants(Session session) {
        this.session = session;
    }

    Expr read(JsonNode constant) {
        Expr value = read(constant, Types.read(constant.path("type")));
        // DuckDB has its own way to print these, and others compare literals by their text.
        return REPRINTED.contains(value.type().kind()) ? evaluate(value) : value;
    }

    private static Expr read(JsonNode constant, Type type) {
        JsonNode value = constant.path("value");
        if (Nodes.flag(constant, "is_null")) {
            return new Expr.Literal(type, null);
        }
        if (type.kind() == Kind.LIST) {
            List<Expr> elements = Nodes.list(value, "children").stream()
                    .map(element -> read(element, type.children().getFirst()))
                    .toList();
            return new Expr.Call("list_value", elements, type, false);
        }
        return new Expr.Literal(type, text(value, type));
    }

    private static String text(JsonNode value, Type type) {
        return switch (type.kind()) {
            case BOOLEAN, VARCHAR, BLOB, FLOAT, DOUBLE -> value.asString();
            case TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT, UTINYINT, USMALLINT, UINTEGER, UBIGINT, UHUGEINT ->
                integer(value).toString();
            case DECIMAL -> new BigDecimal(integer(value), type.scale()).toPlainString();
            case INTERVAL ->
                value.path("months").asLong(0) + " months " + value.path("days").asLong(0) + " days "
                        + value.path("micros").asLong(0) + " microseconds";
            case DATE -> LocalDate.EPOCH.plusDays(count(value, ChronoUnit.DAYS)).toString();
            case TIMESTAMP, TIMESTAMPTZ ->
                Instant.EPOCH
                        .plus(count(value, ChronoUnit.MICROS), ChronoUnit.MICROS)
                        .toString();
            default -> throw new Untranslatable("a constant of type " + type);
        };
    }

    /** Units since 1970. Java and DuckDB spell the years before 1 and after 9999 differently. */
    private static long count(JsonNode value, ChronoUnit unit) {
        long count = value.asLong();
        if (count < unit.between(Instant.EPOCH, FIRST_DAY) || count > unit.between(Instant.EPOCH, LAST_DAY)) {
            throw new Untranslatable("a date outside the years 1 to 9999");
        }
        return count;
    }

    private static BigInteger integer(JsonNode value) {
        return value.isObject()
                ? integer(value.path("upper")).shiftLeft(Long.SIZE).add(integer(value.path("lower")))
                : value.bigIntegerValue();
    }

    /** The expression's value, if it reads no column. One that raises is left to raise if a row reaches it. */
    Expr fold(Expr expr) {
        if (expr instanceof Expr.Literal || !expr.type().children().isEmpty() || !isConstant(expr)) {
            return expr;
        }
        if (expr instanceof Expr.Cast(Expr.Literal(Type from, String text), Type to, boolean _)
                && (text == null || (from.equals(Type.INTEGER) && WIDER_THAN_INTEGER.contains(to.kind())))) {
            return new Expr.Literal(to, text);
        }
        return folded.computeIfAbsent(expr, this::evaluate);
    }

    /** A template may be the parameter of a lambda. */
    private static boolean isConstant(Expr expr) {
        return !(expr instanceof Expr.Ref || expr instanceof Expr.Template)
                && !(expr instanceof Expr.Call call && call.isVolatile())
                && expr.operands().stream().allMatch(Constants::isConstant);
    }

    private Expr evaluate(Expr expr) {
        try {
            String text = session.evaluate(SqlWriter.expression(expr, 0));
            return text != null && text.length() > LONGEST_FOLDED ? expr : new Expr.Literal(expr.type(), text);
        } catch (Refusal _) {
            return expr;
        }
    }
}
