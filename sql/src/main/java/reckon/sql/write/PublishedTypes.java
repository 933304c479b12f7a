package reckon.sql.write;

import java.util.List;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Types;

/** The types in which outputs are stored. Each holds its values exactly, in Parquet and as DuckDB writes it. */
public final class PublishedTypes {
    private static final Type WHOLE_NUMBER = Type.decimal(38, 0);

    private PublishedTypes() {}

    /** The type of a column in the published files. */
    public static Type of(Type type) {
        return switch (type.kind()) {
            // DuckDB would write a DOUBLE.
            case HUGEINT, UHUGEINT -> WHOLE_NUMBER;
            // Parquet's interval has no sign and no microseconds, and its time has no offset.
            case INTERVAL, TIMETZ -> Type.VARCHAR;
            case TIMESTAMP_S, TIMESTAMP_MS -> Type.of(Type.Kind.TIMESTAMP);
            // After a NULL array, DuckDB would write levels that shift the later elements for other readers.
            case LIST, ARRAY -> Type.listOf(of(type.children().getFirst()));
            case STRUCT, MAP -> Types.withChildren(type, Lists.map(type.children(), PublishedTypes::of));
            case BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, UTINYINT, USMALLINT, UINTEGER, UBIGINT -> type;
            case FLOAT, DOUBLE, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMP_NS, TIMESTAMPTZ, UUID, VARCHAR, BLOB -> type;
        };
    }

    /**
     * An item of the select list that is written to a table's file. It raises on a value that does not fit.
     *
     * @param value the SQL name under which the column is read
     */
    public static String item(String table, String column, String value, Type type) {
        String stored = ExprWriter.cast(value, of(type));
        if (hasWideInteger(type)) {
            String complaint = "The column %s of the table %s is published as %s, and this has more than 38 digits: "
                    .formatted(column, table, of(type));
            stored =
                    "CASE WHEN %1$s IS NOT NULL AND TRY(%2$s) IS NULL THEN error(concat(%3$s, left(CAST(%1$s AS VARCHAR), 200), '. Cast it to VARCHAR')) ELSE %2$s END"
                            .formatted(value, stored, Sql.literal(complaint));
        }
        return stored + " AS " + Sql.identifier(column);
    }

    /** More options for {@code COPY}. DuckDB's dictionaries have one entry for the NaNs of both signs. */
    public static String keepingSigns(List<Column> columns) {
        return columns.stream().map(Column::type).anyMatch(PublishedTypes::hasFloats)
                ? ", DICTIONARY_SIZE_LIMIT 0"
                : "";
    }

    private static boolean hasFloats(Type type) {
        return type.isFloatingPoint() || type.children().stream().anyMatch(PublishedTypes::hasFloats);
    }

    private static boolean hasWideInteger(Type type) {
        return type.kind() == Type.Kind.HUGEINT
                || type.kind() == Type.Kind.UHUGEINT
                || type.children().stream().anyMatch(PublishedTypes::hasWideInteger);
    }
}
