package reckon.acceptance.faults;

import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.example.Night;

/**
 * What one client asks for. Jobs of one night have the same SQL, variables and input.
 *
 * @param rows how many rows {@link Pipeline#RECEIPTS} numbers
 */
record Job(String key, String night, Pipeline pipeline, String plan, String edges, int rows) {
    static Job of(String key, Pipeline pipeline) {
        return new Job(key, key, pipeline, "auto", "auto", 100);
    }

    Job planned(String newPlan, String newEdges) {
        return new Job(key, night, pipeline, newPlan, newEdges, rows);
    }

    Job named(String newKey, String newNight) {
        return new Job(newKey, newNight, pipeline, plan, edges, rows);
    }

    Job numbering(int newRows) {
        return new Job(key, night, pipeline, plan, edges, newRows);
    }

    SortedMap<String, String> variables() {
        return new TreeMap<>(Map.of("night", night, "day", Night.USUAL_DAY, "rows", Integer.toString(rows)));
    }

    PipelineRequest request(Path input) {
        return ApiJson.MAPPER.convertValue(
                Map.of(
                        "key",
                        key,
                        "sql",
                        pipeline.sql(),
                        "input",
                        input.toString(),
                        "variables",
                        variables(),
                        "plan",
                        plan,
                        "edges",
                        edges),
                PipelineRequest.class);
    }
}
