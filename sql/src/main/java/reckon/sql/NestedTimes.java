package reckon.sql;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import reckon.plan.Expr;
import reckon.plan.Type;
import tools.jackson.databind.JsonNode;

/**
 * For the reference run: makes {@code from_json}, and a tried cast of a nested value, give NULL for a time that they
 * would read in part. They never fail, so no {@link CastTrial} can show such a text.
 */
final class NestedTimes {
    private static final String PARAMETER = Sql.identifier("nested texts");

    private NestedTimes() {}

    /** The structure alone tells where the times are, so this serves macros too. */
    static String inJson(Session session, String query) {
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
            String given = FoldedComparisons.alone(session, structure)
                    .map(session::evaluate)
                    .collect(Collectors.joining());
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
    static String inCasts(Session session, String query, JsonNode plan) {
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

    private static String cast(Type from, Type to, boolean isTried) {
        Expr value = new Expr.Template(List.of(PARAMETER), List.of(), from);
        return SqlWriter.expression(new Expr.Cast(value, to, isTried), 0);
    }
}
