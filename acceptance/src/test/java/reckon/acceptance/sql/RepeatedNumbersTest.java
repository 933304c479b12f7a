package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.List;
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
                "FROM (SELECT no, customer, sum(amount) AS net FROM numbered JOIN orders USING (customer) GROUP BY ALL)"
                        + " JOIN addresses USING (customer)",
                "FROM (SELECT no, o.customer, sum(amount) AS net FROM orders o JOIN numbered n ON n.customer = o.customer"
                        + " GROUP BY ALL) JOIN addresses USING (customer)",
                "SELECT no, city, sum(amount) AS net FROM numbered JOIN orders USING (customer)"
                        + " JOIN addresses USING (customer) GROUP BY ALL",
                "FROM (SELECT DISTINCT ON (no) no, customer, total, id FROM numbered JOIN orders USING (customer) ORDER BY id)"
                        + " JOIN addresses USING (customer)",
                "SELECT no, net, city FROM numbered JOIN (SELECT customer, sum(amount) AS net FROM orders GROUP BY ALL)"
                        + " USING (customer) JOIN addresses USING (customer)",
                "FROM (FROM numbered WHERE customer = 0 UNION ALL FROM numbered WHERE customer > 0)"
                        + " JOIN addresses USING (customer)",
                "FROM (FROM numbered UNION ALL SELECT no, customer, -total FROM numbered) JOIN addresses USING (customer)",
                "FROM numbered JOIN addresses USING (customer) UNION ALL SELECT NULL, 9, 0, 'Hof'",
                "FROM numbered JOIN (FROM addresses SEMI JOIN orders USING (customer)) USING (customer)"
            })
    void aSecondMatchFailsTheRunThoughItLooksLikeLines(String invoices) {
        for (String others : List.of("", "CREATE TABLE plain AS FROM numbered;")) {
            assertThatThrownBy(() -> engine.run(NUMBERED + others + "CREATE TABLE t AS " + invoices, SPREAD))
                    .hasMessageContaining("gives 2 rows the number 2 of series INV");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT customer, sum(amount) AS net FROM orders SEMI JOIN addresses USING (customer) GROUP BY ALL",
                "SELECT customer, sum(amount) AS net FROM orders WHERE customer IN (SELECT customer FROM addresses) GROUP BY ALL",
                "FROM (SELECT customer, sum(amount) AS net FROM orders GROUP BY ALL)"
                        + " JOIN (SELECT DISTINCT customer FROM addresses) USING (customer)"
            })
    void inputThatOnlyChoseTheInvoicesHasNoneOfTheirLines(String invoices) {
        String sql = INPUT
                + "CREATE TABLE t AS FROM (SELECT next_number('INV', row_number() OVER (ORDER BY customer)) AS no, *"
                + " FROM (" + invoices + ")) JOIN %s USING (customer)";
        assertThatThrownBy(() -> engine.run(sql.formatted("addresses"), SPREAD))
                .hasMessageContaining("gives 2 rows the number 2 of series INV");
        assertThat(numbersIn(engine.run(sql.formatted("orders"), SPREAD))).isEqualTo("3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM (FROM numbered UNION ALL SELECT no, customer, -total FROM numbered)"
                        + " JOIN (FROM addresses WHERE city <> 'Ulm') USING (customer)",
                "SELECT no, total, '' AS city FROM numbered"
                        + " UNION ALL SELECT no, 0, city FROM numbered JOIN addresses USING (customer)",
                "SELECT no, '' AS city FROM numbered UNION ALL SELECT no, city FROM numbered JOIN addresses USING (customer)",
                "SELECT no, total, id % 2 AS kind, sum(amount) FROM numbered JOIN orders USING (customer)"
                        + " JOIN (FROM addresses WHERE city <> 'Ulm') USING (customer) GROUP BY ALL",
                "SELECT no, total, ledger, sum(amount) FROM numbered JOIN orders USING (customer)"
                        + " JOIN 'ledgers/*.parquet' ON ledger = id % 2 GROUP BY ALL",
                "SELECT no, page, sum(amount) FROM (SELECT *, row_number() OVER (PARTITION BY no ORDER BY id) AS page"
                        + " FROM numbered JOIN orders USING (customer) JOIN 'ledgers/*.parquet' ON ledger = customer % 2) GROUP BY ALL",
                "SELECT no, total, city FROM numbered JOIN orders USING (customer) JOIN addresses ON addresses.customer = id % 3"
            })
    void postingsHeadingsAndSubtotalsOfLinesPass(String rows) {
        assertThat(numbersIn(engine.run(NUMBERED + "CREATE TABLE t AS " + rows, SPREAD)))
                .isEqualTo("3");
    }

    /** Nothing but its meaning tells this table from one of letters, which may go to each address. */
    @Test
    void aSecondMatchFailsTheRunThoughItsTableHasNoTotal() {
        Throwable failure = catchThrowable(() -> engine.run(NUMBERED + """
                CREATE TABLE plain AS FROM numbered;
                CREATE TABLE t AS SELECT no, city, 10 AS fee FROM plain JOIN addresses USING (customer)""", SPREAD));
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
