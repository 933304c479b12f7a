package reckon.sql;

import java.nio.file.Path;
import java.sql.SQLException;

/** Two small tables with NULLs, repeats and nested values: {@code l} with a unique {@code id}, and {@code r}. */
final class SampleTables {
    private SampleTables() {}

    static Workbench in(Path folder) throws SQLException {
        Workbench bench = new Workbench(folder);
        bench.write("l.parquet", """
                SELECT CAST(i AS INTEGER) AS id, CAST(nullif(i * 7 % 6, 4) AS INTEGER) AS a,
                       CAST(nullif(i * 5 % 7, 3) AS INTEGER) AS b,
                       ['ant', 'Bee', NULL, 'it''s', '', 'a,b,c', 'ANT', '12'][i % 8 + 1] AS s,
                       CAST(nullif(i * 37 % 23, 5) / 4 AS DECIMAL(10, 2)) AS d, (i % 9 - 4) / 2 AS f,
                       TIMESTAMP '2027-01-01 06:00' + to_hours(i * 17 % 100) AS t,
                       CASE WHEN i % 5 <> 0 THEN [CAST(n * i % 7 AS INTEGER) FOR n IN range(i % 4)] END AS li,
                       {'x': i % 3, 'y z': 'v' || i} AS st
                FROM range(30) rows(i)""");
        String r = """
                SELECT CAST(nullif(i % 5, 3) AS INTEGER) AS x, CAST(nullif(i * 3 % 8, 6) AS INTEGER) AS y, 'z' || i AS z
                FROM range(13) rows(i)""";
        bench.write("r.parquet", r);
        bench.write("r.csv", r);
        return bench;
    }

    /** A bare query becomes the output. */
    static String pipeline(String sql) {
        return "CREATE VIEW l AS FROM read_parquet('l.parquet'); CREATE VIEW r AS FROM read_parquet('r.parquet');\n"
                + (sql.startsWith("CREATE") ? sql : "CREATE TABLE result AS " + sql);
    }
}
