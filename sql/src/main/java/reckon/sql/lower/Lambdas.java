package reckon.sql.lower;

import java.util.ArrayList;
import java.util.List;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.Sql;
import reckon.sql.Untranslatable;
import reckon.sql.database.Types;
import tools.jackson.databind.JsonNode;

/**
 * Reads a call that takes a lambda as a {@link Expr.Template}. The body becomes text and only the values that it
 * captures stay expressions, so no rewrite can move a part of it away from its parameters.
 */
public final class Lambdas {
    /** Surrounds the index of a value in SQL, which never has this character otherwise. */
    private static final String HOLE = "\0";

    private Lambdas() {}

    public static boolean isLambda(JsonNode node) {
        return Nodes.type(node).equals("LAMBDA");
    }

    /** The node's children are its arguments and then its captures. */
    static Expr call(JsonNode node, ExprReader reader) {
        List<JsonNode> children = Nodes.list(node, "children");
        int arguments = node.path("arguments").size();
        List<String> written = new ArrayList<>();
        for (int i = 0; i < arguments; i++) {
            written.add(isLambda(children.get(i)) ? lambda(children.get(i), arguments, reader) : HOLE + i + HOLE);
        }
        String sql = Sql.identifier(Nodes.function(node)) + "(" + String.join(", ", written) + ")";
        List<String> parts = new ArrayList<>();
        List<Expr> values = new ArrayList<>();
        String[] pieces = sql.split(HOLE, -1);
        for (int i = 0; i < pieces.length; i += 2) {
            parts.add(pieces[i]);
            if (i + 1 < pieces.length) {
                values.add(reader.read(children.get(Integer.parseInt(pieces[i + 1]))));
            }
        }
        return new Expr.Template(parts, values, Types.of(node));
    }

    /** The body finds its parameters, last first, and then its captures by position. */
    private static String lambda(JsonNode lambda, int firstCapture, ExprReader outer) {
        JsonNode body = lambda.path("lambda_expr");
        List<String> parameters = new ArrayList<>();
        for (int i = 0; i < lambda.path("parameter_count").asInt(); i++) {
            parameters.add("p" + outer.depth() + "_" + i);
        }
        ExprReader reader = new ExprReader(
                outer.context(),
                (slot, type) -> text(
                        slot < parameters.size()
                                ? parameters.reversed().get(slot)
                                : HOLE + (firstCapture + slot - parameters.size()) + HOLE,
                        type),
                null,
                outer.depth());
        Expr value = reader.read(body);
        if (value.makesChoice()) {
            throw new Untranslatable("a random value inside a lambda");
        }
        return "lambda " + String.join(", ", parameters) + ": "
                + outer.context().constants().exactBody(value);
    }

    private static Expr text(String sql, Type type) {
        return new Expr.Template(List.of(sql), List.of(), type);
    }
}
