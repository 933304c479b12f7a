package reckon.sql.script;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.database.Session;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The syntax of macros' bodies, with the positions that their parts have in a plan. */
public final class MacroCalls {
    private record Overload(String name, List<Fragment> parameters, JsonNode body) {}

    private final Map<String, List<Overload>> macros = new LinkedHashMap<>();
    private final Session session;

    public MacroCalls(Session session) {
        this.session = session;
    }

    public void forget(String name) {
        macros.remove(name);
    }

    public void define(String name, List<Fragment> parameters, JsonNode body) {
        macros.computeIfAbsent(name, _ -> new ArrayList<>()).add(new Overload(name, parameters, body));
    }

    /** Each body as it is written, and once more for each call that the query makes, with the arguments put in. */
    public List<JsonNode> bodiesFor(JsonNode query) {
        List<JsonNode> bodies = new ArrayList<>();
        macros.values().forEach(overloads -> overloads.forEach(macro -> bodies.add(macro.body)));
        expand(Nodes.all(query), bodies);
        return bodies;
    }

    private void expand(List<JsonNode> nodes, List<JsonNode> bodies) {
        for (JsonNode call : nodes) {
            for (Expansion expansion : expansions(call)) {
                bodies.add(expansion.body);
                expand(expansion.ownCalls, bodies);
            }
        }
    }

    /** The formula of each overload that the call may mean, with the arguments put in. None if it calls no macro. */
    public List<JsonNode> writtenOut(JsonNode call) {
        return Lists.map(expansions(call), expansion -> expansion.body.at("/statements/0/node/select_list/0"));
    }

    /** @param ownCalls those that are no part of an argument */
    private record Expansion(JsonNode body, List<JsonNode> ownCalls) {}

    private List<Expansion> expansions(JsonNode call) {
        List<Expansion> expansions = new ArrayList<>();
        for (Overload macro : macros.getOrDefault(lower(Nodes.text(call, "function_name")), List.of())) {
            arguments(call, macro).ifPresent(arguments -> {
                JsonNode body = macro.body.deepCopy();
                List<JsonNode> parts = Nodes.all(body);
                expansions.add(new Expansion(body, Lists.filter(parts, part -> part.has("function_name"))));
                parts.forEach(part -> substitute(part, arguments));
            });
        }
        return expansions;
    }

    private static void substitute(JsonNode part, Map<String, JsonNode> arguments) {
        JsonNode names = part.path("column_names");
        JsonNode argument =
                names.size() == 1 ? arguments.get(lower(names.path(0).asString(""))) : null;
        if (argument != null && part instanceof ObjectNode parameter) {
            JsonNode place = parameter.deepCopy().retain("alias", "query_location", "query_location_length");
            parameter.removeAll().setAll((ObjectNode) argument);
            parameter.setAll((ObjectNode) place);
        }
    }

    /** By parameter, or empty if the call is of another overload. In {@code x.f()}, the first is a column and is left out. */
    private Optional<Map<String, JsonNode>> arguments(JsonNode call, Overload macro) {
        int first = Nodes.text(call, "schema").matches("(?i)|main|temp") ? 0 : 1;
        List<JsonNode> given = Nodes.list(call, "arguments");
        if (first + given.size() > macro.parameters.size()) {
            return Optional.empty();
        }
        Map<String, JsonNode> arguments = new HashMap<>();
        for (int i = 0; i < given.size(); i++) {
            String name = lower(Nodes.text(given.get(i), "name"));
            arguments.put(
                    name.isEmpty() ? macro.parameters.get(first + i).at(0).name() : name,
                    given.get(i).path("expression"));
        }
        for (Fragment parameter : macro.parameters.subList(first, macro.parameters.size())) {
            String name = parameter.at(0).name();
            if (!arguments.containsKey(name)) {
                Optional<JsonNode> usual = defaultOf(parameter);
                if (usual.isEmpty()) {
                    return Optional.empty();
                }
                arguments.put(name, usual.get());
            }
        }
        return Optional.of(arguments);
    }

    /** It follows {@code :=} or {@code =>}. */
    private Optional<JsonNode> defaultOf(Fragment parameter) {
        return IntStream.range(0, parameter.size())
                .filter(index -> parameter.at(index).is("="))
                .mapToObj(index ->
                        parameter.slice(index + (parameter.at(index + 1).is(">") ? 2 : 1), parameter.size()))
                .findFirst()
                .map(value -> session.syntaxTree("SELECT " + value.text(), 0).at("/statements/0/node/select_list/0"));
    }

    private static String lower(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
