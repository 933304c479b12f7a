package reckon.planner.rewrite;

import java.util.List;
import java.util.Locale;
import reckon.plan.Lists;
import reckon.plan.Type;

/**
 * The way into a list or struct to the values that show numbers, which are called its leaves.
 *
 * @param steps each a field's name or position as SQL, or {@link #ELEMENT}
 */
record Route(List<String> steps) {
    /** The value is its own leaf. */
    static final Route WHOLE = new Route(List.of());

    static final String ELEMENT = "each element";

    static String field(String name) {
        return "'" + name.replace("'", "''") + "'";
    }

    boolean isWhole() {
        return steps.isEmpty();
    }

    boolean entersList() {
        return steps.contains(ELEMENT);
    }

    boolean startsWith(String step) {
        return !isWhole() && steps.getFirst().toLowerCase(Locale.ROOT).equals(step.toLowerCase(Locale.ROOT));
    }

    Route under(String step) {
        return new Route(Lists.join(List.of(step), steps));
    }

    Route rest() {
        return new Route(steps.subList(1, steps.size()));
    }

    /** Whether values of the type have such leaves. */
    boolean leadsInto(Type type) {
        if (isWhole()) {
            return true;
        }
        if (startsWith(ELEMENT)) {
            return (type.kind() == Type.Kind.LIST || type.kind() == Type.Kind.ARRAY)
                    && rest().leadsInto(type.children().getFirst());
        }
        return type.kind() == Type.Kind.STRUCT
                && type.children().stream()
                        .anyMatch(child -> type.sql().contains(steps.getFirst().replace('\'', '"') + " " + child.sql())
                                && rest().leadsInto(child));
    }

    /** The SQL for a list with a hash of each leaf's text. */
    String hashes(String value) {
        if (isWhole()) {
            return "[CAST(hash(CAST(" + value + " AS VARCHAR)) AS VARCHAR)]";
        }
        String element = "element" + steps.size();
        return startsWith(ELEMENT)
                ? "flatten(list_transform(" + value + ", lambda " + element + ": " + rest().hashes(element) + "))"
                : rest().hashes("struct_extract(" + value + ", " + steps.getFirst() + ")");
    }
}
