package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import reckon.acceptance.cluster.Reckon;
import reckon.api.ApiJson;
import reckon.client.Client;
import reckon.net.Address;
import reckon.net.Certificates;
import reckon.net.Credentials;
import tools.jackson.databind.JsonNode;

/** The smallest cluster of real processes: one coordinator and its workers, on a warehouse that a test chooses. */
final class Outpost implements AutoCloseable {
    static final String BILL = """
            CREATE TABLE bills AS SELECT next_number(getvariable('series'), row_number() OVER (ORDER BY item)) AS no, item
            FROM read_csv(getvariable('file'));
            CREATE UNIQUE INDEX billed_items ON bills (item);
            """;

    final Node coordinator;
    final Path input;
    private final Path folder;
    private final String host = "127.%d.%d.1"
            .formatted(
                    ThreadLocalRandom.current().nextInt(1, 250),
                    ThreadLocalRandom.current().nextInt(250));
    final String address = host + ":7400";
    final Credentials credentials;
    private final List<Node> nodes = new ArrayList<>();

    /** @param wrapper for the coordinator, which is started */
    Outpost(Path folder, Object warehouse, List<String> wrapper, Map<String, String> environment) throws IOException {
        this.folder = folder;
        input = Files.createDirectories(folder.resolve("input"));
        credentials = Certificates.create(folder.resolve("credentials"), List.of());
        initialize();
        coordinator = start(
                "c1",
                wrapper,
                environment,
                "coordinator",
                "--members",
                "c1=" + address,
                "--warehouse",
                warehouse.toString());
    }

    void initialize() {
        Reckon.call(
                        "coordinator",
                        "init",
                        "--id",
                        "c1",
                        "--dir",
                        folder.resolve("nodes/c1"),
                        "--members",
                        "c1=" + address,
                        "--credentials",
                        credentials.folder())
                .expect(0);
    }

    /** With one worker. */
    static Outpost on(Path folder, Path warehouse) throws IOException {
        Outpost outpost = new Outpost(folder, warehouse, List.of(), Map.of());
        outpost.startWorker("w0", List.of(), Map.of());
        return outpost;
    }

    /** Runs a command with a mount of its own. */
    static List<String> withMount(Path source, Path target) {
        return List.of(
                "unshare",
                "--mount",
                "sh",
                "-ec",
                "mount --bind \"$0\" \"$1\"; shift; exec \"$@\"",
                source.toString(),
                target.toString());
    }

    /** Runs a command with an empty disk of its own. */
    static List<String> withDisk(Path target, String size) {
        return List.of(
                "unshare",
                "--mount",
                "sh",
                "-ec",
                "mount -t tmpfs -o size=" + size + " disk \"$0\"; exec \"$@\"",
                target.toString());
    }

    /** Runs a command that sees the mounts of a node which has its own. */
    static List<String> withMountsOf(Node node) {
        return List.of("nsenter", "--mount=/proc/" + node.pid() + "/ns/mnt");
    }

    /** Starts the first worker anew, so that it takes a {@link Trap}. */
    Node debuggedWorker() throws IOException {
        Node worker = workers().getFirst();
        worker.debugAt(Address.parse(host + ":7500"));
        restart(worker);
        return worker;
    }

    /** Returns once the leader knows the new process. */
    void restart(Node worker) throws IOException {
        worker.kill();
        worker.start();
        awaitWorker(
                worker.id,
                seen -> seen.path("alive").asBoolean(false) && seen.path("pid").asLong(0) == worker.pid());
    }

    Node startWorker(String id, List<String> wrapper, Map<String, String> environment) throws IOException {
        return start(
                id,
                wrapper,
                environment,
                "worker",
                "--coordinators",
                address,
                "--listen",
                host + ":0",
                "--slots",
                "2",
                "--memory",
                "900m");
    }

    /** Puts a file in the place of a warehouse's staging, where every record is drafted. */
    void refuseWrites(Path staging) {
        Wait.until("the staging is a file", () -> {
            FileUtils.deleteQuietly(staging.toFile());
            return Uncheck.get(staging.toFile()::createNewFile);
        });
    }

    List<Node> workers() {
        return nodes.subList(1, nodes.size());
    }

    Client client() {
        return client(Wait.LIMIT);
    }

    Client client(Duration patience) {
        return new Client(List.of(Address.parse(address)), credentials, patience);
    }

