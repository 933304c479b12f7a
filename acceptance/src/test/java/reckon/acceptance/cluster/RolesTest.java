package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.Http.ok;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.faults.LiveFiles;
import reckon.api.Tokens;
import reckon.local.LocalCluster;
import reckon.plan.TokenRole;

/** Every route and dangerous field with every token, at the leader and at a coordinator that does not lead. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("RolesTest")
class RolesTest {
    private static final String ENDLESS =
            "CREATE TABLE w AS SELECT max(hash(a.range, b.range))::VARCHAR AS h FROM range(1000000) a, range(1000000) b";

    /** The arguments name nothing, and the bodies are wrong, so a request that is let in changes nothing. */
    private static final Map<TokenRole, List<String>> ROUTES = Map.of(
            TokenRole.READER,
            List.of(
                    "GET /",
                    "GET /page/X",
                    "GET /metrics",
                    "GET /v1/node",
                    "GET /v1/status",
                    "GET /v1/token",
                    "GET /v1/runs/X",
                    "GET /v1/runs/X/admission",
                    "GET /v1/runs/X/analysis",
                    "GET /v1/runs/X/detail",
                    "GET /v1/runs/X/differences",
                    "GET /v1/runs/X/output",
                    "GET /v1/runs/X/record",
                    "GET /v1/series",
                    "GET /v1/indexes",
                    "GET /v1/namespaces",
                    "GET /v1/projects",
                    "GET /iceberg/v1/config",
                    "GET /iceberg/v1/namespaces",
                    "GET /iceberg/v1/namespaces/X",
                    "GET /iceberg/v1/namespaces/X/tables",
                    "GET /iceberg/v1/namespaces/X/tables/X"),
            TokenRole.ANALYST,
            List.of(
                    "POST /v1/runs",
                    "POST /v1/explain",
                    "POST /v1/runs/X/differences",
                    "POST /v1/queries",
                    "GET /v1/queries/X/files",
                    "GET /v1/queries/X/files/X",
                    "POST /v1/queries/X/close"),
            TokenRole.SUBMITTER,
            List.of("POST /v1/runs/X/cancel", "POST /v1/prepare"),
            TokenRole.OPERATOR,
            List.of(
                    "POST /v1/runs/X/retire",
                    "POST /v1/runs/X/void",
                    "POST /v1/series/X",
                    "POST /v1/series/X/advance",
                    "POST /v1/series/X/separate",
                    "POST /v1/indexes/adopt",
                    "POST /v1/indexes/X/forget",
                    "POST /v1/indexes/X/start",
                    "POST /v1/projects/X",
                    "POST /v1/projects/X/update",
                    "POST /v1/namespaces/X",
                    "POST /v1/namespaces/X/drop",
                    "GET /v1/tokens",
                    "POST /v1/tokens/X",
                    "POST /v1/tokens/X/revoke",
                    "POST /v1/coordinators/replace",
                    "POST /v1/coordinators/recover",
                    "POST /v1/coordinators/catch-up"));

    /** What concerns the whole cluster, and so no token of a project. */
    private static final Pattern OF_THE_CLUSTER =
            Pattern.compile("POST /v1/(namespaces|projects|coordinators)/.*|\\w+ /v1/tokens.*");

    /** Their first argument is a key, a series or an index. */
    private static final Pattern BY_NAME = Pattern.compile("\\w+ /v1/(runs|queries|series|indexes)/X.*");

    @TempDir
    static Path folder;

    static RunningCluster cluster;
    static String clusterToken;
    static final Map<TokenRole, String> tokens = new HashMap<>();

    @BeforeAll
    static void start() throws IOException {
        cluster = RunningCluster.withSteadyLeader(
                folder, "--workers", 1, "--slots", 2, "--worker-memory", "800m", "--input-root", folder);
        Files.createDirectories(cluster.input());
        clusterToken = new LocalCluster(cluster.dir()).credentials().token();
        for (TokenRole role : TokenRole.values()) {
            tokens.put(role, create("a-" + role.text(), role));
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void eachRouteLetsInItsRoleAndThoseAboveAndNobodyElse() {
        String revoked = create("gone", TokenRole.OPERATOR);
        ok(new Http(follower(), clusterToken).post("/v1/tokens/gone/revoke", Map.of()));
        for (String address : List.of(leader(), follower())) {
            ROUTES.forEach((needed, routes) -> routes.forEach(route -> {
                tokens.forEach((role, token) -> {
                    var status =
                            assertThat(call(new Http(address, token), route)).as("%s as %s", route, role);
                    if (role.includes(needed)) {
                        status.isIn(200, 400, 404, 422);
                    } else {
                        status.isEqualTo(403);
                    }
                });
                for (String stranger : List.of("", "wrong", revoked, Tokens.draw())) {
                    assertThat(call(new Http(address, stranger), route))
                            .as(route)
                            .isEqualTo(401);
                }
            }));
            assertThat(new Http(address, "").get("/healthz").body()).isEqualTo("{\"ready\":true}");
        }
    }

    @Test
    void aProjectsTokenHasItsRoleThereAndNoneElsewhere() {
        Http operator = new Http(follower(), clusterToken);
        List.of("ours", "ours-too").forEach(project -> ok(operator.post("/v1/projects/" + project, Map.of())));
        List<String> addresses = List.of(leader(), follower());
        for (TokenRole role : TokenRole.values()) {
            String token = ok(operator.post(
                            "/v1/tokens/our-" + role.text(), Map.of("role", role.text(), "project", "ours")))
                    .path("token")
                    .asString();
            ROUTES.forEach((needed, routes) -> routes.forEach(route -> {
                boolean isByName = BY_NAME.matcher(route).matches();
                for (String name : isByName ? List.of("ours%2FX", "ours-too%2FX", "ours", "X") : List.of("X")) {
                    boolean isLetIn = role.includes(needed)
                            && !OF_THE_CLUSTER.matcher(route).matches()
                            && (!isByName || name.startsWith("ours%2F"));
                    for (String address : addresses) {
                        assertThat(call(new Http(address, token), route.replaceFirst("X", name)))
                                .as("%s with %s as %s", route, name, role)
                                .isIn(isLetIn ? List.of(200, 400, 404, 422) : List.of(403));
                    }
                }
            }));
        }
    }

    @Test
    void aBrowsersLoginCanOnlyRead() {
        for (String address : List.of(leader(), follower())) {
            for (String token : List.of(clusterToken, tokens.get(TokenRole.OPERATOR))) {
                Http browser = Http.browser(address, token);
                assertThat(call(browser, "GET /metrics")).isEqualTo(200);
                assertThat(call(browser, "GET /v1/status")).isEqualTo(200);
                assertThat(call(browser, "POST /v1/runs/X/retire")).isEqualTo(401);
            }
            assertThat(call(Http.browser(address, "wrong"), "GET /metrics")).isEqualTo(401);
        }
    }

    @Test
    void theRoutesAboveAreAllThatTheManualHas() throws IOException {
        List<String> tried = ROUTES.values().stream().flatMap(List::stream).toList();
        assertThat(Pattern.compile("`((?:GET|POST) /v1/[A-Za-z/-]+)")
                        .matcher(Files.readString(Path.of("../docs/api.md")))
                        .results()
                        .map(found -> found.group(1).replaceAll("KEY|NAME|NUMBER", "X")))
                .hasSizeGreaterThan(15)
                .isSubsetOf(tried);
    }

    @Test
    void theRoutesAboveAreAllThatTheCodeHas() throws IOException {
        List<String> tried = ROUTES.values().stream()
                .flatMap(List::stream)
                .map(route -> route.split(" ")[1].replace("/iceberg", ""))
                .toList();
        List<String> declared = new ArrayList<>();
        for (Path file : LiveFiles.under(Path.of("../node/src/main/java/reckon/coordinator"))
                .toList()) {
            Pattern.compile("\"(/v1/[a-z*/-]*[a-z*])\"")
                    .matcher(Files.readString(file))
                    .results()
                    .forEach(found -> declared.add(found.group(1).replace('*', 'X')));
        }
        assertThat(declared).hasSizeGreaterThan(35).isSubsetOf(tried);
    }

    @Test
    void onlyAnOperatorSetsAGuardAsideButAnyoneMayTry() {
        Http submitter = new Http(follower(), tokens.get(TokenRole.SUBMITTER));
        Http operator = new Http(follower(), tokens.get(TokenRole.OPERATOR));
        publish(submitter, "first", Map.of());
        Map<String, Object> fields =
                Map.of("again", true, "allow_duplicates", true, "allow_gaps", true, "replaces", "first");
        String revoked = create("former", TokenRole.OPERATOR);
        ok(operator.post("/v1/tokens/former/revoke", Map.of()));
        fields.forEach((field, value) -> {
            Map.of(tokens.get(TokenRole.READER), 403, revoked, 401, "", 401)
                    .forEach((token, status) -> assertThat(new Http(operator.address(), token)
                                    .post("/v1/runs", run(field, Map.of(field, value)))
                                    .statusCode())
                            .isEqualTo(status));
            HttpResponse<String> refusal = submitter.post("/v1/runs", run(field, Map.of(field, value)));
            assertThat(refusal.statusCode()).isEqualTo(403);
            assertThat(refusal.body()).contains(field, "operator");
            assertThat(submitter.get("/v1/runs/" + field).statusCode()).isEqualTo(404);
            ok(submitter.post("/v1/runs", run(field, Map.of(field, value, "dry_run", true))));
            publish(operator, field, Map.of(field, value));
            assertThat(ok(submitter.get("/v1/runs/" + field + "/record"))
                            .path("overrides")
                            .toString())
                    .isEqualTo("[\"" + field + "\"]");
        });
    }

    @Test
    void aReaderMountsNothingAndNoRoleReachesANodesFolders() {
        String closed = cluster.dir().resolve("credentials").toString();
        Map<String, Object> byMount =
                Map.of("mounts", Map.of("m", closed), "sql", "CREATE TABLE t AS FROM read_csv('m/token')");
        Map<String, Object> byInput = Map.of("input", closed, "sql", "CREATE TABLE t AS FROM read_csv('token')");
        tokens.forEach((role, token) -> {
            for (String route : List.of("/v1/runs", "/v1/explain")) {
                for (Map<String, Object> fields : List.of(byMount, byInput)) {
                    Map<String, Object> request = run("closed", fields);
                    request.put("dry_run", role == TokenRole.ANALYST);
                    HttpResponse<String> refusal = new Http(follower(), token).post(route, request);
                    assertThat(refusal.statusCode()).isEqualTo(role == TokenRole.READER ? 403 : 400);
                    assertThat(refusal.body())
                            .contains(role == TokenRole.READER ? "analyst" : "no run may read")
                            .doesNotContain(clusterToken);
                }
            }
        });
    }

    @Test
    void anAnalystTriesAndComparesButLeavesNoMarkOnAKey() {
        Http analyst = new Http(follower(), tokens.get(TokenRole.ANALYST));
        Http submitter = new Http(follower(), tokens.get(TokenRole.SUBMITTER));
        HttpResponse<String> refusal = analyst.post("/v1/runs?wait=0&ticket=1", run("tonight", Map.of()));
        while (refusal.statusCode() == 202) {
            refusal = analyst.post("/v1/runs?wait=1&ticket=1", run("tonight", Map.of()));
        }
        assertThat(refusal.statusCode()).isEqualTo(403);
        assertThat(refusal.body()).contains("--dry-run", "submitter");
        assertThat(analyst.post("/v1/runs/tonight/cancel", Map.of()).statusCode())
                .isEqualTo(403);
        assertThat(analyst.get("/v1/runs/tonight").statusCode()).isEqualTo(404);
        publish(submitter, "tonight", Map.of());

        Map<String, Object> whatIf =
                Map.of("dry_run", true, "replaces", "tonight", "sql", "CREATE TABLE t AS SELECT 2 AS i");
        String trial = "/v1/runs/"
                + ok(analyst.post("/v1/runs", run("what-if", whatIf)))
                        .path("key")
                        .asString();
        assertThat(ok(analyst.get(trial + "?wait=600")).path("state").asString())
                .isEqualTo("tried");
        assertThat(ok(analyst.post(trial + "/differences", Map.of()))
                        .path("equal")
                        .asBoolean())
                .isFalse();
        assertThat(analyst.post(trial + "/differences", Map.of("priority", "high"))
                        .statusCode())
                .isEqualTo(403);
        assertThat(analyst.post("/v1/runs", run("x", Map.of("dry_run", true, "priority", "high")))
                        .statusCode())
                .isEqualTo(403);

        String endless = "/v1/runs/"
                + ok(analyst.post("/v1/runs", run("x", Map.of("dry_run", true, "sql", ENDLESS))))
                        .path("key")
                        .asString();
        assertThat(new Http(follower(), create("colleague", TokenRole.ANALYST))
                        .post(endless + "/cancel", Map.of())
                        .statusCode())
                .isEqualTo(403);
        assertThat(ok(analyst.post(endless + "/cancel", Map.of())).path("state").asString())
                .isEqualTo("failed");
    }

    @Test
    void aQuerysRowsAreForItsAskerByEveryRoute() {
        Http operator = new Http(leader(), clusterToken);
        Http analyst = new Http(leader(), tokens.get(TokenRole.ANALYST));
        publish(operator, "public", Map.of());
        String key = ok(operator.post("/v1/queries", Map.of("sql", "SELECT 'a secret' AS i")))
                .path("key")
                .asString();
        String query = "/v1/runs/" + key;
        assertThat(ok(operator.get(query + "?wait=600")).path("state").asString())
                .isEqualTo("tried");
        ok(operator.get(query + "/output"));

        assertThat(analyst.get("/v1/queries/" + key + "/files").statusCode()).isEqualTo(403);
        assertThat(analyst.get(query + "/output").statusCode()).isEqualTo(403);
        // Every reader would see the comparison, whoever has made it.
        for (Http client : List.of(analyst, operator)) {
            assertThat(client.post(query + "/differences", Map.of("before", "public"))
                            .body())
                    .contains("is a query");
            assertThat(client.post("/v1/runs/public/differences", Map.of("before", key))
                            .body())
                    .contains("is a query");
        }
    }

    @Test
    void theErrorOfAQueryShowsItsValuesOnlyToItsAsker() throws IOException {
        Files.writeString(
                Files.createDirectories(folder.resolve("rates")).resolve("rates.csv"), "customer,rate\nRival,1\n");
        Http operator = new Http(leader(), clusterToken);
        Map<String, String> failing = Map.of(
                "sql",
                "SELECT customer::INT FROM 'rates.csv'",
                "input",
                folder.resolve("rates").toString());
        String query = "/v1/runs/"
                + ok(operator.post("/v1/queries", failing)).path("key").asString();
        assertThat(ok(operator.get(query + "?wait=600")).path("error").asString())
                .contains("Rival");

        assertThat(operator.get("/v1/status").body()).contains("Rival");
        for (TokenRole role : List.of(TokenRole.READER, TokenRole.ANALYST)) {
            Http other = new Http(leader(), tokens.get(role));
            assertThat(ok(other.get(query)).path("state").asString()).isEqualTo("failed");
            for (String route :
                    List.of(query, query + "/detail", query + "/analysis", query + "/record", "/v1/status")) {
                assertThat(other.get(route).body()).as(route).doesNotContain("Rival");
            }
            assertThat(other.post(query + "/cancel", Map.of()).body()).doesNotContain("Rival");
        }

        Http analyst = new Http(leader(), tokens.get(TokenRole.ANALYST));
        String own = ok(analyst.post("/v1/queries", Map.of("sql", "SELECT ('Own' || i)::INT FROM range(2) r(i)")))
                .path("key")
                .asString();
        assertThat(ok(analyst.get("/v1/runs/" + own + "?wait=600"))
                        .path("error")
                        .asString())
                .contains("Own");
    }

    @Test
    void onALocalClusterAGuestReadsOnlyThePlacesThatWereShared(@TempDir Path home) throws IOException {
        Files.writeString(home.resolve("private.csv"), "pin\n4711\n");
        Path link = Files.createSymbolicLink(folder.resolve("link"), home);
        Http submitter = new Http(follower(), tokens.get(TokenRole.SUBMITTER));
        Map<String, Object> byInput = Map.of("input", home.toString(), "sql", "CREATE TABLE t AS FROM 'private.csv'");
        Map<String, Object> byMount =
                Map.of("mounts", Map.of("m", link.toString()), "sql", "CREATE TABLE t AS FROM 'm/private.csv'");
        for (HttpResponse<String> refusal : List.of(
                submitter.post("/v1/runs", run("guest", byInput)),
                submitter.post("/v1/runs", run("guest", byMount)),
                submitter.post("/v1/explain", run("guest", byInput)),
                submitter.post("/v1/prepare", run("guest", byInput)),
                submitter.post("/v1/queries", Map.of("input", home.toString(), "sql", "FROM 'private.csv'")))) {
            assertThat(refusal.statusCode()).isEqualTo(403);
            assertThat(refusal.body()).contains("--input-root");
        }
        publish(new Http(follower(), clusterToken), "owner", byInput);

        cluster.start("--input-root", folder, "--input-root", home);
        publish(submitter, "guest", byMount);
    }

    @Test
    void aSubmitterCancelsOnlyItsOwnRuns() {
        Http own = new Http(follower(), tokens.get(TokenRole.SUBMITTER));
        Http other = new Http(follower(), create("other", TokenRole.SUBMITTER));
        ok(own.post("/v1/runs", run("own", Map.of("sql", ENDLESS))));
        // To attach to a run does not make it one's own.
        ok(other.post("/v1/runs", run("own", Map.of("sql", ENDLESS))));
        assertThat(other.post("/v1/runs/own/cancel", Map.of()).statusCode()).isEqualTo(403);
        assertThat(ok(other.get("/v1/runs/own")).path("state").asString()).isEqualTo("running");
        assertThat(ok(own.post("/v1/runs/own/cancel", Map.of())).path("state").asString())
                .isEqualTo("failed");
    }

    @Test
    void aReadThatWaitsEndsWithItsToken() throws InterruptedException {
        Http operator = new Http(leader(), clusterToken);
        Http reader = new Http(follower(), create("waiter", TokenRole.READER));
        ok(operator.post("/v1/runs", run("awaited", Map.of("sql", ENDLESS))));
        var answer = CompletableFuture.supplyAsync(
                () -> reader.get("/v1/runs/awaited?wait=600"), Thread::startVirtualThread);
        Thread.sleep(2000);
        assertThat(answer).isNotDone();
        ok(operator.post("/v1/tokens/waiter/revoke", Map.of()));
        ok(operator.post("/v1/runs/awaited/cancel", Map.of()));
        assertThat(answer.join().statusCode()).isEqualTo(401);
    }

    @Test
    void aNameIsUsedOnceAndNoSecretIsStored() throws IOException {
        String secret = cluster.call("token", "create", "once", "--role", "reader")
                .expect(0)
                .json()
                .path("token")
                .asString();
        ok(new Http(follower(), secret).get("/v1/status"));
        cluster.call("token", "revoke", "once").expect(0);
        assertThat(cluster.call("token", "create", "once", "--role", "reader")
                        .expect(2)
                        .err())
                .contains("used once");
        cluster.call("token", "create", "cluster", "--role", "reader").expect(2);
        cluster.call("token", "create", "boss", "--role", "admin").expect(2);
        cluster.call("token", "revoke", "nobody").expect(2);
        assertThat(cluster.call("token", "list").expect(0).out())
                .contains("once")
                .doesNotContain("boss", "sha256");
        for (Path file : LiveFiles.under(cluster.dir())
                .filter(path -> path.toString().contains("coordinator"))
                .toList()) {
            assertThat(new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1))
                    .as(file.toString())
                    .doesNotContain(secret, tokens.get(TokenRole.READER));
        }
    }

    private static int call(Http client, String route) {
        String path = route.split(" ")[1];
        return (route.startsWith("GET") ? client.get(path) : client.post(path, Map.of("no_such_field", 1)))
                .statusCode();
    }

    private static void publish(Http client, String key, Map<String, Object> fields) {
        ok(client.post("/v1/runs", run(key, fields)));
        assertThat(ok(client.get("/v1/runs/" + key + "?wait=600")).path("state").asString())
                .isEqualTo("published");
    }

    private static Map<String, Object> run(String key, Map<String, Object> fields) {
        Map<String, Object> request = new HashMap<>(
                Map.of("key", key, "input", cluster.input().toString(), "sql", "CREATE TABLE t AS SELECT 1 AS i"));
        request.putAll(fields);
        return request;
    }

    private static String create(String name, TokenRole role) {
        return ok(new Http(follower(), clusterToken).post("/v1/tokens/" + name, Map.of("role", role.text())))
                .path("token")
                .asString();
    }

    private static String leader() {
        return cluster.coordinator(true);
    }

    private static String follower() {
        return cluster.coordinator(false);
    }
}
