package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Office.events;
import static reckon.acceptance.nights.Office.numbered;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;

/** Pipelines that read their own earlier tables, and whether that spares them the refusal of a night under a new key. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("Office")
@ExtendWith(Office.Opener.class)
class LeavingOutTest {
    private final Office office;

    LeavingOutTest(Office office) {
        this.office = office;
        office.deliver(0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ANTI JOIN $billed USING (id)",
                "WHERE id NOT IN (SELECT id FROM $billed)",
                "WHERE NOT EXISTS (FROM $billed b WHERE b.id = e.id)",
                "LEFT JOIN $billed b USING (id) WHERE b.id IS NULL",
                "WHERE id > (SELECT coalesce(max(id), -1) FROM $billed)"
            })
    void aPipelineThatLeavesOutWhatItBilledIsRefusedOnlyIfIdentical(String condition) {
        String sql = numbered("SELECT e.id FROM read_parquet('events/*.parquet') e " + condition);
        office.publish("first", sql);
        office.assertBilled(sql);
        office.write("events/late.parquet", events(2000, 2003));
        assertThat(RunningCluster.table(office.publish("second", sql), "billed"))
                .containsExactly("2000,2001", "2001,2002", "2002,2003");
    }

    @Test
    void oneReplacesItsFirstRunWithTheFilesThatALaterRunHad() {
        String sql = numbered("SELECT id FROM read_parquet('events/*.parquet') ANTI JOIN $billed USING (id)");
        office.publish("first", sql);
        office.write("events/late.parquet", events(2000, 2003));
        office.publish("late", sql);
        assertThat(RunningCluster.table(office.publish("second", sql, "replaces", office.key("first")), "billed"))
                .hasSize(2000);
    }

    @Test
    void oneWhoseTableIsRenamedIsRefusedUntilItAlsoLeavesOutTheFormerName() {
        String unbilled = "SELECT id FROM read_parquet('events/*.parquet') ANTI JOIN $billed USING (id)";
        office.publish("first", numbered(unbilled));
        office.write("events/late.parquet", events(2000, 2001));
        String renamed = numbered(unbilled).replace("billed", "charged");
        assertThat(office.refusal("second", renamed)).contains(office.key("first"), "former name");
        String both =
                renamed.replace("USING (id)", "USING (id) ANTI JOIN 'published/$own-*/billed/*.parquet' USING (id)");
        assertThat(RunningCluster.table(office.publish("second", both), "charged"))
                .containsExactly("2000,2001");
    }

    @ParameterizedTest
    @CsvSource({"/billed/,/charged/,TABLE charged", "$own-*,$own-[st]*,TABLE billed"})
    void oneThatNoLongerLeavesOutARunIsRefusedForAFewOfItsRowsOnAnotherDay(String path, String newPath, String table) {
        String sql = numbered("""
                SELECT id, getvariable('day') AS day FROM 'events/*.parquet' JOIN 'customers.parquet' USING (customer)
                ANTI JOIN $billed USING (id)""");
        office.publish("first", sql, "variables", Map.of("day", "monday"));
        String changed = sql.replace(path, newPath).replace("TABLE billed", table);
        office.deliver(1600);
        office.assertBilled(changed, "variables", Map.of("day", "tuesday"));
        office.deliver(2000);
        office.publish("second", changed, "variables", Map.of("day", "tuesday"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneWhosePathIsNarrowedIsRefusedUntilItIsToldToBillAgain(boolean numbers) {
        String unbilled = numbered("SELECT id FROM read_parquet('events/*.parquet') ANTI JOIN $billed USING (id)");
        String sql = numbers ? unbilled : unbilled.replace("next_number('$own', ", "(");
        String narrowed = sql.replace("$own-*", "$own-s*");
        office.publish("first", sql);
        office.assertBilled(narrowed);
        office.publish("second", narrowed, "again", true);
        office.write("events/late.parquet", events(2000, 2001));
        assertThat(RunningCluster.table(office.publish("sequel", narrowed), "billed"))
                .hasSize(1);
    }

    @Test
    void oneWithoutNumbersWhoseOnlyTableIsRenamedIsRefusedAndAnotherPipelineNeedsAgainOnce() {
        String sql = numbered("SELECT id FROM read_parquet('events/*.parquet') ANTI JOIN $billed USING (id)")
                .replace("next_number('$own', ", "(");
        office.publish("first", sql);
        String renamed = sql.replace("billed", "charged");
        assertThat(office.refusal("second", renamed)).contains(office.key("first"), "former name");
        String edited = renamed.replace("SELECT id FROM", "SELECT id, note FROM");
        office.assertBilled(edited);
        office.publish("second", edited, "again", true);
        office.write("events/late.parquet", events(2000, 2003));
        office.publish("third", sql);
        office.publish("fourth", edited);
    }

    @Test
    void pipelinesWithoutNumbersThatKeepToTheirOwnKeysDoNotMeet() {
        String sql = numbered("SELECT id FROM read_parquet('events/*.parquet') ANTI JOIN $billed USING (id)")
                .replace("next_number('$own', ", "(");
        office.publish("live-1", sql.replace("$own-*", "$own-live-*"));
        office.publish("trial-1", sql.replace("$own-*", "$own-trial-*"));
    }

    @Test
    void oneThatOnlyReadsItsEarlierTablesIsRefusedLikeAnyOther() {
        String sql = numbered(
                "SELECT e.id, (SELECT count(*) FROM $billed) AS so_far FROM read_parquet('events/*.parquet') e");
        office.publish("first", sql);
        office.write("events/late.parquet", events(2000, 2003));
        office.assertBilled(sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM 'events/*.parquet' UNION ALL SELECT id FROM 'events/*.parquet' ANTI JOIN $billed USING (id)",
                "SELECT id FROM 'events/*.parquet' e LEFT JOIN $billed b USING (id) WHERE coalesce(b.id, 0) + weight IS NOT NULL",
                "SELECT id FROM 'events/*.parquet' e LEFT JOIN $billed b USING (id) WHERE b.id IS NULL OR weight > 0",
                "SELECT id FROM 'events/*.parquet' ANTI JOIN (FROM $billed WHERE id < 5) USING (id)",
                "SELECT id FROM 'events/*.parquet', (SELECT count(*) FROM 'events/*.parquet' ANTI JOIN $billed USING (id))"
            })
    void andOneWithAWayToItsNumbersThatLeavesNothingOut(String rows) {
        office.publish("first", numbered(rows));
        office.write("events/late.parquet", events(2000, 2003));
        office.assertBilled(numbered(rows));
    }

    @Test
    void andOneThatLeavesOutOnlyEarlierDays() {
        String sql = numbered("""
                SELECT id, seen FROM 'events/*.parquet' ANTI JOIN (
                    FROM read_parquet('published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', seen: 'TIMESTAMP'})
                    WHERE seen < DATE '2027-01-04') USING (id)""");
        office.publish("first", sql);
        office.write("events/late.parquet", events(2000, 2003));
        office.assertBilled(sql);
        assertThat(RunningCluster.table(office.publish("second", sql.replace("seen <", "seen >=")), "billed"))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id, seen FROM $e ANTI JOIN (FROM $b WHERE seen >= DATE '2027-02-01') USING (id)",
                "id, seen FROM $e e WHERE NOT EXISTS (FROM $b b WHERE b.id = e.id AND b.seen > e.seen)",
                "id, e.seen FROM $e e LEFT JOIN (FROM $b WHERE seen >= DATE '2027-02-01') b USING (id) GROUP BY ALL HAVING count(b.id) = 0",
                "id, seen FROM $e e WHERE seen IS DISTINCT FROM (SELECT max(seen) FROM (FROM $b WHERE seen >= DATE '2027-02-01') b WHERE b.id = e.id)",
                "id, e.seen FROM $e e LEFT JOIN (FROM $b WHERE seen >= DATE '2027-02-01') b USING (id) WHERE b.id IS NULL OR e.seen <> b.seen",
                "id + 100000 AS id, seen FROM $e e WHERE e.id NOT IN (SELECT id FROM $b)"
            })
    void andOneWhoseWindowOrKeysMissWhatItBilled(String rows) {
        String sql = numbered(
                "SELECT "
                        + rows.replace("$e", "'events/*.parquet'")
                                .replace(
                                        "$b",
                                        "read_parquet('published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', seen: 'TIMESTAMP'})"));
        office.publish("first", sql);
        office.deliver(1999);
        assertThat(office.refusal("second", sql)).contains("already billed", "misses", "--again");
        office.deliver(2000);
        assertThat(Path.of(office.publish("second", sql).path("output").asString())
                        .toFile()
                        .list())
                .containsExactlyInAnyOrder("billed", "_run.json");
        office.publish("third", sql, "again", true);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true                     | $new UNION ALL SELECT id, day, (amount - so_far)::BIGINT FROM $o JOIN earlier USING (id) WHERE amount <> so_far
            day >= DATE '2027-01-01' | $new UNION ALL SELECT id, day, (amount - so_far)::BIGINT FROM $o JOIN earlier USING (id) WHERE amount <> so_far
            day >= DATE '2027-01-01' | SELECT id, day, (amount - coalesce(so_far, 0))::BIGINT AS amount FROM $o o LEFT JOIN earlier USING (id) WHERE o.amount > coalesce(so_far, 0)
            true                     | FROM $o o WHERE id NOT IN (SELECT id FROM earlier) OR amount <> (SELECT max(so_far) FROM earlier e WHERE e.id = o.id)
            """)
    void butAnAdjustmentBesideNewRowsIsNoMiss(String window, String rows) {
        String sql = ("""
                CREATE VIEW earlier AS SELECT id, sum(amount) AS so_far
                FROM read_parquet('published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', day: 'DATE', amount: 'BIGINT'})
                %s GROUP BY id;
                CREATE TABLE report AS $new;
                """.formatted(window.equals("true") ? "" : "WHERE " + window) + numbered(rows))
                .replace("$new", "SELECT id, day, amount FROM $o ANTI JOIN earlier USING (id)")
                .replace("$o ", "'orders.parquet' ");
        String orders =
                "SELECT range AS id, DATE '2027-01-04' AS day, if(id = 7, %d, 100)::BIGINT AS amount FROM range(%d)";
        office.write("orders.parquet", orders.formatted(100, 50));
        office.publish("first", sql);
        office.write("orders.parquet", orders.formatted(200, 51));
        assertThat(RunningCluster.table(office.publish("second", sql), "billed"))
                .map(row -> row.split(",")[0])
                .containsExactlyInAnyOrder("7", "50");
    }

    @ParameterizedTest
    @ValueSource(strings = {"e.id = b.id AND e.leg = b.leg", "e.id = b.id AND e.leg IS NOT DISTINCT FROM b.leg"})
    void norIsANewRowWithANullInItsKey(String keys) {
        String sql = numbered("""
                SELECT id, leg FROM (SELECT id, nullif(id % 2, 0) AS leg FROM 'events/*.parquet') e
                ANTI JOIN read_parquet('published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', leg: 'BIGINT'}) b ON\s""" + keys);
        office.publish("first", sql);
        office.deliver(2000);
        assertThat(RunningCluster.table(office.publish("second", sql), "billed"))
                .hasSize(2000);
    }

    @Test
    void aRepeatedKeyWithANullNeedsAgainOnceAndIsThenRefusedOnlyInTheSameFiles() {
        String sql = numbered("""
                FROM (SELECT 1::BIGINT AS depot, if(id % 100 = 0, NULL, id) AS id, seen FROM 'events/*.parquet')
                ANTI JOIN read_parquet('published/$own-*/billed/*.parquet', columns = {depot: 'BIGINT', id: 'BIGINT'}) USING (depot, id)""");
        office.publish("first", sql);
        office.deliver(2000);
        assertThat(office.refusal("second", sql)).contains("NULL", "--again this once");
        office.publish("second", sql, "again", true);
        office.write("events/late.parquet", events(6001, 6003));
        assertThat(office.refusal("late", sql)).contains("misses", "NULL");
        office.deliver(3901);
        assertThat(RunningCluster.table(office.publish("third", sql), "billed")).hasSize(1903);
    }

    @Test
    void rollingExportsWithNewRowsWithoutAKeyNeedAgainOnceEvenIfThatNightIsReplaced() {
        String sql = numbered("""
                FROM (SELECT nullif(id, getvariable('last')::BIGINT) AS id FROM 'events/*.parquet' WHERE id % 100 <> 99 OR id = getvariable('last')::BIGINT)
                ANTI JOIN $billed USING (id)""");
        office.publish("first", sql, "variables", Map.of("last", "1999"));
        office.deliver(500);
        assertThat(office.refusal("second", sql, "variables", Map.of("last", "2499")))
                .contains("--again this once");
        office.publish("second", sql, "variables", Map.of("last", "2499"), "again", true);
        office.publish(
                "fix", sql, "variables", Map.of("last", "2499"), "again", true, "replaces", office.key("second"));
        office.deliver(1000);
        assertThat(RunningCluster.table(office.publish("third", sql, "variables", Map.of("last", "2999")), "billed"))
                .hasSize(496);
    }

    @Test
    void againForANightThatIsRunAnewSaysNothingOfLaterNights() {
        String sql = numbered("""
                FROM (SELECT id, nullif(id % 2, 1) AS leg FROM 'events/*.parquet')
                ANTI JOIN read_parquet('published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', leg: 'BIGINT'}) USING (id, leg)""");
        office.publish("first", sql);
        office.publish("anew", sql, "again", true);
        office.deliver(1999);
        assertThat(office.refusal("second", sql)).contains("already billed", "NULL");
    }

    @Test
    void oneSuchRepeatAmongManyRowsIsRefused() {
        String sql = numbered("""
                FROM (SELECT id, nullif(id % 2, 1) AS leg FROM 'events/*.parquet')
                ANTI JOIN read_parquet('published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', leg: 'BIGINT'}) USING (id, leg)""");
        office.publish("first", sql);
        office.deliver(1999);
        assertThat(office.refusal("second", sql)).contains("already billed", "NULL");
    }

    @Test
    void soIsARowThatWasBilledBeforeItsKeyGainedAColumn() {
        String sql = numbered("""
                FROM (SELECT id, 1::BIGINT AS leg FROM 'events/*.parquet') ANTI JOIN read_parquet(
                    'published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', leg: 'BIGINT'}, union_by_name = true) USING (id, leg)""");
        office.publish("first", numbered("SELECT id FROM 'events/*.parquet' ANTI JOIN $billed USING (id)"));
        office.deliver(2000);
        office.publish("second", sql.replace("USING (id, leg)", "USING (id)"));
        office.deliver(4000);
        office.publish("new", sql);
        office.deliver(0);
        assertThat(office.refusal("third", sql)).contains("already billed", "NULL");
        String nullSafe = sql.replace(
                        "1::BIGINT AS leg FROM 'events/*.parquet')", "1::BIGINT AS leg FROM 'events/*.parquet') e")
                .replace("USING (id, leg)", "b ON e.id = b.id AND e.leg IS NOT DISTINCT FROM b.leg");
        assertThat(office.refusal("third", nullSafe)).contains("already billed", "NULL");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BIGINT", "INTEGER"})
    void soItIsWithARowThatHasNoKeyAtAll(String type) {
        String sql = numbered("""
                FROM (SELECT if(id %% 100 = 0, NULL, id)::%s AS id FROM 'events/*.parquet')
                ANTI JOIN read_parquet('published/$own-*/billed/*.parquet', columns = {id: '%1$s'}) USING (id)""".formatted(type));
        office.publish("first", sql);
        office.deliver(2000);
        assertThat(office.refusal("second", sql)).contains("NULL", "--again this once");
        office.publish("second", sql, "again", true);
        office.write("events/late.parquet", events(4001, 4003));
        assertThat(office.refusal("late", sql)).contains("misses", "NULL");
        assertThat(RunningCluster.table(
                        office.publish("late", sql.replace("USING (id)", "USING (id) WHERE id IS NOT NULL")), "billed"))
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GROUP BY ROLLUP (id)", "UNION ALL SELECT NULL"})
    void aNullThatNoLookupHasMetIsNoKey(String total) {
        String sql = numbered("SELECT id FROM 'events/*.parquet' ANTI JOIN $billed USING (id) " + total);
        office.publish("first", sql);
        office.write("events/late.parquet", events(2000, 2003));
        assertThat(RunningCluster.table(office.publish("second", sql), "billed"))
                .hasSize(4);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"id | --again this once", "id, seen | misses"})
    void aWindowOnATableOfAllRowsSeenIsCheckedByTheNumberedRows(String columns, String advice) {
        String sql = leavingOutSeenRows("SELECT %s FROM unseen".formatted(columns));
        office.publish("first", sql);
        office.deliver(2000);
        office.publish("second", sql);
        office.write("events/late.parquet", events(4000, 4003));
        assertThat(office.refusal("late", sql)).contains("already billed", advice);
        assertThat(RunningCluster.table(office.publish("late", sql.replace("2027-02-01", "2027-01-01")), "billed"))
                .hasSize(3);
    }

    @Test
    void butNotByRowsThatAreTooOldToBeBilled() {
        String sql =
                leavingOutSeenRows("SELECT id FROM unseen WHERE id >= 2000") + "CREATE TABLE passed AS FROM unseen;";
        office.publish("first", sql);
        office.write("events/late.parquet", events(2000, 2003));
        assertThat(RunningCluster.table(office.publish("second", sql), "billed"))
                .hasSize(3);
    }

    /** Its window has none of the events. */
    static String leavingOutSeenRows(String billed) {
        return """
                CREATE VIEW tonight AS SELECT id, customer, seen FROM 'events/*.parquet';
                CREATE VIEW unseen AS FROM tonight ANTI JOIN (
                    FROM read_parquet('published/$own-*/met/*.parquet', columns = {id: 'BIGINT', seen: 'TIMESTAMP'})
                    WHERE seen >= DATE '2027-02-01') USING (id);
                CREATE TABLE met AS FROM tonight;
                """ + numbered(billed);
    }

    @Test
    void aColumnOfEarlierBillsThatNothingReadsMayHaveAnyType() {
        String sql = numbered("""
                FROM 'orders.parquet' ANTI JOIN
                read_parquet('published/$own-*/billed/*.parquet', columns = {depot: 'BIGINT', id: 'BIGINT'}) USING (depot, id)""");
        int night = 0;
        for (String order : List.of("4711", "'urgent'", "4713", "4714")) {
            office.write(
                    "orders.parquet",
                    "SELECT 1::BIGINT AS depot, range + %d AS id, %s AS po FROM range(50)"
                            .formatted(50 * night, order));
            office.publish("night-" + night++, sql);
        }
    }

    /** Fees that are due again look just like events that are sent again. */
    @Test
    void aRowThatIsBilledAgainOnceItsBillIsOutOfTheWindowNeedsAgainOnce() {
        String sql = numbered("""
                SELECT customer AS id, getvariable('day')::DATE AS day FROM 'customers.parquet' ANTI JOIN (
                    FROM read_parquet('published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', day: 'DATE'})
                    WHERE day > getvariable('day')::DATE - 30) ON id = customer""");
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        office.publish("nothing-due", sql, "variables", Map.of("day", "2027-01-05"), "again", true);
        assertThat(office.refusal("second", sql, "variables", Map.of("day", "2027-02-04")))
                .contains("already billed", "--again this once");
        office.publish("second", sql, "variables", Map.of("day", "2027-02-04"), "again", true);
        assertThat(RunningCluster.table(
                        office.publish("third", sql, "variables", Map.of("day", "2027-03-07")), "billed"))
                .hasSize(40);
    }

    @Test
    void andOneThatLeavesOutAListThatAJoinHasNarrowed() {
        String sql = numbered("SELECT id FROM 'events/*.parquet' ANTI JOIN $billed USING (id)")
                        .replace("/billed/", "/held/")
                + "CREATE TABLE held AS SELECT id FROM billed JOIN 'disputes.parquet' USING (id);";
        office.write("disputes.parquet", "SELECT 1::BIGINT AS id");
        office.publish("first", sql);
        office.write("events/late.parquet", events(2000, 2003));
        office.assertBilled(sql);
    }

    @Test
    void idsThatStartAgainEachDayAreNoRowsOfARunThatIsNotLeftOut() {
        String orders = "SELECT range AS id, DATE '2027-01-0%d' AS day FROM range(100)";
        String sql = numbered("SELECT id, day, getvariable('day') AS night FROM 'orders.parquet'");
        office.write("orders.parquet", orders.formatted(4));
        office.publish("first", sql.replace("TABLE billed", "TABLE former"), "variables", Map.of("day", "2027-01-04"));
        office.write("orders.parquet", orders.formatted(5));
        String leaving = sql.replace("'orders.parquet'", """
                'orders.parquet' ANTI JOIN read_parquet('published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', day: 'DATE'})
                USING (id, day)""");
        office.publish("second", leaving, "variables", Map.of("day", "2027-01-05"));
    }

    @Test
    void andOneThatLeavesOutOnlyWhatItHeldBack() {
        String sql = "CREATE TABLE held AS SELECT id FROM 'events/*.parquet' WHERE id < 5;"
                + numbered("SELECT id FROM 'events/*.parquet' ANTI JOIN $billed USING (id)")
                        .replace("/billed/", "/held/");
        office.publish("first", sql);
        office.write("events/late.parquet", events(2000, 2003));
        office.assertBilled(sql);
    }

    @Test
    void aFilterOnAnotherPipelinesCustomersLeavesNothingOut() {
        String sql = numbered("""
                SELECT id, getvariable('day') AS day FROM 'events/*.parquet'
                JOIN 'published/$own-master/customers/*.parquet' USING (customer) WHERE entity <> 'E1'""");
        office.publish("master", "CREATE TABLE customers AS FROM 'customers.parquet';");
        office.publish("first", sql, "variables", Map.of("day", "monday"));
        office.deliver(1590);
        office.publish("second", sql, "variables", Map.of("day", "tuesday"));
    }

    @Test
    void soIsOneThatAddsABalanceAndTestsTheSum() {
        String sql = numbered(
                "SELECT id FROM read_parquet('events/*.parquet') WHERE weight + (SELECT count(*) FROM $billed) > 2");
        office.publish("first", sql);
        office.assertBilled(sql + "-- again");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | amount / 100                    | amount - earlier > 0
            false | greatest(earlier - amount, 0)   | amount > earlier
            false | amount + earlier                | earlier < 1000
            true  | amount - earlier                | amount - earlier > 0
            true  | round(amount - earlier, 2)      | abs(amount - earlier) <> 0
            true  | amount                          | amount > earlier
            """)
    void aTestOfAnEarlierNumberLeavesOutOnlyIfThatIsWhatWasBilled(boolean leavesOut, String carried, String test) {
        String sql = """
                CREATE VIEW owed AS SELECT customer AS id, amount, coalesce(earlier, 0) AS earlier
                FROM (SELECT customer, sum(weight) AS amount FROM 'events/*.parquet' GROUP BY ALL) LEFT JOIN (
                    SELECT id AS customer, sum(carried) AS earlier
                    FROM read_parquet('published/$own-*/billed/*.parquet', columns = {id: 'BIGINT', carried: 'DECIMAL(18,2)'})
                    GROUP BY ALL) USING (customer);
                """
                + numbered("SELECT id, (%s)::DECIMAL(18, 2) AS carried FROM owed WHERE %s".formatted(carried, test));
        office.publish("first", sql);
        office.write("events/late.parquet", events(2000, 2003));
        if (leavesOut) {
            assertThat(RunningCluster.table(office.publish("second", sql), "billed"))
                    .hasSize(3);
        } else {
            office.assertBilled(sql);
        }
    }
}
