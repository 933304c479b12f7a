package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.planner.Rule;
import reckon.planner.stage.Planned;

/** First estimates, on files whose first rows are unlike the rest. */
class EstimatesTest {
    private static InProcess engine;

    @BeforeAll
    static void write(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("events", 8, """
                SELECT i, i % 100000 AS second, DATE '2027-01-01' + (i % 100000 // 25000)::INT AS day,
                       TIMESTAMP '2027-01-01' + to_seconds(i) AS time, 'part ' || i % 100000 // 25000 AS label,
                       CASE WHEN i = 99999 THEN 1000000 ELSE hash(i) % 100 END::INT AS amount,
                       36500 + (hash(i, 1) % 730)::INT AS sold,
                       CASE WHEN hash(i, 2) % 2 = 0 THEN hash(i, 3) % 5 ELSE hash(i, 3) % 10000 END::INT AS site
                FROM range(800000) t(i) ORDER BY i""");
        engine.write("calendar", 1, "SELECT i::INT AS sold, 1900 + i // 365 AS year FROM range(73000) t(i) ORDER BY i");
        engine.write("years", 1, "SELECT DATE '2015-01-01' + i::INT AS day, year(day) AS year FROM range(9000) t(i)");
        engine.write(
                "sales",
                16,
                "SELECT DATE '2024-01-01' + (i // 200)::INT AS day, DATE '2024-01-01' + (hash(i) % 1460)::INT AS due FROM range(292000) t(i) ORDER BY i");
        engine.write("sites", 1, "SELECT i::INT AS site, i < 5 AS hub FROM range(10000) t(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            second > 5000                                                   | 760000
            day = DATE '2027-01-03' AND amount < 50                         | 100000
            time >= '2027-01-01 10:00' AND time < '2027-01-01 20:00'        | 36000
            """)
    void aFieldInOrderIsJudgedByItsBounds(String filter, long rows) {
        assertThat(last("FROM 'events/*.parquet' WHERE " + filter).rows()).isBetween(rows * 4 / 5, rows * 5 / 4);
    }

    @Test
    void anOutlierOfAnotherFieldDoesNotWidenItsEstimate() {
        assertThat(last("FROM 'events/*.parquet' WHERE amount > 1000").rows()).isLessThan(100);
    }

    @Test
    void factsNeedNotCoverTheCalendar() {
        assertThat(last("FROM 'events/*.parquet' e JOIN 'calendar/*.parquet' USING (sold) WHERE year = 2001")
                        .rows())
                .isBetween(300_000L, 500_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s.day", "s.due"})
    void aYearOfASmallCalendarHasItsShareOfTheFactsWhetherOrNotTheyAreInOrder(String day) {
        assertThat(last("SELECT y.year FROM 'sales/*.parquet' s JOIN 'years/*.parquet' y ON y.day = " + day
                                + " WHERE year = 2027")
                        .rows())
                .isBetween(60_000L, 90_000L);
    }

    @Test
    void aFilterAboveASharedUnionIsJudgedBranchByBranch() {
        Planned planned = engine.plan("""
                CREATE VIEW ends AS FROM 'events/*.parquet' WHERE amount < 4 UNION ALL FROM 'events/*.parquet' WHERE amount >= 80;
                CREATE TABLE whole AS FROM ends;
                CREATE TABLE high AS FROM ends WHERE amount >= 50;
                """, InProcess.OPTIONS.switchOff(Rule.INLINE_VIEWS));

        assertThat(planned.operators().getLast().rows()).isBetween(140_000L, 180_000L);
    }

    @Test
    void aValueOfTwoSourcesHasNoMoreThanTheirCombinations() {
        assertThat(
                        last("SELECT DISTINCT amount + hub::INT AS n FROM 'events/*.parquet' e JOIN 'sites/*.parquet' USING (site)")
                                .rows())
                .isLessThan(300);
    }

    @Test
    void doubtCoversWhatTheSampleCannotKnow() {
        Planned.Operator measured = last("FROM 'events/*.parquet' WHERE amount < 50");
        assertThat(measured.mostRows()).isBetween(400_000L, 440_000L);
        assertThat(last("FROM 'events/*.parquet' WHERE label = 'part 2'").mostRows())
                .isEqualTo(800_000);
        Planned.Operator hubs = last("FROM 'events/*.parquet' e JOIN 'sites/*.parquet' USING (site) WHERE hub");
        assertThat(hubs.rows()).isBetween(380_000L, 420_000L);
        assertThat(hubs.mostRows()).isBetween(380_000L, 800_000L);
    }

    private static Planned.Operator last(String query) {
        return engine.plan("CREATE TABLE t AS " + query, InProcess.OPTIONS)
                .operators()
                .getLast();
    }
}
