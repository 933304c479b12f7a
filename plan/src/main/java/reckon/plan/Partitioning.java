package reckon.plan;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rules of {@code PARTITIONED BY}: each file of such a table holds one value of those columns. */
public final class Partitioning {
    /** In one table of one run. Each is at least one file, which the ledger logs and every reader opens. */
    public static final int MOST_PARTITIONS = 2_000;

    /** Their equal values have equal bytes and one spelling, and Iceberg has each of them. */
    public static final Set<Type.Kind> KINDS = Set.of(
            Type.Kind.BOOLEAN,
            Type.Kind.TINYINT,
            Type.Kind.SMALLINT,
            Type.Kind.INTEGER,
            Type.Kind.BIGINT,
            Type.Kind.DATE,
            Type.Kind.VARCHAR);

    /**
     * It is a stored format.
     *
     * @param value a text as it is, or else as Java's {@code Boolean}, {@code Long} or {@code LocalDate} spells it
     */
    public record Value(String column, @Nullable String value) {}

    private Partitioning() {}

    public static String tooMany(String table, List<String> columns) {
        return "The table %s is PARTITIONED BY (%s), which have more than %d different values. Partition it by fewer or coarser columns, such as a month in place of a day."
                .formatted(table, String.join(", ", columns), MOST_PARTITIONS);
    }
}
