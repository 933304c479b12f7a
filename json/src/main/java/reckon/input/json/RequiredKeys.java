package reckon.input.json;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Types;

/**
 * The keys without which a record is bad. A key's path has the names of the structs around it, as in {@code fee.amount}, and
 * nothing for a list or map.
 *
 * @param optional the paths that the pipeline allows to be absent
 * @param required paths, which are empty unless the pipeline bills
 */
public record RequiredKeys(List<String> optional, List<String> required) {
    static final String OPTION = "optional_keys";
    static final RequiredKeys NONE = new RequiredKeys(List.of(), List.of());

    static RequiredKeys of(ReadOptions options, List<Layout.Field> columns) {
        List<String> all = pathsOf(columns);
        List<String> named = Lists.map(options.texts(OPTION), Layout::keyOf);
        for (String path : Lists.filter(named, each -> !all.contains(each))) {
            throw new ReckonException(
                    USAGE, OPTION + " names " + Sql.literal(path) + ", but columns has only " + Sql.list(all) + ".");
        }
        return new RequiredKeys(options.unionByName() ? all : named, List.of());
    }

    RequiredKeys requiring(List<Layout.Field> columns, Predicate<String> isRead) {
        return new RequiredKeys(
                optional, Lists.filter(pathsOf(columns), path -> isRead.test(path) && !optional.contains(path)));
    }

    private static List<String> pathsOf(List<Layout.Field> columns) {
        return columns.stream()
                .flatMap(column -> withInner(Layout.keyOf(column.name()), column.type()))
                .distinct()
                .toList();
    }

    private static Stream<String> withInner(String path, Type type) {
        return Stream.concat(
                Stream.of(path),
                IntStream.range(0, type.children().size())
                        .boxed()
                        .flatMap(child -> withInner(
                                pathOf(path, type, child), type.children().get(child))));
    }

    /** Of a part of the value that has this path and type. */
    static String pathOf(String path, Type type, int child) {
        return type.kind() == Type.Kind.STRUCT
                ? path + "." + Layout.keyOf(Types.fieldNames(type).get(child))
                : path;
    }

    boolean has(String path) {
        return required.contains(path);
    }

    /** Goes on after "it". */
    String lackOf(String path) {
        return "lacks the key " + Sql.literal(path) + ", which a pipeline that bills does not take for NULL."
                + " If its writer leaves NULLs out, give read_json union_by_name = true for all keys, or "
                + OPTION + " = " + Sql.list(Lists.join(optional, List.of(path)));
    }
}
