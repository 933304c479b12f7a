package reckon.sql.cast;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.database.Session;
import reckon.sql.script.Definition;
import reckon.sql.script.MacroCalls;
import reckon.sql.text.Fragment;
import reckon.sql.text.MacroBody;
import tools.jackson.databind.JsonNode;

/**
 * Tells the casts of text that the user wrote from those that DuckDB adds. A plan shows only a cast's position. That of
 * a written one is its own, or that of the alias, macro or lambda parameter by which it came.
 */
final class ExplicitCasts {
    private static final Pattern TEXT_TYPES =
            Pattern.compile("(?i)n?varchar|text|string|(bp|n)?char|character.*|json|variant|enum");

    /** The positions of the casts in the statements that define macros. */
    private final Set<String> inMacros = new HashSet<>();

    /** By name, whether a macro's result is a cast. */
    private final Map<String, Boolean> macros = new HashMap<>();

    private final MacroCalls calls;
    private final Session session;

    ExplicitCasts(Session session) {
        this.session = session;
        this.calls = new MacroCalls(session);
    }

    Set<String> macros() {
        return macros.keySet();
    }

    MacroCalls calls() {
        return calls;
    }

    /** @param statement {@code CREATE OR REPLACE TEMP MACRO name (parameters) AS [TABLE] body} */
    void define(Definition macro, String statement) {
        macros.put(macro.key(), false);
        calls.forget(macro.key());
        Fragment text = Fragment.of(statement);
        for (MacroBody body : MacroBody.allIn(text, 6)) {
            int bytes = statement.substring(0, body.start()).getBytes(UTF_8).length;
            String query = body.opening()
                    + " ".repeat(bytes - body.opening().length())
                    + statement.substring(body.start(), body.end());
            try {
                JsonNode tree = session.syntaxTree(query, 0);
                calls.define(macro.key(), text.items(body.parameters()), tree);
                inMacros.addAll(positions(Nodes.all(tree)));
                boolean isCast = !body.isTable() && isCast(tree.at("/statements/0/node/select_list/0"));
                macros.merge(macro.key(), isCast, Boolean::logicalOr);
            } catch (Refusal _) {
                // It is no plain query. Its casts then count as added, which can fail a run but never rounds.
            }
        }
    }

    /** A test for the casts in the plan of a query with this syntax tree. */
    Predicate<JsonNode> in(JsonNode tree) {
        List<JsonNode> nodes = Nodes.all(tree);
        Set<String> written = new HashSet<>(inMacros);
        nodes.forEach(node -> written.remove(Nodes.position(node)));
        written.addAll(positions(nodes));
        Map<String, String> aliases = aliasesOfCasts(nodes);
        return cast -> {
            JsonNode operand = Nodes.child(cast, 0);
            String position = Nodes.position(cast);
            String alias = aliases.get(position);
            // A column goes before an alias of its name.
            boolean byAlias = alias != null
                    && !(Nodes.type(operand).equals("BOUND_REF") && alias.equals(lower(operand, "alias")));
            return Nodes.flag(cast.path("function_data"), "try_cast")
                    || (cast.path("query_location").canConvertToInt()
                            && !position.equals(Nodes.position(operand))
                            && (byAlias || written.contains(position)));
        };
    }

    private Set<String> positions(List<JsonNode> nodes) {
        return nodes.stream()
                .filter(this::isCast)
                .flatMap(cast -> positionsOf(cast).stream())
                .collect(Collectors.toSet());
    }

    /** Where a written cast can stand in a plan. */
    private static List<String> positionsOf(JsonNode cast) {
        JsonNode operand = cast.path("child");
        return Nodes.type(operand).equals("COLUMN_REF")
                ? List.of(Nodes.position(cast), Nodes.position(operand))
                : List.of(Nodes.position(cast));
    }

    /** The names that are only ever given to casts, by the position of each use. */
    private Map<String, String> aliasesOfCasts(List<JsonNode> nodes) {
        Map<String, Boolean> areCasts = new HashMap<>();
        for (JsonNode node : nodes) {
            if (node.has("class") && !lower(node, "alias").isEmpty()) {
                boolean isCast = isCast(node) || areCasts.getOrDefault(name(node), false);
                areCasts.merge(lower(node, "alias"), isCast, Boolean::logicalAnd);
            }
        }
        Map<String, String> uses = new HashMap<>();
        nodes.stream()
                .filter(node -> areCasts.getOrDefault(name(node), false))
                .forEach(node -> uses.put(Nodes.position(node), name(node)));
        return uses;
    }

    private boolean isCast(JsonNode node) {
        return Nodes.text(node, "class").equals("CAST")
                ? !TEXT_TYPES
                        .matcher(Nodes.text(node.path("type_expr"), "type_name"))
                        .matches()
                : macros.getOrDefault(lower(node, "function_name"), false);
    }

    /** Of a reference without a table, or empty. */
    private static String name(JsonNode node) {
        JsonNode names = node.path("column_names");
        return names.size() == 1 ? names.path(0).asString("").toLowerCase(Locale.ROOT) : "";
    }

    private static String lower(JsonNode node, String field) {
        return Nodes.text(node, field).toLowerCase(Locale.ROOT);
    }
}
