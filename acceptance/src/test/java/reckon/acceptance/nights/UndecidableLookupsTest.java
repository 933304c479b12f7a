package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Office.numbered;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.known.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The known issues of pipelines that leave out their bills, and miss some. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("Office")
@ExtendWith(Office.Opener.class)
class UndecidableLookupsTest {
    private final Office office;

    UndecidableLookupsTest(Office office) {
        this.office = office;
    }

    @Test
    void aRowWithoutAKeyIsNotBilledAgainIfItsTableHasOtherRowsToo() {
        isBilledAgain("a NULL may be that of another row", numbered("""
                FROM (SELECT nullif(id, 7) AS id FROM 'events/*.parquet') ANTI JOIN $billed USING (id)
                UNION ALL SELECT NULL"""));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) AS id FROM unseen GROUP BY customer",
                "SELECT id, strftime(seen, '%d.%m.%Y') AS seen FROM unseen"
            })
    void norIsOneOutsideTheWindowOnATableOfAllRowsSeenIfTheNumberedOneHasOtherValues(String numbered) {
        isBilledAgain("that table repeats rows either way", LeavingOutTest.leavingOutSeenRows(numbered));
    }

    @Test
    void norAreEventsOutsideTheWindowOfAPipelineThatWasToldToBillAgain() {
        String sql = numbered("""
                SELECT id, getvariable('day')::DATE AS day FROM 'events/*.parquet' ANTI JOIN (
                    FROM read_parquet('published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', day: 'DATE'})
                    WHERE day > getvariable('day')::DATE - 7) USING (id)""");
        office.deliver(0);
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        office.publish("second", sql, "variables", Map.of("day", "2027-01-14"), "again", true);
        isBilledAgain(
                "they pass for fees from then on",
                office.submit("third", sql, "variables", Map.of("day", "2027-01-24")));
    }

    @Test
    void norAreAFewRowsWithANullInTheirKeyOnceSuchRowsWereSaidToBeNew() {
        String sql = numbered(
                "FROM (SELECT if(id % 10 = 9, NULL, id) AS id FROM 'events/*.parquet') ANTI JOIN $billed USING (id)");
        office.deliver(0);
        office.publish("first", sql);
        office.deliver(2000);
        office.publish("second", sql, "again", true);
        office.deliver(3999);
        isBilledAgain("they pass for new rows from then on", office.submit("third", sql));
    }

    @Test
    void norAreRowsThatWereBilledBeforeTheirKeyGainedTwoColumns() {
        String sql = numbered("""
                FROM (SELECT id, 1::BIGINT AS leg, 1::BIGINT AS stop FROM 'events/*.parquet') ANTI JOIN read_parquet(
                    'published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', leg: 'BIGINT', stop: 'BIGINT'}, union_by_name = true)
                USING (id, leg, stop)""");
        office.deliver(0);
        office.publish("first", numbered("SELECT id FROM 'events/*.parquet' ANTI JOIN $billed USING (id)"));
        office.deliver(2000);
        office.publish("second", sql.replace("(id, leg, stop)", "(id)"));
        office.deliver(0);
        isBilledAgain("one column at a time is left out", office.submit("third", sql));
    }

    @Test
    void aLateDepotsNewRowWithoutAKeyIsNotRefusedOnceSuchRowsWereSaidToBeNew() {
        String sql = numbered(
                "FROM (SELECT if(id % 3000 = 7, NULL, id) AS id FROM 'events/*.parquet') ANTI JOIN $billed USING (id)");
        office.deliver(0);
        office.publish("first", sql);
        office.deliver(2000);
        office.publish("second", sql, "again", true);
        office.deliver(4000);
        office.publish("third", sql);
        office.write("events/late.parquet", Office.events(6000, 6010));
        JsonNode late = office.submit("late", sql);
        ExpectedToFail.because(
                "nothing shows which file has that row",
                () -> assertThat(late.path("state").asString("")).isEqualTo("published"));
    }

    @Test
    void norIsOneUnderThePathOfTheNextMonth() {
        String sql = numbered(
                "FROM (SELECT if(id % 1000 = 7, NULL, id) AS id FROM 'events/*.parquet') ANTI JOIN $billed USING (id)");
        office.deliver(0);
        office.publish("jan-1", sql.replace("$own-*", "$own-jan*"));
        office.deliver(2000);
        office.publish("jan-2", sql.replace("$own-*", "$own-jan*"), "again", true);
        office.deliver(4000);
        office.publish("feb-1", sql.replace("$own-*", "$own-feb*"));
        office.deliver(6000);
        JsonNode next = office.submit("feb-2", sql.replace("$own-*", "$own-feb*"));
        ExpectedToFail.because(
                "what was said holds for one path",
                () -> assertThat(next.path("state").asString("")).isEqualTo("published"));
    }

    @Test
    void aSecondLegIsNotRefusedAfterANullThatIsLookedUpSafely() {
        String sql = numbered("""
                SELECT e.id, e.leg FROM 'legs.parquet' e ANTI JOIN read_parquet(
                    'published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', leg: 'BIGINT'}, union_by_name = true) b
                ON e.id = b.id AND e.leg IS NOT DISTINCT FROM b.leg""");
        office.write("legs.parquet", "SELECT range AS id, NULL::BIGINT AS leg FROM range(100)");
        office.publish("first", sql);
        office.write("legs.parquet", "SELECT range AS id, 2::BIGINT AS leg FROM range(99, 200)");
        JsonNode next = office.submit("second", sql);
        ExpectedToFail.because(
                "that NULL looks like a column that its table lacks",
                () -> assertThat(next.path("state").asString("")).isEqualTo("published"));
    }

    private void isBilledAgain(String bug, String sql) {
        office.deliver(0);
        office.publish("first", sql);
        office.write("events/late.parquet", Office.events(2000, 2003));
        isBilledAgain(bug, office.submit("second", sql));
    }

    private static void isBilledAgain(String bug, JsonNode run) {
        boolean refused = run.path("error").asString("").contains("already billed");
        assertThat(refused || run.path("state").asString("").equals("published"))
                .as(run::toString)
                .isTrue();
        ExpectedToFail.because(bug, () -> assertThat(refused).isTrue());
    }
}
