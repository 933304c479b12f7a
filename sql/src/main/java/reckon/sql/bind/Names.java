package reckon.sql.bind;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.Pipeline.Role;
import reckon.plan.Spelling;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.lower.PlanReader;
import reckon.sql.lower.Steps;
import reckon.sql.script.Definition;
import tools.jackson.databind.JsonNode;

/** What each name of a pipeline stands for. Of the tables that replace one another, only the last is published. */
public final class Names {
    private final Steps steps;
    private final Set<String> mentioned;
    private final Set<String> checks = new HashSet<>();
    private final Map<String, Definition> last = new HashMap<>();
    private final Map<String, Definition> current = new HashMap<>();
    private final Map<String, String> readingViews = new HashMap<>();

    public Names(List<Definition> definitions, Steps steps) {
        this.steps = steps;
        this.mentioned = new HashSet<>(Definition.mentionedIn(definitions));
        for (Definition definition : definitions) {
            if (definition.isNamedCheck()) {
                checks.add(definition.key());
            }
            if (definition.isTableOrView() && last.put(definition.key(), definition) == null) {
                steps.claim(definition.name());
            }
        }
    }

    /** Of a statement that is not in the file. */
    public void expect(Definition definition) {
        if (definition.isTableOrView()) {
            last.put(definition.key(), definition);
            mentioned.add(definition.key());
            steps.claim(definition.name());
        }
    }

    public void define(Definition definition) {
        if (definition.kind() == Definition.Kind.CHECK) {
            return;
        }
        String name = definition.name();
        boolean isMacro = definition.kind() == Definition.Kind.MACRO;
        Definition earlier = current.put((isMacro ? "macro " : "table ") + definition.key(), definition);
        if (earlier == null) {
            return;
        }
        if (isMacro || !definition.replaces() || earlier.kind() != definition.kind()) {
            throw new Refusal(name + " is already defined at line " + earlier.line());
        }
        // DuckDB would let the view see the new rows from here on, so its readers would not all see the same.
        if (readingViews.containsKey(definition.key())) {
            throw new Refusal(
                    name + " cannot be replaced, because the view " + readingViews.get(definition.key()) + " reads it");
        }
    }

    public void noteReads(Definition definition, JsonNode plan) {
        if (definition.kind() != Definition.Kind.VIEW) {
            return;
        }
        for (JsonNode node : Nodes.all(plan)) {
            if (Nodes.function(node).equals("seq_scan")) {
                String read = PlanReader.table(node).toLowerCase(Locale.ROOT);
                if (read.equals(definition.key())) {
                    throw new Refusal("the view " + definition.name() + " reads itself");
                }
                readingViews.putIfAbsent(read, definition.name());
            }
        }
    }

    public boolean isMacro(String key) {
        return current.containsKey("macro " + key);
    }

    public boolean mayBeRead(Definition definition) {
        return definition.isTableOrView() && mentioned.contains(definition.key());
    }

    /** The rows of a named check may become a table, which has no place for the keys of an order. */
    public boolean isReadInOrder(Definition definition) {
        return mayBeRead(definition) && !checks.contains(definition.key());
    }

    public String step(Definition definition) {
        return isLast(definition) ? definition.name() : steps.claim(definition.name());
    }

    public Role role(Definition definition) {
        if (definition.kind() == Definition.Kind.CHECK) {
            return Role.CHECK;
        }
        return definition.kind() == Definition.Kind.TABLE && isLast(definition) ? Role.OUTPUT : Role.VIEW;
    }

    /** Whether a folder of the path is named exactly like one of this pipeline's outputs. */
    public boolean isOutputIn(String path) {
        return outputs().anyMatch(Arrays.asList(path.split("/"))::contains);
    }

    /** SQL takes {@code Billed} for {@code billed}, but a path that does so would miss what the table publishes. */
    public void requireCaseOfOutputs(List<String> paths) {
        List<String> tables = paths.stream()
                .flatMap(path -> Arrays.stream(path.split("/")).skip(1))
                .toList();
        outputs()
                .filter(name -> !tables.contains(name) && tables.stream().anyMatch(Spelling.like(name)))
                .min(Comparator.naturalOrder())
                .ifPresent(name -> {
                    throw new Refusal("the table is published as " + name + ", so a path must spell it in that case");
                });
    }

    public Stream<String> outputs() {
        return last.values().stream()
                .filter(table -> table.kind() == Definition.Kind.TABLE)
                .map(Definition::name);
    }

    private boolean isLast(Definition definition) {
        Definition latest = last.get(definition.key());
        return latest != null && definition.isTableOrView() && latest.place() == definition.place();
    }
}
