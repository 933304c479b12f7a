package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Source;
import reckon.planner.driver.ReadFields;

/** What scans and samples leave unread changes no result. */
class ThinScansTest {
    private static final String VIEWS = """
            CREATE VIEW sales AS FROM read_parquet('sales/*.parquet');
            CREATE VIEW days AS FROM read_parquet('days/*.parquet');
            """;

    private static InProcess reckon;

    @BeforeAll
    static void write(@TempDir Path folder) {
        reckon = new InProcess(folder);
        reckon.write(
                "sales",
                10,
                "SELECT if(i % 97 = 0, NULL, i // 1000) AS day, i % 7 AS shop, i AS amount FROM range(100000) t(i)");
        reckon.write(
                "days", 1, "SELECT nullif(i, 55) AS day, i // 10 AS month, 'day ' || i AS name FROM range(100) t(i)");
    }

    @AfterAll
    static void close() {
        reckon.close();
    }

    /** Each file holds one month, so the joined days lie on a file's bounds, or beside them. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN days d ON s.day = d.day AND d.month = 3",
                "JOIN days d ON s.day = d.day AND d.name IN ('day 29', 'day 40')",
                "JOIN days d ON s.day = d.day AND d.month < 9",
                "JOIN days d ON s.day = d.day AND d.month = 77",
                "JOIN days d ON s.day IS NOT DISTINCT FROM d.day AND d.month = 5",
                "SEMI JOIN days d ON s.day = d.day AND s.shop = d.month",
                "ANTI JOIN days d ON s.day = d.day AND d.month = 3",
                "LEFT JOIN days d ON s.day = d.day AND d.month = 3"
            })
    void aJoinThinsItsScanOnlyOfRowsThatItWouldDrop(String join) {
        reckon.check(
                VIEWS + "CREATE TABLE t AS SELECT s.day, shop, sum(amount) AS total FROM sales s " + join
                        + " GROUP BY ALL;",
                InProcess.OPTIONS);
    }

    @Test
    void onlyFieldsThatAffectAResultAreSampled() {
        String sql = VIEWS + """
                CREATE VIEW unread AS FROM days WHERE month = 1;
                CREATE TABLE t AS SELECT sum(amount) AS total FROM sales WHERE shop = 2;
                """;
        List<Source> sources = reckon.bound(sql, (pipeline, _) -> ReadFields.of(pipeline));
        assertThat(sources.stream().flatMap(source -> source.fields().stream()).map(Source.Field::name))
                .containsExactly("shop", "amount");
    }
}
