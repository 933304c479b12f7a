package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reckon.sql.Nodes;
import reckon.sql.script.Definition;
import reckon.sql.script.GeneratedNames;
import reckon.sql.text.Fragment;
import reckon.sql.text.MacroBody;
import reckon.sql.text.Operand;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A statement with its macros written out, and with the aliases of quotients and the columns that a lambda chooses written
 * out where they are rounded. DuckDB does the same as it binds, so it judges each edit: one that changes the plan is not
 * made, as where a column has the alias's name.
 */
final class WrittenOut {
    /** The characters of all the texts that are made on trust. A wrong guess at an overload could go on for ever. */
    private static final int MOST_UNJUDGED = 50_000_000;

    private final Mends.Query query;
    private final Map<String, Definition> macros;
    private Optional<JsonNode> plan = Optional.empty();
    private Fragment sql;

    /** What is left of those characters, or -1 while each edit is judged. */
    private int unjudged;

    private record Alias(String name, Fragment formula, Fragment item) {}

    private WrittenOut(Mends.Query query, Map<String, Definition> macros) {
        this.query = query;
        this.macros = macros;
        this.sql = query.statement().body();
    }

    static Fragment of(Mends.Query query, Map<String, Definition> macros) {
        WrittenOut statement = new WrittenOut(query, macros);
        statement.atOnceOrInTurn(statement::writeOutMacros);
        statement.atOnceOrInTurn(statement::writeOutAliases);
        statement.atOnceOrInTurn(statement::writeOutColumns);
        return statement.sql;
    }

    /** Binding once for each edit would take long where there are hundreds. */
    private void atOnceOrInTurn(Runnable editing) {
        Fragment before = sql;
        unjudged = MOST_UNJUDGED;
        editing.run();
        if (unjudged < MOST_UNJUDGED && (unjudged == 0 || !keepsPlan(sql.text()))) {
            sql = before;
            unjudged = -1;
            editing.run();
        }
    }

    /** Makes all the edits or none. */
    private boolean tries(List<Fragment.Edit> edits) {
        if (edits.isEmpty()) {
            return true;
        }
        String text = sql.text(edits);
        if (unjudged > 0) {
            unjudged = Math.max(0, unjudged - text.length());
        } else if (unjudged == 0 || !keepsPlan(text)) {
            return false;
        }
        sql = Fragment.of(text);
        return true;
    }

    private boolean keepsPlan(String text) {
        plan = plan.or(() -> planOf(query.statement().body().text()));
        return plan.isPresent() && plan.equals(planOf(text));
    }

    private Optional<JsonNode> planOf(String text) {
        Optional<JsonNode> bound = query.planWith(text).map(JsonNode::deepCopy);
        bound.ifPresent(root -> Nodes.all(root)
                .forEach(node ->
                        ((ObjectNode) node).remove(List.of("query_location", "query_location_length", "alias"))));
        return bound;
    }

    /** A body is read in turn, since it starts where its call did. */
    private void writeOutMacros() {
        for (int index = 0; index < sql.size() && !macros.isEmpty(); index++) {
            for (Operand operand : Operand.startingAt(sql, index)) {
                int first = index;
                int last = first + operand.sql().size() - 1;
                if (bodiesOf(operand).stream().anyMatch(body -> tries(List.of(new Fragment.Edit(first, last, body))))) {
                    index--;
                    break;
                }
            }
        }
    }

    /** One for each overload that may be meant. */
    private List<String> bodiesOf(Operand operand) {
        Operand.Call call = operand.call().orElse(null);
        Definition macro = call == null ? null : macros.get(call.function());
        if (call == null || macro == null) {
            return List.of();
        }
        Fragment text = Fragment.of(macro.body().text());
        List<String> bodies = new ArrayList<>();
        for (MacroBody overload : MacroBody.allIn(text, 0)) {
            Fragment body = Fragment.of(text.file().substring(overload.start(), overload.end()));
            bodies.add("(" + withArguments(body, text.items(overload.parameters()), call.arguments()) + ")");
        }
        return bodies;
    }

