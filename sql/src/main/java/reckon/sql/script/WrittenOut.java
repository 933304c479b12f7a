package reckon.sql.script;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Session;
import tools.jackson.databind.JsonNode;

/**
 * Counts a statement's terms as they will be with its aliases and macros written out. DuckDB does that while it binds,
 * where neither a time limit nor one on memory can stop it, so the count must come first.
 */
public final class WrittenOut {
    /** A call has {@code terms}, and each argument's as often as its parameter is used. */
    private record Macro(double terms, List<String> parameters, List<Double> uses) {}

    private final Session session;
    private final Map<String, Macro> macros = new HashMap<>();

    public WrittenOut(Session session) {
        this.session = session;
    }

    /** Text that does not parse is left to the binder, which has the better message. */
    public void check(Definition definition) {
        double terms;
        try {
            terms = definition.kind() == Definition.Kind.MACRO
                    ? define(definition)
                    : count(session.syntaxTree(definition.body().text(), 0), Map.of());
        } catch (Refusal _) {
            return;
        }
        if (terms > Limits.TERMS + definition.body().size()) {
            throw Limits.tooLarge(definition.body().line());
        }
    }

    private double define(Definition definition) {
        Fragment text = definition.body();
        int start = text.closing(0) + 2;
        if (!text.at(0).is("(") || start >= text.size()) {
            return 0;
        }
        List<String> parameters =
                text.items(0).stream().map(item -> item.at(0).name()).toList();
        String query = text.at(start).is("table")
                ? text.slice(start + 1, text.size()).text()
                : "SELECT " + text.slice(start, text.size()).text();
        JsonNode body = session.syntaxTree(query, 0);
        Map<String, Double> empty = new HashMap<>();
        parameters.forEach(parameter -> empty.put(parameter, 0.0));
        double terms = count(body, empty);
        List<Double> uses = parameters.stream()
                .map(parameter -> {
                    Map<String, Double> one = new HashMap<>(empty);
                    one.put(parameter, 1.0);
                    return count(body, one) - terms;
                })
                .toList();
        macros.put(definition.key(), new Macro(terms, parameters, uses));
        return terms + uses.stream().mapToDouble(Double::doubleValue).sum();
    }

    /** @param named the terms that each alias or parameter in reach stands for */
    private double count(JsonNode node, Map<String, Double> named) {
        if (Nodes.type(node).equals("SELECT_NODE")) {
            return countSelect(node, new HashMap<>(named));
        }
        if (Nodes.type(node).equals("COLUMN_REF")) {
            return named.getOrDefault(firstName(node), 1.0);
        }
        Macro macro = macros.get(lower(Nodes.text(node, "function_name")));
        if (macro != null) {
            return countCall(macro, Nodes.list(node, "arguments"), named);
        }
        double terms = node.has("class") ? 1 : 0;
        for (JsonNode child : node) {
            terms += count(child, named);
        }
        return terms;
    }

    private double countSelect(JsonNode select, Map<String, Double> named) {
        double terms = count(select.path("cte_map"), named) + count(select.path("from_table"), named);
        for (JsonNode item : select.path("select_list")) {
            double own = count(item, named);
            String alias = lower(Nodes.text(item, "alias"));
            // An item that reads its own name shows that there is such a column, and a column comes before an alias.
            if (!alias.isEmpty() && Nodes.all(item).stream().noneMatch(node -> alias.equals(firstName(node)))) {
                named.putIfAbsent(alias, own);
            }
            terms += own;
        }
        for (Map.Entry<String, JsonNode> clause : select.properties()) {
            if (!List.of("cte_map", "from_table", "select_list").contains(clause.getKey())) {
                terms += count(clause.getValue(), named);
            }
        }
        return terms;
    }

    private double countCall(Macro macro, List<JsonNode> arguments, Map<String, Double> named) {
        double terms = macro.terms();
        for (int place = 0; place < arguments.size(); place++) {
            String name = lower(Nodes.text(arguments.get(place), "name"));
            int parameter = name.isEmpty() ? place : macro.parameters().indexOf(name);
            boolean isKnown = parameter >= 0 && parameter < macro.uses().size();
            terms += (isKnown ? macro.uses().get(parameter) : 1) * count(arguments.get(place), named);
        }
        return terms;
    }

    private static String firstName(JsonNode node) {
        return lower(node.path("column_names").path(0).asString(""));
    }

    private static String lower(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
