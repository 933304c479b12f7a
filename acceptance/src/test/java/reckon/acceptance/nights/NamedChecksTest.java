package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.Manual;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import tools.jackson.databind.JsonNode;

@ExtendWith(Office.Opener.class)
class NamedChecksTest {
    private static final String RECIPE = Manual.blocks("docs/pipelines.md", "sql").stream()
            .filter(sql -> sql.contains("held WARN"))
            .findFirst()
            .orElseThrow()
            .replace("billed_shipments", "$own_shipments")
            .replace("'INV-'", "'$own-'");

    @Test
    void theManualsRecipeBillsThirtyNineAndLaterTheFortieth(Office office, @TempDir Path out) throws IOException {
        deliver(office, "twelve");
        Reckon.Result first = office.run("night", RECIPE, "--json").expect(0);

        assertThat(first.err()).contains("warning: The check held found 1 row");
        assertThat(first.json().at("/warning_rows/held").asInt()).isOne();
        assertThat(table(first.json(), "held")).containsExactly("17,57,twelve");
        assertThat(table(first.json(), "invoices"))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 40)
                        .filter(entity -> entity != 17)
                        .mapToObj(entity -> entity + ",1,20.00")
                        .toList());
        assertThat(office.call(List.of("status")).expect(0).out())
                .contains(office.key("night") + ": The check held found 1 row");
        Reckon.call("reference", office.file(RECIPE), "--input", office.input, "--out", out)
                .expect(0);
        Reckon.call("compare", out, first.json().path("output").asString()).expect(0);

        deliver(office, "12");
        JsonNode second = office.publish("night-held", RECIPE);
        assertThat(table(second, "invoices")).containsExactly("17,1,22.00");
        assertThat(second.has("warnings")).isFalse();
        assertThat(table(office.publish("night-once-more", RECIPE), "invoices")).isEmpty();
    }

    @Test
    void theRecipeHoldsAnAmountThatACastWouldAlter(Office office) {
        for (String amount : List.of("12.345", "1_0", "1e2")) {
            deliver(office, amount);
            assertThat(table(office.publish("night-" + amount, RECIPE), "held")).containsExactly("17,57," + amount);
        }
    }

    /** Two shipments of 10 for each of forty entities, but for shipment 57. */
    private static void deliver(Office office, String amount) {
        office.write(
                "a.csv",
                "SELECT i AS shipment, i % 40 AS entity, if(i = 57, '" + amount
                        + "', '10') AS amount FROM range(80) t(i)");
    }

    @Test
    void aFailedCheckKeepsAllItsRowsAndTheRunUsesNothing(Office office) throws IOException {
        office.write("a.parquet", "SELECT range AS id, range - 500 AS cents FROM range(2000)");
        String sql = """
                CREATE TABLE $own AS SELECT cents, next_number('$own', row_number() OVER (ORDER BY id)) AS no FROM 'a.parquet';
                CREATE CHECK negative AS SELECT no FROM $own WHERE cents < getvariable('least')::INTEGER ORDER BY cents;
                CREATE CHECK huge AS FROM $own WHERE cents > 9999;
                SELECT cents + 1 AS "next one", no, no FROM $own WHERE cents = getvariable('least')::INTEGER ORDER BY -cents;
                """;

        Reckon.Result failed =
                office.run("night", sql, "--set", "least=0", "--json").expect(1);

        String findings = failed.json().path("findings").asString();
        assertThat(failed.err())
                .contains(
                        "2 checks found rows: 500 in negative at line 2, 1 at line 4",
                        "The check negative at line 2 found 500 rows",
                        "reckon output " + findings);
        JsonNode kept =
                office.call(List.of("output", findings, "--json")).expect(0).json();
        assertThat(kept.path("tables").propertyNames()).containsExactly("check_at_line_4", "negative");
        assertThat(table(kept, "check_at_line_4")).containsExactly("1,501,501");
        assertThat(table(kept, "negative"))
                .isEqualTo(IntStream.rangeClosed(1, 500)
                        .mapToObj(Integer::toString)
                        .toList());
        office.output("night").expect(1);

        JsonNode mended = office.run("night", sql, "--set", "least=-999", "--json")
                .expect(0)
                .json();
        assertThat(mended.at("/series/" + office.own("$own") + "/first").asInt())
                .isOne();
        assertThat(office.call(List.of("show", findings, "--json"))
                        .expect(0)
                        .json()
                        .at("/tables/negative")
                        .asInt())
                .isEqualTo(500);
        office.call(List.of("output", findings)).expect(0);
    }

    @Test
    void aCheckThatExplainsAnotherErrorKeepsItsRowsToo(Office office) {
        office.write("a.parquet", "FROM (VALUES ('1'), ('x'), ('y')) t(amount)");
        JsonNode failed = office.submit("night", """
                CREATE CHECK no_number AS FROM 'a.parquet' WHERE TRY_CAST(amount AS INTEGER) IS NULL;
                CREATE TABLE $own AS SELECT amount::INTEGER AS amount FROM 'a.parquet';
                CREATE CHECK negative AS FROM $own WHERE amount < 0;
                """, "dry_run", true);

        assertThat(failed.path("error").asString())
                .contains("no_number at line 1 found 2 rows", "could not be computed");
        assertThat(table(office.status(failed.path("findings").asString()).orElseThrow(), "no_number"))
                .containsExactly("x", "y");
    }

    @Test
    void aBareCheckKeepsItsRowsUnderTheNamesOfItsColumns(Office office) {
        office.write("a.parquet", "SELECT range AS id, range % 3 AS kind FROM range(30)");
        JsonNode failed = office.submit("night", """
                CREATE TABLE $own AS FROM 'a.parquet';
                SELECT kind AS "the kind", count(*) AS n FROM $own GROUP BY ALL HAVING kind > 0; SELECT 'x' AS c, NULL AS z;
                FROM $own WHERE id < 0;
                """);

        JsonNode kept = office.status(failed.path("findings").asString()).orElseThrow();
        assertThat(RunningCluster.rows("SELECT \"the kind\", n FROM '%s/check_at_line_2/*.parquet' ORDER BY 1"
                        .formatted(kept.path("output").asString())))
                .containsExactly("1,10", "2,10");
        assertThat(table(kept, "check_at_line_2_")).hasSize(1);
    }

    @Test
    void aBareCheckThatRunsWholeInDuckDbPromisesNoRows(Office office) {
        JsonNode failed = office.submit("night", """
                CREATE TABLE $own AS SELECT 1 AS i;
                WITH RECURSIVE r(i) AS (FROM $own UNION ALL SELECT i + 1 FROM r WHERE i < 3) FROM r;
                """);

        assertThat(failed.path("error").asString()).contains("The check at line 2 found 3 rows");
        assertThat(failed.has("findings")).isFalse();
    }

    @Test
    void aNameIsUsedOnceAndAWrongFormIsExplained(Office office) {
        String table = "CREATE TABLE t AS SELECT 1 AS i;\n";
        assertThat(office.refusal("twice", table + "CREATE CHECK t AS FROM t")).contains("already defined at line 1");
        assertThat(office.refusal(
                        "replaced", table + "CREATE CHECK c WARN AS FROM t; CREATE OR REPLACE TABLE c AS FROM t"))
                .contains("is a check");
        for (String check : List.of(
                "CREATE CHECK",
                "CREATE CHECK WARN AS",
                "CREATE CHECK \"a b\" AS FROM t",
                "CREATE CHECK c ERROR AS FROM t")) {
            assertThat(office.refusal("form", table + check)).contains(":2:", "CREATE CHECK name [WARN] AS");
        }
    }
}
