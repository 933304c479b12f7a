package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.plan.Lists;
import reckon.plan.TaskReport.OutputFile;
import reckon.planner.PlanOptions;
import reckon.task.MemorySplit;

class PartitionedOutputTest {
    private static final int WRITERS = 8;
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(40_000 / WRITERS);
    private static InProcess engine;

    @BeforeAll
    static void start(@TempDir Path folder) {
        engine = new InProcess(folder, "UTC", MemorySplit.of(600L << 20, 2));
        engine.write("t", WRITERS, """
                SELECT i AS id, CASE WHEN i % 10 < 7 THEN 'DK' ELSE ['SE', 'se', 'a/b=ü', 'x', NULL][1 + i // 10 % 5] END AS Entity,
                    DATE '2027-01-01' + (i % 7)::INT AS day, i % 3 = 0 AS paid, i / 2 AS share FROM range(40000) t(i)""");
    }

    @AfterAll
    static void stop() {
        engine.close();
    }

    private static List<OutputFile> filesOf(InProcess.Run run) {
        return run.tasks().stream()
                .flatMap(task -> task.report().files().stream())
                .toList();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            entity      | FROM 't/*.parquet' | 6
            day, entity | SELECT *, [id] AS list FROM 't/*.parquet' ORDER BY share | 42
            paid, id    | SELECT id % 5 AS id, paid, count(*) FROM 't/*.parquet' GROUP BY ALL | 10
            entity      | SELECT entity, next_number('INV', row_number() OVER (ORDER BY id)) AS no FROM 't/*.parquet' | 6
            entity      | SELECT entity FROM 't/*.parquet' UNION ALL SELECT 'more' | 7
            entity      | FROM 't/*.parquet' LIMIT 100 PERCENT | 6
            """)
    void eachFileHoldsTheOneValueThatItsRecordNames(String columns, String query, int values) {
        InProcess.Run run = engine.check("CREATE TABLE result PARTITIONED BY (" + columns + ") AS " + query, SPREAD);
        List<OutputFile> files = filesOf(run);
        List<String> recorded = Lists.map(
                files,
                file -> file.partition().stream()
                                .map(value -> value.value() + ",")
                                .collect(Collectors.joining())
                        + file.rows());
        assertThat(RunningCluster.rows("SELECT %1$s, count(*) FROM '%2$s/result/*.parquet' GROUP BY filename, %1$s"
                        .formatted(columns, run.output())))
                .containsExactlyInAnyOrderElementsOf(recorded);
        assertThat(files).hasSizeBetween(values, values + WRITERS);
    }

    @Test
    void aLargeValueHasSeveralWriters() {
        assertThat(filesOf(engine.check("CREATE TABLE result PARTITIONED BY (entity) AS FROM 't/*.parquet'", SPREAD)))
                .allMatch(file -> file.rows() <= 2 * 40_000 / WRITERS);
    }

    @Test
    void aWriterWhoseRowsDoNotFitStillMakesOneFileOfAValue() {
        InProcess.Run run = engine.run(
                "CREATE TABLE result PARTITIONED BY (day) AS SELECT day, id, repeat(md5(id::VARCHAR), 100) AS note FROM 't/*.parquet'",
                InProcess.OPTIONS.withRowsPerTask(1_000_000));
        assertThat(run.tasks()).anyMatch(task -> task.report().spilledBytes() > 0);
        assertThat(RunningCluster.rows(
                        "SELECT count(DISTINCT filename), count(DISTINCT (filename, day)), count(DISTINCT id), count(*) FROM '%s/result/*.parquet' WHERE day = DATE '2027-01-01' + (id %% 7)::INT AND note = repeat(md5(id::VARCHAR), 100)"
                                .formatted(run.output())))
                .containsExactly("7,7,40000,40000");
    }

    @Test
    void aTableWithoutRowsHasItsColumns() {
        assertThat(filesOf(engine.check(
                        "CREATE TABLE result PARTITIONED BY (day) AS FROM 't/*.parquet' WHERE id < 0", SPREAD)))
                .isEmpty();
    }

    @Test
    void thePartitionsOfAllWritersTogetherAreBounded() {
        assertThatThrownBy(() -> engine.run(
                        "CREATE TABLE result PARTITIONED BY (n) AS SELECT id % 2001 AS n FROM 't/*.parquet'", SPREAD))
                .hasMessageContaining(
                        "The table result is PARTITIONED BY (n), which have more than 2000 different values");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE x PARTITIONED BY (share)      | the column share is DOUBLE
            TABLE x PARTITIONED BY (depot)      | has no column depot to be partitioned by
            TABLE x PARTITIONED BY (day, DAY)   | a column twice
            TABLE x PARTITIONED BY (month(day)) | compute any formula
            TABLE x PARTITION BY (day)          | write CREATE TABLE name PARTITIONED BY
            TABLE x PARTITIONED BY ()           | write CREATE TABLE name PARTITIONED BY
            TEMP TABLE x PARTITIONED BY (day)   | only CREATE TABLE takes
            VIEW x PARTITIONED BY (day)         | only CREATE TABLE takes
            """)
    void otherFormsAreRefused(String head, String message) {
        assertThatThrownBy(() -> engine.plan("CREATE " + head + " AS FROM 't/*.parquet'", SPREAD))
                .hasMessageContainingAll("test.sql:1", message);
    }
}
