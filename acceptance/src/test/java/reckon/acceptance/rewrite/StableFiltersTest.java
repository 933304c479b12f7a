package reckon.acceptance.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.StableScan;
import reckon.planner.ExprText;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.driver.Planner;

class StableFiltersTest {
    private static final String EVENTS = "read_parquet('events/*.parquet')";

    private static Rewrites rewrites;

    @BeforeAll
    static void write(@TempDir Path folder) {
        rewrites = new Rewrites(folder, 1_000_000);
    }

    @AfterAll
    static void close() {
        rewrites.close();
    }

    @Test
    void everyScanTestsWhatAnyOfThemWantsFirst() {
        String sql = """
                SELECT shipment FROM %1$s WHERE leg > 2 AND kind = 'BILL'
                UNION ALL SELECT customer FROM %1$s WHERE kind = 'VOID' AND leg > 2""".formatted(EVENTS);
        StableScan stable = stableOf(sql, Rewrites.ALL_RULES);
        assertThat(stable.columns()).extracting(Column::name).containsExactly("customer", "kind", "leg", "shipment");
        assertThat(termsOf(stable)).containsExactlyInAnyOrder("leg > 2", "kind IN ('BILL', 'VOID')");
        assertThat(rewrites.check(Rule.MOVE_FILTERS, sql).all(Rel.Filter.class))
                .hasSize(2)
                .allSatisfy(filter -> assertThat(filter.predicate().conjuncts())
                        .extracting(ExprText::of)
                        .startsWith(termsOf(stable).toArray(String[]::new)));
    }

    @Test
    void itHasNoTermThatCanRaiseOrThatMustFollowADedup() {
        String sql = """
                FROM (FROM e WHERE revision < 9 AND abs(amount) < 99
                      QUALIFY row_number() OVER (PARTITION BY shipment, leg ORDER BY revision DESC) = 1)
                WHERE leg = 1 AND kind = 'BILL'""";
        assertThat(termsOf(stableOf(sql, Rewrites.ALL_RULES))).containsExactlyInAnyOrder("revision < 9", "leg = 1");
    }

    @Test
    void aReaderOfAllRowsLeavesNone() {
        String sql = "SELECT leg FROM %1$s WHERE kind = 'BILL' UNION ALL SELECT revision FROM %1$s".formatted(EVENTS);
        assertThat(stableOf(sql, Rewrites.ALL_RULES).dropsRows()).isFalse();
    }

    @Test
    void aPlanThatMovesNoFilterUsesNoStoredRows() {
        String sql = "FROM e WHERE kind = 'BILL'";
        assertThat(stableOf(sql, Rewrites.ALL_RULES.asNaive())).isNull();
        assertThat(stableOf(sql, Rewrites.ALL_RULES.switchOff(Rule.MOVE_FILTERS)))
                .isNull();
    }

    /** The filter keeps nearly all rows, so no estimate would move it. Without its event, the first remark has -1 others. */
    @Test
    void itLeavesNoPartOfAGroupForAFormulaToRaiseOn() {
        rewrites.check(Rule.MOVE_FILTERS, """
                CREATE VIEW totals AS SELECT remark, CAST(sum(one) - 1 AS UINTEGER) AS others
                FROM (SELECT remark, 1 AS one FROM e UNION ALL SELECT 'a remark that makes the row wide 0', 0)
                GROUP BY remark;
                CREATE TABLE most AS FROM totals WHERE remark > 'a remark that makes the row wide 0';
                CREATE TABLE some_more AS FROM totals WHERE remark > 'a remark that makes the row wide 1'""");
    }

    private static StableScan stableOf(String sql, PlanOptions options) {
        return rewrites.engine.bound(
                Rewrites.pipeline(sql),
                (pipeline, statistics) -> Planner.plan(pipeline, statistics, options)
                        .plan()
                        .sources()
                        .getFirst()
                        .stable());
    }

    private static List<String> termsOf(StableScan stable) {
        return stable.filter().conjuncts().stream().map(ExprText::of).toList();
    }
}
