package reckon.sql.database;

import java.util.Set;
import java.util.stream.Collectors;

/** DuckDB's time zones. The JDK has rules of another date, so nothing that reads or computes a time may use those. */
public final class ZoneTable {
    private static final Set<String> NAMES =
            Session.withEmptyDatabase("UTC", session -> session.column("SELECT name FROM pg_timezone_names()")).stream()
                    .map(String::valueOf)
                    .collect(Collectors.toUnmodifiableSet());

    private ZoneTable() {}

    /** In exactly this case of letters. */
    public static boolean has(String name) {
        return NAMES.contains(name);
    }
}