    /** Asks until it is answered, always with this ticket. */
    JsonNode post(String path, String ticket, Object body) {
        HttpResponse<String> answer = insist(
                credentials.token(),
                HttpRequest.newBuilder(URI.create("http://" + address + path + "?ticket=" + ticket))
                        .POST(HttpRequest.BodyPublishers.ofString(ApiJson.MAPPER.writeValueAsString(body))));
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
        return ApiJson.MAPPER.readTree(answer.body());
    }

    JsonNode tryOnce(String path, Object body) {
        return Uncheck.get(() -> client().endpoints().getFirst().call(path, body, Wait.LIMIT))
                .body();
    }

    /** The HTTP status that the holder of a token gets. */
    int answerTo(String token) {
        return insist(token, HttpRequest.newBuilder(URI.create("http://" + address + "/v1/token")))
                .statusCode();
    }

    private static HttpResponse<String> insist(String token, HttpRequest.Builder request) {
        HttpRequest signed = request.header("Authorization", "Bearer " + token).build();
        AtomicReference<HttpResponse<String>> answer = new AtomicReference<>();
        try (HttpClient http = HttpClient.newHttpClient()) {
            Wait.until(signed + " is answered", () -> {
                Wait.millis(50);
                answer.set(http.sendAsync(signed, HttpResponse.BodyHandlers.ofString())
                        .exceptionally(_ -> null)
                        .join());
                return answer.get() != null && answer.get().statusCode() != 503;
            });
        }
        return answer.get();
    }

    Reckon.Result call(Object... arguments) {
        return Reckon.call(Stream.concat(
                        Stream.of(arguments), Stream.of("--cluster", address, "--credentials", credentials.folder()))
                .toArray());
    }

    JsonNode status() {
        return client().get("/v1/status").orElseThrow();
    }

    JsonNode awaitStatus(String what, Predicate<JsonNode> condition) {
        List<JsonNode> seen = new ArrayList<>();
        Wait.until(what, () -> {
            Wait.millis(50);
            seen.add(status());
            return condition.test(seen.getLast());
        });
        return seen.getLast();
    }

    /** Waits until the status has a run of this key whose field contains the text. */
    JsonNode awaitRun(String key, String field, String text) {
        return find(
                awaitStatus(
                        key + " has " + text,
                        status -> find(status, "runs", "key", key)
                                .path(field)
                                .asString("")
                                .contains(text)),
                "runs",
                "key",
                key);
    }

    JsonNode awaitWorker(String id, Predicate<JsonNode> condition) {
        return find(
                awaitStatus(id + " is as expected", status -> condition.test(find(status, "workers", "id", id))),
                "workers",
                "id",
                id);
    }

    /** Submits two rows of its own, which are numbered in a series. */
    JsonNode submit(String key, String series) throws IOException {
        Path file = input.resolve(key + ".csv");
        if (!Files.exists(file)) {
            Files.writeString(file, "item\n%1$s-a\n%1$s-b\n".formatted(key));
            Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        }
        return submit(key, BILL, Map.of("series", series, "file", key + ".csv"));
    }

    /** Under the naive plan, so that even a small run has rounds. */
    JsonNode submit(String key, String sql, Map<String, String> variables) {
        return client().post(
                        "/v1/runs",
                        Map.of(
                                "key",
                                key,
                                "sql",
                                sql,
                                "input",
                                input.toString(),
                                "variables",
                                variables,
                                "plan",
                                "naive"));
    }

    /** Returns the first number. */
    long bill(String key, String series) throws IOException {
        submit(key, series);
        return firstOf(awaitEnd(key), series);
    }

    JsonNode awaitEnd(String key) {
        return find(
                awaitStatus(key + " has ended", status -> Client.hasEnded(find(status, "runs", "key", key))),
                "runs",
                "key",
                key);
    }

    static long firstOf(JsonNode run, String series) {
        assertThat(run.path("state").asString()).as("%s", run).isEqualTo("published");
        return run.path("series").path(series).path("first").asLong();
    }

    @Override
    public void close() {
        nodes.forEach(Node::destroy);
    }

    private static JsonNode find(JsonNode status, String list, String field, String value) {
        return status.path(list)
                .valueStream()
                .filter(one -> one.path(field).asString().equals(value))
                .findFirst()
                .orElse(ApiJson.MAPPER.missingNode());
    }

    private Node start(String id, List<String> wrapper, Map<String, String> environment, String... arguments)
            throws IOException {
        Node node = new Node(
                id,
                0,
                folder,
                wrapper,
                Stream.concat(
                                Stream.of(arguments),
                                Stream.of(
                                        "--credentials",
                                        credentials.folder().toString(),
                                        "--input-root",
                                        input.toString()))
                        .toList());
        node.setVariables(environment);
        nodes.add(node);
        node.start();
        return node;
    }
}
