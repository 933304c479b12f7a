package reckon.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Expr;
import reckon.plan.Format;
import reckon.plan.Pinning;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.sql.Limits;
import reckon.sql.SampleTables;
import reckon.sql.Workbench;

public class BinderTest {
    private static Workbench bench;

    @BeforeAll
    static void writeTables(@TempDir Path folder) throws SQLException {
        bench = SampleTables.in(folder);
    }

    @AfterAll
    static void close() {
        bench.close();
    }

    @Test
    void statementsKeepTheirLinesAndRoles() {
        Pipeline pipeline = bench.bind("""
                \uFEFF-- one; two\r
                create or replace temp view "My ""View" as /* a /* nested; */ comment */\r
                  select ';' as s, $tag$ ; ' $tag$ as d, E'\\';' as e;;\r
                CREATE TEMPORARY TABLE IF NOT EXISTS step AS FROM "my ""view"; CREATE TABLE Üt AS FROM step;\r
                \r
                (SELECT error('no') FROM Üt WHERE s = '') -- no semicolon""");
        assertThat(pipeline.steps())
                .extracting(Step::name, Step::role, Step::line)
                .containsExactly(
                        tuple("My \"View", Role.VIEW, 2),
                        tuple("step", Role.VIEW, 4),
                        tuple("Üt", Role.OUTPUT, 4),
                        tuple("check at line 6", Role.CHECK, 6));
    }

    @Test
    void aCheckRaisesOnlyForItsRowsAndIsNoChoice() {
        String check = SampleTables.pipeline("CREATE TABLE t AS FROM r; SELECT error('bad ' || z) FROM t WHERE y = ");
        assertThat(bench.run(check + "100")).isEmpty();
        assertThatThrownBy(() -> bench.run(check + "7")).hasMessageContaining("bad z5");
        assertThat(assigned(bench.bind(check + "7"))).noneMatch(Expr::makesChoice);
        assertThat(assigned(bind("SELECT uuid()"))).anyMatch(Expr::makesChoice);
    }

    @Test
    void equalCallsShareASourceAndArgumentsAreEvaluated() {
        assertThat(specs("""
                        CREATE TABLE t AS
                        FROM read_csv('./day=' || getvariable('DAY') || '//*.csv', HEADER = 1 > 0, nullstr = getvariable('odd'))
                        UNION FROM read_csv_auto(['day=2027-01-04/*.csv'], nullstr := 'it''s; --', header := true)
                        UNION FROM read_parquet('published/*/t/*.parquet')"""))
                .containsExactly(
                        new SourceSpec.Files(
                                Format.CSV,
                                List.of("day=2027-01-04/*.csv"),
                                new TreeMap<>(Map.of("header", "true", "nullstr", "'it''s; --'"))),
                        SourceSpec.inWarehouse(List.of("*/t/*.parquet"), new TreeMap<>()));
    }

    @Test
    void theClockStandsAtAdmissionInTheRunsZone() {
        BindSettings tokyo = new BindSettings(Map.of(), Instant.parse("2021-01-04T23:30:00Z"), "Asia/Tokyo");
        Pipeline pipeline = Binder.bind(
                "test.sql",
                "CREATE TABLE t AS SELECT now(), current_date - 1, localtimestamp, localtime, current_time,"
                        + " age(TIMESTAMP '2021-01-03'), now() - INTERVAL 1 HOUR, year(today()), ago(INTERVAL 2 HOUR)",
                tokyo,
                bench::resolve);
        assertThat(assigned(pipeline))
                .filteredOn(Expr.Literal.class::isInstance)
                .map(value -> ((Expr.Literal) value).text())
                .containsExactly(
                        "2021-01-05 08:30:00+09",
                        "2021-01-04",
                        "2021-01-05 08:30:00",
                        "08:30:00",
                        "08:30:00+09",
                        "2 days",
                        "2021-01-05 07:30:00+09",
                        "2021",
                        "2021-01-05 06:30:00+09");
    }

    @Test
    void aPipelineLeavesNothingForTheNext() {
        bench.bind("CREATE MACRO m(a) AS a; CREATE TABLE t AS SELECT m(1)");
        assertThatThrownBy(() -> bench.bind("FROM t")).hasMessageContaining("t does not exist");
        bench.bind("CREATE MACRO m(a) AS a; CREATE TABLE t AS SELECT m(1)");
        assertThatThrownBy(() -> bench.bind("SELECT m(1)")).hasMessageContaining("m does not exist");
    }

    @Test
    void aNumberIsDrawnOnceHoweverOftenItsAliasIsUsed() {
        Pipeline pipeline = bind("SELECT next_number('A', row_number() OVER (ORDER BY id)) AS n, 'no ' || n,"
                + " next_number('B', row_number() OVER (ORDER BY id)) FROM l ORDER BY n + 1");
        assertThat(operators(pipeline, Rel.Numbering.class))
                .extracting(Rel.Numbering::id)
                .containsExactlyInAnyOrder(0, 1);
        assertThat(operators(pipeline, Rel.Window.class))
                .flatMap(Rel.Window::calls)
                .hasSize(1);
    }

