package reckon.sql.lower;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Untranslatable;
import reckon.sql.database.Session;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A plan shows a computed NaN without its sign. The formula that stood at its position is asked for it. */
public final class NanSigns {
    /** What cannot be translated without them. */
    public static final String CONSTRUCT = "a constant NaN as a function's argument";

    private static final String SIGNED = "with its sign";
    private static final String EITHER = "has either sign";
    private static final Pattern NAN = Pattern.compile("-?\\bnan\\b");

    private NanSigns() {}

    /** The text of a floating-point constant. */
    static String textOf(JsonNode constant) {
        if (isNan(constant) && !constant.has(SIGNED)) {
            throw new Untranslatable(CONSTRUCT);
        }
        return constant.path(isNan(constant) ? SIGNED : "value").asString();
    }

    /**
     * @param trees the syntax of the statement and of the macros
     * @return whether another attempt to translate the plan can succeed
     */
    public static boolean restore(JsonNode plan, List<JsonNode> trees, Session session) {
        List<JsonNode> unsigned = unsignedIn(plan);
        for (JsonNode node : Nodes.all(plan)) {
            if (Nodes.type(node).equals("VALUE_CONSTANT") && !unsignedIn(node).isEmpty()) {
                restoreIn(node, trees, session);
            }
        }
        return unsignedIn(plan).size() < unsigned.size();
    }

    /**
     * For a statement that cannot run whole either: takes the others as positive, unless it speaks of signs or one
     * formula gives both.
     *
     * @return whether another attempt to translate the plan can succeed
     */
    public static boolean forgo(JsonNode plan, Fragment text) {
        List<JsonNode> unsigned = unsignedIn(plan);
        if (text.tokens().stream().anyMatch(token -> token.text().matches("(?i)signbit|\\s*-nan\\s*"))
                || unsigned.stream().anyMatch(nan -> nan.has(EITHER))) {
            return false;
        }
        unsigned.forEach(nan -> ((ObjectNode) nan).put(SIGNED, "nan"));
        return !unsigned.isEmpty();
    }

    private static void restoreIn(JsonNode constant, List<JsonNode> trees, Session session) {
        List<JsonNode> nans = unsignedIn(constant);
        List<List<String>> found = trees.stream()
                .flatMap(tree -> Nodes.all(tree).stream())
                .filter(node -> node.has("class") && Nodes.position(node).equals(Nodes.position(constant)))
                .flatMap(formula -> nansOf(formula, session))
                .filter(texts -> texts.size() == nans.size())
                .distinct()
                .toList();
        if (found.size() == 1) {
            IntStream.range(0, nans.size())
                    .forEach(i -> ((ObjectNode) nans.get(i))
                            .put(SIGNED, found.getFirst().get(i)));
        } else if (found.size() > 1) {
            nans.forEach(nan -> ((ObjectNode) nan).put(EITHER, true));
        }
    }

    private static Stream<List<String>> nansOf(JsonNode formula, Session session) {
        try {
            return session
                    .alone(formula)
                    .map(query -> NAN.matcher(String.valueOf(session.evaluate(query)))
                            .results()
                            .map(MatchResult::group)
                            .toList())
                    .toList()
                    .stream();
        } catch (Refusal _) {
            // It reads a column, or a macro's parameter.
            return Stream.empty();
        }
    }

    private static List<JsonNode> unsignedIn(JsonNode node) {
        return Nodes.all(node).stream()
                .filter(part -> isNan(part) && !part.has(SIGNED))
                .toList();
    }

    private static boolean isNan(JsonNode constant) {
        return Nodes.text(constant, "value").equalsIgnoreCase("nan")
                && !Nodes.text(constant.path("type"), "id").equals("VARCHAR");
    }
}
