package reckon.sql.lower;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Type;
import reckon.sql.Limits;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.Untranslatable;
import reckon.sql.database.Types;
import reckon.sql.text.Calls;
import reckon.sql.write.CastWriter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads DuckDB's bound expressions.
 *
 * @param slots the value at each position of the operator's input, given the type expected there
 * @param numbers draws {@code next_number(series, ordinal)}; null where only some rows would reach it
 */
public record ExprReader(
        Context context,
        BiFunction<Integer, Type, Expr> slots,
        @Nullable BinaryOperator<Expr> numbers,
        int depth) {
    private static final String NUMBER_MARKER = "reckon next_number";
    /**
     * A macro leaves no trace of its name, so this one expands to a call that nobody would write. The last operand fails,
     * or DuckDB would compute a call on constants as it binds, and its hash would pass for the number.
     */
    public static final String NEXT_NUMBER = "CREATE TEMP MACRO next_number(series, n) AS CAST(hash('" + NUMBER_MARKER
            + "', CAST(series AS VARCHAR), CAST(n AS BIGINT),"
            + " CAST('next_number cannot stand where a constant is needed' AS INTEGER)) AS BIGINT)";

    public static final Set<String> JSON_READERS =
            Set.of("json_transform", "json_transform_strict", "from_json", "from_json_strict");

    private static final Map<String, Comparison> COMPARISONS = Map.of(
            "COMPARE_EQUAL", Comparison.EQUAL,
            "COMPARE_NOTEQUAL", Comparison.NOT_EQUAL,
            "COMPARE_LESSTHAN", Comparison.LESS,
            "COMPARE_LESSTHANOREQUALTO", Comparison.LESS_OR_EQUAL,
            "COMPARE_GREATERTHAN", Comparison.GREATER,
            "COMPARE_GREATERTHANOREQUALTO", Comparison.GREATER_OR_EQUAL,
            "COMPARE_DISTINCT_FROM", Comparison.DISTINCT,
            "COMPARE_NOT_DISTINCT_FROM", Comparison.NOT_DISTINCT);

    static Comparison comparison(String name) {
        Comparison comparison = COMPARISONS.get(name);
        if (comparison == null) {
            throw new Untranslatable("the expression " + name);
        }
        return comparison;
    }

    public static boolean isNextNumber(JsonNode node) {
        return Nodes.function(node).equals("hash")
                && Nodes.text(node.at("/children/0/children/0/value"), "value").equals(NUMBER_MARKER);
    }

    public Expr read(JsonNode node) {
        if (depth > Limits.EXPRESSION_DEPTH) {
            throw Limits.tooDeep();
        }
        return context.constants().fold(new ExprReader(context, slots, numbers, depth + 1).translate(node));
    }

    private Expr translate(JsonNode node) {
        String type = Nodes.type(node);
        return switch (type) {
            case "BOUND_REF" -> slots.apply(node.path("index").asInt(0), Types.of(node));
            case "VALUE_CONSTANT" -> context.constants().read(node.path("value"));
            case "OPERATOR_CAST" -> WindowDraws.restored(node).orElseGet(() -> cast(node));
            case "BOUND_FUNCTION" -> call(node);
            case "CONJUNCTION_AND" -> Expr.and(lazily().operands(node));
            case "CONJUNCTION_OR" -> Expr.or(lazily().operands(node));
            case "OPERATOR_NOT" -> new Expr.Not(operand(node, 0));
            case "OPERATOR_IS_NULL" -> new Expr.IsNull(operand(node, 0));
            case "OPERATOR_IS_NOT_NULL" -> new Expr.Not(new Expr.IsNull(operand(node, 0)));
            case "COMPARE_IN" -> in(node);
            case "COMPARE_NOT_IN" -> new Expr.Not(in(node));
            case "COMPARE_BETWEEN" -> between(node);
            case "OPERATOR_COALESCE" -> new Expr.Call("coalesce", lazily().operands(node), Types.of(node), false);
            case "OPERATOR_TRY" -> new Expr.Call("try", lazily().operands(node), Types.of(node), false);
            case "CASE_EXPR" -> lazily().choice(node);
            default -> new Expr.Compare(comparison(type), operand(node, 0), operand(node, 1));
        };
    }

    private ExprReader lazily() {
        return new ExprReader(context, slots, null, depth);
    }

    private Expr operand(JsonNode node, int index) {
        return read(Nodes.child(node, index));
    }

    private List<Expr> operands(JsonNode node) {
        return Nodes.list(node, "children").stream().map(this::read).toList();
    }

    private Expr cast(JsonNode node) {
        Expr input = operand(node, 0);
        Type to = Types.of(node);
        if (MarkedCasts.isMarked(node)) {
            input = MarkedCasts.guarded(input, node);
        }
        return input.type().equals(to)
                ? input
                : context.zonedTimes()
                        .pinned(new Expr.Cast(input, to, Nodes.flag(node.path("function_data"), "try_cast")));
    }

    private Expr in(JsonNode node) {
        List<Expr> operands = operands(node);
        return new Expr.In(operands.getFirst(), List.copyOf(operands.subList(1, operands.size())));
    }

    /** DuckDB keeps BETWEEN whole only when its operand must not be evaluated twice. */
    private Expr between(JsonNode node) {
        return new Expr.Template(List.of("(", " BETWEEN ", " AND ", ")"), operands(node), Type.BOOLEAN);
    }

    private Expr choice(JsonNode node) {
        List<Expr> conditions = new ArrayList<>();
        List<Expr> results = new ArrayList<>();
        JsonNode otherwise = node.path("else_expr");
        for (JsonNode check : node.path("case_checks")) {
            Expr condition = read(check.path("when_expr"));
            // The macros of ReleasedFunctions choose by type, which is settled here.
            if (condition.equals(Expr.Literal.TRUE)) {
                otherwise = check.path("then_expr");
                break;
            }
            if (!condition.equals(Expr.Literal.FALSE)) {
                conditions.add(condition);
                results.add(read(check.path("then_expr")));
            }
        }
        return conditions.isEmpty()
                ? read(otherwise)
                : new Expr.Case(List.copyOf(conditions), List.copyOf(results), read(otherwise));
    }

    private Expr call(JsonNode node) {
        String function = Nodes.function(node);
        if (isNextNumber(node)) {
            if (numbers == null) {
                throw new Refusal("next_number cannot stand inside CASE, COALESCE, AND, OR, a lambda, VALUES or a join"
                        + " condition; filter the rows first, then number all that remain");
            }
            return numbers.apply(operand(node, 1), operand(node, 2));
        }
        if (function.equals("typeof")
                && Nodes.text(Types.declared(Nodes.child(node, 0)), "id").equals("NULL")) {
            // Our plans give a bare NULL the type INTEGER.
            return text("\"NULL\"");
        }
        Type result = Types.of(node);
        if (Clock.isRead(node)) {
            return context.clock().value(function).orElseGet(() -> age(operand(node, 0), result));
        }
        if (Nodes.list(node, "children").stream().anyMatch(Lambdas::isLambda)) {
            return Lambdas.call(node, lazily());
        }
        if (!node.path("named_arguments").isEmpty()) {
            return withNames(node, result);
        }
        if (function.equals("array_slice") || function.equals("list_slice")) {
            return slice(operands(node), result);
        }
        if (JSON_READERS.contains(function) && CastWriter.readsText(Type.VARCHAR, result)) {
            return fromJson(function, operands(node), result);
        }
        List<Expr> arguments = Fractions.restored(node, operands(node), context.constants());
        return new Expr.Call(function, arguments, result, Calls.CHOICES.contains(function));
    }

    /** Dates and times are taken out as text, so that a cast of ours reads them. */
    private static Expr fromJson(String function, List<Expr> operands, Type result) {
        Type withTexts = CastWriter.withTimesAsText(result);
        Expr texts = Expr.call(function, withTexts, operands.getFirst(), structureOf(withTexts));
        return new Expr.Cast(texts, result, !function.endsWith("_strict"));
    }

    /** As {@code from_json} takes it. */
    public static Expr structureOf(Type type) {
        return text(JsonMapper.shared().writeValueAsString(type.sql()));
    }

    private static Expr text(String text) {
        return new Expr.Literal(Type.VARCHAR, text);
    }

    /** An omitted bound arrives as an empty list, which only the syntax {@code x[a:]} can produce. */
    private static Expr slice(List<Expr> operands, Type result) {
        List<String> parts = new ArrayList<>(List.of("("));
        List<Expr> present = new ArrayList<>(List.of(operands.getFirst()));
        String part = ")[";
        for (int i = 1; i < operands.size(); i++) {
            if (operands.get(i).type().kind() != Type.Kind.LIST) {
                parts.add(part);
                present.add(operands.get(i));
                part = "";
            } else if (i == 2 && operands.size() > 3) {
                part += "-";
            }
            part += i + 1 < operands.size() ? " : " : "]";
        }
        parts.add(part);
        return new Expr.Template(parts, present, result);
    }

    private Expr age(Expr then, Type result) {
        return Expr.call("age", result, new Expr.Cast(context.clock().as(Type.Kind.DATE), then.type(), false), then);
    }

    private Expr withNames(JsonNode node, Type result) {
        List<Expr> arguments = operands(node);
        List<JsonNode> names = Nodes.list(node, "named_arguments");
        int positional = arguments.size() - names.size();
        List<String> parts = new ArrayList<>();
        for (int i = 0; i < arguments.size(); i++) {
            parts.add((i == 0 ? Sql.identifier(Nodes.function(node)) + "(" : ", ")
                    + (i < positional
                            ? ""
                            : Sql.identifier(names.get(i - positional).asString()) + " := "));
        }
        parts.add(")");
        return new Expr.Template(parts, arguments, result);
    }
}
