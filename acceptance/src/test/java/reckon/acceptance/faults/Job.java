package reckon.acceptance.faults;

import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.example.Night;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What one client asks for. Jobs of one night have the same SQL, variables and input.
 * In a project, the names of key, night and book begin with its own, which the SQL never sees.
 *
 * @param rows how many rows {@link Pipeline#RECEIPTS} numbers, or what a salted pipeline hashes
 * @param order for the jobs of a {@link Book}, which bring their own input
 */
record Job(String key, String night, Pipeline pipeline, String plan, String edges, int rows, Optional<Order> order) {
    static Job of(String key, Pipeline pipeline) {
        return new Job(key, key, pipeline, "auto", "auto", 100, Optional.empty());
    }

    static Job of(String key, Pipeline pipeline, Order order) {
        return new Job(key, key, pipeline, "auto", "auto", 0, Optional.of(order));
    }

    Job planned(String newPlan, String newEdges) {
        return new Job(key, night, pipeline, newPlan, newEdges, rows, order);
    }

    Job named(String newKey, String newNight) {
        return new Job(newKey, newNight, pipeline, plan, edges, rows, order);
    }

    Job numbering(int newRows) {
        return new Job(key, night, pipeline, plan, edges, newRows, order);
    }

    /** Such as "acme/", or empty outside all projects. */
    String prefix() {
        return key.substring(0, key.indexOf('/') + 1);
    }

    /** As its SQL has it. */
    String shortName(String name) {
        return name.substring(prefix().length());
    }

    SortedMap<String, String> variables() {
        return new TreeMap<>(order.map(own -> Map.of("book", shortName(own.book())))
                .orElse(Map.of("night", shortName(night), "day", Night.USUAL_DAY, "rows", Integer.toString(rows))));
    }

    PipelineRequest request(Path input) {
        return request(input.toString());
    }

    PipelineRequest request(String input) {
        return ApiJson.MAPPER.treeToValue(fields(input), PipelineRequest.class);
    }

    /** @param input all of the files, of which each machine has some under the same path */
    PipelineRequest requestOnWorkers(Path input) {
        ObjectNode fields = fields(input.toString()).put("input_on_workers", true);
        if (order.isEmpty()) {
            fields.put(
                    "expect_files",
                    LiveFiles.under(input)
                            .filter(file -> file.getParent().endsWith("orders") != (pipeline == Pipeline.SETTLEMENT))
                            .count());
        } else if (order.get().expect().isEmpty()) {
            fields.set("expect", listOf(order.get().delivery().files().keySet()));
        }
        return ApiJson.MAPPER.treeToValue(fields, PipelineRequest.class);
    }

    private ObjectNode fields(String input) {
        ObjectNode fields = ApiJson.MAPPER.valueToTree(Map.of(
                "key",
                key,
                "sql",
                pipeline.sql(),
                "input",
                input,
                "variables",
                variables(),
                "plan",
                plan,
                "edges",
                edges));
        order.ifPresent(own -> {
            own.replaces().ifPresent(replaced -> fields.put("replaces", replaced));
            if (!own.expect().isEmpty()) {
                fields.set("expect", listOf(own.expect()));
            }
            if (own.allowsDuplicates()) {
                fields.put("allow_duplicates", true);
            }
            if (own.edited()) {
                fields.put("sql", "-- Reviewed.\n" + pipeline.sql().replace("kilos * rate", "rate * kilos"));
            }
        });
        return fields;
    }

    private static JsonNode listOf(Collection<String> paths) {
        return ApiJson.MAPPER.valueToTree(
                paths.stream().map(path -> Map.of("path", path)).toList());
    }
}
