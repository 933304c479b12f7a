package reckon.sql;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Type;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A text that is compared with a number gets the number's type, so that 2.60 would equal 3. Such a cast must not round. */
final class ComparedTexts {
    private static final String MARK = "must not round";

    private ComparedTexts() {}

    /**
     * Marks those casts in the plan.
     *
     * @param texts the SQL that the plan's positions can refer to: the query's and each macro's
     */
    static void mark(JsonNode plan, List<String> texts) {
        Nodes.all(plan).stream()
                .flatMap(ComparedTexts::sides)
                .filter(side -> Nodes.type(side).equals("OPERATOR_CAST")
                        && Nodes.text(Types.declared(side), "id").matches(CutConstants.EXACT_TYPES)
                        && Nodes.text(Types.declared(Nodes.child(side, 0)), "id")
                                .equals("VARCHAR")
                        && !Nodes.type(Nodes.child(side, 0)).equals("VALUE_CONSTANT")
                        && isImplicit(side, texts))
                .forEach(cast -> ((ObjectNode) cast).put(MARK, true));
    }

    static boolean isMarked(JsonNode node) {
        return node.has(MARK);
    }

    private static Stream<JsonNode> sides(JsonNode node) {
        if (node.has("comparison")) {
            return Stream.of(node.path("left"), node.path("right"));
        }
        return Nodes.type(node).startsWith("COMPARE_") ? node.path("children").valueStream() : Stream.empty();
    }

    /** A cast that nobody wrote stands nowhere, or where its operand does. A column has lost its position, but not its name. */
    private static boolean isImplicit(JsonNode cast, List<String> texts) {
        JsonNode start = cast.path("query_location");
        JsonNode operand = Nodes.child(cast, 0);
        if (!start.canConvertToInt() || start.equals(operand.path("query_location"))) {
            return !Nodes.flag(cast.path("function_data"), "try_cast");
        }
        String name = Nodes.text(operand, "alias").toLowerCase(Locale.ROOT);
        int end = start.asInt() + cast.path("query_location_length").asInt(0);
        return Nodes.type(operand).equals("BOUND_REF")
                && !name.isEmpty()
                && texts.stream()
                        .map(text -> Session.before(text, end)
                                .substring(Session.before(text, start.asInt()).length()))
                        .map(written -> "." + written.replace("\"", "").toLowerCase(Locale.ROOT))
                        .anyMatch(written -> written.endsWith("." + name));
    }

    /** The text, with a prefix on which its cast fails if the type cannot hold all of it. */
    static Expr guarded(Expr text, Type type) {
        Expr kept = new Expr.Cast(new Expr.Cast(text, type, true), Type.VARCHAR, false);
        Expr rounds = new Expr.Compare(
                Expr.Comparison.NOT_EQUAL,
                new Expr.Cast(text, Type.DOUBLE, true),
                new Expr.Cast(kept, Type.DOUBLE, true));
        Expr complaint = new Expr.Literal(
                Type.VARCHAR,
                "(compared as " + type + ", which cannot hold all of it; cast it to the type that is meant) ");
        return new Expr.Case(List.of(rounds), List.of(Expr.call("||", Type.VARCHAR, complaint, text)), text);
    }
}
