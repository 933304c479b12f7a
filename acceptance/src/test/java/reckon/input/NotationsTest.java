package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.input.catalog.Catalog;
import reckon.input.site.LocalSite;
import reckon.plan.Pipeline;
import reckon.planner.rewrite.column.ReadFields;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;

/** Undeclared CSV columns that DuckDB would type, and that stay text. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class NotationsTest {
    private InProcess engine;

    @BeforeAll
    void deliver(@TempDir Path folder) throws IOException {
        engine = new InProcess(folder);
        write("a.csv", """
                id,express,paid,mixed,status,tariff,zone,day,sent
                1,t,Yes,t,F,7.0,7,12/31/26,31-12-26
                2,f,No,T,F,8.5,8,01/14/27,14-01-27
                3,f,No,f,F,NaN,NaN,01/15/27,n/a
                """);
        write("plain.csv", "express,paid,tariff,zone,day\nyes,Yes,7,7,31.12.26\nno,No,NaN,K1,14.01.27\n");
        write("alike.csv", "express,tariff,day\nt,7.0,12/31/26\nf,NaN,12/30/26\n");
        write("flag-1.csv", "id,paid\n1,t\n2,f\n");
        write("flag-2.csv", "id,paid\n3,True\n4,False\n");
        write("exponents.csv", """
                id,whole,amount,alike,upper,shelf,bin,part
                1,9,9.5,100,9,1E2,007,1A3
                2,10,10.25,200,10,2E5,1e3,12E4
                3,1e3,12.5e3,1e3,25E2,100,12,7
                """);
        write("amounts.csv", "id,amount\n1,1.50\n2,NaN\n3,0\n");
        write("nan-1.csv", "id,tariff\n1,7.0\n");
        write("nan-2.csv", "id,tariff\n2,NaN\n");
    }

    @AfterAll
    void close() throws Exception {
        engine.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            express ~ 'a.csv' WHERE express = 'true'
            express ~ 'a.csv' WHERE express = '1'
            express ~ 'a.csv' WHERE express <> 'NO'
            express ~ 'a.csv' WHERE express = 'T'
            express ~ 'a.csv' WHERE express IN ('y', 'f')
            express ~ 'a.csv' WHERE express IN ['1', 'yes']
            express ~ 'a.csv' WHERE express = ANY (['1'])
            express ~ 'a.csv' WHERE express IN (SELECT 'yes')
            express ~ 'a.csv' WHERE upper(express) = 't'
            express ~ 'a.csv' WHERE nullif(express, '0') IS NULL
            express ~ 'a.csv' JOIN (VALUES ('yes', 5), ('no', 0)) fees(express, fee) USING (express)
            express ~ 'a.csv' JOIN 'plain.csv' USING (express)
            express ~ 'a.csv' WHERE express = '1' LIMIT 100 PERCENT
            express ~ (FROM 'a.csv' LIMIT 100 PERCENT) WHERE express IN ('yes', '1')
            tariff  ~ 'a.csv' JOIN 'plain.csv' USING (tariff) LIMIT 100 PERCENT
            day     ~ 'a.csv' WHERE TRY_CAST(day AS DATE) IS NULL LIMIT 100 PERCENT
            paid    ~ 'flag-*.csv' WHERE paid IN ('t', 'true')
            amount  ~ 'amounts.csv' WHERE amount <> '0.00'
            paid    ~ 'a.csv' WHERE paid = 'true'
            paid    ~ 'a.csv' WHERE paid = 'yes'
            mixed   ~ 'a.csv' WHERE mixed = 't'
            mixed   ~ (SELECT count(*) AS id FROM 'a.csv' GROUP BY mixed)
            tariff  ~ 'a.csv' JOIN 'plain.csv' USING (tariff)
            tariff  ~ 'a.csv' a SEMI JOIN 'plain.csv' p ON a.tariff = p.zone
            tariff  ~ 'a.csv' WHERE tariff IN (SELECT tariff FROM 'plain.csv')
            tariff  ~ 'a.csv' WHERE tariff = '7'
            tariff  ~ 'nan-*.csv' JOIN 'plain.csv' USING (tariff)
            tariff  ~ (SELECT 1 AS id FROM (SELECT tariff FROM 'a.csv' UNION SELECT tariff FROM 'plain.csv'))
            day     ~ 'a.csv' WHERE TRY_CAST(day AS DATE) < DATE '2027-01-01'
            day     ~ 'a.csv' WHERE TRY(trim(day)::TIMESTAMP) IS NOT NULL
            day     ~ 'a.csv' JOIN 'plain.csv' USING (day)
            sent    ~ 'a.csv' WHERE year(TRY_CAST(sent AS DATE)) = 2026
            """)
    void aValueThatWouldBeMissedIsRefusedByName(String column, String from) {
        assertThatThrownBy(() -> idsOf(from)).hasMessageContainingAll('"' + column + "\" is text", "Declare the type");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            1     ~ 'a.csv' WHERE express = 't' ORDER BY express LIMIT 1
            1     ~ 'a.csv' WHERE express IN ('t', 'true', '1')
            1     ~ 'a.csv' WHERE express = 'true' OR express = 't'
            1     ~ 'a.csv' WHERE express::BOOLEAN = 'true'
            1     ~ 'a.csv' WHERE upper(express) = 'T'
            1     ~ 'a.csv' WHERE replace(express, 't', '1') = '1'
            1     ~ (SELECT id, CASE express WHEN 't' THEN 'yes' ELSE express END AS word FROM 'a.csv') WHERE word = 'yes'
            1     ~ read_csv('a.csv', types = {express: 'BOOLEAN'}) WHERE express = '1'
            1 2 3 ~ read_csv('a.csv', types = {express: 'VARCHAR'}) WHERE express <> '1'
            1 2 3 ~ 'a.csv' JOIN 'alike.csv' USING (express)
            1 2 3 ~ 'a.csv' JOIN (VALUES ('t', 5), ('f', 0)) fees(express, fee) USING (express)
            1 2 3 ~ 'a.csv' JOIN 'plain.csv' USING (paid)
            1     ~ 'a.csv' WHERE express IN ('t', '1') AND upper(express) = 'T' AND zone <> '0' LIMIT 100 PERCENT
            1 3   ~ 'a.csv' JOIN 'alike.csv' USING (tariff) LIMIT 100 PERCENT
            1     ~ 'a.csv' WHERE year(coalesce(TRY_CAST(day AS DATE), strptime(day, '%m/%d/%y'))) = 2026 LIMIT 100 PERCENT
            1 3   ~ 'flag-*.csv' WHERE paid IN ('t', 'True')
            1     ~ (SELECT *, TRY_CAST(day AS DATE) AS iso FROM 'a.csv') WHERE year(coalesce(iso, strptime(day, '%m/%d/%y'))) = 2026
            2     ~ (SELECT count(DISTINCT (express, paid)) AS id FROM 'a.csv')
            2 3   ~ 'a.csv' WHERE paid = 'No'
            1     ~ 'a.csv' WHERE lower(paid) IN ('yes', 'y', 'true')
            1 2   ~ 'a.csv' WHERE lower(mixed) = 't'
            1 2   ~ 'a.csv' WHERE mixed IN ('t', 'T')
            1 2 3 ~ 'a.csv' WHERE status NOT IN ('N', 'P')
            1 3   ~ 'a.csv' JOIN 'alike.csv' USING (tariff)
            1     ~ 'a.csv' JOIN 'plain.csv' USING (zone)
            1 2   ~ 'a.csv' WHERE tariff IN ('7.0', '8.5')
            1 2   ~ 'a.csv' WHERE tariff <> 'NaN'
            1 3   ~ 'a.csv' a JOIN 'plain.csv' p ON a.tariff::DOUBLE = p.tariff::DOUBLE
            1 3   ~ read_csv('a.csv', types = {tariff: 'DOUBLE'}) JOIN read_csv('plain.csv', types = {tariff: 'DOUBLE'}) USING (tariff)
            1 2 3 ~ (SELECT DISTINCT * EXCLUDE (mixed) FROM 'a.csv')
            1     ~ 'a.csv' JOIN 'alike.csv' USING (day)
            1     ~ 'a.csv' WHERE year(strptime(day, '%m/%d/%y')) = 2026
            1     ~ 'a.csv' WHERE year(coalesce(TRY_CAST(day AS DATE), try_strptime(day, '%m/%d/%y'))) = 2026
            1     ~ read_csv('a.csv', dateformat = '%m/%d/%y') WHERE TRY_CAST(day AS DATE) < DATE '2027-01-01'
            """)
    void aPipelineThatMissesNothingRuns(String ids, String from) {
        assertThat(idsOf(from)).containsExactlyInAnyOrder(ids.split(" "));
    }

    @ParameterizedTest
    @CsvSource({"whole", "amount", "alike", "upper"})
    void numbersBesideAnExponentAreNotOrderedAsText(String column) {
        String greatest = " ORDER BY " + column + " DESC LIMIT 1";
        assertThatThrownBy(() -> idsOf("'exponents.csv'" + greatest))
                .hasMessageContainingAll('"' + column + "\" is text", "Declare the type");
        assertThat(idsOf("read_csv('exponents.csv', types = {" + column + ": 'DOUBLE'})" + greatest))
                .containsExactly("3");
    }

    @ParameterizedTest
    @CsvSource({"shelf, 2", "bin, 2", "part, 3"})
    void codesWithAnEAreOrderedAsText(String column, String last) {
        assertThat(idsOf("'exponents.csv' ORDER BY " + column + " DESC LIMIT 1"))
                .containsExactly(last);
    }

    private List<String> idsOf(String from) {
        String sql = "CREATE TABLE t AS SELECT id FROM " + from;
        try (LocalSite site = new LocalSite();
                Catalog catalog = Catalog.shared(site, engine.input().toString(), "")) {
            Pipeline bound =
                    Binder.bind("a.sql", sql, new BindSettings(new TreeMap<>(), Instant.EPOCH, "UTC"), catalog::pin);
            var _ = catalog.check(bound, ReadFields.of(bound));
        }
        var run = engine.run(sql, InProcess.OPTIONS);
        return RunningCluster.rows("FROM '" + run.output() + "/t/*.parquet'");
    }

    private void write(String name, String text) throws IOException {
        Files.writeString(Files.createDirectories(engine.input()).resolve(name), text);
    }
}
