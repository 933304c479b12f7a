package reckon.plan;

import java.util.List;

/** One column of a sort order. */
public record SortKey(Column column, boolean descending, boolean nullsFirst) {
    /** DuckDB's default order. */
    public static SortKey ascending(Column column) {
        return new SortKey(column, false, false);
    }

    public static List<SortKey> allAscending(List<Column> columns) {
        return columns.stream().map(SortKey::ascending).toList();
    }

    public static List<Column> columnsOf(List<SortKey> order) {
        return order.stream().map(SortKey::column).toList();
    }
}
