package reckon.input.types;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import reckon.plan.Type;
import reckon.sql.database.Types;

/** The fields and leaves of lists, maps and structs. */
final class NestedTypes {
    private static final Pattern CAPITAL = Pattern.compile("[A-Z]");

    private NestedTypes() {}

    /** Fields match by name, whatever the case of its ASCII letters, as in DuckDB. */
    static List<String> fieldKeys(Type struct) {
        return Types.fieldNames(struct).stream()
                .map(name -> CAPITAL.matcher(name)
                        .replaceAll(letter -> letter.group().toLowerCase(Locale.ROOT)))
                .toList();
    }

    /** @param change is called for the leaves in their order */
    static Type withLeaves(Type type, UnaryOperator<Type> change) {
        if (type.children().isEmpty()) {
            return change.apply(type);
        }
        List<Type> children = new ArrayList<>();
        type.children().forEach(child -> children.add(withLeaves(child, change)));
        return Types.withChildren(type, List.copyOf(children));
    }

    static int leaves(Type type) {
        return Math.max(
                1, type.children().stream().mapToInt(NestedTypes::leaves).sum());
    }
}
