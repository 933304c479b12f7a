package reckon.sql.write;

/**
 * DuckDB adds the terms of an entropy in the order of a hash table, which follows that of the rows, and it ignores an
 * ORDER BY in the call. So we add them in the order of the counts.
 */
final class Entropy {
    private Entropy() {}

    /** @param rows the call's FILTER and OVER */
    static String of(String value, boolean distinct, String rows) {
        // Sort keys are ordered for every type, NaN included.
        String keys = "(%sCASE WHEN %s IS NOT NULL THEN create_sort_key(%2$s, 'asc nulls last') END)%s"
                .formatted(distinct ? "DISTINCT " : "", value, rows);
        return ("coalesce(list_transform([{counts: list_sort(map_values(histogram%s)), total: count%1$s}], lambda g:"
                        + " list_sum(list_transform(g.counts, lambda n: n / g.total * log2(g.total / n))))[1], 0)")
                .formatted(keys);
    }
}
