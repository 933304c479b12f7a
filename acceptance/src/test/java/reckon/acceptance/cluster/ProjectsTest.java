package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.Http.ok;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.client.Client;
import reckon.local.LocalCluster;
import reckon.local.NodeProcess;
import tools.jackson.databind.JsonNode;

/** Tenants with one SQL file on one cluster. {@link RolesTest} has every route with every token. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("ProjectsTest")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ProjectsTest {
    private static final String NIGHT = """
            CREATE TABLE bills AS SELECT id, next_number('INV', row_number() OVER (ORDER BY id)) AS no
            FROM read_parquet('*.parquet') ANTI JOIN claimed('billed') USING (id);
            CREATE UNIQUE INDEX billed ON bills (id);
            CREATE TABLE earlier AS SELECT count(*) AS bills FROM read_parquet('published/night-*/bills/*.parquet', columns = {id: 'BIGINT'});
            """;

    @TempDir
    static Path folder;

    static RunningCluster cluster;
    static String follower;
    static Http operator;

    /** An operator's token of a project, whose only input root is a folder of that name. */
    private record Tenant(String name, String token) {
        static Tenant create(String name, int ids) throws IOException {
            cluster.writeInput(name + "/a.parquet", "SELECT range AS id FROM range(%d)".formatted(ids));
            ok(operator.post("/v1/projects/" + name, Map.of("input_roots", List.of(inputOf(name)))));
            return withNewToken(name, name);
        }

        static Tenant withNewToken(String name, String token) {
            return new Tenant(
                    name,
                    ok(operator.post("/v1/tokens/" + token, Map.of("role", "operator", "project", name)))
                            .path("token")
                            .asString());
        }

        Http http() {
            return new Http(follower, token);
        }

        JsonNode night(String key, Object... fields) {
            return ended(http(), request(name + "/" + key, name, fields));
        }

        /** A command of a user who has only this token. */
        Reckon.Result call(Object... words) throws IOException {
            Path credentials = Files.createDirectories(folder.resolve("of-" + name));
            Files.writeString(credentials.resolve("token"), token);
            PathUtils.copyFileToDirectory(
                    cluster.dir().resolve("credentials/ca.pem"), credentials, StandardCopyOption.REPLACE_EXISTING);
            return Reckon.call(
                    Map.of(Reckon.DATA_HOME, folder.resolve("one-home").toString()),
                    RunningCluster.join(List.of(words), "--cluster", follower, "--credentials", credentials));
        }
    }

    @BeforeAll
    static void start() throws IOException {
        cluster = RunningCluster.withSteadyLeader(folder, "--workers", 1, "--slots", 2, "--worker-memory", "800m");
        connect();
    }

    private static void connect() throws IOException {
        follower = cluster.coordinator(false);
        operator =
                new Http(follower, new LocalCluster(cluster.dir()).credentials().token());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @Order(1)
    void eachHasItsOwnNumbersClaimsAndHistory() throws IOException {
        Tenant north = Tenant.create("north", 2);
        Tenant south = Tenant.create("south", 3);
        Path sql = cluster.pipeline(NIGHT);
        JsonNode first = north.call("run", sql, "--input", inputOf("north"), "--key", "north/night-1", "--json")
                .expect(0)
                .json();
        assertThat(table(first, "bills")).containsExactly("0,1", "1,2");
        assertThat(first.at("/series").propertyNames()).containsExactly("north/INV");

        // The client has noted north's numbers, which this token cannot see.
        JsonNode other = south.call("run", sql, "--input", inputOf("south"), "--key", "south/night-1", "--json")
                .expect(0)
                .json();
        assertThat(table(other, "bills")).containsExactly("0,1", "1,2", "2,3");
        assertThat(table(other, "earlier")).containsExactly("0");

        cluster.writeInput("north/b.parquet", "SELECT range AS id FROM range(1, 3)");
        JsonNode second = north.night("night-2");
        assertThat(table(second, "bills")).containsExactly("2,3");
        assertThat(table(second, "earlier")).containsExactly("2");
        assertThat(table(north.night("night-2-b", "replaces", "north/night-2"), "bills"))
                .containsExactly("2,4");
        assertThat(ok(north.http().post("/v1/runs/north%2Fnight-2-b/differences", Map.of()))
                        .path("before")
                        .asString())
                .isEqualTo("north/night-2");

        String all = "SELECT no FROM read_parquet('published/*/bills/*.parquet', columns = {no: 'BIGINT'}) ORDER BY no";
        assertThat(north.call("query", all, "--csv").expect(0).out()).isEqualTo("no\n1\n2\n4\n");
        assertThat(cluster.call("query", all, "--project", "south")
                        .expect(0)
                        .json()
                        .path("rows"))
                .hasSize(3);
        assertThat(cluster.call("query", all).expect(2).err()).contains("nothing is published");
    }

    @Test
    @Order(2)
    void aTokenIsToldNothingOfAnotherProject() throws IOException {
        Tenant open = Tenant.create("open", 1);
        Tenant secret = Tenant.create("secret", 1);
        open.night("night-1");
        secret.night("night-1");
        assertThat(secret.http()
                        .post("/v1/runs", request("secret/wrong", "secret", "sql", "nonsense"))
                        .statusCode())
                .isEqualTo(400);
        List.of("open", "secret")
                .forEach(name -> ok(operator.post("/v1/namespaces/of_" + name, Map.of("pattern", name + "/night-*"))));
        ok(operator.post("/v1/namespaces/everything", Map.of("pattern", "*")));

        ok(secret.http().post("/v1/prepare", request("secret/x", "secret")));
        String leader = cluster.coordinator(true);
        for (String listing : List.of(
                "/v1/status",
                "/metrics",
                "/v1/series?key=secret%2Fx",
                "/v1/indexes",
                "/v1/namespaces",
                "/v1/projects",
                "/iceberg/v1/namespaces")) {
            assertThat(new Http(leader, operator.token()).get(listing).body())
                    .as(listing)
                    .contains("open", "secret");
            assertThat(new Http(leader, open.token()).get(listing).body())
                    .as(listing)
                    .contains("open")
                    .doesNotContain("secret", "north", "everything");
        }
        for (String path : List.of("", "/tables", "/tables/bills")) {
            ok(open.http().get("/iceberg/v1/namespaces/of_open" + path));
            ok(secret.http().get("/iceberg/v1/namespaces/of_secret" + path));
            assertThat(open.http()
                            .get("/iceberg/v1/namespaces/of_secret" + path)
                            .body())
                    .contains("There is no namespace");
        }
        assertThat(ok(operator.get("/iceberg/v1/namespaces/everything/tables")).path("identifiers"))
                .isEmpty();
        assertThat(open.http()
                        .post("/v1/runs/open%2Fnight-1/differences", Map.of("before", "secret/night-1"))
                        .body())
                .contains("There is no run");
    }

    @Test
    @Order(3)
    void aTokenReachesNoKeyOrFileBeyondItsProject() throws IOException {
        Http own = Tenant.create("own", 1).http();
        Tenant.create("own-2", 1).night("night-1");
        Files.createSymbolicLink(
                cluster.input().resolve("own/link"), cluster.input().resolve("own-2"));
        List<Map<String, Object>> forbidden = List.of(
                request("night-1", "own"),
                request("own-2/night-2", "own"),
                request("own/x", "own", "project", "own-2"),
                request("own/x", "own", "replaces", "own-2/night-1"),
                request("own/x", "own", "last_seen", Map.of("own-2/INV", 1)),
                request("own/x", "own-2"),
                request("own/x", "own/../own-2"),
                request("own/x", "own/link"),
                request("own/x", "own", "mounts", Map.of("m", inputOf("own-2"))),
                request("own/x", "own", "input_on_workers", true, "expect_files", 1));
        for (Map<String, Object> request : forbidden) {
            List<HttpResponse<String>> answers = List.of(
                    own.post("/v1/runs", request),
                    own.post("/v1/explain", request),
                    own.post("/v1/prepare", request),
                    own.post("/v1/indexes/adopt", Map.of("pipeline", request)));
            assertThat(answers).as(request::toString).allMatch(answer -> answer.statusCode() == 403);
        }
        assertThat(own.post("/v1/queries", Map.of("sql", "SELECT 1", "mounts", Map.of("a", "relative")))
                        .statusCode())
                .isEqualTo(400);
        assertThat(own.post("/v1/queries", Map.of("sql", "FROM 'a.parquet'", "input", inputOf("own-2")))
                        .statusCode())
                .isEqualTo(403);
        for (String path : List.of(
                "../own-2/a.parquet",
                "link/a.parquet",
                inputOf("own-2") + "/a.parquet",
                "published/own-2/night-1/bills/*.parquet",
                "published/../own-2/night-1/bills/*.parquet",
                "published/**/*.parquet")) {
            assertThat(own.post(
                                    "/v1/queries",
                                    Map.of("sql", "FROM read_parquet('" + path + "')", "input", inputOf("own")))
                            .statusCode())
                    .as(path)
                    .isIn(400, 422);
        }
        ended(own, request("own/plain", "own", "sql", "CREATE TABLE bills AS SELECT 1::BIGINT AS id"));
        String elsewhere = "FROM read_parquet('" + inputOf("own-2").substring(1) + "/a.parquet')";
        assertThat(own.post(
                                "/v1/indexes/adopt",
                                Map.of(
                                        "pipeline",
                                        Map.of("sql", NIGHT, "input", ""),
                                        "run",
                                        "own/plain",
                                        "from",
                                        elsewhere))
                        .statusCode())
                .isIn(400, 422);
        assertThat(cluster.call("project", "update", "own", "--input-root", folder)
                        .expect(2)
                        .err())
                .contains("overlaps the warehouse");
    }

    @Test
    @Order(4)
    void indexesAreAdoptedAndForgottenInOneProject() throws IOException {
        Tenant late = Tenant.create("late", 2);
        Tenant kept = Tenant.create("kept", 2);
        kept.night("night-1");
        late.night(
                "night-1",
                "sql",
                "CREATE TABLE bills AS SELECT id, next_number('INV', row_number() OVER (ORDER BY id)) AS no FROM '*.parquet'");
        assertThat(late.http().post("/v1/runs", request("late/night-2", "late")).body())
                .contains("--run late/night-1");
        late.call("index", "adopt", cluster.pipeline(NIGHT), "--run", "late/night-*")
                .expect(0);
        assertThat(table(late.night("night-2"), "bills")).isEmpty();

        late.call("index", "forget", "late/billed", "--all").expect(0);
        assertThat(table(kept.night("night-2"), "bills")).isEmpty();
        cluster.call("index", "adopt", cluster.pipeline(NIGHT), "--run", "late/night-1", "--input", inputOf("late"))
                .expect(0);
        assertThat(table(late.night("night-3"), "bills")).isEmpty();
    }

    @Test
    @Order(5)
    void storedWorkStaysInItsProject() throws IOException {
        cluster.writeInput(
                "common/a.parquet", "SELECT range % 100 AS kind, md5(range::VARCHAR) AS note FROM range(200000)");
        List.of("one", "two", "three").forEach(name -> ok(operator.post("/v1/projects/" + name, Map.of())));
        String sql = "CREATE TABLE notes AS SELECT max(note) FROM 'a.parquet' WHERE kind = 7";
        // A file is stored only once its folder's clock has moved on.
        for (int tries = 0;
                ended(operator, request("one/" + tries, "common", "sql", sql))
                                .path("reused_files")
                                .asInt()
                        == 0;
                tries++) {
            assertThat(tries).isLessThan(10);
        }

        assertThat(ended(operator, request("two/0", "common", "sql", sql))
                        .path("reused_files")
                        .asInt())
                .isZero();
        assertThat(ended(operator, request("outside", "common", "sql", sql))
                        .path("reused_files")
                        .asInt())
                .isZero();
        cluster.call("prepare", cluster.pipeline(sql), "--input", inputOf("common"), "--project", "three")
                .expect(0);
        assertThat(ended(operator, request("three/0", "common", "sql", sql))
                        .path("reused_files")
                        .asInt())
                .isOne();
    }

    @Test
    @Order(6)
    void aRunIsReferencedDeliveredAndRetiredByItsFullKey() throws IOException {
        Tenant giver = Tenant.create("giver", 2);
        Tenant other = Tenant.create("other", 3);
        giver.night("night-1");
        other.night("night-1");
        cluster.writeInput("giver/b.parquet", "SELECT 7::BIGINT AS id");
        List<Object> reference = List.of(
                "reference",
                cluster.pipeline(NIGHT),
                "--input",
                inputOf("giver"),
                "--project",
                "giver",
                "--warehouse",
                cluster.warehouse(),
                "--out",
                folder.resolve("expected"),
                "--last");
        assertThat(Reckon.call(RunningCluster.join(reference, "INV=2"))
                        .expect(2)
                        .err())
                .contains("begin with giver/");
        Reckon.call(RunningCluster.join(reference, "giver/INV=2")).expect(0);
        assertThat(RunningCluster.rows("FROM '" + folder.resolve("expected/bills/*.parquet") + "'"))
                .containsExactly("7,3");

        Path csv = folder.resolve("csv");
        for (int repeat = 0; repeat < 2; repeat++) {
            giver.call("deliver", "giver/night-1", "--to", csv, "--table", "bills")
                    .expect(0);
        }
        assertThat(giver.call("deliver", "other/night-1", "--to", folder.resolve("stolen"))
                        .expect(2)
                        .err())
                .contains("acts only in the project giver");
        assertThat(RunningCluster.rows("SELECT id, no FROM '" + csv + "/**/*.csv' ORDER BY id"))
                .containsExactly("0,1", "1,2");

        ok(giver.http().post("/v1/runs/giver%2Fnight-1/retire", Map.of("forget", true)));
        assertThat(giver.http().get("/v1/runs/giver%2Fnight-1/output").statusCode())
                .isEqualTo(404);
        ok(other.http().get("/v1/runs/other%2Fnight-1/output"));
        assertThat(table(giver.night("night-2"), "bills")).containsExactly("7,3");
    }

    @Test
    @Order(7)
    void aProjectThatHasUsedUpItsSeriesGetsNoOthersRunRefused() throws IOException {
        Tenant greedy = Tenant.create("greedy", 1);
        String sql = "CREATE TABLE t AS SELECT next_number('%s' || range, 1) AS no FROM range(%d)";
        greedy.night("all", "sql", sql.formatted("S", 10_000));
        ok(greedy.http()
                .post("/v1/runs", request("greedy/more", "greedy", "sql", sql.formatted("T", 1), "again", true)));

        assertThat(ok(greedy.http().get("/v1/runs/greedy%2Fmore?wait=600"))
                        .path("error")
                        .asString())
                .contains("10,000 in each project");
        assertThat(table(Tenant.create("modest", 1).night("night-1"), "bills")).containsExactly("0,1");
    }

    @Test
    @Order(8)
    void aWrongPrefixNeverBillsFromOneAgainAlsoAfterARecovery() throws IOException {
        Tenant first = Tenant.create("first", 2);
        first.night("night-1");
        for (String key : List.of("night-2", "frist/night-2")) {
            assertThat(cluster.call("run", cluster.pipeline(NIGHT), "--input", inputOf("first"), "--key", key)
                            .expect(2)
                            .err())
                    .containsAnyOf("reckon series start INV 0", "Check its spelling");
        }
        cluster.call("series", "start", "INV", 0).expect(0);
        assertThat(operator.post("/v1/runs", request("night-2", "first")).body())
                .contains("reckon index start billed");
        cluster.call("index", "start", "billed").expect(0);
        assertThat(table(ended(operator, request("night-2", "first")), "bills")).containsExactly("0,1", "1,2");
        ended(operator, request("taken/1", "first", "sql", "CREATE TABLE t AS SELECT 1"));
        assertThat(cluster.call("project", "create", "taken").expect(2).err()).contains("'taken/1'");
        cluster.call("project", "create", "idle", "--input-root", inputOf("first"))
                .expect(0);
        cluster.call("index", "start", "idle/billed").expect(0);
        JsonNode projects = cluster.call("project", "list").expect(0).json();

        LocalCluster local = new LocalCluster(cluster.dir());
        local.stop();
        for (NodeProcess coordinator : local.coordinators()) {
            PathUtils.deleteDirectory(coordinator.folder());
        }
        Files.delete(cluster.dir().resolve("cluster.json"));
        cluster.start("--workers", 1, "--slots", 2, "--worker-memory", "800m");
        cluster.call("coordinator", "recover").expect(0);

        assertThat(cluster.call("project", "list").expect(0).json()).isEqualTo(projects);
        assertThat(new Http(cluster.coordinator(true), first.token())
                        .get("/v1/runs/night-2")
                        .statusCode())
                .isIn(401, 403);
        cluster.writeInput("first/b.parquet", "SELECT 7::BIGINT AS id");
        Object[] night = {"run", cluster.pipeline(NIGHT), "--input", inputOf("first"), "--key"};
        assertThat(table(
                        cluster.call(RunningCluster.join(List.of(night), "first/night-2"))
                                .expect(0)
                                .json(),
                        "bills"))
                .containsExactly("7,3");
        assertThat(cluster.call(RunningCluster.join(List.of(night), "idle/night-1"))
                        .expect(2)
                        .err())
                .contains("reckon series start idle/INV 0");
        cluster.call("series", "start", "idle/INV", 0).expect(0);
        assertThat(table(
                        cluster.call(RunningCluster.join(List.of(night), "idle/night-1"))
                                .expect(0)
                                .json(),
                        "bills"))
                .containsExactly("0,1", "1,2", "7,3");
    }

    private static String inputOf(String name) {
        return cluster.input().resolve(name).toString();
    }

    /** @param fields more of it, as names and values in turn */
    private static Map<String, Object> request(String key, String input, Object... fields) {
        Map<String, Object> request = new HashMap<>(Map.of("key", key, "input", inputOf(input), "sql", NIGHT));
        for (int i = 0; i < fields.length; i += 2) {
            request.put((String) fields[i], fields[i + 1]);
        }
        return request;
    }

    private static JsonNode ended(Http client, Map<String, Object> request) {
        JsonNode run = ok(client.get(
                Client.runPath(ok(client.post("/v1/runs", request)).path("key").asString()) + "?wait=600"));
        assertThat(run.path("state").asString()).as(run::toString).isEqualTo("published");
        return run;
    }
}
