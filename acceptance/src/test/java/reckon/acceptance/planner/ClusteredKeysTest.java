package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Edge;
import reckon.plan.TaskReport;
import reckon.planner.PlanOptions;

/** Files in the order of an id, which need not be shuffled by it. */
class ClusteredKeysTest {
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(20_000);

    private static InProcess engine;

    /** Groups reach over the ends of files, and the files' names sort in another order than their ids. */
    @BeforeAll
    static void write(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("lines", 12, """
                SELECT CASE WHEN i % 997 > 0 THEN i // 7 - 5000 END AS id, (i % 10000 // 7)::INT AS again,
                       (hash(i) % 50)::INT AS amount, 'w' || hash(i) % 3 AS word
                FROM range(120000) t(i) ORDER BY i""");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id, sum(amount) AS s, avg(amount) AS a, count(*) AS n, max(word) AS w",
                "word, id, median(amount) AS m",
                "id, count(DISTINCT word) AS n",
                "id, amount, word, count(*) AS n"
            })
    void onlyTheKeysAtTheEndsOfTasksMove(String columns) {
        assertThat(rowsHashed(columns)).isBetween(1L, 12_000L);
    }

    @Test
    void filesThatAreEachSortedAreNotClustered() {
        assertThat(engine.plan(pipeline("again, median(amount) AS m"), SPREAD).operators())
                .noneMatch(operator -> operator.how().contains("clustered"));
    }

    private static long rowsHashed(String columns) {
        InProcess.Run run = engine.check(pipeline(columns), SPREAD);
        return run.tasks().stream()
                .flatMap(task -> task.report().sent().stream())
                .filter(sent ->
                        run.planned().plan().edges().get(sent.edge()).routing() instanceof Edge.Routing.Hash hash
                                && !hash.keys().isEmpty())
                .mapToLong(TaskReport.Sent::rows)
                .sum();
    }

    private static String pipeline(String columns) {
        return "CREATE TABLE t AS SELECT " + columns + " FROM 'lines/*.parquet' GROUP BY ALL";
    }
}
