package reckon.plan;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A column of an index. It is a stored format.
 *
 * @param name in lower case
 */
public record KeyColumn(String name, Type type) {
    public static final Type PUBLISHED_HUGEINT = Type.decimal(38, 0);
    public static final Type UHUGEINT = Type.of(Type.Kind.UHUGEINT);

    /** Whether both are the same index: equal names in equal order, and equal types but for the width of integers and timestamps, which Parquet does not keep. */
    public static boolean match(List<KeyColumn> some, List<KeyColumn> others) {
        return some.size() == others.size()
                && IntStream.range(0, some.size()).allMatch(i -> some.get(i).matches(others.get(i)));
    }

    private boolean matches(KeyColumn other) {
        return widest().equals(other.widest())
                || (name.equals(other.name)
                        && List.of(type, other.type).containsAll(List.of(UHUGEINT, PUBLISHED_HUGEINT)));
    }

    public static String describe(List<KeyColumn> columns) {
        return columns.stream()
                .map(column -> column.name + " " + column.type)
                .collect(Collectors.joining(", ", "(", ")"));
    }

    /** No type holds both a UHUGEINT and a signed integer, so they would be compared as DOUBLEs. */
    public KeyColumn widest() {
        return switch (type.kind()) {
            case TINYINT, SMALLINT, INTEGER, BIGINT, UTINYINT, USMALLINT, UINTEGER, UBIGINT ->
                new KeyColumn(name, Type.HUGEINT);
            case DECIMAL -> type.equals(PUBLISHED_HUGEINT) ? new KeyColumn(name, Type.HUGEINT) : this;
            case TIMESTAMP_S, TIMESTAMP_MS -> new KeyColumn(name, Type.of(Type.Kind.TIMESTAMP));
            default -> this;
        };
    }
}
