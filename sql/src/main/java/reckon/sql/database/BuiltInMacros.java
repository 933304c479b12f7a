package reckon.sql.database;

import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Those of DuckDB's functions that are macros, such as {@code nullif}. */
public final class BuiltInMacros {
    private static final String QUERY = """
            SELECT function_name || chr(10) || string_agg('(' || array_to_string(parameters, ', ') || ') AS ' || macro_definition, ', ')
            FROM duckdb_functions() WHERE function_type = 'macro' GROUP BY function_name""";

    private static Map<String, String> known = Map.of();

    private BuiltInMacros() {}

    /** Not in the class's initialiser, which a planning that is given up would break for good. */
    private static synchronized Map<String, String> texts() {
        if (known.isEmpty()) {
            known = Session.withEmptyDatabase("UTC", session -> session.column(QUERY)).stream()
                    .map(row -> String.valueOf(row).split("\n", 2))
                    .filter(row -> row.length == 2)
                    .collect(Collectors.toUnmodifiableMap(row -> row[0], row -> row[1]));
        }
        return known;
    }

    /** As it would follow the name in CREATE MACRO. */
    public static Optional<String> textOf(String name) {
        return Optional.ofNullable(texts().get(name));
    }
}
