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
import reckon.plan.Column;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;

/** The passes that run whatever the rules: dedups, ties, choices and gaps. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("MeaningTest")
class MeaningTest {
    private static Rewrites rewrites;

    @BeforeAll
    static void start(@TempDir Path folder) {
        rewrites = new Rewrites(folder, 1);
    }

    @AfterAll
    static void stop() {
        rewrites.close();
    }

    private static final String NUMBERED = """
            CREATE VIEW n AS SELECT customer, region, held,
                next_number('S' || region, row_number() OVER (PARTITION BY region ORDER BY customer)) AS no FROM c;
            """;

    @ParameterizedTest
    @ValueSource(strings = {"= 1", "<= 1", "< 2"})
    void theFirstRowOfEachKeyIsADedup(String test) {
        String sql = "FROM (SELECT *, row_number() OVER (PARTITION BY shipment ORDER BY remark) AS n FROM e) WHERE n "
                + test;
        Plan plan = rewrites.check(Rule.SIMPLIFY, sql, ALL_RULES.asNaive());
        assertThat(plan.all(Rel.Dedup.class)).hasSize(1);
        assertThat(plan.all(Rel.Window.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "row_number() OVER w AS n FROM e WINDOW w AS (PARTITION BY shipment ORDER BY remark)) WHERE n = 2",
                "rank() OVER (PARTITION BY shipment ORDER BY leg) AS n FROM e) WHERE n = 1",
                "row_number() OVER w AS n, lead(leg) OVER w AS next FROM e WINDOW w AS (PARTITION BY shipment ORDER BY remark)) WHERE n = 1"
            })
    void otherWindowsAreNot(String rest) {
        assertThat(rewrites.check(Rule.SIMPLIFY, "FROM (SELECT remark, " + rest).all(Rel.Dedup.class))
                .isEmpty();
    }

    @Test
    void tiesBreakOnTheColumnsThatAreRead() {
        String sql = "SELECT kind, amount FROM e QUALIFY row_number() OVER (PARTITION BY shipment ORDER BY leg%s) = 1";
        assertThat(rewrites.checkOneAnswer(sql.formatted(""))
                        .only(Rel.Dedup.class)
                        .ties())
                .extracting(Column::name)
                .containsExactly("kind", "amount");
        rewrites.engine.assertSameRows(
                rewrites.engine.check(Rewrites.pipeline(sql.formatted(", kind, amount")), ALL_RULES),
                rewrites.run(sql.formatted(""), ALL_RULES));
    }

    @Test
    void anOrderThatIsTotalOrARankNeedsNoTies() {
        Plan plan = rewrites.check(Rule.SIMPLIFY, """
                SELECT *, row_number() OVER (ORDER BY shipment), rank() OVER (ORDER BY total)
                FROM (SELECT shipment, sum(amount) AS total FROM e GROUP BY shipment)""");
        assertThat(plan.all(Rel.Window.class))
                .hasSize(2)
                .allMatch(window -> window.ties().isEmpty());
        assertThat(plan.only(Rel.Aggregate.class).calls())
                .allMatch(call -> call.orderBy().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT remark FROM e LIMIT 7 OFFSET 3",
                "SELECT DISTINCT ON (leg) leg, remark FROM e",
                "SELECT remark, row_number() OVER (PARTITION BY leg), ntile(7) OVER (ORDER BY kind), lag(amount) OVER (ORDER BY leg) FROM e",
                "SELECT remark, sum(amount) OVER (ORDER BY leg ROWS 2 PRECEDING), first_value(code) OVER (PARTITION BY kind) FROM e",
                "SELECT leg, sum(reading), avg(reading), stddev(amount), mode(code), arg_max(remark, revision), list(DISTINCT kind) FROM e GROUP BY leg",
                "SELECT string_agg(code, ',' ORDER BY leg), first(remark), last(amount), any_value(kind) FROM e",
                "SELECT shipment, list(code) OVER (PARTITION BY shipment ORDER BY leg), sum(reading) OVER (PARTITION BY leg) FROM e"
            })
    void everyPlanMakesTheSameChoice(String sql) {
        rewrites.checkOneAnswer(sql);
    }

    @Test
    void firstValuesComeFromOneRow() {
        rewrites.check(Rule.SIMPLIFY, """
                SELECT count(*) FROM (SELECT first(code) AS code, first(remark) AS remark FROM e GROUP BY shipment) JOIN e USING (code, remark)""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(DISTINCT id) FROM (SELECT uuid() AS id, leg FROM e) WHERE leg = 1",
                "SELECT count(*) FROM (SELECT random() AS x FROM e) WHERE x = x",
                "SELECT count(*) FROM e WHERE random() < 2 AND leg = 1",
                "SELECT count(*) FROM e JOIN c ON e.customer = c.customer AND random() < 2 + leg + region",
                "SELECT count(DISTINCT x) FROM (VALUES (uuid()), (uuid()), (NULL)) v(x)",
                "SELECT count(DISTINCT x) FROM (SELECT unnest([uuid(), uuid()]) AS x FROM c)",
                "CREATE VIEW v AS SELECT uuid() AS id FROM c; CREATE TABLE t AS SELECT count(*) FROM v a JOIN v b USING (id)"
            })
    void aChoiceIsMadeOnceAtTheRootOfAView(String sql) {
        Plan plan = rewrites.check(Rule.INLINE_VIEWS, sql);
        List<Rel> choices = plan.all(Rel.class).stream()
                .filter(rel -> (rel instanceof Rel.Opaque query && query.makesChoice())
                        || (rel instanceof Rel.Project project
                                && project.assignments().stream()
                                        .anyMatch(each -> each.value().makesChoice())))
                .toList();
        assertThat(choices).hasSize(1);
        assertThat(plan.steps())
                .anyMatch(
                        step -> step.role() == Pipeline.Role.VIEW && step.body().equals(choices.getFirst()));
        assertThat(plan.all(Rel.Filter.class))
                .noneMatch(filter -> filter.predicate().makesChoice());
    }

    @Test
    void anUnreadViewDrawsNoNumbers() {
        assertThat(rewrites.check(Rule.SIMPLIFY, NUMBERED + "CREATE TABLE t AS FROM r")
                        .all(Rel.Numbering.class))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE t AS SELECT no::VARCHAR AS text FROM n",
                "CREATE TABLE t AS FROM n WHERE held; CREATE TABLE u AS FROM n"
            })
    void aWayThatLosesNoRowNeedsNoCheck(String outputs) {
        assertThat(rewrites.check(Rule.MOVE_FILTERS, NUMBERED + outputs).steps())
                .noneMatch(step -> step.role() == Pipeline.Role.CHECK);
    }

    @Test
    void aJoinThatLosesNoRowIsCheckedOnlyForRepeats() {
        String outputs =
                "CREATE TABLE t AS SELECT no, label FROM n LEFT JOIN r USING (region) UNION ALL SELECT 0, 'none'";
        assertThat(rewrites.check(Rule.MOVE_FILTERS, NUMBERED + outputs).steps())
                .filteredOn(step -> step.role() == Pipeline.Role.CHECK)
                .extracting(Pipeline.Step::name)
                .containsExactly("numbers (repeat check)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE t AS FROM n WHERE held; CREATE TABLE u AS SELECT no FROM n WHERE held IS NOT TRUE",
                "CREATE TABLE t AS SELECT 'No. ' || no AS text FROM n",
                "CREATE TABLE t AS SELECT no, label FROM n JOIN r USING (region)",
                "CREATE TABLE t AS SELECT no FROM n WHERE region < 2 UNION ALL SELECT no FROM n WHERE region >= 2",
                "CREATE TABLE t AS SELECT if(held, no, NULL) AS held_no, if(held, NULL, no) AS free_no FROM n",
                "CREATE TABLE t AS SELECT customer, max(no) FILTER (held), max(no) FILTER (held IS NOT TRUE) FROM n GROUP BY ALL",
                "CREATE TABLE t AS SELECT region, no, count(*) FROM n, range(3) GROUP BY ALL"
            })
    void numbersThatAllArriveByLossyWaysPassTheCheck(String outputs) {
        assertThat(rewrites.check(Rule.MOVE_FILTERS, NUMBERED + outputs).steps())
                .anyMatch(step -> step.role() == Pipeline.Role.CHECK);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE t AS FROM n WHERE customer <> 5",
                "CREATE TABLE t AS FROM n WHERE region <> 1",
                "CREATE TABLE t AS SELECT no FROM n JOIN (SELECT DISTINCT customer FROM e) USING (customer)",
                "CREATE TABLE t AS SELECT customer, CASE WHEN region <> 1 THEN 'No. ' || no END FROM n",
                "CREATE TABLE t AS SELECT customer, list(no) FILTER (region <> 1) FROM n GROUP BY ALL",
                "CREATE TABLE t AS SELECT customer, max(no) FILTER (region <> 1) FROM n GROUP BY ALL",
                "CREATE TABLE t AS FROM n WHERE region <> 1; CREATE TABLE u AS SELECT count(*) FROM n",
                "CREATE TABLE t AS FROM n WHERE region <> 1; CREATE TABLE u AS SELECT customer FROM n"
            })
    void aLostNumberFailsTheRunUnlessGapsAreAllowed(String outputs) {
        String sql = NUMBERED + outputs;
        for (PlanOptions options : List.of(ALL_RULES, ALL_RULES.asNaive())) {
            assertThatThrownBy(() -> rewrites.run(sql, options)).hasMessageContaining("Series S1 would have a gap");
        }
        assertThat(rewrites.check(Rule.MOVE_FILTERS, sql, ALL_RULES.allowingGaps())
                        .only(Rel.Numbering.class)
                        .operators())
                .noneMatch(Rel.Filter.class::isInstance);
    }

    @Test
    void aNumberingThatNothingShowsIsNotPruned() {
        assertThat(rewrites.check(
                                Rule.PRUNE_COLUMNS,
                                NUMBERED + "CREATE TABLE t AS SELECT customer FROM n",
                                ALL_RULES.allowingGaps())
                        .all(Rel.Numbering.class))
                .hasSize(1);
    }
}
