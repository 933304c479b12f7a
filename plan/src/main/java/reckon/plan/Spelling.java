package reckon.plan;

import java.util.Comparator;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * Names of columns and tables are the same if they are in lower case. {@link String#equalsIgnoreCase} is coarser: it takes
 * {@code sıra} for {@code sira}, which one table may have side by side.
 */
public final class Spelling {
    public static final Comparator<String> ORDER = Comparator.comparing(name -> name.toLowerCase(Locale.ROOT));

    private Spelling() {}

    public static boolean same(String name, String other) {
        return name.toLowerCase(Locale.ROOT).equals(other.toLowerCase(Locale.ROOT));
    }

    public static Predicate<String> like(String name) {
        return other -> same(name, other);
    }
}
