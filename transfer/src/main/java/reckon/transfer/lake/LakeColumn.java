package reckon.transfer.lake;

import java.math.BigDecimal;
import java.util.Optional;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import reckon.sql.Sql;
import reckon.transfer.Workbench;
import reckon.transfer.deliver.Fit;
import reckon.transfer.deliver.Parcel;
import reckon.transfer.postgres.PostgresColumn;

/**
 * A field of a lake's table that gets values.
 *
 * @param expression DuckDB's, of the field's type, which fails on a value that would change
 */
record LakeColumn(Types.NestedField field, String expression) {
    /** Empty if the types do not fit. The rules are those for the type of PostgreSQL that has the same values. */
    static Optional<LakeColumn> of(Parcel.Column from, Types.NestedField field) {
        String type = twinOf(field.type());
        if (type == null) {
            return Optional.empty();
        }
        Optional<String> fitted = type.equals("bytea")
                ? Optional.of(from.sql()).filter(_ -> from.type().equals("BLOB"))
                : new Fit(from, new PostgresColumn(field.name(), type.replaceFirst("\\(.*", ""), type)).expression();
        return fitted.map(value -> {
            String cast = "CAST(%s AS %s)".formatted(value, type);
            String lacking = (field.isRequired() ? from.sql() + " IS NULL" : "false")
                    + (type.matches("date|timestamp.*") ? " OR isinf(" + from.sql() + ")" : "");
            String text = "coalesce(CAST(" + from.sql() + " AS VARCHAR), 'NULL')";
            return new LakeColumn(
                    field,
                    Workbench.unless(
                            lacking,
                            text,
                            from.label() + " has the value",
                            ", which the lake's column cannot hold. Nothing was delivered.",
                            cast));
        });
    }

    /** DuckDB knows these names too. */
    private static @Nullable String twinOf(Type type) {
        return switch (type) {
            case Types.BooleanType _ -> "bool";
            case Types.IntegerType _ -> "int4";
            case Types.LongType _ -> "int8";
            case Types.FloatType _ -> "float4";
            case Types.DoubleType _ -> "float8";
            case Types.DecimalType decimal -> "numeric(%d,%d)".formatted(decimal.precision(), decimal.scale());
            case Types.DateType _ -> "date";
            case Types.TimeType _ -> "time";
            case Types.TimestampType time -> time.shouldAdjustToUTC() ? "timestamptz" : "timestamp";
            case Types.StringType _ -> "text";
            case Types.BinaryType _ -> "bytea";
            default -> null;
        };
    }

    /** Its name in a query of the expressions, and in the files. */
    String sql() {
        return Sql.identifier(field.name());
    }

    /** Whether it can have bounds and partitions. */
    boolean isOrdered() {
        return !(field.type() instanceof Types.FloatType
                || field.type() instanceof Types.DoubleType
                || field.type() instanceof Types.BinaryType);
    }

    /** SQL for a text that {@link #valueOf} reads. It is empty only for a NULL. */
    String textOf(String value) {
        String counted = switch (field.type()) {
            case Types.DateType _ -> "(" + value + " - DATE '1970-01-01')";
            case Types.TimeType _, Types.TimestampType _ -> "epoch_us(" + value + ")";
            default -> value;
        };
        return "coalesce('x' || CAST(" + counted + " AS VARCHAR), '')";
    }

    /** As Iceberg's library holds it. */
    @Nullable
    Object valueOf(String marked) {
        if (marked.isEmpty()) {
            return null;
        }
        String text = marked.substring(1);
        return switch (field.type()) {
            case Types.BooleanType _ -> Boolean.valueOf(text);
            case Types.IntegerType _, Types.DateType _ -> Integer.valueOf(text);
            case Types.DecimalType _ -> new BigDecimal(text);
            case Types.StringType _ -> text;
            default -> Long.valueOf(text);
        };
    }
}