    @Test
    void simpleSubqueriesBecomeDirectJoinsWithoutASharedStep() {
        assertJoins("FROM l WHERE EXISTS (FROM r WHERE x = a AND y <> b)", JoinKind.SEMI);
        assertJoins(
                "FROM l WHERE NOT EXISTS (FROM r WHERE x = a AND y > b) AND b IN (SELECT y FROM r)",
                JoinKind.SEMI,
                JoinKind.ANTI);
        assertJoins("FROM l WHERE b > 0 AND NOT EXISTS (FROM r WHERE x = a AND y <> b)", JoinKind.ANTI);
        assertJoins("FROM l WHERE a NOT IN (SELECT x FROM r)", JoinKind.MARK);
        assertJoins("SELECT (SELECT max(y) FROM r WHERE x = a) FROM l", JoinKind.LEFT);
        assertJoins("FROM l, unnest(li)");
    }

    @Test
    void aScalarSubqueryWithTwoRowsFails() {
        for (String subquery : List.of("", " WHERE x = a", " WHERE x > a")) {
            assertThatThrownBy(
                            () -> bench.run(SampleTables.pipeline("SELECT (SELECT y FROM r" + subquery + ") FROM l")))
                    .hasMessageContaining("More than one row");
        }
    }

    @Test
    void onlyPartsThatAreReadTwiceBecomeSteps() {
        assertThat(bind("WITH once AS (FROM l), twice AS (SELECT random() AS v FROM once) FROM twice, twice t")
                        .steps())
                .extracting(Step::name)
                .containsExactly("l", "r", "result.twice", "result");
    }

    @Test
    void aPipelineAtTheLimitsBindsAndRuns() {
        int terms = Limits.EXPRESSION_DEPTH - 1;
        assertThat(bench.run(SampleTables.pipeline("SELECT id" + " + id".repeat(terms) + " FROM l WHERE id = 1")))
                .containsExactly("(" + (terms + 1) + ",)");
        int nested = Limits.OPERATOR_DEPTH / 2 - 5;
        assertThat(bench.run(SampleTables.pipeline("SELECT id + 1 AS id FROM (".repeat(nested) + "FROM l"
                        + ") WHERE id < 1000".repeat(nested) + " ORDER BY id LIMIT 1")))
                .containsExactly("(" + nested + ",)");
        assertThat(bench.run(
                        SampleTables.pipeline("SELECT count(*) FROM (" + "FROM r UNION ALL ".repeat(300) + "FROM r)")))
                .containsExactly("(" + 301 * 13 + ",)");
        String wide = "SELECT CASE" + " WHEN id < 0 THEN 0".repeat(1_000) + " ELSE id END FROM l WHERE id = 1"
                + " AND id < 9".repeat(1_000) + " AND (id = 1" + " OR id = 9".repeat(1_000) + ") AND id IN (1"
                + ", 9".repeat(5_000) + ")";
        assertThat(bench.run(SampleTables.pipeline(wide))).containsExactly("(1,)");
        StringBuilder chain = new StringBuilder("WITH c0 AS (SELECT 0 AS n)");
        for (int i = 1; i <= 200; i++) {
            chain.append(", c" + i + " AS (SELECT n + 1 AS n FROM c" + (i - 1) + ")");
        }
        assertThat(bench.run(SampleTables.pipeline(chain + " FROM c200"))).containsExactly("(200,)");
    }

    private static void assertJoins(String query, JoinKind... kinds) {
        Pipeline pipeline = bind(query);
        assertThat(pipeline.steps()).hasSize(3);
        assertThat(operators(pipeline, Rel.Join.class))
                .allMatch(join -> !join.keys().isEmpty())
                .extracting(Rel.Join::kind)
                .containsExactlyInAnyOrder(kinds);
    }

    private static Pipeline bind(String query) {
        return bench.bind(SampleTables.pipeline(query));
    }

    private static <T> List<T> operators(Pipeline pipeline, Class<T> type) {
        return Workbench.operators(pipeline).stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private static List<Expr> assigned(Pipeline pipeline) {
        return operators(pipeline, Rel.Project.class).stream()
                .flatMap(project -> project.assignments().stream())
                .map(assignment -> assignment.value())
                .toList();
    }

    private static List<SourceSpec> specs(String sql) {
        return Binder.bind("test.sql", sql, Workbench.SETTINGS, BinderTest::oneColumn).sources().stream()
                .map(Source::spec)
                .toList();
    }

    public static Source oneColumn(SourceSpec spec) {
        return new Source(spec, List.of(new Source.Field("a", Type.INTEGER, 0)), List.of(), Pinning.NONE);
    }
}
