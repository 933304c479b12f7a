package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.planner.InProcess;
import reckon.plan.ReckonException;
import reckon.task.MemorySplit;

class WindowAbortTest {
    @Test
    void framesThatDoNotFitInAStatementThatRunsWholeFailOnlyTheTask(@TempDir Path folder) {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "ulimit -c 0; exec \"$@\"", "sh"));
        command.add(ProcessHandle.current().info().command().orElseThrow());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Run.class.getName(), folder.toString()));
        Reckon.Result result = Reckon.call(new ProcessBuilder(command));
        assertThat(result.out() + result.err()).containsAnyOf("MEMORY", "terminate called");
        ExpectedToFail.because(
                "DuckDB ends the process", () -> assertThat(result.out()).contains("MEMORY"));
    }

    static final class Run {
        private Run() {}

        static void main(String[] arguments) {
            String calls = IntStream.range(0, 12)
                    .mapToObj(i -> "entropy(i % 2) OVER (ROWS BETWEEN " + i + " PRECEDING AND 1 FOLLOWING) AS v" + i)
                    .collect(Collectors.joining(", "));
            try (InProcess engine = new InProcess(Path.of(arguments[0]), "UTC", MemorySplit.of(400L << 20, 2))) {
                engine.write("t", 1, "FROM range(300000) rows(i)");
                engine.run(
                        "CREATE TABLE r AS SELECT " + calls + " FROM 't/*.parquet' LIMIT 100 PERCENT",
                        InProcess.OPTIONS);
            } catch (ReckonException e) {
                System.out.println(e.kind());
            }
        }
    }
}
