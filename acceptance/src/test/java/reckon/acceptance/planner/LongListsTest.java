package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.PlanningThread;
import reckon.planner.driver.Planner;

/** How the planner's work grows with a pipeline. It is measured in bytes allocated, which the machine's load does not change. */
class LongListsTest {
    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 2, "SELECT i AS id, i % 100 AS a, i % 97 AS v FROM range(200) rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @Test
    void aListOfOrsIsNotSortedForEachTerm() {
        double growth = growth(
                400,
                count -> IntStream.range(0, count)
                        .mapToObj(i -> "id = " + i)
                        .collect(Collectors.joining(" OR ", "CREATE TABLE o AS FROM s0 WHERE ", "")));
        assertThat(growth).isLessThan(7);
    }

    @Test
    void aChainOfViewsOnSeveralTasksIsCutIntoStagesInLinearTime() {
        double growth = growth(100, count -> Chain.WINDOWS.views(count) + "CREATE TABLE o AS FROM s" + count);
        assertThat(growth).isLessThan(6);
    }

    /** By what factor the work rises with four times the size. */
    private static double growth(int size, IntFunction<String> pipeline) {
        return (double) work(pipeline.apply(4 * size)) / work(pipeline.apply(size));
    }

    private static long work(String sql) {
        var threads = ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class);
        // The total of all threads can miss one that is just ending.
        return engine.bound(
                "CREATE VIEW s0 AS FROM 't/*.parquet';\n" + sql,
                (pipeline, statistics) -> PlanningThread.call(() -> {
                    long before = threads.getCurrentThreadAllocatedBytes();
                    Planner.plan(pipeline, statistics, InProcess.OPTIONS.withRowsPerTask(20));
                    return threads.getCurrentThreadAllocatedBytes() - before;
                }));
    }
}
