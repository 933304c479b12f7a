package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.RunningCluster;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.sql.Sql;
import tools.jackson.databind.JsonNode;

/** Every run must publish exactly the bad rows that were planted, and bill exactly the others. */
@Execution(ExecutionMode.CONCURRENT)
class RejectsUnderFaultsTest {
    private static final int FILES = 24;
    private static final int RECORDS = 40_000;
    private static final String SQL = """
            CREATE TABLE billed AS SELECT count(*) AS n, sum(cents)::BIGINT AS cents, getvariable('night') AS night
            FROM read_csv('*.csv', columns = {id: 'BIGINT', note: 'TEXT', cents: 'INT'}, store_rejects = true);""";

    /** Each with the column that is at fault. */
    private static final List<List<String>> DAMAGE = List.of(
            List.of("7,x,n/a", "cents"),
            List.of("7,x,1,250", "null"),
            List.of("7,\"5\" nail\",1", "null"),
            List.of("Total,,9", "id"),
            List.of("id,note,cents", "null"));

    @TempDir
    Path input;

    private final List<String> planted = new ArrayList<>();
    private long cents;
    private Trial trial;

    @Test
    void rejectsAreTheSameAfterAnyFaultAndOnAnyCluster() throws IOException {
        writeInput();
        try (Trial started = new Trial("RejectsUnderFaultsTest")) {
            trial = started;
            trial.start(1);
            List<String> alone = check(Wait.resultOf(submit("alone")));

            trial.start(2, 3);
            JsonNode withoutWorker = strike("worker", busy -> trial.faults.wipe(List.of(busy)));
            assertThat(check(withoutWorker)).isEqualTo(alone);
            SharedTrial.assertWorkWasRepeated(withoutWorker);

            JsonNode withoutLeader = strike("leader", _ -> trial.faults.kill(List.of(trial.cluster.leader())));
            assertThat(check(withoutLeader)).isEqualTo(alone);
        }
    }

    private void writeInput() throws IOException {
        for (int file = 0; file < FILES; file++) {
            String name = "%02d.csv".formatted(file);
            StringBuilder text = new StringBuilder("id,note,cents\n");
            for (int record = 0, line = 2; record < RECORDS; record++, line++) {
                if (record % 9973 == file) {
                    List<String> damage = DAMAGE.get(planted.size() % DAMAGE.size());
                    planted.add(name + "," + line + "," + damage.getLast() + "," + damage.getFirst());
                    text.append(damage.getFirst()).append('\n');
                } else {
                    text.append(record)
                            .append(",\"two\nlines\",")
                            .append(record % 97)
                            .append('\n');
                    cents += record % 97;
                    line++;
                }
            }
            Files.writeString(input.resolve(name), text);
        }
    }

    private CompletableFuture<JsonNode> submit(String key) {
        Map<String, Object> fields = Map.of(
                "key", key,
                "sql", SQL,
                "input", input.toString(),
                "variables", Map.of("night", key),
                "max_rejects", planted.size());
        PipelineRequest request = ApiJson.MAPPER.convertValue(fields, PipelineRequest.class);
        return CompletableFuture.supplyAsync(
                () -> trial.cluster.client(Wait.LIMIT).run(request, _ -> {}),
                task -> Thread.ofPlatform().daemon().start(task));
    }

    /** Holds a run that has read some files and is reading others, and lets the fault fall on it or on a busy worker. */
    private JsonNode strike(String key, Consumer<Node> fault) {
        CompletableFuture<JsonNode> run;
        try (Trap trap = new Trap(trial.cluster.workers, Trap.Place.BEFORE_THE_REPORT)) {
            run = submit(key);
            fault.accept(Caught.hold(
                    trial, trap, key, (status, _) -> status.path("progress").asDouble() > 0, run::isDone));
        }
        trial.faults.revive(
                trial.cluster.workers.stream().filter(Node::isPaused).toList());
        return Wait.resultOf(run);
    }

    /** Returns the whole table of rejects, with their causes. */
    private List<String> check(JsonNode run) {
        assertThat(run.path("state").asString()).as("%s", run).isEqualTo("published");
        assertThat(RunningCluster.table(run, "billed"))
                .containsExactly(FILES * RECORDS - planted.size() + "," + cents + ","
                        + run.path("key").asString());
        String files = Sql.literal(run.path("output").asString() + "/reject_errors/*.parquet");
        assertThat(RunningCluster.rows(
                        "SELECT file, line, \"column\", text FROM read_parquet(" + files + ") ORDER BY ALL"))
                .isEqualTo(planted);
        return RunningCluster.table(run, "reject_errors");
    }
}
