package reckon.input.csv;

import static reckon.plan.ReckonException.Kind.DATA;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.text.Spelling;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.sql.Sql;

/**
 * What a file's columns are called, and which have a declared type. DuckDB applies the option columns by position, and
 * so reads a file with another order into the wrong columns. Here a header always decides.
 */
final class ColumnNames {
    private static final Pattern INVISIBLE_ENDS = Pattern.compile("^[\\h\\p{Cf}]++|(?<![\\h\\p{Cf}])[\\h\\p{Cf}]++$");

    private final boolean complete;
    private final List<String> given = new ArrayList<>();
    private final Map<String, Type> typesByKey = new HashMap<>();
    private final List<Type> typesByPosition;
    private final Set<String> neverNull;
    private final boolean normalizes;
    private final List<String> keywords;

    ColumnNames(ReadOptions options) {
        complete = options.has("columns");
        List<Source.Field> typed = new ArrayList<>(options.fields("columns"));
        given.addAll(complete ? typed.stream().map(Source.Field::name).toList() : options.texts("names"));
        boolean byPosition = options.isList("types");
        typesByPosition = byPosition ? options.types("types") : List.of();
        if (!byPosition) {
            typed.addAll(options.fields("types"));
        }
        typed.forEach(field -> typesByKey.put(Layout.keyOf(field.name()), field.type()));
        neverNull = keysOf(options.texts("force_not_null"));
        normalizes = options.flag("normalize_names", false);
        keywords = normalizes ? options.keywords() : List.of();
    }

    static Set<String> keysOf(List<String> names) {
        return names.stream().map(Layout::keyOf).collect(Collectors.toSet());
    }

    /** Whether the option columns says which there are. */
    boolean isComplete() {
        return complete;
    }

    boolean areAllText() {
        return typesByKey.values().stream().allMatch(Type.VARCHAR::equals);
    }

    /** Those of the option columns or names. */
    List<String> given() {
        return given;
    }

    /** How many of a line's fields are names that the pipeline gives. */
    long known(List<String> fields) {
        Set<String> keys = keysOf(given);
        return fields.stream()
                .map(field -> Layout.keyOf(clean(field)))
                .filter(key -> typesByKey.containsKey(key) || keys.contains(key))
                .distinct()
                .count();
    }

    Optional<Type> declaredType(String name, int position) {
        return position < typesByPosition.size()
                ? Optional.of(typesByPosition.get(position))
                : Optional.ofNullable(typesByKey.get(Layout.keyOf(name)));
    }

    /** @param fields of the header, or of the first record */
    List<CsvColumn> columns(List<String> fields, boolean header, Spelling spelling) {
        int count = !header && complete ? given.size() : Math.max(fields.size(), header ? 0 : given.size());
        List<String> names = new ArrayList<>();
        Set<String> keys = keysOf(given);
        for (int position = 0; position < count; position++) {
            String own = header ? clean(fields.get(position)) : "";
            boolean renamed = position < given.size() && !(header && complete);
            names.add(renamed ? given.get(position) : own.isEmpty() ? unnamed(position, count) : own);
            if (!complete && keys.contains(Layout.keyOf(own)) && !own.equalsIgnoreCase(names.getLast())) {
                throw new ReckonException(
                        DATA,
                        "its header has some of the given names in other places. Leave out names to go by the header, or"
                                + " give header = false and skip to go by position.");
            }
        }
        List<String> distinct = distinct(names);
        return IntStream.range(0, count)
                .mapToObj(position -> {
                    String name = distinct.get(position);
                    boolean declared = declaredType(name, position).isPresent();
                    return new CsvColumn(name, null, declared, neverNull.contains(Layout.keyOf(name)), spelling);
                })
                .toList();
    }

    /** As in DuckDB, a second {@code note} is {@code note_1}. */
    private List<String> distinct(List<String> names) {
        Map<String, Integer> repeats = new HashMap<>();
        List<String> distinct = new ArrayList<>();
        for (String name : names) {
            String free = name;
            // Other pairs that differ only in case are refused with the layout.
            for (int count; (count = repeats.merge(asciiKey(free), 1, Integer::sum)) > 1; ) {
                if (typesByKey.containsKey(Layout.keyOf(name))) {
                    throw new ReckonException(DATA, "its header has the column " + Sql.identifier(name) + " twice.");
                }
                free += "_" + (count - 1);
            }
            distinct.add(free);
        }
        return distinct;
    }

    private static String asciiKey(String name) {
        return name.chars().allMatch(c -> c < 128) ? Layout.keyOf(name) : name;
    }

    private static String unnamed(int position, int count) {
        String digits = Integer.toString(position);
        return "column" + "0".repeat(Integer.toString(count - 1).length() - digits.length()) + digits;
    }

    private String clean(String field) {
        boolean isBare = field.isEmpty()
                || (Character.isLetterOrDigit(field.charAt(0))
                        && Character.isLetterOrDigit(field.charAt(field.length() - 1)));
        String name =
                isBare ? field : INVISIBLE_ENDS.matcher(field).replaceAll("").strip();
        if (!normalizes || name.isEmpty()) {
            return name;
        }
        String plain = Normalizer.normalize(name, Normalizer.Form.NFKD)
                .replaceAll("[^\\w\\s]", "")
                .strip()
                .replaceAll("\\s+", "_")
                .toLowerCase(Locale.ROOT);
        return plain.matches("|\\d.*") || keywords.contains(plain) ? "_" + plain : plain;
    }
}
