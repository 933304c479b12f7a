package reckon.sql.script;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import reckon.plan.Lists;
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
    private record Macro(double terms, List<String> parameters, List<Double> uses) {
        double termsWith(List<Argument> arguments) {
            double all = terms;
            for (int place = 0; place < arguments.size(); place++) {
                Argument argument = arguments.get(place);
                int parameter = argument.name().isEmpty() ? place : parameters.indexOf(argument.name());
                boolean isKnown = parameter >= 0 && parameter < uses.size();
                all += (isKnown ? uses.get(parameter) : 1) * argument.terms();
            }
            return all;
        }
    }

    private record Argument(String name, double terms) {}

    private final Session session;
    private final Map<String, List<Macro>> macros = new HashMap<>();

    public WrittenOut(Session session) {
        this.session = session;
    }

    /** Text that does not parse is left to the binder, which has the better message. */
    public void check(Definition definition) {
        double terms;
        try {
            terms = definition.kind() == Definition.Kind.MACRO
                    ? define(definition.key(), Fragment.of(definition.body().text()))
                    : count(session.syntaxTree(definition.body().text(), 0), Map.of());
        } catch (Refusal _) {
            return;
        }
        if (terms > Limits.TERMS + definition.body().size()) {
            throw Limits.tooLarge(definition.body().line());
        }
    }

    private double define(String name, Fragment text) {
        List<Macro> overloads =
                text.at(0).is("(") ? Lists.map(MacroBody.allIn(text, 0), body -> measure(text, body)) : List.of();
        macros.put(name, overloads);
        return overloads.stream()
                .mapToDouble(macro -> macro.uses().stream().reduce(macro.terms(), Double::sum))
                .max()
                .orElse(0);
    }

    private List<Macro> overloadsOf(String name) {
        if (!name.isEmpty() && macros.putIfAbsent(name, List.of()) == null) {
            BuiltInMacros.textOf(name).ifPresent(text -> define(name, Fragment.of(text)));
        }
        return macros.getOrDefault(name, List.of());
    }

    private Macro measure(Fragment text, MacroBody overload) {
        List<String> parameters =
                Lists.map(text.items(overload.parameters()), item -> item.at(0).name());
        JsonNode body = session.syntaxTree(
                overload.opening() + " " + text.file().substring(overload.start(), overload.end()), 0);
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
        return new Macro(terms, parameters, uses);
    }

    /** @param named the terms that each alias or parameter in reach stands for */
    private double count(JsonNode node, Map<String, Double> named) {
        if (Nodes.type(node).equals("SELECT_NODE")) {
            return countSelect(node, new HashMap<>(named));
        }
        if (Nodes.type(node).equals("COLUMN_REF")) {
            return named.getOrDefault(firstName(node), 1.0);
        }
        List<Macro> overloads = overloadsOf(lower(Nodes.text(node, "function_name")));
        if (!overloads.isEmpty()) {
            return countCall(overloads, node, named);
        }
        if (List.of("COMPARE_IN", "COMPARE_NOT_IN").contains(Nodes.type(node))) {
            return countIn(Nodes.list(node, "children"), named);
        }
        double terms = node.has("class") ? 1 : 0;
        for (JsonNode child : node) {
            terms += count(child, named);
        }
        return terms;
    }

    /** Unless all candidates are constant, DuckDB compares a copy of the value with each. */
    private double countIn(List<JsonNode> operands, Map<String, Double> named) {
        List<JsonNode> candidates = operands.subList(1, operands.size());
        boolean areConstant = candidates.stream()
                .flatMap(candidate -> Nodes.all(candidate).stream())
                .noneMatch(node -> Nodes.type(node).equals("COLUMN_REF"));
        return 1
                + (areConstant ? 1 : candidates.size()) * count(operands.getFirst(), named)
                + candidates.stream()
                        .mapToDouble(candidate -> count(candidate, named))
                        .sum();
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

    /** As much as the largest overload that it may mean. In {@code x.f()}, the first is {@code x}. */
    private double countCall(List<Macro> overloads, JsonNode call, Map<String, Double> named) {
        List<Argument> arguments = new ArrayList<>();
        String receiver = lower(Nodes.text(call, "schema"));
        String owner = lower(Nodes.text(call, "catalog"));
        if (named.containsKey(receiver) || !receiver.matches("|main|temp|system")) {
            arguments.add(new Argument("", named.getOrDefault(owner.isEmpty() ? receiver : owner, 1.0)));
        }
        for (JsonNode given : Nodes.list(call, "arguments")) {
            arguments.add(new Argument(lower(Nodes.text(given, "name")), count(given, named)));
        }
        List<Macro> fitting =
                Lists.filter(overloads, macro -> macro.parameters().size() == arguments.size());
        return (fitting.isEmpty() ? overloads : fitting)
                .stream().mapToDouble(macro -> macro.termsWith(arguments)).max().orElseThrow();
    }

    private static String firstName(JsonNode node) {
        return lower(node.path("column_names").path(0).asString(""));
    }

    private static String lower(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
