package reckon.plan;

/** One column of a sort order. */
public record SortKey(Column column, boolean descending, boolean nullsFirst) {
    /** DuckDB's default order. */
    public static SortKey ascending(Column column) {
        return new SortKey(column, false, false);
    }
}
