package reckon.iceberg.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemoteCatalogTest {
    private static final String TABLE = "/v1/namespaces/raw%1Fnorth/tables/events";

    /** Asks a catalog that answers {@code path} with these further members. HERE stands for its address. */
    private static String ask(String config, String path, String members) throws IOException {
        return ask(config, path, members, "s3://lake/raw");
    }

    private static String ask(String config, String path, String members, String input) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String uri = "http://localhost:" + server.getAddress().getPort();
        Map<String, String> answers = Map.of(
                "/v1/config",
                config.replace("HERE", uri),
                path,
                "{" + members + ", 'metadata-location': 's3://lake/raw/v2.json'}");
        server.createContext("/", exchange -> {
            String answer = answers.get(exchange.getRequestURI().getRawPath());
            exchange.sendResponseHeaders(answer == null ? 404 : 200, 0);
            exchange.getResponseBody()
                    .write(String.valueOf(answer).replace('\'', '"').getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        try {
            return RemoteCatalog.named("lake", Map.of("RECKON_CATALOG_LAKE_URI", uri))
                    .metadataOf("raw.north.events", input);
        } finally {
            server.stop(0);
        }
    }

    @Test
    void theCatalogsOverridesSayWhereATableIsAskedFor() throws IOException {
        String members = "'config': {}";
        assertThat(ask("{'overrides': {'uri': 'HERE/back/'}}", "/back" + TABLE, members))
                .isEqualTo("v2.json");
        assertThat(ask("{'defaults': {'uri': 'HERE/back'}}", TABLE, members)).isEqualTo("v2.json");
        assertThat(ask("{'overrides': {'namespace-separator': '%2E'}}", TABLE.replace("%1F", "%2E"), members))
                .isEqualTo("v2.json");
        assertThatThrownBy(() -> ask("{'overrides': {'uri': 'back'}}", TABLE, members))
                .hasMessageContaining("no URL");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {} | 'config': {'scan-planning-mode': 'server'} | plans the scans itself
            {'defaults': {'scan-planning-mode': 'server'}} | 'config': {} | plans the scans itself
            {} | 'read-restrictions': {'required-row-filter': {'type': 'eq', 'term': 'id', 'value': 1}} | a row filter
            {} | 'read-restrictions': {'required-row-filter': false} | a row filter
            {} | 'read-restrictions': {'required-column-projections': [{'field-id': 1, 'action': 'show-last-4'}]} | masked
            """)
    void aTableThatMayNotBeReadFromItsFilesIsRefused(String config, String members, String reason) {
        assertThatThrownBy(() -> ask(config, TABLE, members)).hasMessageContainingAll("raw.north.events", reason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'defaults': {'scan-planning-mode': 'server'}} | 'config': {'scan-planning-mode': 'client'}
            {} | 'read-restrictions': {'required-row-filter': true, 'required-column-projections': []}
            {} | 'read-restrictions': {'required-row-filter': {'type': 'true'}}
            {} | 'read-restrictions': {'required-row-filter': null}
            """)
    void restrictionsThatHideNothingPass(String config, String members) throws IOException {
        assertThat(ask(config, TABLE, members)).isEqualTo("v2.json");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'config': {}
            'read-restrictions': {'required-row-filter': false}
            """)
    void aTableOutsideTheInputLooksLikeOneThatDoesNotExist(String members) {
        Throwable absent = catchThrowable(() -> ask("{}", "/other", members, "s3://lake/acme"));

        assertThat(absent).hasMessageContaining("has no table raw.north.events");
        assertThatThrownBy(() -> ask("{}", TABLE, members, "s3://lake/acme")).hasMessage(absent.getMessage());
    }

    @Test
    @Timeout(120)
    void anAnswerThatStopsHalfwayIsGivenUp() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        });
        server.start();
        try {
            RemoteCatalog catalog = RemoteCatalog.named(
                    "lake",
                    Map.of(
                            "RECKON_CATALOG_LAKE_URI",
                            "http://localhost:" + server.getAddress().getPort()));
            assertThatThrownBy(() -> catalog.metadataOf("raw.events", "s3://lake"))
                    .hasMessageContaining("gave no whole answer");
        } finally {
            server.stop(0);
        }
    }
}
