package reckon.acceptance.cluster;

import static reckon.acceptance.cluster.Http.ok;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import reckon.api.ApiJson;
import tools.jackson.databind.JsonNode;

/** One member of a team, who has a token and the address of one coordinator. */
sealed interface Desk {
    /** A trial if the key is empty. Returns the run once it has ended. */
    JsonNode run(String key, Path pipeline, Path input, Path rates, Optional<String> replaces) throws IOException;

    JsonNode diff(String before, String after);

    JsonNode show(String key);

    String createToken(String name, String role);

    void revokeToken(String name);

    boolean isLetIn();

    record AtTheCommands(String address, Path credentials) implements Desk {
        @Override
        public JsonNode run(String key, Path pipeline, Path input, Path rates, Optional<String> replaces) {
            return call(RunningCluster.join(
                            List.of(
                                    "run",
                                    pipeline,
                                    "--input",
                                    input,
                                    "--mount",
                                    "rates=" + rates,
                                    key.isEmpty() ? "--dry-run" : "--key=" + key),
                            replaces.map("--replaces="::concat).stream().toArray()))
                    .json();
        }

        @Override
        public JsonNode diff(String before, String after) {
            Reckon.Result result = call("diff", before, after);
            return result.expect(result.json().path("equal").asBoolean() ? 0 : 1)
                    .json();
        }

        @Override
        public JsonNode show(String key) {
            return call("show", key).expect(0).json();
        }

        @Override
        public String createToken(String name, String role) {
            return call("token", "create", name, "--role", role)
                    .expect(0)
                    .json()
                    .path("token")
                    .asString();
        }

        @Override
        public void revokeToken(String name) {
            call("token", "revoke", name).expect(0);
        }

        @Override
        public boolean isLetIn() {
            return call("index", "list").exitCode() == 0;
        }

        private Reckon.Result call(Object... arguments) {
            return Reckon.call(RunningCluster.join(
                    List.of(arguments), "--cluster", address, "--credentials", credentials, "--json"));
        }
    }

    record OverHttp(Http http) implements Desk {
        @Override
        public JsonNode run(String key, Path pipeline, Path input, Path rates, Optional<String> replaces)
                throws IOException {
            Map<String, Object> request = new HashMap<>(key.isEmpty() ? Map.of("dry_run", true) : Map.of("key", key));
            request.putAll(Map.of(
                    "sql",
                    Files.readString(pipeline),
                    "input",
                    input.toString(),
                    "mounts",
                    Map.of("rates", rates.toString())));
            replaces.ifPresent(former -> request.put("replaces", former));
            JsonNode run =
                    ApiJson.MAPPER.readTree(http.post("/v1/runs", request).body());
            return run.has("key") ? ok(http.get("/v1/runs/" + run.path("key").asString() + "?wait=600")) : run;
        }

        @Override
        public JsonNode diff(String before, String after) {
            return ok(http.post("/v1/runs/" + after + "/differences", Map.of("before", before)));
        }

        @Override
        public JsonNode show(String key) {
            return ok(http.get("/v1/runs/" + key + "/record"));
        }

        @Override
        public String createToken(String name, String role) {
            return ok(http.post("/v1/tokens/" + name, Map.of("role", role)))
                    .path("token")
                    .asString();
        }

        @Override
        public void revokeToken(String name) {
            ok(http.post("/v1/tokens/" + name + "/revoke", Map.of()));
        }

        @Override
        public boolean isLetIn() {
            return http.get("/v1/indexes").statusCode() == 200;
        }
    }
}
