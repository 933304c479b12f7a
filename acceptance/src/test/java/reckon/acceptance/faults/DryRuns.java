package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.client.NoMajorityException;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tries nights with {@code --dry-run} beside the real ones, on the same series and indexes. They are kept out of the history,
 * so its checks hold the real runs to a world in which no trial has happened.
 */
final class DryRuns {
    private final Trial trial;
    private final Random random;
    private final Map<Job, CompletableFuture<JsonNode>> begun = new LinkedHashMap<>();

    DryRuns(Trial trial, Random random) {
        this.trial = trial;
        this.random = random;
    }

    CompletableFuture<Void> begin() {
        Pipeline[] pipelines = Pipeline.overInput();
        Job job = Job.of("tried-" + begun.size(), pipelines[random.nextInt(pipelines.length)]);
        ObjectNode fields = ApiJson.MAPPER.valueToTree(trial.clients.request(job, trial.input));
        PipelineRequest request = ApiJson.MAPPER.treeToValue(fields.put("dry_run", true), PipelineRequest.class);
        CompletableFuture<JsonNode> result = CompletableFuture.supplyAsync(
                () -> settle(request), task -> Thread.ofPlatform().daemon().start(task));
        begun.put(job, result);
        return result.thenRun(() -> {});
    }

    private JsonNode settle(PipelineRequest request) {
        while (true) {
            try {
                JsonNode run = trial.cluster.client(Clients.PATIENCE).run(request, _ -> {});
                if (run.path("state").asString().equals("tried")) {
                    return run;
                }
                assertThat(trial.cluster.bucket)
                        .as("a store that can be away: %s", run)
                        .isPresent();
                assertThat(run.path("error").asString()).contains("after 5 failures");
            } catch (NoMajorityException | ReckonException unanswered) {
                trial.clients.requireOpen();
                Wait.millis(200);
            }
        }
    }

    /** Once all is calm, each has the rows of stock DuckDB with every series at 0. Returns their number. */
    int check() throws IOException {
        trial.faults.calm();
        for (Map.Entry<Job, CompletableFuture<JsonNode>> each : begun.entrySet()) {
            JsonNode run = Wait.resultOf(each.getValue());
            var series = Event.Run.of(run).series();
            assertThat(series.values()).allMatch(numbers -> numbers.first() == 1);
            assertThat(RowCheck.of(each.getKey(), series, tablesOf(run), trial.input))
                    .isEmpty();
        }
        return begun.size();
    }

    private Path tablesOf(JsonNode run) throws IOException {
        String output = run.path("output").asString();
        assertThat(output).contains("not_real");
        if (trial.cluster.bucket.isEmpty()) {
            return Path.of(output);
        }
        Bucket bucket = trial.cluster.bucket.get();
        Path copy = trial.folder.resolve("tried").resolve(run.path("key").asString());
        Path manifest = copy.resolve("manifest.json");
        bucket.fetch(output, manifest);
        for (JsonNode file :
                ApiJson.MAPPER.readTree(Files.readAllBytes(manifest)).path("files")) {
            String location = file.path("location").asString();
            assertThat(Path.of(location).getFileName().toString()).contains("not_real");
            bucket.fetch(location, copy.resolve(Shelves.nameOf(location)));
        }
        return copy;
    }
}
