package reckon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnknownOutcomeTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            output | 503 | {"error":"SlowDown","store_unavailable":true} | 3
            show   | 503 | {"error":"SlowDown","store_unavailable":true} | 3
            retire | 503 | {"error":"SlowDown","store_unavailable":true} | 3
            output | 422 | {"error":"a file is missing"}                 | 1
            output | 404 | {"error":"there is no such run"}              | 1
            """)
    void aStoreThatIsAwaySaysNothingOfTheRun(
            String command, int status, String answer, int exitCode, @TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("token"), "t");
        HttpServer leader = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(status, answer.length());
                exchange.getResponseBody().write(answer.getBytes(UTF_8));
            }
        });
        leader.start();
        try {
            String address = "127.0.0.1:" + leader.getAddress().getPort();
            String[] words = {command, "monday", "--cluster", address, "--credentials", folder.toString()};
            assertThat(Main.execute(words)).isEqualTo(exitCode);
        } finally {
            leader.stop(0);
        }
    }
}
