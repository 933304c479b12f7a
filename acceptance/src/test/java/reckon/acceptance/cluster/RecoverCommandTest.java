package reckon.acceptance.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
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
}
