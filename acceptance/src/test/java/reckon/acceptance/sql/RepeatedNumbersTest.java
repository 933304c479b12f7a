package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import reckon.acceptance.planner.InProcess;
import reckon.planner.PlanOptions;

/** A join after the numbering gives no two invoices one number. The second of three customers has two addresses. */
class RepeatedNumbersTest {
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(2);
    private static final String INPUT = """
            CREATE VIEW orders AS FROM 'orders/*.parquet';
            CREATE VIEW addresses AS FROM 'addresses/*.parquet';
            """;
    private static final String NUMBERED = INPUT + """
            CREATE TEMP TABLE numbered AS
            SELECT next_number('INV', row_number() OVER (ORDER BY customer)) AS no, customer, sum(amount) AS total
            FROM 'orders/*.parquet' GROUP BY customer;
            """;

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("orders", 2, "SELECT i AS id, i % 3 AS customer, 10 AS amount FROM range(6) rows(i)");
        engine.write(
                "addresses", 1, "FROM (VALUES (0, 'Kiel'), (1, 'Ulm'), (1, 'Bonn'), (2, 'Jena')) t(customer, city)");
        engine.write("ledgers", 1, "SELECT i AS ledger FROM range(2) rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE t AS FROM numbered JOIN addresses USING (customer)",
                "CREATE TABLE t AS SELECT no, city FROM numbered LEFT JOIN addresses USING (customer)",
                "CREATE TABLE t AS SELECT 'R-' || no AS no, city FROM addresses JOIN numbered USING (customer)",
                "CREATE TABLE plain AS FROM numbered;"
                        + " CREATE TABLE t AS SELECT no, total * 2 AS gross FROM plain JOIN addresses USING (customer)",
                "CREATE TABLE t AS SELECT no, city FROM numbered JOIN addresses USING (customer);"
                        + " CREATE TABLE lines AS SELECT id, no FROM orders JOIN numbered USING (customer)"
            })
    void aSecondMatchFailsTheRun(String tables) {
        assertThatThrownBy(() -> engine.run(NUMBERED + tables, SPREAD))
                .hasMessageContaining("gives 2 rows the number 2 of series INV");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE t AS FROM numbered JOIN addresses USING (customer) WHERE city <> 'Ulm'",
                "CREATE TABLE t AS FROM numbered JOIN addresses USING (customer)"
                        + " QUALIFY row_number() OVER (PARTITION BY customer ORDER BY city) = 1",
                "CREATE TABLE t AS SELECT no, total, count(*) AS n FROM numbered JOIN addresses USING (customer) GROUP BY ALL",
                "CREATE TABLE t AS SELECT id, no, total FROM orders JOIN numbered USING (customer)",
                "CREATE TABLE t AS SELECT no, side * total AS amount FROM numbered, (VALUES (1), (-1)) sides(side)",
                "CREATE TABLE invoices AS FROM numbered;"
                        + " CREATE TABLE t AS SELECT no, city FROM invoices JOIN addresses USING (customer)",
                "CREATE TABLE invoices AS FROM numbered JOIN addresses USING (customer) WHERE city <> 'Ulm';"
                        + " CREATE TABLE t AS SELECT no, city FROM numbered JOIN addresses USING (customer)",
                "CREATE TABLE t AS SELECT no, total, unnest(cities) AS city"
                        + " FROM numbered JOIN (SELECT customer, list(city) AS cities FROM addresses GROUP BY ALL) USING (customer)"
            })
    void linesAndSingleMatchesPass(String tables) {
        assertThat(numbersIn(engine.run(NUMBERED + tables, SPREAD))).isEqualTo("3");
    }

    @Test
    void aLaterNumberingOfTheInvoicesIsCheckedToo() {
        String sql = NUMBERED + """
                CREATE TABLE t AS FROM numbered JOIN addresses USING (customer) WHERE city <> 'Ulm';
                CREATE TABLE journal AS
                FROM (SELECT next_number('JRN', row_number() OVER (ORDER BY no)) AS entry, customer, total FROM t)
                JOIN 'ledgers/*.parquet' ON %s;""";
        assertThat(numbersIn(engine.run(sql.formatted("ledger = 0"), SPREAD))).isEqualTo("3");
        assertThatThrownBy(() -> engine.run(sql.formatted("ledger >= 0"), SPREAD))
                .hasMessageContaining("of series JRN");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT no, customer, sum(amount) AS net FROM numbered JOIN orders USING (customer) GROUP BY ALL)",
                "(FROM numbered WHERE customer = 0 UNION ALL FROM numbered WHERE customer > 0)",
                "(SELECT next_number('INV', row_number() OVER (ORDER BY customer)) AS no, customer, sum(amount) AS net"
                        + " FROM orders SEMI JOIN addresses USING (customer) GROUP BY customer)"
            })
    void aSecondMatchFailsTheRunThoughItLooksLikeLines(String invoices) {
        String before = invoices.contains("next_number") ? INPUT : NUMBERED;
        assertRepeatFailsOnceMended(before + "CREATE TABLE t AS FROM " + invoices + " JOIN addresses USING (customer)");
    }

    @Test
    void aSecondMatchFailsTheRunThoughItsTableHasNoTotal() {
        assertRepeatFailsOnceMended(NUMBERED + """
                CREATE TABLE plain AS FROM numbered;
                CREATE TABLE t AS SELECT no, city, 10 AS fee FROM plain JOIN addresses USING (customer)""");
    }

    private static void assertRepeatFailsOnceMended(String sql) {
        Throwable failure = catchThrowable(() -> engine.run(sql, SPREAD));
        if (failure != null) {
            assertThat(failure).hasMessageContaining("the number 2 of series INV");
        }
        ExpectedToFail.because(
                "the second match is taken for a line",
                () -> assertThat(failure).isNotNull());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT no, sum(amount) AS net FROM numbered JOIN orders USING (customer) GROUP BY no",
                "FROM numbered JOIN (SELECT customer, count(*) AS n FROM orders GROUP BY ALL) USING (customer)",
                "FROM numbered WHERE customer = 0 UNION ALL FROM numbered WHERE customer > 0"
            })
    void aTableOfInvoicesLetsAnotherRepeatTheirNumbersHoweverItIsMade(String invoices) {
        String sql = NUMBERED + "CREATE TABLE invoices AS " + invoices
                + "; CREATE TABLE t AS SELECT no, city FROM numbered JOIN addresses USING (customer)";
        assertThat(numbersIn(engine.run(sql, SPREAD))).isEqualTo("3");
    }

    @Test
    void linesWithTotalsFailNoNumberAndExcuseNoneThatTheyRepeat() {
        String sql = NUMBERED + """
                CREATE TABLE t AS SELECT id, no, total FROM orders JOIN numbered USING (customer);
                CREATE TABLE letters AS SELECT no, city FROM numbered JOIN addresses USING (customer) WHERE %s""";
        assertThat(numbersIn(engine.run(sql.formatted("customer = 0"), SPREAD))).isEqualTo("3");
        assertThatThrownBy(() -> engine.run(sql.formatted("true"), SPREAD))
                .hasMessageContaining("gives 2 rows the number 2 of series INV");
    }

    @Test
    void aSingleLineIsNoInvoice() {
        String sql = NUMBERED + """
                CREATE TABLE lines AS SELECT id, no FROM orders JOIN numbered USING (customer) WHERE id < 3;
                CREATE TABLE t AS SELECT no, city FROM numbered JOIN addresses USING (customer)""";
        assertThatThrownBy(() -> engine.run(sql, SPREAD)).hasMessageContaining("the number 2 of series INV");
    }

    @Test
    void anOperatorMayAllowIt() {
        String sql = NUMBERED + "CREATE TABLE t AS FROM numbered JOIN addresses USING (customer)";
        assertThat(numbersIn(engine.run(sql, SPREAD.allowingGaps()))).isEqualTo("3");
    }

    private static String numbersIn(InProcess.Run run) {
        return RunningCluster.rows("SELECT count(DISTINCT no) FROM '" + run.output() + "/t/*.parquet'")
                .getFirst();
    }
}
