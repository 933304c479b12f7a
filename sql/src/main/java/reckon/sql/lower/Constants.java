package reckon.sql.lower;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.fraction.ExactValues;
import reckon.sql.fraction.Origin;
import reckon.sql.fraction.OtherCalls;
import reckon.sql.fraction.Use;
import reckon.sql.fraction.Value;
import reckon.sql.write.SqlWriter;
import tools.jackson.databind.JsonNode;

/** Reads and folds constants, so that the planner and the scanner meet plain literals as DuckDB prints them. */
public final class Constants {
    private static final int GREATEST_OFFSET_SECONDS = 16 * 3600 - 1;

    /** A longer value stays a call, such as {@code repeat('x', 1000000)}, to keep the plan small. */
    private static final int LONGEST_FOLDED = 1_000;

    private static final Set<Kind> WIDER_THAN_INTEGER = Set.of(Kind.BIGINT, Kind.HUGEINT);

    private final Session session;
    private final boolean isExact;
    private final Map<Expr, Expr> folded = new HashMap<>();

    private boolean anyWaits;

    /** The origin of each value that a constant or a lambda has been given as a fraction, in place of a DOUBLE. */
    private final List<Origin> exactUses = new ArrayList<>();

    public Constants(Session session) {
        this(session, true);
    }

    /** @param isExact or else quotients are DOUBLEs, as in DuckDB */
    Constants(Session session, boolean isExact) {
        this.isExact = isExact;
        this.session = session;
    }

    Expr read(JsonNode constant) {
        return read(constant, Types.read(constant.path("type")));
    }

    /** DuckDB gives the value as it stores it, so it is asked to print what is not a plain number or text. */
    private Expr read(JsonNode constant, Type type) {
        JsonNode value = constant.path("value");
        if (Nodes.flag(constant, "is_null")) {
            return new Expr.Literal(type, null);
        }
        return switch (type.kind()) {
            case BOOLEAN, VARCHAR, BLOB -> new Expr.Literal(type, value.asString());
            case FLOAT, DOUBLE -> new Expr.Literal(type, NanSigns.textOf(constant));
            case TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT, UTINYINT, USMALLINT, UINTEGER, UBIGINT, UHUGEINT ->
                new Expr.Literal(type, integer(value).toString());
            case DECIMAL -> new Expr.Literal(type, new BigDecimal(integer(value), type.scale()).toPlainString());
            case DATE -> moment(value, Integer.MAX_VALUE, "DATE '1970-01-01' + CAST(%s AS INTEGER)", type);
            // A sum would take 24:00:00 round to 00:00:00.
            case TIME -> moment(value, Long.MAX_VALUE, "CAST(to_microseconds(%s) AS VARCHAR)", type);
            case TIMESTAMP_S -> moment(value, Long.MAX_VALUE, "make_timestamp_ms(1000 * %s)", type);
            case TIMESTAMP_MS -> moment(value, Long.MAX_VALUE, "make_timestamp_ms(%s)", type);
            case TIMESTAMP -> moment(value, Long.MAX_VALUE, "make_timestamp(%s)", type);
            case TIMESTAMP_NS -> moment(value, Long.MAX_VALUE, "make_timestamp_ns(%s)", type);
            case TIMESTAMPTZ -> moment(value, Long.MAX_VALUE, "make_timestamptz(%s)", type);
            case INTERVAL ->
                evaluate(new Expr.Literal(
                        type,
                        value.path("months").asLong(0) + " months "
                                + value.path("days").asLong(0) + " days "
                                + value.path("micros").asLong(0) + " microseconds"));
            case LIST, ARRAY -> new Expr.Call("list_value", children(value, type), type, false);
            case STRUCT -> new Expr.Call("row", children(value, type), type, false);
            case MAP -> Expr.call("map_from_entries", type, read(constant, Type.listOf(Types.tuple(type.children()))));
            case UUID -> {
                BigInteger bits = integer(value);
                // Stored with the top bit flipped, so that it sorts as a signed number.
                yield new Expr.Literal(
                        type,
                        new UUID(bits.shiftRight(Long.SIZE).longValue() ^ Long.MIN_VALUE, bits.longValue()).toString());
            }
            case TIMETZ -> zonedTime(value.asLong(), type);
        };
    }

    private List<Expr> children(JsonNode value, Type type) {
        List<JsonNode> children = Nodes.list(value, "children");
        return IntStream.range(0, children.size())
                .mapToObj(i -> read(children.get(i), type.children().get(type.kind() == Kind.STRUCT ? i : 0)))
                .toList();
    }

