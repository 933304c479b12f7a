package reckon.acceptance.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.api.ApiJson;
import reckon.client.Notes;
import reckon.net.Certificates;

@Execution(ExecutionMode.CONCURRENT)
class RecoverCommandTest {
    @TempDir
    Path folder;

    /** The coordinator listens before it has read its log, and so does another after the first refusal. */
    @Test
    void forcesNothingWhileACoordinatorStartsAndAsksAgainAfterwards() throws IOException {
        String starting = "{\"waiting_for\": \"Reading its log\", \"blocked\": false}";
        String blocked = "{\"waiting_for\": \"an operator\", \"blocked\": true}";
        String refusal = "{\"error\": \"Recovery needs 2 running coordinators\"}";
        Queue<String> answers = new ConcurrentLinkedQueue<>(List.of(starting, blocked, refusal, starting, blocked));
        List<String> asked = new CopyOnWriteArrayList<>();
        HttpServer coordinator =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", request -> {
                    asked.add(Path.of(request.getRequestURI().getPath())
                            .getFileName()
                            .toString());
                    String answer = Objects.requireNonNullElse(answers.poll(), "{}");
                    byte[] body = answer.getBytes(UTF_8);
                    request.sendResponseHeaders(answer.equals(refusal) ? 400 : 200, body.length);
                    request.getResponseBody().write(body);
                    request.close();
                });
        coordinator.start();
        try {
            Reckon.call(
                            "coordinator",
                            "recover",
                            "--cluster=127.0.0.1:" + coordinator.getAddress().getPort(),
                            "--credentials",
                            Certificates.create(folder.resolve("credentials"), List.of())
                                    .folder())
                    .expect(0);
        } finally {
            coordinator.stop(0);
        }
        assertThat(asked).containsExactly("node", "node", "recover", "node", "node", "recover", "catch-up");
    }

    /** The ledger is behind when the client first asks, and recovered by the time that it judges the submission. */
    @Test
    void aNightThatIsTurnedBackComesAgainWithItsNotes() throws IOException {
        new Notes(folder.resolve("home/reckon/notes")).add(List.of("w"), "old:7400", "tuesday", Map.of("INV", 6L));
        Queue<String> series = new ConcurrentLinkedQueue<>(List.of(
                "{\"series\": {}, \"outdated\": \"behind\"}",
                "{\"series\": {\"INV\": 3}, \"warehouse_id\": \"w\", \"lineage\": \"w.2\"}"));
        List<String> judged = new CopyOnWriteArrayList<>();
        HttpServer coordinator =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", request -> {
                    String asked = request.getRequestURI().toString();
                    int status = asked.startsWith("/v1/series")
                            ? 200
                            : request.getRequestMethod().equals("GET") ? 404 : 412;
                    if (asked.contains("compared_with=w.2&")) {
                        judged.add(ApiJson.MAPPER
                                .readTree(request.getRequestBody())
                                .path("last_seen")
                                .toString());
                        status = 400;
                    }
                    byte[] body = (status == 200 ? series.remove() : "{}").getBytes(UTF_8);
                    request.sendResponseHeaders(status, body.length);
                    request.getResponseBody().write(body);
                    request.close();
                });
        coordinator.start();
        try {
            Reckon.call(
                            Map.of(Reckon.DATA_HOME, folder.resolve("home").toString()),
                            "run",
                            Files.writeString(folder.resolve("night.sql"), "CREATE TABLE t AS SELECT 1"),
                            "--input",
                            folder,
                            "--key=wednesday",
                            "--cluster=127.0.0.1:" + coordinator.getAddress().getPort(),
                            "--credentials",
                            Certificates.create(folder.resolve("credentials"), List.of())
                                    .folder())
                    .expect(2);
        } finally {
            coordinator.stop(0);
        }
        assertThat(judged).containsExactly("{\"INV\":6}");
    }
}
