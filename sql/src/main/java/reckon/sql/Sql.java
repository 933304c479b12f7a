package reckon.sql;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.function.Function;
import reckon.plan.Column;

/** Quoting. All text from users and files passes through here on its way into SQL. */
public final class Sql {
    private Sql() {}

    public static String identifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** A constant VARCHAR expression. */
    public static String literal(String text) {
        String quoted = "'" + text.replace("'", "''") + "'";
        // DuckDB's C interface would end the statement at a NUL.
        return text.indexOf('\0') < 0 ? quoted : "(" + quoted.replace("\0", "' || chr(0) || '") + ")";
    }

    /** The pattern that matches exactly this path, whatever characters it has. */
    public static String glob(String path) {
        return path.replaceAll("[*?\\[]", "[$0]");
    }

    /** A constant VARCHAR[] expression. */
    public static String list(Collection<String> texts) {
        return "[" + commas(texts, Sql::literal) + "]";
    }

    /** The name under which generated SQL knows a column. */
    public static String name(Column column) {
        return "c" + column.id();
    }

    public static <T> String commas(Collection<T> items, Function<? super T, String> write) {
        return items.stream().map(write).collect(joining(", "));
    }
}
