package reckon.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import reckon.plan.Type;
import tools.jackson.databind.JsonNode;

/** Holds the casts to {@link WholeText} in SQL that runs as it is written: on one worker, or in the reference run. */
final class WrittenCasts {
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
    static String guarded(Session session, String query, int line) {
        WrittenCasts casts = new WrittenCasts(query);
        for (JsonNode node : Nodes.all(session.syntaxTree(query, line))) {
            formOf(node).ifPresent(whole -> casts.tokenOf(node).ifPresent(token -> casts.guard(node, token, whole)));
        }
        return casts.before.isEmpty() ? query : casts.text();
    }

    /** @param text all that follows a macro's name; it stays as it is if its body cannot be parsed as a query */
    static String guardedMacro(Session session, String text) {
        Fragment macro = new Fragment(text, Lexer.tokens(text));
        int as = macro.closing(0) + 1;
        boolean isTable = macro.at(as + 1).is("table");
        int start = macro.at(as + (isTable ? 1 : 0)).end();
        String select = isTable ? "" : "SELECT";
        try {
            return text.substring(0, start)
                    + guarded(session, select + text.substring(start), 0).substring(select.length());
        } catch (Refusal e) {
            if (String.valueOf(e.getMessage()).contains(WholeText.COMPLAINT)) {
                throw e;
            }
            return text;
        }
    }

    /** Whether a date or time is made of a constant that is neither written out nor a variable. */
    static boolean castsComputedConstant(Session session, String query, int line) {
        return Nodes.all(session.syntaxTree(query, line)).stream()
                .filter(node -> formOf(node).isPresent())
                .map(cast -> cast.path("child"))
                .anyMatch(operand -> !Nodes.text(operand, "class").equals("CONSTANT")
                        && !Nodes.text(operand, "function_name").equals("getvariable")
                        && Nodes.all(operand).stream()
                                .noneMatch(node -> Nodes.type(node).equals("COLUMN_REF")));
    }

    private static Optional<WholeText> formOf(JsonNode node) {
        return Nodes.text(node, "class").equals("CAST")
                ? WholeText.of(Nodes.text(node.path("type_expr"), "type_name"))
                : Optional.empty();
    }

    /** A guarded query with the names that its columns had before. */
    static String named(String query, JsonNode planBefore) {
        return "SELECT * FROM (" + query + "\n) named("
                + Sql.commas(
                        Nodes.list(planBefore, "expressions"), column -> Sql.identifier(Nodes.text(column, "alias")))
                + ")";
    }

    /** Refuses a string of which DuckDB has made a date or time as it bound the query, if it read only a part. */
    static void checkLiterals(JsonNode plan, String query) {
        WrittenCasts casts = new WrittenCasts(query);
        for (JsonNode node : Nodes.all(plan)) {
            if (Nodes.type(node).equals("VALUE_CONSTANT")) {
                WholeText.of(Nodes.text(Types.declared(node), "id"))
                        .ifPresent(whole -> casts.tokenOf(node)
                                .map(casts.query::at)
                                .ifPresent(token -> requireWhole(token, whole)));
            }
        }
    }

    private static void requireWhole(Token token, WholeText whole) {
        if (token.kind() == Token.Kind.STRING && !whole.matches(token.text())) {
            throw new Refusal(whole.complaint() + token.text());
        }
    }

    /**
     * Refuses a constant that an implicit cast would read in part.
     *
     * @param plan of a {@link #guarded} query
     * @return whether all other text is guarded; it is not in an implicit cast, or one of a list or struct
     */
    static boolean check(JsonNode plan) {
        boolean allGuarded = true;
        for (JsonNode cast : Nodes.all(plan)) {
            if (Nodes.type(cast).equals("OPERATOR_CAST") && readsText(cast)) {
                allGuarded &= checkOperand(Nodes.child(cast, 0), Types.of(cast));
            }
        }
        return allGuarded;
    }

    static boolean readsText(JsonNode cast) {
        try {
            return CastWriter.readsText(Types.of(Nodes.child(cast, 0)), Types.of(cast));
        } catch (Untranslatable _) {
            return false;
        }
    }

    private static boolean checkOperand(JsonNode operand, Type to) {
        List<JsonNode> nodes = Nodes.all(operand);
        if (nodes.stream().anyMatch(node -> Nodes.text(node, "value").startsWith(WholeText.COMPLAINT))) {
            return true;
        }
        boolean isConstant = nodes.stream().noneMatch(node -> Nodes.type(node).endsWith("_REF"));
        Optional<String> doubtful = nodes.stream()
                .map(node -> Nodes.text(node, "value"))
                .filter(text -> WholeText.isDoubtful(text)
                        && WholeText.of(to).filter(whole -> whole.matches(text)).isEmpty())
                .findFirst();
        if (isConstant && doubtful.isPresent() && WholeText.of(to).isPresent()) {
            throw new Refusal(WholeText.of(to).orElseThrow().complaint() + doubtful.get());
        }
        return isConstant && doubtful.isEmpty();
    }

    /** The cast starts at this token, unless it follows its operand. */
    private void guard(JsonNode cast, int token, WholeText whole) {
        if (query.at(token).is(":")) {
            wrap(startOfOperand(cast.path("child"), token), token - 1, CALL, whole.macroArguments());
        } else if (query.at(token).is("cast") || query.at(token).is("try_cast")) {
            int last = query.closing(token + 1);
            while (!query.at(last).is("as")) {
                last--;
            }
            wrap(token + 2, last - 1, CALL, whole.macroArguments());
        } else if (query.callAt(token).equals("date")) {
            wrap(token + 2, query.closing(token + 1) - 1, CALL, whole.macroArguments());
        } else if (Nodes.text(cast.path("child"), "class").equals("CONSTANT")) {
            // A typed literal, such as TIME '03:15:00 PM', can only be a string.
            IntStream.range(token, query.size())
                    .mapToObj(query::at)
                    .filter(each -> each.kind() == Token.Kind.STRING)
                    .findFirst()
                    .ifPresent(literal -> requireWhole(literal, whole));
        }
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
