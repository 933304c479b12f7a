package reckon.transfer.deliver;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.transfer.Workbench;
import reckon.transfer.postgres.PostgresColumn;

/**
 * Which columns of PostgreSQL take a published column. PostgreSQL refuses a value that is too large, but silently rounds
 * numbers and times, drops a time's zone and cuts a text's last spaces. So a pair of types must be listed here, and where
 * the target keeps less, every value is looked at.
 */
public final class Fit {
    private static final String INTEGER = "U?(TINYINT|SMALLINT|INTEGER|BIGINT)";
    private static final String DECIMAL = "DECIMAL\\([0-9]+,[0-9]+\\)";
    private static final int MICROSECONDS = 6;

    private final Parcel.Column from;
    private final PostgresColumn to;
    private final String text;

    public Fit(Parcel.Column from, PostgresColumn to) {
        this.from = from;
        this.to = to;
        text = "CAST(" + from.sql() + " AS VARCHAR)";
    }

    /** The type of the column in a table that is made for it. Empty for lists, structs and maps. */
    static Optional<String> typeFor(Parcel.Column column) {
        return Optional.ofNullable(
                switch (column.type()) {
                    case "BOOLEAN",
                            "SMALLINT",
                            "INTEGER",
                            "BIGINT",
                            "DATE",
                            "TIME",
                            "UUID",
                            "JSON",
                            "TIMESTAMP",
                            "TIMESTAMP WITH TIME ZONE" -> column.type();
                    case "TINYINT", "UTINYINT" -> "smallint";
                    case "USMALLINT" -> "integer";
                    case "UINTEGER" -> "bigint";
                    case "UBIGINT" -> "numeric(20,0)";
                    case "FLOAT" -> "real";
                    case "DOUBLE" -> "double precision";
                    case "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" -> "timestamp";
                    case "VARCHAR" -> "text";
                    case "BLOB" -> "bytea";
                    default -> column.type().matches(DECIMAL) ? column.type() : null;
                });
    }

    /** DuckDB's expression for what COPY is given, which fails on a value that would change. Empty if the types do not fit. */
    public Optional<String> expression() {
        return Optional.ofNullable(
                switch (to.type()) {
                    case "int2", "int4", "int8" ->
                        is(DECIMAL) ? keeping(0, "CAST(" + from.sql() + " AS HUGEINT)") : plainIf(INTEGER);
                    case "numeric" -> numeric();
                    case "float4" -> plainIf("FLOAT|U?(TINYINT|SMALLINT)");
                    case "float8" ->
                        is("FLOAT|DOUBLE|U?(TINYINT|SMALLINT|INTEGER)") ? "CAST(" + from.sql() + " AS DOUBLE)" : null;
                    case "bool" -> plainIf("BOOLEAN");
                    case "date" -> plainIf("DATE");
                    case "time" -> timeIf("TIME");
                    case "timestamp" -> timeIf("DATE|TIMESTAMP(_S|_MS|_NS)?");
                    case "timestamptz" -> timeIf("TIMESTAMP WITH TIME ZONE");
                    case "bytea" -> is("BLOB") ? "'\\x' || hex(" + from.sql() + ")" : null;
                    case "uuid" -> plainIf("UUID|VARCHAR");
                    case "enum", "json", "jsonb", "xml" -> plainIf("VARCHAR|JSON");
                    case "text", "citext", "varchar", "bpchar" ->
                        !is("BLOB") && typeFor(from).isPresent() ? text() : null;
                    default -> null;
                });
    }

    private boolean is(String types) {
        return from.type().matches(types);
    }

    private @Nullable String plainIf(String types) {
        return is(types) ? from.sql() : null;
    }

    private @Nullable String numeric() {
        if (to.limits().isEmpty()) {
            return plainIf(INTEGER + "|" + DECIMAL + "|FLOAT|DOUBLE");
        }
        int scale = to.limits().get(1);
        if (scale < 0) {
            return null;
        }
        return is(DECIMAL) ? keeping(scale, from.sql()) : plainIf(INTEGER);
    }

    private @Nullable String timeIf(String types) {
        return is(types)
                ? keeping(to.limits().isEmpty() ? MICROSECONDS : to.limits().getFirst(), from.sql())
                : null;
    }

    private String text() {
        String padded = to.type().equals("bpchar") ? "suffix(" + text + ", ' ')" : "false";
        return to.limits().isEmpty()
                ? unless(padded, text)
                : unless(
                        "%s OR length(%s) > %d"
                                .formatted(padded, text, to.limits().getFirst()),
                        text);
    }

    /** For a target with so many digits after the point. */
    private String keeping(int digits, String value) {
        int own = is(DECIMAL)
                ? Integer.parseInt(from.type().replaceAll(".*,|\\)", ""))
                : is("TIMESTAMP_NS") ? 9 : MICROSECONDS;
        return own <= digits ? value : unless(Workbench.hasMoreDigits(text, digits), value);
    }

    private String unless(String changed, String value) {
        return Workbench.unless(
                changed,
                text,
                from.label() + " has the value",
                ", which the target's %s would round or cut. Widen that column. Nothing was delivered."
                        .formatted(to.spelled()),
                value);
    }
}
