package reckon.acceptance.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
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

    @Test
    void asksAgainOnceTheCoordinatorsHaveStarted() throws IOException {
        List<String> asked = new CopyOnWriteArrayList<>();
        HttpServer coordinator =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", request -> {
                    boolean isAlone = asked.isEmpty();
                    asked.add(request.getRequestURI().getPath());
                    byte[] body =
                            (isAlone ? "{\"error\": \"Recovery needs 2 running coordinators\"}" : "{}").getBytes(UTF_8);
                    request.sendResponseHeaders(isAlone ? 400 : 200, body.length);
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
        assertThat(asked).endsWith("/v1/node", "/v1/coordinators/recover", "/v1/coordinators/catch-up");
    }
}
