package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.sql.reference.ReferenceRun;

/** A view's order, and the difference between a month and 30 days, survive the plan. The rows were worked out by hand. */
class OrderAndIdentityTest {
    private static final String VIEWS = """
            CREATE VIEW tiers AS FROM 'tiers/*.parquet' ORDER BY from_kg DESC;
            CREATE VIEW parcels AS SELECT id, kg, period::INTERVAL AS period, zero::DOUBLE AS zero FROM 'parcels/*.parquet';
            CREATE TABLE result AS\s""";

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write(
                "tiers",
                2,
                "FROM (VALUES ('b', 100, 35), ('b', 0, 5), ('a', 20, 12), ('c', 500, 100)) v(way, from_kg, fee)");
        engine.write("parcels", 2, """
                FROM (VALUES (1, 5, '1 month', '0.0'), (2, 40, '30 days', '-0.0'), (3, 900, '1 month', '0.0')) v(id, kg, period, zero)""");
        engine.write(
                "waits",
                4,
                "SELECT i, if(i = 0, '72 hours', '1 day') AS wait, if(i = 0, '1 day', '72 hours') AS free FROM range(9000) r(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            SELECT id, (SELECT fee FROM tiers WHERE kg >= from_kg LIMIT 1) FROM parcels => 1,5; 2,12; 3,100
            SELECT id, (SELECT fee FROM tiers WHERE kg >= from_kg LIMIT 1 OFFSET 1) FROM parcels => 1,null; 2,5; 3,35
            SELECT id, (SELECT first(fee) FROM tiers WHERE kg >= from_kg) FROM parcels => 1,5; 2,12; 3,100
            SELECT id, (SELECT string_agg(fee + id, ' ') FROM tiers) FROM parcels WHERE id = 1 => 1,101 36 13 6
            SELECT id, (SELECT fee FROM (VALUES (20, 12), (0, 5)) v(least, fee) WHERE kg >= v.least LIMIT 1) FROM parcels => 1,5; 2,12; 3,12
            SELECT id, fee FROM parcels, LATERAL (FROM tiers WHERE kg >= from_kg LIMIT 1) => 1,5; 2,12; 3,100
            SELECT id, (WITH fit AS (FROM tiers WHERE kg >= from_kg) SELECT fee FROM fit LIMIT 1) FROM parcels => 1,5; 2,12; 3,100
            SELECT id, (SELECT fee FROM tiers WHERE EXISTS (SELECT 1 WHERE kg >= from_kg) LIMIT 1) FROM parcels => 1,5; 2,12; 3,100
            SELECT string_agg(DISTINCT fee, ' ') FROM (FROM tiers ORDER BY fee) => 5 12 35 100
            SELECT string_agg(DISTINCT way, ' '), string_agg(DISTINCT way, ' ') FILTER (fee <> 35), count(*) FROM tiers => c b a,c a b,4
            SELECT way, string_agg(DISTINCT fee, ' ') FROM (FROM tiers ORDER BY way, fee) GROUP BY way => a,12; b,5 35; c,100
            SELECT DISTINCT string_agg(DISTINCT way, ' ') OVER () FROM tiers => c b a
            SELECT id, (SELECT count(*) FROM generate_series(DATE '2027-01-01', DATE '2027-12-31', period)) FROM parcels => 1,12; 2,13; 3,12
            SELECT id, (SELECT day(DATE '2027-01-01' + period) + fee FROM tiers LIMIT 1) FROM parcels => 1,101; 2,131; 3,101
            SELECT id, (SELECT max(d) FROM (SELECT day(DATE '2027-01-01' + period) AS d UNION SELECT 7)) FROM parcels => 1,7; 2,31; 3,7
            SELECT id FROM parcels WHERE 31 IN (SELECT max(day(DATE '2027-01-01' + period) + 0 * fee) FROM tiers) => 2
            SELECT id, (SELECT count(*) FROM tiers WHERE fee / zero > 0) FROM parcels => 1,4; 2,0; 3,4
            SELECT count(*) FROM parcels, LATERAL (SELECT period AS same FROM tiers LIMIT 1) GROUP BY same => 3
            SELECT DISTINCT max(wait::INTERVAL) OVER (ORDER BY i), min(free::INTERVAL) OVER (ORDER BY i) FROM 'waits/*.parquet' => 72:00:00,1 day
            """)
    void theRowsAreRight(String query, String expected) {
        Path output = engine.run(VIEWS + query, InProcess.OPTIONS.withRowsPerTask(1000))
                .output();
        assertThat(RunningCluster.rows("SELECT COLUMNS(*)::VARCHAR FROM '" + output + "/result/*.parquet'"))
                .as(query)
                .containsExactlyInAnyOrder(expected.split("; ", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            SELECT (SELECT count(*) FROM generate_series(DATE '2027-01-01', DATE '2027-12-31', period)) FROM parcels => as text
            SELECT count(*) OVER (ORDER BY kg RANGE BETWEEN 5 PRECEDING AND 0 PRECEDING) FROM parcels => CURRENT ROW
            SELECT count(*) OVER (ORDER BY kg RANGE BETWEEN 5 PRECEDING AND id - 1 PRECEDING) FROM parcels => CURRENT ROW
            SELECT approx_top_k(period, 1) FROM parcels => epoch()
            """)
    void whereDuckDbAloneWouldBeWrongItIsNotAsked(String query, String advice, @TempDir Path out) {
        assertThatThrownBy(() -> engine.plan(VIEWS + query + " LIMIT 100 PERCENT", InProcess.OPTIONS))
                .hasMessageContaining(advice);
        assertThatThrownBy(() ->
                        ReferenceRun.of(engine.input(), Map.of(), Map.of()).run("test.sql", VIEWS + query, out))
                .hasMessageContaining(advice);
    }
}
