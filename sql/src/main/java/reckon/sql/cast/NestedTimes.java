package reckon.sql.cast;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.Untranslatable;
import reckon.sql.builtin.WholeText;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.lower.Context;
import reckon.sql.lower.ExprReader;
import reckon.sql.text.Lexer;
import reckon.sql.write.CastWriter;
import reckon.sql.write.ExprWriter;
import reckon.sql.write.SqlWriter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * For the reference run: makes {@code from_json}, and a tried cast of a nested value, give NULL for a time that they
 * would read in part. They never fail, so no {@link CastTrial} can show such a text.
 */
public final class NestedTimes {
    private static final String PARAMETER = Sql.identifier("nested texts");
    private static final String HAS_ONLY_TEXTS = ("typeof(%1$s) = 'JSON' OR (contains(typeof(%1$s), 'VARCHAR')"
                    + " AND NOT regexp_matches(typeof(%1$s), '\\b(DATE|TIME\\w*|INTERVAL|JSON)\\b'))")
            .formatted(PARAMETER);

    private NestedTimes() {}

    /** A macro's operands have no types yet, so its casts choose by the type that they meet. */
    static String inMacro(Session session, String body) {
        String query = inJson(session, body);
        if (Lexer.tokens(query).stream().noneMatch(token -> token.is("try_cast") || token.is("try"))) {
            return query;
        }
        JsonNode tree = session.syntaxTree(body, 0);
        Map<String, String> formulas = new HashMap<>();
        for (JsonNode cast : Nodes.all(tree)) {
            if (Nodes.text(cast, "class").equals("CAST")) {
                forAnyOperand(session, cast).ifPresent(each -> formulas.put(Nodes.position(cast.path("child")), each));
            }
        }
        return formulas.isEmpty() ? query : inJson(session, WrittenCasts.through(body, tree, PARAMETER, formulas));
    }

    /** An operand that has texts and no times goes by way of the type that has texts for its times. */
    private static Optional<String> forAnyOperand(Session session, JsonNode cast) {
        try {
            JsonNode ofNull = ((ObjectNode) cast.deepCopy())
                    .set("child", session.syntaxTree("SELECT NULL", 0).at("/statements/0/node/select_list/0"));
            String query = session.alone(ofNull).collect(Collectors.joining());
            Type to = Types.of(session.plan(query, 0).at("/expressions/0"));
            Type texts = CastWriter.withTimesAsText(to);
            if (to.children().isEmpty() || texts.equals(to)) {
                return Optional.empty();
            }
            boolean isTried = Nodes.flag(cast, "try_cast");
            String attempt = isTried ? "TRY_" : "";
            Expr asTexts = new Expr.Template(List.of(attempt + ExprWriter.cast(PARAMETER, texts)), List.of(), texts);
            return Optional.of("CASE WHEN " + HAS_ONLY_TEXTS + " THEN "
                    + SqlWriter.expression(new Expr.Cast(asTexts, to, isTried), 0) + " ELSE " + attempt
                    + ExprWriter.cast(PARAMETER, to) + " END");
        } catch (Refusal | Untranslatable _) {
            // A run refuses such a type.
            return Optional.empty();
        }
    }

    /** The structure alone tells where the times are, so this serves macros too. */
    public static String inJson(Session session, String query) {
        JsonNode tree = session.syntaxTree(query, 0);
        Map<String, String> formulas = new HashMap<>();
        for (JsonNode call : Nodes.all(tree)) {
            if (Nodes.text(call, "function_name").matches("from_json|json_transform")
                    && call.path("arguments").size() == 2) {
                formulas.putAll(forReader(session, call));
            }
        }
        return formulas.isEmpty() ? query : WrittenCasts.through(query, tree, PARAMETER, formulas);
    }

