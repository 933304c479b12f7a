package reckon.input.format;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import reckon.input.Failures;
import reckon.input.store.Fingerprint;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.input.types.StoredTypes;
import reckon.input.types.Widening;
import reckon.plan.Format;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.write.PublishedTypes;

/**
 * All that a reader needs to know of one pinned file.
 *
 * @param times when its copies were written, or none if any copy will do. They show a rewrite that the fingerprint cannot,
 *     but are no part of the fingerprint, or a night that was copied again would pass for a new one and be billed twice.
 * @param constants the columns that come from its path, by {@link Layout#keyOf key}, as SQL
 * @param folderKeys likewise, but as its folders spell them
 */
public record Pin(
        Format format,
        PinnedFile file,
        List<Long> times,
        Layout layout,
        SortedMap<String, String> constants,
        SortedMap<String, String> folderKeys,
        boolean unionByName) {

    /** Nine digits of base 36. */
    private static final long LATEST_MILLIS = Math.powExact(36L, 9) - 1;

    /** A time as it is kept. */
    public static long clamped(long millis) {
        return Math.clamp(millis, 0, LATEST_MILLIS);
    }

    public Store.Entry entry() {
        return new Store.Entry(file.path(), file.bytes(), 0, file.fingerprint());
    }

    /** The copy to read. If any will do, an object may have been uploaded again. */
    public Store.Entry entryIn(Store store) {
        return !times.isEmpty()
                ? entry()
                : store.find(file.path())
                        .filter(now -> now.bytes() == file.bytes())
                        .orElseGet(this::entry);
    }

    /** Throws {@link Failures.Changed} unless the open file is the pinned version. */
    public void requireVersion(OpenFile open, Fingerprint fingerprint) {
        new PinnedVersion(file.bytes(), file.fingerprint(), times, format.isColumnar()).require(open, fingerprint);
    }

    /**
     * SQL for a column that has one value throughout the file, or null if the file stores it. What is stored wins over a
     * folder's name, which may say less, as a day does of a time, or something else.
     */
    public @Nullable String constantOf(String name, Type type) {
        String constant = constants.get(Layout.keyOf(name));
        if (constant != null || layout.positionOf(name) >= 0) {
            return constant;
        }
        String spelled = folderKeys.get(Layout.keyOf(name));
        if (spelled != null) {
            return FolderKeys.valueOf(file.path(), name, spelled, type);
        }
        if (!unionByName) {
            throw new ReckonException(
                    DATA,
                    file.path() + " has no column " + Sql.identifier(name) + ", only " + layout.names()
                            + ". With union_by_name = true it is read as NULL.");
        }
        return "CAST(NULL AS " + type.sql() + ")";
    }

    /** The position of a stored column whose values all fit the type. */
    public int positionOf(String name, Type type) {
        int position = layout.positionOf(name);
        Layout.Field stored = layout.fields().get(position);
        // Text has no types of its own; each value is checked as it is converted.
        if (!format.isText() && stored.votes() > 0 && !fits(stored, type)) {
            throw new ReckonException(
                    DATA,
                    file.path() + " has the column " + Sql.identifier(name) + " as " + StoredTypes.shown(stored.type())
                            + ", but other files or the options of this input have it as " + type
                            + (stored.type().kind() == type.kind() && Widening.fits(stored.type(), type, true)
                                    ? ". With union_by_name = true, a missing field is read as NULL."
                                    : ", and no type holds both without loss. Read such files apart, and cast them."));
        }
        return position;
    }

    /** A table of an earlier run can be read in the type that it was published from. */
    private boolean fits(Layout.Field field, Type type) {
        Type stored = StoredTypes.withoutDropped(field.type());
        return Widening.fits(stored, type, unionByName)
                || Widening.fits(stored, PublishedTypes.of(type), false)
                || (!field.ids().isEmpty() && Widening.fitsField(stored, type));
    }
}
