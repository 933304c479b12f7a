package reckon.sql;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.plan.Type;
import tools.jackson.databind.JsonNode;

/**
 * Refuses constants of which DuckDB would drop a part without being asked. A cast that is written out may round, or take a
 * timestamp's date.
 */
final class CutConstants {
    static final String EXACT_TYPES = "DECIMAL|U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)";

    /** A time other than midnight, for Java and for DuckDB. */
    static final String TIME_OF_DAY = "[T\\s](0*[1-9]\\d*:|0+:[0:.]*[1-9])";

    private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "//", "%");
    private static final Pattern FRACTION_OF_A_UNIT = Pattern.compile(
            "(?i)\\s*([('][(' ]*-?\\d*\\.\\d*[1-9]\\d* *[)']+|\\d*\\.\\d*[1-9]\\d*)\\s*" + TimeGuards.LONG_UNITS);
    private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,3})?");

    private CutConstants() {}

    /** {@code INTERVAL '1.5' HOUR} is one hour. */
    static void checkInterval(Fragment text, int index) {
        Token word = text.at(index);
        if (word.is("interval")) {
            Matcher rest = FRACTION_OF_A_UNIT
                    .matcher(text.file())
                    .region(word.end(), text.file().length());
            if (rest.lookingAt()) {
                throw new Refusal(
                        word.line(),
                        "INTERVAL" + rest.group()
                                + " would lose its fraction; put the unit inside the quotes, as in INTERVAL '1.5 hours'");
            }
        }
    }

    /** A text that is compared or computed with gets the type of the other side, so that {@code 1 = '1.4'}. */
    static void checkComparison(JsonNode node) {
        boolean compares = !ComparedTexts.sides(node).isEmpty();
        if (!compares && !ARITHMETIC.contains(Nodes.function(node))) {
            return;
        }
        List<JsonNode> sides = compares ? ComparedTexts.sides(node) : Nodes.list(node, "children");
        String comparison = node.has("comparison") ? Nodes.text(node, "comparison") : Nodes.type(node);
        for (int side = 0; side < sides.size(); side++) {
            JsonNode cast = sides.get(side);
            String text =
                    Nodes.text(Nodes.child(cast, 0).path("value"), "value").strip();
            if (isOfBareString(cast) && isCut(text.replace("_", ""), cast, comparison, side)) {
                throw new Refusal(Sql.literal(text) + " is " + (compares ? "compared" : "read") + " as a "
                        + Types.of(cast) + ", which cannot hold all of it; cast it to the type that is meant");
            }
        }
    }

    /** Only a cast that nobody wrote stands where its operand does. */
    static boolean isOfBareString(JsonNode cast) {
        JsonNode constant = Nodes.child(cast, 0);
        return Nodes.type(cast).equals("OPERATOR_CAST")
                && Nodes.type(constant).equals("VALUE_CONSTANT")
                && !Nodes.text(Types.declared(constant).path("type_info"), "alias")
                        .equals("JSON")
                && cast.path("query_location").canConvertToLong()
                && Nodes.position(cast).equals(Nodes.position(constant));
    }

    private static boolean isCut(String text, JsonNode cast, String comparison, int side) {
        String id = Nodes.text(Types.declared(cast), "id");
        if (id.equals("DATE")) {
            // The time does not matter to day <= '2027-01-31 23:59:59'.
            String harmless = side == 1 ? "LESSTHANOREQUALTO|GREATERTHAN" : "GREATERTHANOREQUALTO|LESSTHAN";
            return Pattern.compile(TIME_OF_DAY).matcher(text).find()
                    && !comparison.matches("COMPARE_(" + harmless + ")");
        }
        if (!id.matches(EXACT_TYPES) || !NUMBER.matcher(text).matches()) {
            return false;
        }
        Type type = Types.of(cast);
        return new BigDecimal(text).stripTrailingZeros().scale() > type.scale();
    }
}
