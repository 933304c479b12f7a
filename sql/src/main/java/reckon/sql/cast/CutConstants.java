package reckon.sql.cast;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.builtin.TimeGuards;
import reckon.sql.database.Types;
import reckon.sql.lower.MarkedCasts;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;
import tools.jackson.databind.JsonNode;

/**
 * Refuses constants of which DuckDB would drop a part without being asked. A cast that is written out may round, or take a
 * timestamp's date.
 */
public final class CutConstants {
    public static final String EXACT_TYPES = "DECIMAL|U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)";

    private static final Pattern FRACTION_OR_TIME = Pattern.compile("\\.\\d|\\d[eE]-|\\d:");
    private static final Pattern FRACTION_OF_A_UNIT = Pattern.compile(
            "(?i)\\s*([('][(' ]*-?\\d*\\.\\d*[1-9]\\d* *[)']+|\\d*\\.\\d*[1-9]\\d*)\\s*" + TimeGuards.LONG_UNITS);
    private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,3})?");

    /** From the year 2099 on, a day stands for an open end. */
    private static final Pattern NEVER = Pattern.compile("(2099|2[1-9]\\d\\d|[3-9]\\d{3})\\D");

    private static final Pattern WHOLE_DAYS =
            Pattern.compile("(?i)(day|week|month|quarter|year|isoyear|decade)s?|dow|isodow|doy");
    private static final Pattern OF_THE_DAY = Pattern.compile(
            "(iso)?year|quarter|month(name)?|week(day|ofyear)?|yearweek|day(name|of\\w+)?|isodow|last_day");

    private static final Pattern WITH_A_UNIT = Pattern.compile("date_?(diff|part|trunc)");
    private static final Set<String> EXTREMES = Set.of("greatest", "least");

    private CutConstants() {}

    /** {@code INTERVAL '1.5' HOUR} is one hour. */
    public static void checkInterval(Fragment text, int index) {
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

    /** A bare string gets the type that its place asks for, so that {@code 1 = '1.4'}, and {@code coalesce(n, '2.6')} is 3. */
    public static void check(JsonNode plan) {
        List<JsonNode> nodes = Nodes.all(plan);
        nodes.forEach(CutConstants::refuseCastToNull);
        if (nodes.stream().noneMatch(CutConstants::isCut)) {
            return;
        }
        Set<JsonNode> harmless = Collections.newSetFromMap(new IdentityHashMap<>());
        for (JsonNode node : nodes) {
            harmless.addAll(lastDay(node));
            harmless.addAll(dayAlone(node));
            choices(node).stream()
                    .filter(value -> harmless.contains(node)
                            || NEVER.matcher(textOf(value)).lookingAt())
                    .filter(CutConstants::isDate)
                    .forEach(harmless::add);
            if (!harmless.contains(node) && isCut(node)) {
                throw new Refusal(Sql.literal(textOf(node)) + " is read as a " + Types.of(node)
                        + ", which cannot hold all of it; cast it to the type that is meant");
            }
        }
    }

    /** A NULL without a type is held as an INTEGER, so {@code lag(NULL, 1, '007')} would be 7. DuckDB fails there. */
    private static void refuseCastToNull(JsonNode node) {
        if (Nodes.type(node).equals("OPERATOR_CAST")
                && Nodes.text(Types.declared(node), "id").equals("NULL")
                && !Nodes.text(Types.declared(Nodes.child(node, 0)), "id").matches("NULL|INTEGER")) {
            throw new Refusal(
                    "a " + Types.of(Nodes.child(node, 0))
                            + " would take the type of a column that has none, being always NULL; cast that column to the type that is meant");
        }
    }

    private static boolean isCut(JsonNode node) {
        return isOfBareString(node) && isCut(textOf(node), Types.declared(node));
    }

    /** The time does not matter to {@code day <= '2027-01-31 23:59:59'}. */
    private static List<JsonNode> lastDay(JsonNode node) {
        String comparison = node.has("comparison") ? Nodes.text(node, "comparison") : Nodes.type(node);
        Stream<JsonNode> bound = switch (comparison) {
            case "COMPARE_LESSTHANOREQUALTO", "COMPARE_GREATERTHAN" ->
                ComparedTexts.sides(node).stream().skip(1);
            case "COMPARE_GREATERTHANOREQUALTO", "COMPARE_LESSTHAN" ->
                ComparedTexts.sides(node).stream().limit(1);
            case "COMPARE_BETWEEN" -> ComparedTexts.sides(node).stream().skip(2);
            default -> Stream.empty();
        };
        return bound.filter(CutConstants::isDate).toList();
    }

    /** Nor does it to {@code year}, or to {@code date_diff('day', ...)}, which counts midnights. */
    private static List<JsonNode> dayAlone(JsonNode node) {
        String function = Nodes.function(node);
        if (function.isEmpty()) {
            return List.of();
        }
        boolean ignoresTime = OF_THE_DAY.matcher(function).matches()
                || (WITH_A_UNIT.matcher(function).matches()
                        && WHOLE_DAYS.matcher(textOf(node)).matches());
        return ignoresTime ? Lists.filter(Nodes.list(node, "children"), CutConstants::isDate) : List.of();
    }

    /** The operands of which the node gives one as it is. */
    private static List<JsonNode> choices(JsonNode node) {
        return switch (Nodes.type(node)) {
            case "CASE_EXPR" ->
                Lists.join(
                        Lists.map(Nodes.list(node, "case_checks"), check -> check.path("then_expr")),
                        List.of(node.path("else_expr")));
            case "WINDOW_LAG", "WINDOW_LEAD" -> List.of(Nodes.child(node, 2));
            case "OPERATOR_COALESCE" -> Nodes.list(node, "children");
            default -> EXTREMES.contains(Nodes.function(node)) ? Nodes.list(node, "children") : List.of();
        };
    }

    private static boolean isDate(JsonNode node) {
        return Nodes.text(Types.declared(node), "id").equals("DATE");
    }

    /** Of the first operand, if that is a constant. */
    static String textOf(JsonNode node) {
        return Nodes.text(Nodes.child(node, 0).path("value"), "value").strip();
    }

    /** Whether some type would drop a part of the text. */
    static boolean mayBeCut(String text) {
        return FRACTION_OR_TIME.matcher(text).find();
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

    private static boolean isCut(String text, JsonNode type) {
        String id = Nodes.text(type, "id");
        if (id.matches("LIST|ARRAY")) {
            JsonNode element = type.path("type_info").path("child_type");
            return Pattern.compile("[\\[\\],'\"]").splitAsStream(text).anyMatch(part -> isCut(part.strip(), element));
        }
        if (id.equals("DATE")) {
            return Pattern.compile(MarkedCasts.TIME_OF_DAY).matcher(text).find();
        }
        String number = text.replace("_", "");
        return id.matches(EXACT_TYPES)
                && NUMBER.matcher(number).matches()
                && new BigDecimal(number).stripTrailingZeros().scale()
                        > Types.read(type).scale();
    }
}
