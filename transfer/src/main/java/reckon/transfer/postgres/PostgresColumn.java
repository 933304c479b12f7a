package reckon.transfer.postgres;

import java.util.Arrays;
import java.util.List;

/**
 * A column, with the type beneath any domains.
 *
 * @param type its short name, such as {@code int4} or {@code numeric}, and {@code enum} for any of those
 * @param spelled as a user would write it, such as {@code numeric(12,2)}
 */
public record PostgresColumn(String name, String type, String spelled) {
    static final String OF_A_RELATION = """
            WITH RECURSIVE beneath AS (
                SELECT attnum, attname, atttypid AS type, atttypmod AS modifier
                FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped
              UNION ALL
                SELECT attnum, attname, typbasetype, typtypmod FROM beneath JOIN pg_type t ON t.oid = type AND typtype = 'd')
            SELECT attname, CASE typtype WHEN 'e' THEN 'enum' ELSE typname END, format_type(type, modifier)
            FROM beneath JOIN pg_type t ON t.oid = type AND typtype <> 'd' ORDER BY attnum""";

    static PostgresColumn of(List<String> row) {
        return new PostgresColumn(row.get(0), row.get(1), row.get(2));
    }

    /** The numbers in its type's brackets, if it has any. */
    public List<Integer> limits() {
        String inside = spelled.replaceFirst("^(?:.*\\(([-0-9,]+)\\))?.*", "$1");
        return inside.isEmpty()
                ? List.of()
                : Arrays.stream(inside.split(",")).map(Integer::valueOf).toList();
    }
}
