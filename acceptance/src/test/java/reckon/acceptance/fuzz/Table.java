package reckon.acceptance.fuzz;

import java.util.List;

/**
 * Rows that a query can read.
 *
 * @param sql a query, or once it is {@linkplain Script#name named}, what to write after FROM
 * @param key columns that tell apart any two rows that differ
 * @param mostRows an upper bound, which keeps joins from growing without end
 */
record Table(String sql, List<Term> columns, List<Term> key, long mostRows) {
    Table(String sql, List<Term> columns, long mostRows) {
        this(sql, columns, columns, mostRows);
    }

    Table withSql(String other) {
        return new Table(other, columns, key, mostRows);
    }

    Table as(String alias) {
        return new Table(sql + " AS " + alias, qualified(columns, alias), qualified(key, alias), mostRows);
    }

    private static List<Term> qualified(List<Term> terms, String alias) {
        return terms.stream().map(term -> term.in(alias)).toList();
    }
}
