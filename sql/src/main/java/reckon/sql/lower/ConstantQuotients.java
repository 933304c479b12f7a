package reckon.sql.lower;

import java.util.List;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Untranslatable;
import reckon.sql.builtin.UnfoldedQuotients;
import reckon.sql.database.Session;
import reckon.sql.write.SqlWriter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Binds a statement so that its plan keeps each quotient of constants. That takes {@link UnfoldedQuotients}, whose failures
 * a TRY would turn into NULL. So the ordinary plan counts, and takes from the other only formulas that have its values.
 *
 * @param strict has {@link UnfoldedQuotients}
 * @param plain computes the constants
 */
public record ConstantQuotients(Session strict, Session plain) {
    public JsonNode plan(String query, int line) {
        UnfoldedQuotients quotients = new UnfoldedQuotients();
        JsonNode folded = quotients.computing(() -> strict.plan(query, line));
        if (!quotients.hasComputed()) {
            return folded;
        }
        JsonNode unfolded = quotients.keeping(() -> strict.plan(query, line));
        return restored(folded, unfolded, Context.inDoubles(plain).reader(List.of()));
    }

    /** The ordinary plan, with its constants' formulas. What is no expression, such as a LIMIT, stays as it was computed. */
    private JsonNode restored(JsonNode folded, JsonNode unfolded, ExprReader reader) {
        if (isConstant(folded) || isConstant(unfolded)) {
            if (!folded.equals(unfolded) && !(isConstant(folded) && haveOneValue(folded, unfolded, reader))) {
                throw new Refusal("a quotient of constants would lose its exact value inside TRY; leave that TRY out,"
                        + " since a division does not fail");
            }
            return unfolded;
        }
        if (folded instanceof ArrayNode array) {
            for (int i = 0; i < Math.min(array.size(), unfolded.size()); i++) {
                array.set(i, restored(array.get(i), unfolded.get(i), reader));
            }
        } else if (folded instanceof ObjectNode object && Nodes.type(object).equals(Nodes.type(unfolded))) {
            for (String field : List.copyOf(object.propertyNames())) {
                if (unfolded.has(field)) {
                    object.set(field, restored(object.get(field), unfolded.get(field), reader));
                }
            }
        }
        return folded;
    }

    private static boolean isConstant(JsonNode node) {
        return Nodes.type(node).equals("VALUE_CONSTANT");
    }

    private boolean haveOneValue(JsonNode constant, JsonNode formula, ExprReader reader) {
        try {
            return valueOf(constant, reader).equals(valueOf(formula, reader));
        } catch (Untranslatable _) {
            // It is a NaN, or of a type that no plan holds. What a TRY has lost would have left a NULL.
            return Nodes.all(formula).stream().noneMatch(node -> Nodes.flag(node, "is_null"));
        }
    }

    private String valueOf(JsonNode constant, ExprReader reader) {
        return String.valueOf(plain.evaluate(SqlWriter.expression(reader.read(constant), 0)));
    }
}
