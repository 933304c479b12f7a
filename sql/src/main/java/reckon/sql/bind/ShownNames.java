package reckon.sql.bind;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.dialect.BuiltIns;
import tools.jackson.databind.JsonNode;

/**
 * Refuses a statement that makes a value of a rewritten formula's name, as {@code UNPIVOT} and {@code to_json} do.
 * It is for the columns that {@link reckon.sql.script.GeneratedNames} cannot name.
 */
public final class ShownNames {
    /** Each function that a rewrite calls has a space in its name. */
    private static final Pattern CALL = Pattern.compile("\"(\\w+( \\w+)+)\"\\(");

    private static final Pattern COPY_OF_A_MACRO = Pattern.compile("own .*|.* as released|.* in order \\d+");

    private ShownNames() {}

    public static void refuseRewritten(JsonNode plan) {
        List<JsonNode> nodes = Nodes.all(plan);
        Set<String> rewritten = nodes.stream()
                .map(node -> Nodes.text(node, "alias"))
                .filter(ShownNames::isRewritten)
                .collect(Collectors.toSet());
        if (!rewritten.isEmpty()
                && !Checks.isReport(plan)
                && nodes.stream()
                        .anyMatch(node ->
                                rewritten.contains(Nodes.text(node, "value")) || spellsField(node, rewritten))) {
            throw new Refusal("the statement shows the generated name of a column whose formula Reckon rewrites, in a"
                    + " macro or with *COLUMNS; give that column an alias");
        }
    }

    /** A row that is only compared, counted or taken apart shows no name. */
    private static boolean spellsField(JsonNode node, Set<String> names) {
        return (Nodes.type(node).equals("OPERATOR_CAST") || Nodes.function(node).contains("json"))
                && !hasField(node, names)
                && Nodes.list(node, "children").stream().anyMatch(operand -> hasField(operand, names));
    }

    private static boolean hasField(JsonNode formula, Set<String> names) {
        return Nodes.all(formula.path("return_type")).stream()
                .anyMatch(field -> names.contains(Nodes.text(field, "first")));
    }

    private static boolean isRewritten(String name) {
        return name.contains("\"(")
                && CALL.matcher(name)
                        .results()
                        .map(call -> call.group(1))
                        .anyMatch(function ->
                                COPY_OF_A_MACRO.matcher(function).matches() || BuiltIns.givesValue(function));
    }
}
