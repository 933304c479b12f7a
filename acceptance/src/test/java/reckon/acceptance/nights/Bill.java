package reckon.acceptance.nights;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One seeded submission.
 *
 * @param ids of the shipments in its files
 * @param edit picks a wording of the SQL and a layout of the files, which never matter
 */
record Bill(
        String key,
        int day,
        List<Long> ids,
        int edit,
        @Nullable String replaces,
        Set<Trait> traits) {
    /** Stands for a NULL among the ids. */
    static final long NO_ID = -1;

    enum Trait {
        LEAVES_OUT_CLAIMED,
        SECOND_SERIES,
        UNDECLARED,
        MISSPELT_INDEX,
        AGAIN,
        ALLOW_DUPLICATES
    }

    boolean is(Trait trait) {
        return traits.contains(trait);
    }

    String series() {
        return is(Trait.SECOND_SERIES) ? "B" : "A";
    }

    Bill with(Trait trait) {
        Set<Trait> more = new HashSet<>(traits);
        more.add(trait);
        return new Bill(key, day, ids, edit, replaces, more);
    }
}
