package reckon.sql.cast;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.Expr;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.Untranslatable;
import reckon.sql.builtin.TimeGuards;
import reckon.sql.builtin.WholeText;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.lower.Context;
import reckon.sql.lower.ExprReader;
import reckon.sql.text.Calls;
import reckon.sql.text.Fragment;
import reckon.sql.text.Lexer;
import reckon.sql.text.MacroBody;
import reckon.sql.text.Token;
import reckon.sql.write.CastWriter;
import reckon.sql.write.SqlWriter;
import tools.jackson.databind.JsonNode;

/** Holds the casts to {@link WholeText} in SQL that runs as it is written: on one worker, or in the reference run. */
public final class WrittenCasts {

    /** Those that can hold twelve digits. */
    private static final String EXACT_TYPE_NAMES = "(?i)dec|decimal|numeric|long|u?(bigint|hugeint|int8|int64|int128)";

    private static final String CALL = " \"whole text\"(";

    private final Fragment query;
    private final Map<Long, Integer> tokensByByte = new HashMap<>();
    private final Map<Integer, String> before = new HashMap<>();
    private final Map<Integer, String> after = new HashMap<>();

    private WrittenCasts(String text) {
        query = new Fragment(text, Lexer.tokens(text));
        long bytes = 0;
        for (int index = 0; index < query.size(); index++) {
            bytes += text.substring(query.at(index - 1).start(), query.at(index).start())
                    .getBytes(UTF_8)
                    .length;
            tokensByByte.put(bytes, index);
        }
    }

    /** The query with the operand of each explicit cast guarded. Columns without a name of their own get another. */
    public static String guarded(Session session, String written, int line) {
        String query = TimeGuards.withWholeUnits(written);
        WrittenCasts casts = new WrittenCasts(query);
        for (JsonNode cast : castsIn(session, query, line)) {
            formOf(cast.path("type_expr")).ifPresent(whole -> casts.guard(cast, whole));
        }
        return casts.before.isEmpty() ? query : casts.text();
    }

    /**
     * The query with the casts to exact numbers guarded as {@link CastWriter} does, if its plan has one of a text. It is all
     * or none, since a selected formula must stay equal to its copy in GROUP BY.
     */
    public static String withAllDigits(Session session, String query, JsonNode plan) {
        return Nodes.all(plan).stream().anyMatch(WrittenCasts::readsNumber) ? withAllDigits(session, query) : query;
    }

    private static String withAllDigits(Session session, String query) {
        Predicate<JsonNode> isExact =
                cast -> Nodes.text(cast.path("type_expr"), "type_name").matches(EXACT_TYPE_NAMES);
        return withOperands(session, query, isExact, " \"all digits\"(", ")");
    }

    /** The query with text around the operands of some explicit casts. */
    public static String withOperands(
            Session session, String query, Predicate<JsonNode> isChosen, String opening, String closing) {
        WrittenCasts casts = new WrittenCasts(query);
        castsIn(session, query, 0).stream().filter(isChosen).forEach(cast -> casts.wrapOperand(cast, opening, closing));
        return casts.text();
    }

    /**
     * The query, where some expressions pass through a formula.
     *
     * @param formulas of the parameter, by the position of the expression in the tree
     */
    static String through(String query, JsonNode tree, String parameter, Map<String, String> formulas) {
        WrittenCasts casts = new WrittenCasts(query);
        for (JsonNode node : Nodes.all(tree)) {
            String formula = node.has("class") && node.path("query_location").canConvertToInt()
                    ? formulas.remove(Nodes.position(node))
                    : null;
            if (formula != null) {
                int end = casts.endOf(node);
                casts.wrap(
                        casts.startOfOperand(node, end),
                        end - 1,
                        " list_transform([",
                        "], lambda " + parameter + ": " + formula + ")[1]");
            }
        }
        return casts.text();
    }

    /** The token after an expression. */
    private int endOf(JsonNode node) {
        long end = node.path("query_location").asLong()
                + node.path("query_location_length").asInt(0);
        return tokensByByte.entrySet().stream()
                .filter(token -> token.getKey() >= end)
                .mapToInt(Map.Entry::getValue)
                .min()
                .orElse(query.size());
    }

    private static boolean readsNumber(JsonNode node) {
        return Nodes.type(node).equals("OPERATOR_CAST")
                && Nodes.text(Types.declared(node), "id").matches(CutConstants.EXACT_TYPES)
                && Nodes.text(Types.declared(Nodes.child(node, 0)), "id").equals("VARCHAR");
    }