    private static Map<String, String> forReader(Session session, JsonNode call) {
        JsonNode structure = call.at("/arguments/1/expression");
        try {
            String given = session.alone(structure).map(session::evaluate).collect(Collectors.joining());
            Type to = Types.of(session.plan("SELECT from_json('null', " + Sql.literal(given) + ")", 0)
                    .at("/expressions/0"));
            Type texts = CastWriter.withTimesAsText(to);
            return texts.equals(to)
                    ? Map.of()
                    : Map.of(
                            Nodes.position(call),
                            cast(texts, to, true),
                            Nodes.position(structure),
                            SqlWriter.expression(ExprReader.structureOf(texts), 0));
        } catch (Refusal | Untranslatable _) {
            // The structure is a macro's parameter, or a run refuses it.
            return Map.of();
        }
    }

    /** The result may not bind, as when it has changed only one copy of a formula that is grouped by. */
    public static String inCasts(Session session, String query, JsonNode plan) {
        JsonNode tree = session.syntaxTree(query, 0);
        Map<String, String> operands = new HashMap<>();
        Nodes.all(tree).stream()
                .filter(node -> Nodes.text(node, "class").equals("CAST"))
                .forEach(cast -> operands.put(Nodes.position(cast), Nodes.position(cast.path("child"))));
        Map<String, String> formulas = new HashMap<>();
        for (JsonNode node : Nodes.all(plan)) {
            String operand = operands.get(Nodes.position(node));
            try {
                if (operand != null && Nodes.type(node).equals("OPERATOR_CAST")) {
                    Type from = Types.of(Nodes.child(node, 0));
                    Type to = Types.of(node);
                    if (!to.children().isEmpty() && CastWriter.readsText(from, to)) {
                        formulas.put(operand, cast(from, to, Nodes.flag(node.path("function_data"), "try_cast")));
                    }
                }
            } catch (Untranslatable _) {
                // A run refuses such a statement.
            }
        }
        return WrittenCasts.through(query, tree, PARAMETER, formulas);
    }

    /**
     * Refuses a plan in which these edits have left such a cast without its guard.
     *
     * @param isTried whether the node stands under a {@code TRY}
     */
    public static void requireGuarded(JsonNode node, Context context, boolean isTried) {
        boolean givesNull = isTried
                || Nodes.flag(node.path("function_data"), "try_cast")
                || Nodes.function(node).matches("from_json|json_transform");
        if (givesNull && Types.idsIn(node).size() > 1 && WrittenCasts.readsText(node)) {
            List<JsonNode> operand = Nodes.all(node);
            if (operand.stream().anyMatch(NestedTimes::isColumn)
                    && operand.stream()
                            .noneMatch(part -> Nodes.text(part, "value").contains(WholeText.COMPLAINT))) {
                throw new Refusal(
                        "the reference run could read only a part of a time that is nested in this TRY_CAST or"
                                + " from_json; cast each text by itself, or the value in a subquery outside any macro");
            }
        }
        JsonNode first = node.at("/case_checks/0");
        for (JsonNode child : alwaysHolds(first.path("when_expr"), context) ? first : node) {
            requireGuarded(child, context, isTried || Nodes.type(node).equals("OPERATOR_TRY"));
        }
    }

    /** As a macro's test of a type does, which leaves its other branch unused. */
    private static boolean alwaysHolds(JsonNode condition, Context context) {
        try {
            return condition.isObject()
                    && Nodes.all(condition).stream().noneMatch(NestedTimes::isColumn)
                    && context.reader(List.of()).read(condition).equals(Expr.Literal.TRUE);
        } catch (Untranslatable _) {
            return false;
        }
    }

    private static boolean isColumn(JsonNode node) {
        return Nodes.type(node).endsWith("_REF");
    }

    private static String cast(Type from, Type to, boolean isTried) {
        Expr value = new Expr.Template(List.of(PARAMETER), List.of(), from);
        return SqlWriter.expression(new Expr.Cast(value, to, isTried), 0);
    }
}
