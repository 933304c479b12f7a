package reckon.iceberg.catalog;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.UUID;
import reckon.plan.PublishedPath;
import reckon.plan.ReckonException;
import reckon.plan.StoredFormat;

/**
 * A name for the tables of the runs that {@code published/PATTERN} shows. It is a stored format.
 *
 * @param folder of its metadata. A namespace that is dropped and created again has another.
 */
record Namespace(String name, String pattern, String folder) {
    static final StoredFormat FORMAT = new StoredFormat(1);

    static Namespace of(String name, String pattern) {
        if (!isName(name)) {
            throw new ReckonException(
                    USAGE, "A namespace's name has 1 to 100 of a-z, 0-9 and _, and starts with a letter.");
        }
        if (pattern.isEmpty()) {
            throw new ReckonException(USAGE, "A namespace needs a pattern of run keys, such as 'night-*'.");
        }
        Namespace namespace = new Namespace(name, pattern, name + "-" + UUID.randomUUID());
        var _ = namespace.path();
        return namespace;
    }

    /** No reader needs quotes around such a name, or changes its case. */
    static boolean isName(String text) {
        return text.matches("[a-z][a-z0-9_]{0,99}");
    }

    PublishedPath path() {
        return new PublishedPath(pattern + "/*/*.parquet");
    }
}