    /**
     * The query, where each explicit cast to dates or times, at any depth, first tries the same by way of text.
     *
     * @param condition on the operand {@code v}, for that attempt to be made
     */
    static String byWayOfText(Session session, String query, String condition) {
        WrittenCasts casts = new WrittenCasts(query);
        for (JsonNode cast : castsIn(session, query, 0)) {
            JsonNode type = cast.path("type_expr");
            if (Nodes.all(type).stream().anyMatch(part -> formOf(part).isPresent())) {
                casts.wrapOperand(
                        cast,
                        " list_transform([",
                        ("], lambda v: CASE WHEN %s AND TRY_CAST(TRY_CAST(to_json([v]) AS %s[]) AS %s[]) IS NULL"
                                        + " THEN v ELSE v END)[1]")
                                .formatted(condition, spelling(type, false), spelling(type, true)));
            }
        }
        return casts.text();
    }

    /** A type of the same shape, with VARCHAR for all plain values but perhaps the dates and times. */
    private static String spelling(JsonNode type, boolean withTimes) {
        String name = Nodes.text(type, "type_name");
        List<JsonNode> parts = Nodes.list(type, "children").stream()
                .filter(part -> Nodes.type(part).equals("TYPE"))
                .toList();
        if (parts.isEmpty()) {
            return withTimes && formOf(type).isPresent() ? name : "VARCHAR";
        }
        if (name.matches("(?i)list|array")) {
            return spelling(parts.getFirst(), withTimes) + "[]";
        }
        return name + "("
                + Sql.commas(parts, part -> {
                    String field = Nodes.text(part, "alias");
                    return (field.isEmpty() ? "" : Sql.identifier(field) + " ") + spelling(part, withTimes);
                })
                + ")";
    }

    private static List<JsonNode> castsIn(Session session, String query, int line) {
        return Nodes.all(session.syntaxTree(query, line)).stream()
                .filter(node -> Nodes.text(node, "class").equals("CAST"))
                .toList();
    }

    public static String guardedMacro(Session session, String text) {
        return editedMacro(
                text, query -> guarded(session, withAllDigits(session, NestedTimes.inMacro(session, query)), 0));
    }

    /** @param text all that follows a macro's name; a body that cannot be parsed as a query stays as it is */
    public static String editedMacro(String text, UnaryOperator<String> edit) {
        StringBuilder edited = new StringBuilder(text);
        for (MacroBody body : MacroBody.allIn(Fragment.of(text), 0).reversed()) {
            try {
                String query = edit.apply(body.opening() + text.substring(body.start(), body.end()));
                edited.replace(
                        body.start(),
                        body.end(),
                        " " + query.substring(body.opening().length()));
            } catch (Refusal e) {
                if (String.valueOf(e.getMessage()).contains(WholeText.COMPLAINT)) {
                    throw e;
                }
            }
        }
        return edited.toString();
    }

    private static Optional<WholeText> formOf(JsonNode type) {
        return WholeText.of(Nodes.text(type, "type_name"));
    }

    /** A guarded query with the names that its columns had before. */
    public static String named(String query, JsonNode planBefore) {
        return "SELECT * FROM (" + query + "\n) named("
                + Sql.commas(
                        Nodes.list(planBefore, "expressions"), column -> Sql.identifier(Nodes.text(column, "alias")))
                + ")";
    }

    private static void requireWhole(Token token, WholeText whole) {
        if (token.kind() == Token.Kind.STRING && !whole.matches(token.text())) {
            throw new Refusal(whole.complaint() + token.text());
        }
    }

    /**
     * Refuses a constant that an implicit cast would read in part when the query runs.
     *
     * @param plan of a {@link #guarded} query
     * @param session computes the constants
     * @return whether all other text is guarded; it is not in an implicit cast, or one of anything but plain text
     */
    public static boolean check(JsonNode plan, Context context, Session session) {
        boolean allGuarded = true;
        for (JsonNode node : Nodes.all(plan)) {
            if (readsText(node) && !isGuarded(node) && !startsWithComplaint(node)) {
                allGuarded &= checkConstant(node, context, session);
            }
        }
        return allGuarded;
    }

    static boolean readsText(JsonNode node) {
        boolean isCast = Nodes.type(node).equals("OPERATOR_CAST");
        if ((!isCast && !ExprReader.JSON_READERS.contains(Nodes.function(node)))
                || Types.idsIn(node).stream().noneMatch(id -> WholeText.of(id).isPresent())) {
            return false;
        }
        try {
            return !isCast || CastWriter.readsText(Types.of(Nodes.child(node, 0)), Types.of(node));
        } catch (Untranslatable _) {
            return Types.idsIn(Nodes.child(node, 0)).stream().anyMatch(id -> id.matches("VARCHAR|ENUM|VARIANT"));
        }
    }

