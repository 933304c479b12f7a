package reckon.transfer.extract;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.transfer.postgres.Postgres;
import reckon.transfer.postgres.PostgresColumn;

/**
 * A column of PostgreSQL, and the type of DuckDB that has its values exactly.
 *
 * @param label {@code table.column}
 */
record ExactColumn(String label, PostgresColumn column, Type type) {
    private static final int MOST_DIGITS = 38;

    /** Empty if it has no such type, and none is declared. */
    static Optional<ExactColumn> of(String label, PostgresColumn column, @Nullable String declared) {
        return Optional.ofNullable(declared == null ? typeOf(column) : declaredType(label, column, declared))
                .map(type -> new ExactColumn(label, column, type));
    }

    private static @Nullable Type typeOf(PostgresColumn column) {
        return switch (column.type()) {
            case "bool" -> Type.BOOLEAN;
            case "int2" -> Type.of(Type.Kind.SMALLINT);
            case "int4" -> Type.INTEGER;
            case "int8" -> Type.BIGINT;
            case "float4" -> Type.of(Type.Kind.FLOAT);
            case "float8" -> Type.DOUBLE;
            case "numeric" -> decimalOf(column.limits());
            case "text", "varchar", "bpchar", "name", "citext", "enum", "json", "jsonb", "xml" -> Type.VARCHAR;
            case "bytea" -> Type.BLOB;
            case "date", "time", "timestamp", "timestamptz", "uuid" ->
                Type.of(Type.Kind.valueOf(column.type().toUpperCase(Locale.ROOT)));
            default -> null;
        };
    }

    private static @Nullable Type decimalOf(List<Integer> limits) {
        return limits.size() == 2
                        && limits.get(1) >= 0
                        && Math.max(limits.get(1), 1) <= limits.get(0)
                        && limits.get(0) <= MOST_DIGITS
                ? Type.decimal(limits.get(0), limits.get(1))
                : null;
    }

    private static Type declaredType(String label, PostgresColumn column, String declared) {
        String type = declared.toUpperCase(Locale.ROOT).replace(" ", "");
        if (type.equals("TEXT") || type.equals("VARCHAR")) {
            return Type.VARCHAR;
        }
        Type decimal = isAmount(column) && type.matches("(DECIMAL|NUMERIC)\\([0-9]{1,2},[0-9]{1,2}\\)")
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
        String value = Postgres.identifier(column.name())
                + switch (column.type()) {
                    case "bpchar" -> "::text";
                    case "money" -> "::numeric";
                    default -> "";
                };
        // Unlike a cast, concat spells any value as psql shows it. A row of NULLs IS NULL, but is none.
        return type.equals(Type.VARCHAR) && !column.type().matches("text|varchar|bpchar")
                ? "CASE WHEN num_nulls(%1$s) = 0 THEN concat(%1$s) END".formatted(value)
                : value;
    }

    /** The settings that its text needs, to have all digits and to be read by a cast. They last only while its table is copied. */
    Stream<String> spellings() {
        if (!type.equals(Type.VARCHAR) || Type.VARCHAR.equals(typeOf(column))) {
            return Stream.empty();
        }
        return Stream.of(column.type().matches("_?interval") ? "IntervalStyle = postgres" : "extra_float_digits = 3");
    }

    ReckonException misfit(String value) {
        return new ReckonException(
                ReckonException.Kind.DATA,
                "%1$s has the value '%2$.60s', which %3$s cannot hold. Give it a wider --type, or --type '%1$s=text'."
                        .formatted(label, value, type));
    }
}
