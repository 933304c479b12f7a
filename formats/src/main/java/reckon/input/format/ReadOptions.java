package reckon.input.format;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import reckon.input.Database;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.sql.write.PublishedTypes;

/** The named arguments of a reader, under their usual names. Those that we cannot honour are refused here. */
public final class ReadOptions {
    private static final Set<String> OF_THE_SOURCE =
            Set.of("filename", "hive_partitioning", "hive_types", "hive_types_autocast", "union_by_name");
    /** They tune DuckDB, and change no result. */
    private static final Set<String> WITHOUT_EFFECT = Set.of("parallel", "files_to_sniff", "explicit_cardinality");

    private static final Map<String, String> ALIASES = Map.of(
            "sep", "delim",
            "separator", "delim",
            "delimiter", "delim",
            "null", "nullstr",
            "date_format", "dateformat",
            "timestamp_format", "timestampformat",
            "maximum_line_size", "max_line_size",
            "column_types", "types",
            "dtypes", "types",
            "column_names", "names");

    private final SortedMap<String, String> values = new TreeMap<>();
    private final Map<String, String> answers = new ConcurrentHashMap<>();
    private final SourceSpec spec;
    private final Database database;

    public ReadOptions(SourceSpec spec, Database database) {
        this.spec = spec;
        this.database = database;
        FileFormat format = FileFormat.of(spec.format());
        spec.options().forEach((given, value) -> {
            String name = ALIASES.getOrDefault(given, given);
            if (OF_THE_SOURCE.contains(name)
                    || format.options().contains(name)
                    || (spec.published() && name.equals("columns"))) {
                values.put(name, value);
            } else if (!WITHOUT_EFFECT.contains(name) && !(name.equals("ignore_errors") && !isTrue(value))) {
                String reader = spec.format().function();
                throw new ReckonException(
                        USAGE, "The option " + given + " of " + reader + " is not supported." + format.adviceOn(name));
            }
        });
    }

    public SourceSpec spec() {
        return spec;
    }

    public boolean has(String name) {
        return values.containsKey(name);
    }

    public boolean flag(String name, boolean otherwise) {
        String value = values.get(name);
        return value == null ? otherwise : isTrue(value);
    }

    private boolean isTrue(String value) {
        return Boolean.parseBoolean(database.text("CAST(" + value + " AS BOOLEAN)"));
    }

    public String text(String name, String otherwise) {
        String value = values.get(name);
        return value == null ? otherwise : answers.computeIfAbsent(value, database::text);
    }

    public boolean isList(String name) {
        return has(name) && database.text("typeof(" + values.get(name) + ")").endsWith("]");
    }

    /** An option that is one text or a list of them. */
    public List<String> texts(String name) {
        if (!isList(name)) {
            return has(name) ? List.of(text(name, "")) : List.of();
        }
        return database.rows("SELECT unnest(" + values.get(name) + ")").stream()
                .map(List::getFirst)
                .toList();
    }

    public List<Type> types(String name) {
        return texts(name).stream().map(database::type).toList();
    }

    /** The words that normalize_names does not leave as a name. */
    public List<String> keywords() {
        return database
                .rows("SELECT keyword_name FROM duckdb_keywords() WHERE keyword_category <> 'column_name'")
                .stream()
                .map(List::getFirst)
                .toList();
    }

    public boolean unionByName() {
        return flag("union_by_name", false);
    }

    public Optional<String> filenameColumn() {
        String value = values.get("filename");
        if (value != null && database.text("typeof(" + value + ")").equals("VARCHAR")) {
            return Optional.of(database.text(value));
        }
        return flag("filename", false) ? Optional.of("filename") : Optional.empty();
    }

    /** An option like {@code {id: 'BIGINT'}}, or nothing if it was not given. */
    public List<Source.Field> fields(String name) {
        List<Source.Field> fields = new ArrayList<>();
        String value = values.get(name);
        if (value != null) {
            String members = "SELECT unnest(%s)".formatted(value);
            List<String> types = database.rows(members).getFirst();
            for (List<String> member : database.rows("DESCRIBE " + members)) {
                fields.add(new Source.Field(member.getFirst(), database.type(types.get(fields.size())), 0));
            }
        }
        return fields;
    }

    /** Those that concern the reading of a single file, as constant SQL. */
    public SortedMap<String, String> ofOneFile() {
        SortedMap<String, String> options = new TreeMap<>(values);
        options.keySet().retainAll(FileFormat.of(spec.format()).options());
        return options;
    }

    /** By their keys, the {@code columns} of a reader of earlier runs, as they would be stored. */
    public Map<String, Type> publishedTypes() {
        Map<String, Type> types = new HashMap<>();
        if (spec.published()) {
            fields("columns").forEach(field -> types.put(Layout.keyOf(field.name()), PublishedTypes.of(field.type())));
        }
        return types;
    }
}