    private static String withArguments(Fragment body, List<Fragment> parameters, List<Fragment> arguments) {
        Map<String, String> values = new HashMap<>();
        for (int i = 0; i < parameters.size(); i++) {
            Fragment parameter = parameters.get(i);
            String name = parameter.at(0).name();
            int assignment = assignmentIn(parameter);
            Fragment value = i < arguments.size() && !isNamed(arguments.get(i))
                    ? arguments.get(i)
                    : arguments.stream()
                            .filter(each -> isNamed(each) && each.at(0).name().equals(name))
                            .map(each -> each.slice(3, each.size()))
                            .findFirst()
                            .orElse(parameter.slice(assignment + 2, parameter.size()));
            values.put(
                    name,
                    assignment > 1
                            ? "CAST(" + value.text() + " AS "
                                    + parameter.slice(1, assignment).text() + ")"
                            : value.size() == 1 ? " " + value.text() : "(" + value.text() + ")");
        }
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int index = 0; index < body.size(); index++) {
            String value = values.get(body.at(index).name());
            if (value != null && isReference(body, index)) {
                edits.add(new Fragment.Edit(index, index, value));
            }
        }
        return body.text(edits);
    }

    private static boolean isNamed(Fragment argument) {
        return argument.size() > 1 && assignmentIn(argument) == 1;
    }

    /** Where {@code :=} or {@code =>} stands, or else the end. */
    private static int assignmentIn(Fragment item) {
        int index = 0;
        while (index < item.size()
                && !(item.at(index).text() + item.at(index + 1).text()).matches(":=|=>")) {
            index = item.closing(index) + 1;
        }
        return index;
    }

    private static boolean isReference(Fragment sql, int index) {
        return !sql.at(index - 1).is(".")
                && !sql.at(index - 1).is("as")
                && !(sql.at(index - 1).is(":") && sql.at(index - 2).is(":"))
                && sql.callAt(index).isEmpty()
                && (!sql.at(index + 1).is(":") || sql.at(index + 2).is(":"));
    }

    /** The last comes first, so that the others keep their places. */
    private void writeOutColumns() {
        BitSet rounded = ExactCalls.rounded(sql, 0, sql.size());
        for (int index = rounded.length() - 1; index >= 0; index = rounded.previousSetBit(index - 1)) {
            ChosenColumns.listAt(sql, index, query).ifPresent(list -> tries(List.of(list)));
        }
    }

    private void writeOutAliases() {
        for (int index = 0; index < sql.size(); index++) {
            if (Operand.isKeyword(sql, index, "select")) {
                writeOutAliases(index);
            }
        }
    }

    /** The last comes first, since its formula may use the earlier ones. */
    private void writeOutAliases(int select) {
        for (int place = aliasesIn(select).size() - 1; place >= 0; place--) {
            Alias alias = aliasesIn(select).get(place);
            int own = sql.tokens().indexOf(alias.item().at(0));
            List<Fragment.Edit> edits = rounded(select).stream()
                    .filter(i -> sql.at(i).name().equals(alias.name()) && isReference(sql, i))
                    .filter(i -> i >= own + alias.item().size())
                    .mapToObj(i -> new Fragment.Edit(i, i, "(" + alias.formula().text() + ")"))
                    .toList();
            if (!tries(edits) && edits.size() > 1) {
                edits.reversed().forEach(edit -> tries(List.of(edit)));
            }
        }
    }

    /** The tokens of this SELECT that stand in something that rounds. */
    private BitSet rounded(int select) {
        return ExactCalls.rounded(sql, select, sql.next(select + 1, "union", "except", "intersect"));
    }

    /** Those that may stand for arithmetic with a quotient. */
    private List<Alias> aliasesIn(int select) {
        List<Alias> aliases = new ArrayList<>();
        Set<String> names = new HashSet<>();
        for (Fragment item : GeneratedNames.columnsOf(sql, select)) {
            int last = item.size() - 1;
            Alias alias = item.at(1).is(":") && !item.at(2).is(":")
                    ? new Alias(item.at(0).name(), item.slice(2, item.size()), item)
                    : new Alias(
                            item.at(last).name(),
                            item.slice(0, item.at(last - 1).is("as") ? last - 1 : last),
                            item);
            if (!alias.name().isEmpty()
                    && Operand.of(alias.formula()).flatMap(Operand::cast).isEmpty()
                    && alias.formula().tokens().stream()
                            .anyMatch(token -> Formula.divides(token) || names.contains(token.name()))) {
                aliases.add(alias);
                names.add(alias.name());
            }
        }
        return aliases;
    }
}
