package reckon.acceptance.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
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
import reckon.plan.Rel;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;

/** Filters move where they may, and nowhere else. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("MoveFiltersTest")
class MoveFiltersTest {
    private static Rewrites rewrites;

    @BeforeAll
    static void start(@TempDir Path folder) {
        rewrites = new Rewrites(folder, 1);
    }

    @AfterAll
    static void stop() {
        rewrites.close();
    }

    private static final String NEWEST =
            "(FROM e QUALIFY row_number() OVER (PARTITION BY shipment, leg ORDER BY revision DESC) = 1)";

    private static Plan check(String sql) {
        return rewrites.check(Rule.MOVE_FILTERS, sql);
    }

    @Test
    void aFilterOnTheKeyPassesADedup() {
        Plan plan = check("FROM " + NEWEST + " WHERE leg = 2 AND kind = 'BILL'");
        assertThat(plan.filtersOn(Rel.Scan.class)).containsExactly("leg = 2");
        assertThat(plan.filtersOn(Rel.Dedup.class)).containsExactly("kind = 'BILL'");
        assertThat(plan.notes(note -> !note.applied()))
                .anyMatch(
                        text -> text.startsWith("kind = 'BILL' stays after the dedup by shipment, leg: it reads kind"));
    }

    @Test
    void aCancelledRevisionIsNotBilled() {
        Plan plan = check("""
                SELECT * FROM (FROM (VALUES (1, 1, true), (1, 2, false)) v(id, revision, billable)
                QUALIFY row_number() OVER (PARTITION BY id ORDER BY revision DESC) = 1) WHERE billable""");
        assertThat(plan.filtersOn(Rel.Dedup.class)).hasSize(1);
    }

    @Test
    void ranksCountTheRowsThatAreDroppedLater() {
        Plan plan = check("FROM (SELECT region, rank() OVER (ORDER BY region) AS place FROM r) WHERE region > 0");
        assertThat(plan.filtersOn(Rel.Window.class)).containsExactly("region > 0");
    }

    @Test
    void aFilterOnTheKeyPassesAWindowAndAnAggregate() {
        Plan plan = check("""
                FROM (SELECT leg, kind, rank() OVER (PARTITION BY leg ORDER BY sum(amount)) AS place FROM e GROUP BY leg, kind)
                WHERE leg < 2 AND kind <> 'VOID'""");
        assertThat(plan.filtersOn(Rel.Scan.class)).containsExactly("leg < 2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM (FROM e ORDER BY remark LIMIT 50) WHERE leg = 2",
                "FROM (SELECT count(*) AS n FROM e) WHERE n < 0",
                "FROM (SELECT leg, kind, count(*) FROM e GROUP BY ROLLUP (leg, kind)) WHERE kind IS NULL",
                "SELECT shipment, name FROM e LEFT JOIN c USING (customer) WHERE held IS NULL",
                "SELECT e.shipment, c.name FROM e FULL JOIN c ON e.customer = c.customer + 5 WHERE e.leg IS NULL",
                "SELECT shipment, name FROM e LEFT JOIN c ON e.customer = c.customer AND e.leg = 1",
                "SELECT customer, customer IN (SELECT customer FROM e) AS known FROM c WHERE customer = 5",
                "SELECT shipment FROM e ANTI JOIN c ON e.customer = c.customer AND e.leg = 1"
            })
    void theseStay(String sql) {
        assertThat(check(sql).filtersOn(Rel.Scan.class))
                .isSubsetOf(sql.contains("customer = 5") ? List.of("customer = 5") : List.of());
    }

    @Test
    void aFilterThatTellsEqualKeysApartStays() {
        // Stock DuckDB moves this filter and miscounts, so the naive plan is the reference.
        Plan plan = rewrites.checkOneAnswer("""
                FROM (SELECT reading, count(*) OVER (PARTITION BY reading) AS n FROM e)
                WHERE CAST(reading AS VARCHAR) = '0.0' AND reading < 5""");
        assertThat(plan.filtersOn(Rel.Scan.class)).containsExactly("reading < 5.0");
    }

    @Test
    void aFilterReachesEveryBranchOfAUnionThatCanPassIt() {
        Plan plan = check("""
                FROM (SELECT 'a' AS origin, customer FROM e UNION ALL SELECT 'b', customer FROM c UNION ALL SELECT 'c', region FROM r)
                WHERE customer = 3 AND origin <> 'c'""");
        assertThat(plan.filtersOn(Rel.Scan.class)).containsExactly("customer = 3", "customer = 3");
        assertThat(plan.all(Rel.Scan.class)).hasSize(2);
    }

    @Test
    void aFilterOnAJoinKeyReachesBothSides() {
        assertThat(check("SELECT shipment, name FROM e LEFT JOIN c USING (customer) WHERE e.customer = 3")
                        .filtersOn(Rel.Scan.class))
                .containsExactly("customer = 3", "customer = 3");
    }

    @Test
    void whatAnOrImpliesOfEachSideReachesIt() {
        Plan plan = check("""
                SELECT shipment FROM e, c
                WHERE (e.customer = c.customer AND leg = 1 AND region = 1) OR (e.customer = c.customer AND leg = 2 AND region = 3)""");
        assertThat(plan.filtersOn(Rel.Scan.class)).containsExactlyInAnyOrder("leg IN (1, 2)", "region IN (1, 3)");
        assertThat(plan.only(Rel.Join.class).keys()).hasSize(1);
    }

    @Test
    void aSharedStepGetsTheOrOfItsReaders() {
        Plan plan = check("CREATE VIEW newest AS FROM " + NEWEST + """
                ; CREATE TABLE a AS FROM newest WHERE leg = 1 AND kind = 'SCAN';
                CREATE TABLE b AS FROM newest WHERE leg = 3""");
        assertThat(plan.filtersOn(Rel.Scan.class)).containsExactly("leg IN (1, 3)");
        assertThat(plan.all(Rel.Dedup.class)).hasSize(1);
    }

    @Test
    void oneReaderWithoutAFilterKeepsAllRows() {
        Plan plan = check("CREATE VIEW newest AS FROM " + NEWEST + """
                ; CREATE TABLE a AS FROM newest WHERE leg = 1; CREATE TABLE b AS SELECT count(*) FROM newest""");
        assertThat(plan.filtersOn(Rel.Scan.class)).isEmpty();
    }

    @Test
    void anOutputKeepsTheRowsThatItsReadersDrop() {
        assertThat(check("CREATE TABLE a AS FROM e; CREATE TABLE b AS FROM a WHERE leg = 1")
                        .filtersOn(Rel.Scan.class))
                .isEmpty();
    }

    /** Only the row with the code 'oops' cannot be cast. Stock DuckDB fails on some of these, so TRY_CAST stands in. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM " + NEWEST + " WHERE CAST(code AS INTEGER) > 4",
                "SELECT shipment FROM (SELECT e.* FROM e JOIN c USING (customer)) WHERE CAST(code AS INTEGER) > 4",
                "SELECT shipment FROM (FROM e WHERE customer IN (SELECT customer FROM c)) WHERE CAST(code AS INTEGER) > 4",
                "SELECT shipment FROM (SELECT e.* FROM e LEFT JOIN c USING (customer) WHERE coalesce(held, false)) WHERE CAST(code AS INTEGER) > 4",
                "FROM (SELECT code, count(*) AS n FROM e GROUP BY code HAVING n > 1) WHERE CAST(code AS INTEGER) > 4",
                "SELECT shipment FROM (SELECT shipment, CAST(code AS INTEGER) AS n FROM (SELECT e.* FROM e JOIN c USING (customer))) JOIN r ON n = region",
                "SELECT shipment FROM (SELECT shipment, CAST(code AS INTEGER) AS unread FROM e)",
                "CREATE VIEW v AS FROM e; CREATE TABLE a AS SELECT leg FROM v WHERE leg = 4;"
                        + " CREATE TABLE b AS SELECT leg FROM (SELECT v.* FROM v JOIN c USING (customer)) WHERE CAST(code AS INTEGER) > 4"
            })
    void aPredicateThatCanRaiseMeetsNoNewRow(String sql) {
        var expected = rewrites.engine.check(Rewrites.pipeline(sql.replace("CAST(code", "TRY_CAST(code")), ALL_RULES);
        rewrites.engine.assertSameRows(expected, rewrites.run(sql, ALL_RULES));
        rewrites.engine.assertSameRows(expected, rewrites.run(sql, ALL_RULES.asNaive()));
    }

    @Test
    void aLenientCopyMovesAndHidesNoError() {
        String sql = "SELECT shipment FROM e JOIN r ON leg = region WHERE CAST(%s AS INTEGER) * 2 > 14";
        assertThat(check(sql.formatted("amount")).filtersOn(Rel.Scan.class))
                .singleElement()
                .asString()
                .startsWith("coalesce(try(");
        assertThatThrownBy(() -> rewrites.run(sql.formatted("code"), ALL_RULES)).hasMessageContaining("oops");
    }

    @Test
    void evenTheNaivePlanHasNoCrossProduct() {
        String sql =
                "SELECT shipment, label FROM r, e, c WHERE e.customer + 1 = c.customer AND c.region = r.region AND leg = 1";
        for (PlanOptions options : List.of(ALL_RULES, ALL_RULES.asNaive())) {
            assertThat(rewrites.check(Rule.MOVE_FILTERS, sql, options).all(Rel.Join.class))
                    .hasSize(2)
                    .noneMatch(join -> join.keys().isEmpty());
        }
    }
}
