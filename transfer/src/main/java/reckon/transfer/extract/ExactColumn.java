package reckon.transfer.extract;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import reckon.sql.Sql;
import reckon.transfer.Workbench;
import reckon.transfer.postgres.Postgres;
import reckon.transfer.postgres.PostgresColumn;

/**
 * A column of PostgreSQL, and the type of DuckDB that has its values exactly.
 *
 * @param label {@code table.column}
 */
record ExactColumn(String label, PostgresColumn column, String type) {
    private static final int MOST_DIGITS = 38;

    /** Empty if it has no such type, and none is declared. */
    static Optional<ExactColumn> of(String label, PostgresColumn column, @Nullable String declared) {
        return Optional.ofNullable(declared == null ? typeOf(column) : declaredType(label, column, declared))
                .map(type -> new ExactColumn(label, column, type));
    }

    private static @Nullable String typeOf(PostgresColumn column) {
        return switch (column.type()) {
            case "bool" -> "BOOLEAN";
            case "int2" -> "SMALLINT";
            case "int4" -> "INTEGER";
            case "int8" -> "BIGINT";
            case "float4" -> "FLOAT";
            case "float8" -> "DOUBLE";
            case "numeric" -> decimalOf(column.limits());
            case "text", "varchar", "bpchar", "name", "citext", "enum", "json", "jsonb", "xml" -> "VARCHAR";
            case "bytea" -> "BLOB";
            case "date", "time", "timestamp", "timestamptz", "uuid" ->
                column.type().toUpperCase(Locale.ROOT);
            default -> null;
        };
    }

    private static @Nullable String decimalOf(List<Integer> limits) {
        return limits.size() == 2
                        && limits.get(1) >= 0
                        && Math.max(limits.get(1), 1) <= limits.get(0)
                        && limits.get(0) <= MOST_DIGITS
                ? "DECIMAL(%d,%d)".formatted(limits.get(0), limits.get(1))
                : null;
    }

    private static String declaredType(String label, PostgresColumn column, String declared) {
        String type = declared.toUpperCase(Locale.ROOT).replace(" ", "");
        if (type.equals("TEXT") || type.equals("VARCHAR")) {
            return "VARCHAR";
        }
        String decimal = isAmount(column) && type.matches("(DECIMAL|NUMERIC)\\([0-9]{1,2},[0-9]{1,2}\\)")
                ? decimalOf(new PostgresColumn(column.name(), "numeric", type).limits())
                : null;
        if (decimal == null) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "%s cannot be %s. --type takes text, and for numeric or money a DECIMAL(p,s) of up to 38 digits."
                            .formatted(label, declared));
        }
        return decimal;
    }

    private static boolean isAmount(PostgresColumn column) {
        return column.type().equals("numeric") || column.type().equals("money");
    }

    /** For a column without an exact type. */
    static String advice(String label, PostgresColumn column) {
        return "  %s is %s: --type '%s=%s'"
                .formatted(label, column.spelled(), label, isAmount(column) ? "DECIMAL(18,4)" : "text");
    }

    /** What PostgreSQL is asked for. The padding of a char(n) is no part of its value, and money is spelled by the locale. */
    String selected() {
        return Postgres.identifier(column.name())
                + switch (column.type()) {
                    case "bpchar" -> "::text";
                    case "money" -> "::numeric";
                    default -> "";
                };
    }

    /** DuckDB's expression for the value of this text. It fails rather than change one. */
    String read(String text) {
        String value = switch (type) {
            case "VARCHAR" -> text;
            case "BLOB" -> "unhex(substr(%s, 3))".formatted(text);
            case "DATE", "TIMESTAMP", "TIMESTAMPTZ" ->
                checked(
                        "CASE WHEN suffix(%1$s, ' BC') THEN regexp_replace(%1$s, '^(\\S+)(.*) BC', '\\1 (BC)\\2') ELSE %1$s END"
                                .formatted(text),
                        text);
            default -> checked(text, text);
        };
        return value + " AS " + Sql.identifier(column.name());
    }

    private String checked(String spelled, String text) {
        String cast = "TRY_CAST(%s AS %s)".formatted(spelled, type);
        String changed = "%s IS NOT NULL AND %s IS NULL".formatted(text, cast);
        if (type.startsWith("DECIMAL") && !type.equals(typeOf(column))) {
            int scale =
                    new PostgresColumn(column.name(), "numeric", type).limits().get(1);
            changed += " OR " + Workbench.hasMoreDigits(text, scale);
        }
        return Workbench.unless(
                changed,
                text,
                label + " has the value",
                ", which %s cannot hold. Give it a wider --type, or --type '%s=text'.".formatted(type, label),
                cast);
    }
}