    /** Whether the operand is {@link WholeText#MACRO} of a text. */
    private static boolean isGuarded(JsonNode cast) {
        JsonNode operand = Nodes.child(cast, 0);
        JsonNode condition = operand.path("case_checks").path(0).path("when_expr");
        JsonNode pattern = Nodes.child(Nodes.child(Nodes.child(condition, 1), 0), 1);
        return Nodes.text(Types.declared(operand), "id").equals("VARCHAR")
                && WholeText.of(Nodes.text(Types.declared(cast), "id"))
                        .filter(whole -> whole.pattern().equals(Nodes.text(pattern.path("value"), "value")))
                        .isPresent();
    }

    /** Whether it is the guard's own cast, by which its branches get one type. */
    private static boolean startsWithComplaint(JsonNode node) {
        return node.has("children")
                ? startsWithComplaint(Nodes.child(node, 0))
                : Nodes.text(node.path("value"), "value").contains(WholeText.COMPLAINT);
    }

    /** Whether the operand is a constant that converts by the rules of {@link CastWriter}. */
    private static boolean checkConstant(JsonNode cast, Context context, Session session) {
        if (Nodes.all(cast).stream()
                .anyMatch(node -> Nodes.type(node).endsWith("_REF") || Calls.CHOICES.contains(Nodes.function(node)))) {
            return false;
        }
        try {
            ExprReader reader = context.reader(List.of());
            Expr value = Nodes.type(cast).equals("OPERATOR_CAST")
                    ? new Expr.Cast(reader.read(Nodes.child(cast, 0)), Types.of(cast), false)
                    : reader.read(cast);
            if (value instanceof Expr.Cast attempt) {
                session.evaluate(SqlWriter.expression(new Expr.Cast(attempt.input(), attempt.to(), false), 0));
            }
            return value instanceof Expr.Cast;
        } catch (Untranslatable _) {
            return false;
        } catch (Refusal e) {
            if (String.valueOf(e.getMessage()).contains(WholeText.COMPLAINT)) {
                throw e;
            }
            return false;
        }
    }

    private void guard(JsonNode cast, WholeText whole) {
        if (!wrapOperand(cast, CALL, whole.macroArguments())
                && Nodes.text(cast.path("child"), "class").equals("CONSTANT")) {
            // A typed literal, such as TIME '03:15:00 PM', can only be a string.
            IntStream.range(tokenOf(cast).orElse(query.size()), query.size())
                    .mapToObj(query::at)
                    .filter(each -> each.kind() == Token.Kind.STRING)
                    .findFirst()
                    .ifPresent(literal -> requireWhole(literal, whole));
        }
    }

    /** A cast starts at its token, unless it follows its operand. That of a typed literal cannot be wrapped. */
    private boolean wrapOperand(JsonNode cast, String opening, String closing) {
        int token = tokenOf(cast).orElse(-1);
        if (query.at(token).is(":")) {
            wrap(startOfOperand(cast.path("child"), token), token - 1, opening, closing);
        } else if (query.at(token).is("cast") || query.at(token).is("try_cast")) {
            int last = query.closing(token + 1);
            while (!query.at(last).is("as")) {
                last--;
            }
            wrap(token + 2, last - 1, opening, closing);
        } else if (query.callAt(token).equals("date")) {
            wrap(token + 2, query.closing(token + 1) - 1, opening, closing);
        } else {
            return false;
        }
        return true;
    }

    /** The tree says where its parts start, but knows nothing of the brackets around them. */
    private int startOfOperand(JsonNode operand, int end) {
        int start = Nodes.all(operand).stream()
                .flatMap(part -> tokenOf(part).stream())
                .reduce(end - 1, Math::min);
        for (int open = IntStream.range(start, end)
                        .map(i -> query.at(i).nesting())
                        .sum();
                open < 0 && start > 0; ) {
            open += query.at(--start).nesting();
        }
        return start;
    }

    private Optional<Integer> tokenOf(JsonNode node) {
        JsonNode location = node.path("query_location");
        return location.canConvertToLong()
                ? Optional.ofNullable(tokensByByte.get(location.asLong()))
                : Optional.empty();
    }

    /** Outer casts come first. */
    private void wrap(int first, int last, String opening, String closing) {
        before.merge(first, opening, String::concat);
        after.merge(last, closing, (outer, inner) -> inner + outer);
    }

    private String text() {
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < query.size(); index++) {
            Token token = query.at(index);
            text.append(query.file(), query.at(index - 1).end(), token.start())
                    .append(before.getOrDefault(index, ""))
                    .append(query.file(), token.start(), token.end())
                    .append(after.getOrDefault(index, ""));
        }
        return text.toString();
    }
}
