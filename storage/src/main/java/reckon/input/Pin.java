package reckon.input;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec.Format;
import reckon.plan.Type;
import reckon.sql.Sql;

/**
 * All that a reader needs to know of one pinned file.
 *
 * @param modifiedMillis the newest among its copies. It guards a run against a rewrite that the fingerprint cannot see,
 *     but is no part of the fingerprint, or a night that was copied again would pass for a new one and be billed twice.
 * @param constants the columns that come from its path, by {@link Layout#keyOf key}, as SQL
 */
public record Pin(
        Format format,
        PinnedFile file,
        long modifiedMillis,
        Layout layout,
        SortedMap<String, String> constants,
        boolean unionByName) {

    Store.Entry entry() {
        return new Store.Entry(file.path(), file.bytes(), modifiedMillis, file.fingerprint());
    }

    /** SQL for a column that has one value throughout the file, or null if the file stores it. */
    @Nullable
    String constantOf(String name, Type type) {
        String constant = constants.get(Layout.keyOf(name));
        if (constant == null && layout.positionOf(name) >= 0) {
            return null;
        }
        if (constant == null && !unionByName) {
            throw new ReckonException(
                    DATA,
                    file.path() + " has no column " + Sql.identifier(name)
                            + ". With union_by_name = true it is read as NULL.");
        }
        return "CAST(" + (constant == null ? "NULL" : constant) + " AS " + type.sql() + ")";
    }

    /** The position of a stored column whose values all fit the type. */
    int positionOf(String name, Type type) {
        int position = layout.positionOf(name);
        Layout.Field stored = layout.fields().get(position);
        // CSV has no types of its own; each value is checked as it is converted.
        if (format == Format.PARQUET && stored.votes() > 0 && !Widening.fits(stored.type(), type, unionByName)) {
            throw new ReckonException(
                    DATA,
                    file.path() + " has the column " + Sql.identifier(name) + " as " + stored.type()
                            + ", but other files of this input have it as " + type
                            + ", and no type holds both without loss.");
        }
        return position;
    }
}
