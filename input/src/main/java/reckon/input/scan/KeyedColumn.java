package reckon.input.scan;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.columns.Values;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.format.FolderKeys;
import reckon.plan.Column;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.Sql;

/**
 * A stored column for which a folder gives a value too. DuckDB and Spark would take the folder's, so the two must be equal.
 *
 * @param key as the folder spells it
 * @param value the key in the column's type, or null if it is no such value
 */
record KeyedColumn(Column column, String key, @Nullable Vector value) {
    /** @param evaluate gives the value of some SQL */
    static KeyedColumn of(Column column, String key, Function<String, Vector> evaluate) {
        try {
            return new KeyedColumn(
                    column, key, evaluate.apply(FolderKeys.valueOf("", column.name(), key, column.type())));
        } catch (ReckonException e) {
            if (e.kind() != DATA) {
                throw e;
            }
            return new KeyedColumn(column, key, null);
        }
    }

    boolean agreesWith(Vector values, int count) {
        for (int row = 0; row < count; row++) {
            if (value == null
                    || (Values.compare(values, row, value, 0) != 0 && !(isBlank(value, 0) && isBlank(values, row)))) {
                return false;
            }
        }
        return true;
    }

    /** Hive has one folder for NULL and the empty text. */
    private boolean isBlank(Vector values, int row) {
        return values.isNull(row)
                || (column.type().equals(Type.VARCHAR)
                        && Vectors.text(values, row).isEmpty());
    }

    Vector checked(Vector values, int count) {
        if (!agreesWith(values, count)) {
            throw new ReckonException(
                    DATA,
                    "its folder gives " + Sql.identifier(column.name()) + " the value " + Sql.literal(key)
                            + ", but its column of that name has another. Move the file or rename the folder, or give hive_partitioning = false to go by the column.");
        }
        return values;
    }
}
