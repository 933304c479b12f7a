package reckon.plan.index;

import java.util.List;
import java.util.stream.Collectors;
import reckon.plan.Lists;
import reckon.plan.Type;

/**
 * A column of an index. It is a stored format.
 *
 * @param name in lower case
 */
public record KeyColumn(String name, Type type) {
    /** Whether both are the same index: equal names in equal order, and equal types but for the width of integers. */
    public static boolean match(List<KeyColumn> some, List<KeyColumn> others) {
        return Lists.map(some, KeyColumn::widest).equals(Lists.map(others, KeyColumn::widest));
    }

    public static String describe(List<KeyColumn> columns) {
        return columns.stream()
                .map(column -> column.name + " " + column.type)
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private KeyColumn widest() {
        return switch (type.kind()) {
            case TINYINT, SMALLINT, INTEGER, BIGINT, UTINYINT, USMALLINT, UINTEGER, UBIGINT ->
                new KeyColumn(name, Type.HUGEINT);
            default -> this;
        };
    }
}