    /** The lowest 24 bits count the seconds down from the greatest offset. */
    private Expr zonedTime(long bits, Type type) {
        long seconds = GREATEST_OFFSET_SECONDS - (bits & 0xFFFFFF);
        long size = Math.abs(seconds);
        String offset = String.format(
                Locale.ROOT, "%s%02d:%02d:%02d", seconds < 0 ? "-" : "+", size / 3600, size / 60 % 60, size % 60);
        return evaluate(new Expr.Template(
                List.of("CAST(CAST(to_microseconds(", ") AS VARCHAR) || '" + offset + "' AS TIMETZ)"),
                List.of(Expr.bigint(bits >>> 24)),
                type));
    }

    private Expr moment(JsonNode value, long infinity, String ofTicks, Type type) {
        long ticks = value.asLong();
        if (ticks == infinity || ticks == -infinity) {
            return new Expr.Literal(type, ticks > 0 ? "infinity" : "-infinity");
        }
        return evaluate(new Expr.Template(List.of(ofTicks.split("%s", -1)), List.of(Expr.bigint(ticks)), type));
    }

    private static BigInteger integer(JsonNode value) {
        return value.isObject()
                ? integer(value.path("upper")).shiftLeft(Long.SIZE).add(integer(value.path("lower")))
                : value.bigIntegerValue();
    }

    /** The expression's value, if it reads no column. One that raises is left to raise if a row reaches it, and one
     * whose literal would lose a fraction is left for {@link #foldWaiting}. */
    public Expr fold(Expr expr) {
        if (expr instanceof Expr.Literal || !expr.type().children().isEmpty() || !isConstant(expr)) {
            return expr;
        }
        if (expr instanceof Expr.Cast(Expr.Literal(Type from, String text), Type to, boolean _)
                && (text == null || (from.equals(Type.INTEGER) && WIDER_THAN_INTEGER.contains(to.kind())))) {
            return new Expr.Literal(to, text);
        }
        if (!isExact) {
            return expr;
        }
        Uses uses = new Uses();
        Value value = uses.in(expr);
        if (!uses.areExact || !ExactValues.fitsALiteral(value)) {
            anyWaits = true;
            return expr;
        }
        exactUses.addAll(uses.exact);
        return folded.computeIfAbsent(value.expr(), this::evaluate);
    }

    /** Folds what has waited, in an expression that has been made exact. */
    public Expr foldWaiting(Expr expr) {
        if (!anyWaits || expr instanceof Expr.Literal) {
            return expr;
        }
        return expr.type().children().isEmpty() && isConstant(expr)
                ? folded.computeIfAbsent(expr, this::evaluate)
                : expr.mapOperands(this::foldWaiting);
    }

    /** The SQL of a lambda's body, which becomes a text before the plan's fractions are carried. */
    String exactBody(Expr body) {
        if (!isExact) {
            return SqlWriter.expression(body, 0);
        }
        Uses uses = new Uses();
        Value value = uses.in(body);
        exactUses.addAll(uses.exact);
        return OtherCalls.remarkOn(value, uses.areExact)
                + OtherCalls.remarkOnParameters(body)
                + SqlWriter.expression(value.expr(), 0);
    }

    /** How often a constant or a lambda has been given a fraction in place of a DOUBLE. */
    public int exactUses() {
        return exactUses.size();
    }

    /** The origins of those since {@link #exactUses()} gave this count. */
    List<Origin> exactUsesSince(int count) {
        return List.copyOf(exactUses.subList(count, exactUses.size()));
    }

    /** What an expression without columns does with its fractions. */
    private static final class Uses implements Use.Listener {
        private final List<Origin> exact = new ArrayList<>();
        private boolean areExact = true;

        Value in(Expr expr) {
            return new ExactValues(column -> Value.of(column.ref(), Origin.MEASURED), this).of(expr);
        }

        @Override
        public void used(Use use, Origin origin, boolean isExact) {
            areExact &= isExact;
            if (isExact) {
                exact.add(origin);
            }
        }
    }

    /** A template may be the parameter of a lambda. */
    private static boolean isConstant(Expr expr) {
        return !(expr instanceof Expr.Ref || expr instanceof Expr.Template)
                && !(expr instanceof Expr.Call call && call.isVolatile())
                && expr.operands().stream().allMatch(Constants::isConstant);
    }

    private Expr evaluate(Expr expr) {
        try {
            String text = session.evaluate(ifPrintedExactly(SqlWriter.expression(expr, 0), expr.type()));
            return text != null && text.length() > LONGEST_FOLDED ? expr : new Expr.Literal(expr.type(), text);
        } catch (Refusal _) {
            return expr;
        }
    }

    /**
     * Raises if the value's text reads back as another. DuckDB leaves the seconds out of an instant's offset, which zones
     * had until 1972.
     */
    private static String ifPrintedExactly(String value, Type type) {
        if (type.kind() != Kind.TIMESTAMPTZ) {
            return value;
        }
        return "SELECT CASE WHEN CAST(CAST(v AS VARCHAR) AS %s) <> v THEN error('inexact') ELSE v END FROM (SELECT %s AS v)"
                .formatted(type.sql(), value);
    }
}
