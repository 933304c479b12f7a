package reckon.sql.database;

import java.util.Set;
import java.util.stream.Collectors;

/** The keywords, and the names of the functions that every database has. They are listed once, and only for a pipeline that needs them. */
public final class BuiltIns {
    private static Set<String> known = Set.of();

    private BuiltIns() {}

    /** Not in the class's initialiser, which a planning that is given up would break for good. */
    private static synchronized Set<String> withKinds() {
        if (known.isEmpty()) {
            String query = "SELECT DISTINCT function_type || ' ' || lower(function_name) FROM duckdb_functions()"
                    + " UNION SELECT 'keyword ' || keyword_name FROM duckdb_keywords()";
            known = Session.withEmptyDatabase("UTC", session -> session.column(query)).stream()
                    .map(String::valueOf)
                    .collect(Collectors.toUnmodifiableSet());
        }
        return known;
    }

    public static boolean isAggregate(String name) {
        return withKinds().contains("aggregate " + name);
    }

    public static boolean isMacro(String name) {
        return withKinds().contains("macro " + name);
    }

    public static boolean isKeyword(String name) {
        return withKinds().contains("keyword " + name);
    }

    public static boolean givesValue(String name) {
        return isAggregate(name)
                || isMacro(name)
                || withKinds().contains("scalar " + name)
                || withKinds().contains("window " + name);
    }

    public static boolean givesTable(String name) {
        return withKinds().contains("table " + name) || withKinds().contains("table_macro " + name);
    }
}
