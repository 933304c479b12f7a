package reckon.acceptance.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.rewrite.Rewrites.ALL_RULES;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.rewrite.Rewrites.Plan;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;
import reckon.plan.Type;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;

/** Each rule fires, stays away where it would be wrong, and changes no result. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("RulesTest")
class RulesTest {
    private static Rewrites rewrites;

    @BeforeAll
    static void start(@TempDir Path folder) {
        rewrites = new Rewrites(folder, 100_000);
    }

    @AfterAll
    static void stop() {
        rewrites.close();
    }

    @Test
    void columnsArePrunedAcrossSteps() {
        Plan plan = rewrites.check(Rule.PRUNE_COLUMNS, """
                CREATE VIEW v AS SELECT *, rank() OVER (ORDER BY remark) AS place FROM e WHERE kind = 'BILL';
                CREATE TABLE a AS SELECT leg FROM v; CREATE TABLE b AS SELECT count(*) FROM (FROM v UNION ALL FROM v)""");
        assertThat(plan.only(Rel.Scan.class).columns()).extracting(Column::name).containsExactly("leg", "kind");
        assertThat(plan.all(Rel.Window.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT leg FROM (SELECT DISTINCT leg, kind FROM e)",
                "SELECT x FROM (SELECT unnest([1]) AS x, unnest([1, 2, 3]) AS y FROM c)",
                "SELECT 1 AS one FROM (SELECT max(leg) FROM e WHERE leg > 9)"
            })
    void unreadColumnsThatDecideTheNumberOfRowsStay(String sql) {
        rewrites.check(Rule.PRUNE_COLUMNS, sql);
    }

    @Test
    void onlyAViewThatIsReadOnceIsInlined() {
        Plan plan = rewrites.check(Rule.INLINE_VIEWS, """
                CREATE VIEW once AS SELECT leg, kind FROM e; CREATE VIEW twice AS SELECT leg, count(*) AS n FROM once GROUP BY leg;
                CREATE TABLE t AS SELECT a.leg, b.n FROM twice a JOIN twice b ON a.leg = b.leg + 1""");
        assertThat(plan.steps()).extracting(Pipeline.Step::name).containsExactly("twice", "t");
    }

    @Test
    void aPlainViewIsScannedAgainWhenItsRowsDoNotFitInMemory() {
        String sql =
                "CREATE TABLE a AS SELECT max(remark) FROM e WHERE leg = 1; CREATE TABLE b AS SELECT sum(amount) FROM e";
        assertThat(rewrites.check(Rule.INLINE_VIEWS, sql).all(Rel.Scan.class)).hasSize(2);
        assertThat(rewrites.plan(sql, PlanOptions.defaults(new PlanOptions.Cluster(99, 99, 99, 1L << 32)))
                        .all(Rel.Scan.class))
                .hasSize(1);
    }

    @Test
    void equalStepsAreComputedOnce() {
        String sql = """
                CREATE TABLE a AS SELECT region, count(*) AS n FROM c WHERE customer > 2 GROUP BY region;
                CREATE TABLE b AS SELECT max(k) FROM (SELECT region, count(*) AS k FROM c WHERE customer > %d GROUP BY region)""";
        assertThat(rewrites.check(Rule.SHARE_EQUAL_STEPS, sql.formatted(2)).all(Rel.Aggregate.class))
                .hasSize(2);
        assertThat(rewrites.check(Rule.SHARE_EQUAL_STEPS, sql.formatted(3)).all(Rel.Aggregate.class))
                .hasSize(3);
    }

    @Test
    void twoDrawsAreNotEqual() {
        assertThat(rewrites.check(
                                Rule.SHARE_EQUAL_STEPS,
                                "SELECT count(*) FROM (SELECT DISTINCT uuid() AS id FROM c) JOIN (SELECT DISTINCT uuid() AS id FROM c) USING (id)")
                        .fired(Rule.SHARE_EQUAL_STEPS))
                .isFalse();
    }

    @Test
    void aCastOfAColumnIsUndoneOnlyWhereTheLiteralFits() {
        Plan plan = rewrites.check(
                Rule.SIMPLIFY,
                "SELECT leg FROM e WHERE 3.000 <= amount AND amount < 7.005 AND NOT NOT (leg = 2 OR leg = 1)");
        assertThat(plan.filtersOn(Rel.Scan.class))
                .containsExactlyInAnyOrder("amount >= 3.00", "CAST(amount AS DECIMAL(10,3)) < 7.005", "leg IN (1, 2)");
    }

    @Test
    void simplifyingKeepsNulls() {
        rewrites.check(Rule.SIMPLIFY, """
                SELECT held OR NOT held, (held AND region = 2) OR held, customer = 1 OR customer IN (2, NULL), held = held,
                       CASE WHEN k = 'a' THEN held WHEN held THEN false END, k IN ('b', NULL)
                FROM (SELECT *, 'a' AS k FROM c)""");
    }

    @Test
    void anOuterJoinIsInnerWhenAFilterRejectsItsNulls() {
        String sql = "SELECT shipment, name FROM e %s JOIN c ON e.customer = c.customer WHERE %s";
        assertThat(joins(sql.formatted("LEFT", "NOT held"))).containsExactly(JoinKind.INNER);
        assertThat(joins(sql.formatted("FULL", "leg + 1 > 2"))).containsExactly(JoinKind.LEFT);
        assertThat(joins(sql.formatted("LEFT", "held OR leg = 1"))).containsExactly(JoinKind.LEFT);
        assertThat(joins(sql.formatted("LEFT", "coalesce(region, 1) = 1"))).containsExactly(JoinKind.LEFT);
        assertThat(joins(sql.formatted("LEFT", "region IS DISTINCT FROM 1"))).containsExactly(JoinKind.LEFT);
        String lists = "(SELECT customer, [region] AS regions FROM c WHERE region = 1)";
        assertThat(joins("SELECT shipment FROM e LEFT JOIN " + lists + " USING (customer) WHERE regions + [leg] = [1]"))
                .containsExactly(JoinKind.LEFT);
    }

    @Test
    void aLeftJoinOfWhichOnlyTheUnmatchedRowsAreKeptIsAnAntiJoin() {
        String sql = "SELECT name, shipment FROM c LEFT JOIN e ON e.customer %s c.customer WHERE %s";
        assertThat(joins(sql.formatted("=", "e.customer IS NULL"))).containsExactly(JoinKind.ANTI);
        assertThat(joins(sql.formatted("=", "e.customer IS NULL AND coalesce(leg, region) > 0")))
                .containsExactly(JoinKind.ANTI);
        assertThat(joins(sql.formatted("=", "leg IS NULL"))).containsExactly(JoinKind.LEFT);
        assertThat(joins(sql.formatted("=", "e.customer IS NULL OR leg = 1"))).containsExactly(JoinKind.LEFT);
        assertThat(joins(sql.formatted("IS NOT DISTINCT FROM", "e.customer IS NULL")))
                .containsExactly(JoinKind.LEFT);
    }

    @Test
    void aMarkThatIsFilteredOnIsASemiOrAntiJoin() {
        String sql = "SELECT name FROM (SELECT name, %s AS found FROM c) WHERE %s";
        String in = "customer IN (SELECT customer FROM e)";
        assertThat(joins(sql.formatted(in, "found"))).containsExactly(JoinKind.SEMI);
        assertThat(joins(sql.formatted(in, "NOT found"))).containsExactly(JoinKind.MARK);
        assertThat(joins(sql.formatted("EXISTS (FROM e WHERE e.customer = c.customer)", "NOT found")))
                .containsExactly(JoinKind.ANTI);
    }

    private static List<JoinKind> joins(String sql) {
        return rewrites.check(Rule.SIMPLIFY_JOINS, sql).joins();
    }

    @Test
    void smallTablesAreJoinedFirstAndHeldInMemory() {
        String sql = "SELECT shipment, label FROM c JOIN e USING (customer) JOIN r USING (region) WHERE label = 'R1'";
        Rel.Join last = rewrites.check(Rule.ORDER_JOINS, sql, ALL_RULES.switchOff(Rule.SIEVE_JOINS))
                .all(Rel.Join.class)
                .getFirst();
        assertThat(last.left().columns()).extracting(Column::name).containsExactlyInAnyOrder("shipment", "customer");
        assertThat(last.right().operators()).anyMatch(Rel.Join.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT shipment, label FROM e JOIN r ON leg = r.region AND revision = r.region JOIN c ON c.region = leg",
                "SELECT shipment, label FROM e LEFT JOIN c USING (customer) JOIN r ON leg = r.region AND c.region IS NULL",
                "SELECT a.shipment FROM e a JOIN e b ON a.customer IS NOT DISTINCT FROM b.customer AND a.remark = b.remark JOIN c ON c.customer = b.customer",
                "SELECT name, leg FROM e JOIN c USING (customer) WHERE region IN (SELECT region FROM r WHERE label = 'R2')"
            })
    void reorderingKeepsEveryCondition(String sql) {
        rewrites.check(Rule.ORDER_JOINS, sql);
    }

    @Test
    void rowsAreRankedBeforeAJoinThatKeepsWholePartitions() {
        String sql =
                "SELECT name, remark, row_number() OVER (PARTITION BY %s ORDER BY remark) FROM e JOIN %s USING (customer)";
        String unique = "(SELECT customer, min(name) AS name FROM c GROUP BY customer)";
        assertThat(fires(Rule.RANK_BEFORE_JOIN, sql.formatted("e.customer", unique)))
                .isTrue();
        assertThat(fires(Rule.RANK_BEFORE_JOIN, sql.formatted("leg", unique))).isFalse();
        assertThat(fires(Rule.RANK_BEFORE_JOIN, sql.formatted("e.customer", "(FROM c UNION ALL FROM c)")))
                .isFalse();
    }

    @Test
    void aSmallValueReplacesItsColumnBelowAJoinUnlessThatSideIsPadded() {
        String sql = "SELECT shipment, coalesce(name LIKE '%%1%%', true) FROM e %s JOIN c USING (customer)";
        assertThat(fires(Rule.NARROW_ROWS, sql.formatted(""))).isTrue();
        assertThat(fires(Rule.NARROW_ROWS, sql.formatted("LEFT"))).isFalse();
        assertThat(fires(Rule.NARROW_ROWS, "SELECT CAST(code AS TINYINT) FROM e JOIN c USING (customer)"))
                .isFalse();
    }

    private static final String BILLED = """
            SELECT shipment, remark, amount FROM (SELECT *, %s OVER (PARTITION BY shipment, leg ORDER BY revision DESC) AS n FROM e)
            WHERE n = 1 AND %s""";

    @ParameterizedTest
    @ValueSource(strings = {"row_number()", "rank()"})
    void onlyKeysWithAPassingRowAreSent(String function) {
        Plan plan = rewrites.check(Rule.REDUCE_BY_KEY, BILLED.formatted(function, "kind = 'BILL' AND customer < 3"));
        assertThat(plan.only(Rel.Sieve.class).input()).isInstanceOf(Rel.Scan.class);
    }

    @Test
    void aLargeClustersSieveSparesAKeyValueWhoseRowsMostlyPass(@TempDir Path folder) {
        try (Rewrites large = new Rewrites(folder, 100_000)) {
            // Step 0 passes, and a few rows of step 1. Later revisions cancel some of each, and one with a NULL step.
            large.engine.write("scans", 3, """
                    SELECT (i // 20) << 32 AS id, nullif(i % 20, 19)::INT AS step, 1 AS revision,
                           i % 20 = 0 OR i % 200 = 1 OR i = 39 AS billable, repeat('wide', 20) || i AS remark FROM range(6000) t(i)
                    UNION ALL VALUES (0, 0, 2, false, 'cancelled'), (0, 1, 2, false, 'too'), (1::BIGINT << 32, NULL, 2, false, 'no step')""");
            Plan plan = large.check(
                    Rule.REDUCE_BY_KEY,
                    "FROM (FROM read_parquet('scans/*.parquet') QUALIFY row_number() OVER (PARTITION BY id, step ORDER BY revision DESC) = 1) WHERE billable",
                    PlanOptions.defaults(new PlanOptions.Cluster(500, 500, 500, 2L << 30))
                            .withRowsPerTask(400));
            assertThat(plan.only(Rel.Sieve.class).shape().sparedValues())
                    .containsExactly(new Expr.Literal(Type.INTEGER, "0"));
        }
    }

    @Test
    void aFilterThatCanRaiseHasASafeCopyBelowAJoinThatMultipliesItsRows() {
        String sql = "SELECT a.shipment FROM e a JOIN %s b USING (customer) WHERE abs(a.amount) >= 0.5";
        assertThat(rewrites.check(Rule.MOVE_FILTERS, sql.formatted("(SELECT region AS customer FROM c)"))
                        .filtersOn(Rel.Scan.class))
                .anyMatch(filter -> filter.contains("try(abs(amount)"));
        assertThat(rewrites.check(Rule.MOVE_FILTERS, sql.formatted("(SELECT DISTINCT customer FROM c)"))
                        .filtersOn(Rel.Scan.class))
                .noneMatch(filter -> filter.contains("abs"));
    }

    @Test
    void aFilterThatKeepsMostKeysReducesNothing() {
        assertThat(fires(Rule.REDUCE_BY_KEY, BILLED.formatted("row_number()", "kind <> 'BILL'")))
                .isFalse();
    }

    @Test
    void aSieveThatWouldNotFitHoldsOnlyTheContestedKeys(@TempDir Path folder) {
        try (Rewrites large = new Rewrites(folder, 1_000_000)) {
            // One row in 50 passes. Some have a later revision that fails or is NULL, or an earlier one, or a NULL key.
            large.engine.write("scans", 3, """
                    SELECT nullif(i, 100) << 32 AS id, 1 AS revision, i % 50 = 0 AS billable, repeat('wide', 50) || i AS remark FROM range(3000) t(i)
                    UNION ALL VALUES (0, 2, false, 'cancelled'), (50::BIGINT << 32, 2, NULL, 'unknown'), (NULL, 2, false, 'no key'), (150::BIGINT << 32, 0, false, 'older'),
                        (7::BIGINT << 32, 2, true, 'late')""");
            Plan plan = large.check(
                    Rule.REDUCE_BY_KEY,
                    "FROM (FROM read_parquet('scans/*.parquet') QUALIFY row_number() OVER (PARTITION BY id ORDER BY revision DESC) = 1) WHERE billable",
                    PlanOptions.defaults(new PlanOptions.Cluster(500, 500, 500, 200L << 20))
                            .withRowsPerTask(400));
            assertThat(plan.notes(note -> note.applied()))
                    .anyMatch(text -> text.contains("Chose a sieve of the contested keys"));
        }
    }

    @Test
    void aSelectiveJoinSievesRowsBeforeTheyAreGrouped() {
        String sql = """
                SELECT name, n FROM (FROM c WHERE region = 1) %s JOIN
                (SELECT customer, remark, count(*) AS n FROM e GROUP BY ALL) USING (customer)""";
        assertThat(rewrites.check(Rule.SIEVE_JOINS, sql.formatted("LEFT"))
                        .only(Rel.Sieve.class)
                        .input())
                .isInstanceOf(Rel.Scan.class);
        assertThat(fires(Rule.SIEVE_JOINS, sql.formatted("FULL"))).isFalse();
        assertThat(fires(Rule.SIEVE_JOINS, sql.formatted("RIGHT"))).isFalse();
    }

    @Test
    void aSieveDoesNotPassAWindowOnOtherKeys() {
        Plan plan = rewrites.check(Rule.SIEVE_JOINS, """
                SELECT name, n FROM (FROM c WHERE region = 1)
                JOIN (SELECT customer, rank() OVER (PARTITION BY leg ORDER BY remark) AS n FROM e) USING (customer)""");
        assertThat(plan.only(Rel.Window.class).operators()).noneMatch(Rel.Sieve.class::isInstance);
    }

    private static boolean fires(Rule rule, String sql) {
        return rewrites.check(rule, sql).fired(rule);
    }
}
