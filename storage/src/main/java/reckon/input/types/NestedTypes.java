package reckon.input.types;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.Sql;

/** Takes lists, maps and structs apart and puts them together, spelled as {@link reckon.sql.Types} spells them. */
final class NestedTypes {
    private static final Pattern CAPITAL = Pattern.compile("[A-Z]");

    private NestedTypes() {}

    static List<String> fieldNames(Type struct) {
        List<String> names = new ArrayList<>();
        String sql = struct.sql();
        int open = "STRUCT(".length();
        for (Type field : struct.children()) {
            int close = sql.indexOf('"', open + 1);
            while (sql.charAt(close + 1) == '"') {
                close = sql.indexOf('"', close + 2);
            }
            names.add(sql.substring(open + 1, close).replace("\"\"", "\""));
            open = close + "\" ".length() + field.sql().length() + ", ".length();
        }
        return names;
    }

    /** Fields match by name, whatever the case of its ASCII letters, as in DuckDB. */
    static List<String> fieldKeys(Type struct) {
        return fieldNames(struct).stream()
                .map(name -> CAPITAL.matcher(name)
                        .replaceAll(letter -> letter.group().toLowerCase(Locale.ROOT)))
                .toList();
    }

    static Type struct(List<String> names, List<Type> fields) {
        String spelled = Sql.commas(
                IntStream.range(0, names.size()).boxed().toList(),
                i -> Sql.identifier(names.get(i)) + " " + fields.get(i).sql());
        return new Type(Kind.STRUCT, "STRUCT(" + spelled + ")", 0, 0, fields);
    }

    static Type withChildren(Type type, List<Type> children) {
        return switch (type.kind()) {
            case STRUCT -> struct(fieldNames(type), children);
            case MAP -> new Type(Kind.MAP, "MAP(" + Sql.commas(children, Type::sql) + ")", 0, 0, children);
            default -> Type.listOf(children.getFirst());
        };
    }

    /** @param change is called for the leaves in their order */
    static Type withLeaves(Type type, UnaryOperator<Type> change) {
        if (type.children().isEmpty()) {
            return change.apply(type);
        }
        List<Type> children = new ArrayList<>();
        type.children().forEach(child -> children.add(withLeaves(child, change)));
        return withChildren(type, List.copyOf(children));
    }

    static int leaves(Type type) {
        return Math.max(
                1, type.children().stream().mapToInt(NestedTypes::leaves).sum());
    }
}
