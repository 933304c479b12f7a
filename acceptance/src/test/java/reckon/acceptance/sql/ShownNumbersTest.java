package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.planner.InProcess;
import reckon.planner.PlanOptions;

/** A number counts as published only where its digits are. */
class ShownNumbersTest {
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(50);

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 2, "SELECT i, i % 7 AS k, nullif('E' || i % 50, 'E3') AS entity FROM range(120) rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    private static String pipeline(String query) {
        return """
                CREATE VIEW v AS SELECT next_number('INV', row_number() OVER (ORDER BY i)) AS n, * FROM 't/*.parquet';
                CREATE TABLE result AS\s""" + (query.startsWith("SELECT") ? query : "SELECT " + query + " FROM v");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n, n % 2", "'INV-' || n", "concat(entity, '/', n)", "n::INTEGER", "{'no': n}", "[n, 0]"})
    void someFormsNeedNoCheck(String query) {
        assertThat(engine.check(pipeline(query), SPREAD).planned().notes().toString())
                .doesNotContain("may be lost");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'INV-' || lpad(n::VARCHAR, 6, '0')",
                "right('000000' || n, 6)",
                "printf('%s-%06d', 'INV', n)",
                "upper(format('inv{:05d}', n))",
                "2027000000 + n",
                "n * 10 + n % 7",
                "coalesce(entity || n, 'X' || n)",
                "CASE WHEN k = 0 THEN 'A' || n ELSE 'B' || lpad(n::VARCHAR, 4, '0') END",
                "if(k = 0, n, NULL), if(k = 0, 0, n)",
                "SELECT coalesce(n, 0) FROM 't/*.parquet' LEFT JOIN v USING (i)",
                "SELECT trim(text) FROM (SELECT lpad(n::VARCHAR, 9, ' ') AS text FROM v) GROUP BY text",
                "SELECT i, max(n), count(n) FROM v, range(2) GROUP BY i",
                "SELECT k, string_agg('INV-' || lpad(n::VARCHAR, 6, '0'), ' ' ORDER BY n) FROM v GROUP BY k",
                "SELECT k, array_to_string(list_sort(list(n)), ';') FROM v GROUP BY k",
                "SELECT k, list_transform(list(n ORDER BY n), x -> 'INV-' || x) FROM v GROUP BY k"
            })
    void ordinaryFormsKeepTheNumber(String query) {
        engine.check(pipeline(query), SPREAD);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n % 100",
                "{'no': n % 100, 'last': i + 1}",
                "n + 1",
                "n * 2",
                "least(n, 119)",
                "n > 0",
                "md5(n::VARCHAR)",
                "'INV-' || lpad(n::VARCHAR, 2, '0')",
                "right('00' || n, 2)",
                "entity || n",
                "nullif(n, 5)",
                "CASE WHEN n = 9 THEN 999 ELSE n END",
                "CASE WHEN n = 1 THEN 'VOID-1' ELSE 'INV-' || n END",
                "lpad(if(n = 9, 999, n)::VARCHAR, 6, '0')",
                "coalesce(nullif(i, 5), n)",
                "TRY_CAST(n + 100 AS TINYINT)",
                "if(random() < 0.5, n, 0)",
                "SELECT shown FROM (SELECT n, n // 2 AS shown FROM v)",
                "SELECT i, count(n) FROM v GROUP BY i",
                "SELECT i, sum(n) FROM v, range(2) GROUP BY i",
                "SELECT n % 100 AS last_digits, count(*) FROM v GROUP BY i, last_digits",
                "SELECT k, list(n % 100) FROM v GROUP BY k",
                "SELECT k, list(n ORDER BY n)[2:] FROM v GROUP BY k",
                "SELECT k, len(list(n)) FROM v GROUP BY k"
            })
    void anotherValueInItsPlaceIsAGap(String query) {
        assertThatThrownBy(() -> engine.run(pipeline(query), SPREAD)).hasMessageContaining("INV would have a gap");
    }
}
