package reckon.transfer.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.SessionCatalog.SessionContext;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.rest.Endpoint;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.ee10.servlet.ServletHolder;
import org.eclipse.jetty.server.Server;
import reckon.s3.LocalS3;
import reckon.s3.S3Store;
import reckon.testing.Tool;

/** Iceberg's own REST catalog on loopback, whose tables pyiceberg makes and reads. */
public final class LocalLake implements AutoCloseable {
    private static final String TOKEN = "lake-token";

    /** One is run before each commit, for as long as there are any. */
    public final Queue<IORunnable> beforeCommits = new ConcurrentLinkedQueue<>();

    volatile boolean losesAnswers;
    volatile boolean writesMetadata = true;
    volatile boolean hasTransactions = true;

    private final Path python = Tool.READERS.require();
    private final List<RESTSessionCatalog> clients = new ArrayList<>();
    private final InMemoryCatalog catalog = new InMemoryCatalog();
    private final Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

    public LocalLake(String warehouse) throws Exception {
        catalog.initialize("lake", Map.of("warehouse", warehouse));
        ServletContextHandler context = new ServletContextHandler();
        context.addServlet(new ServletHolder(new Servlet(new Adapter(catalog))), "/*");
        server.setHandler(context);
        server.start();
    }

    /** By which Reckon knows it as {@code lake}. */
    public Map<String, String> environment() {
        return Map.of("RECKON_CATALOG_LAKE_URI", server.getURI().toString(), "RECKON_CATALOG_LAKE_TOKEN", TOKEN);
    }

    public int port() {
        return server.getURI().getPort();
    }

    /** The run that each of these tables was last given, as the catalog has it. */
    public synchronized List<String> lastRunsOf(String... tables) {
        return Stream.of(tables)
                .map(name -> catalog.loadTable(TableIdentifier.of("billing", name)))
                .map(table -> table.currentSnapshot().summary().get("reckon.run-key"))
                .toList();
    }

    /** As Iceberg's own library has it, with its files in folders. */
    Table table(String name) {
        RESTSessionCatalog client = new RESTSessionCatalog(
                config -> HTTPClient.builder(config).uri(config.get("uri")).build(),
                (_, _) -> new LakeFiles(S3Store::shared));
        clients.add(client);
        client.initialize(
                "lake", Map.of("uri", server.getURI().toString(), "token", TOKEN, "rest.auth.type", "oauth2"));
        return client.loadTable(SessionContext.createEmpty(), TableIdentifier.of("billing", name));
    }

    /** What a script prints. It has {@code pa}, the {@code lake} with the namespace {@code billing}, and {@code table(name)}. */
    public List<String> python(String script) throws IOException {
        Process process = new ProcessBuilder(
                        python.toString(), "-W", "ignore", "-c", """
                        import pyarrow as pa
                        from pyiceberg.catalog.rest import RestCatalog
                        lake = RestCatalog("lake", uri="%s", token="%s")
                        lake.create_namespace_if_not_exists("billing")
                        def table(name): return lake.load_table("billing." + name)
                        """.formatted(server.getURI(), TOKEN) + script)
                .redirectErrorStream(true)
                .start();
        List<String> lines = process.inputReader(UTF_8).readAllLines();
        assertThat(process.onExit().join().exitValue())
                .as(String.join("\n", lines))
                .isZero();
        return lines;
    }

    /** Likewise, for a lake that lies on this store. */
    public List<String> python(LocalS3 store, String script) throws IOException {
        Map<String, String> access = store.environment(store.endpoint());
        return python(
                """
                lake.properties.update({"s3.endpoint": "%s", "s3.access-key-id": "%s", "s3.secret-access-key": "%s", "s3.region": "us-east-1"})
                """.formatted(store.endpoint(), access.get("AWS_ACCESS_KEY_ID"), access.get("AWS_SECRET_ACCESS_KEY"))
                        + script);
    }

    @Override
    public void close() throws Exception {
        for (RESTSessionCatalog client : clients) {
            client.close();
        }
        server.stop();
    }

    private final class Servlet extends RESTCatalogServlet {
        Servlet(RESTCatalogAdapter adapter) {
            super(adapter);
        }

        @Override
        protected void service(HttpServletRequest request, HttpServletResponse response)
                throws IOException, ServletException {
            if (!("Bearer " + TOKEN).equals(request.getHeader("Authorization"))) {
                response.setStatus(401);
                return;
            }
            IORunnable first = request.getMethod().equals("POST") ? beforeCommits.poll() : null;
            if (first != null) {
                first.run();
            }
            // The servlet commits a transaction table by table.
            synchronized (LocalLake.this) {
                super.service(request, response);
            }
        }
    }

    private final class Adapter extends RESTCatalogAdapter {
        Adapter(InMemoryCatalog catalog) {
            super(catalog);
        }

        @Override
        protected <T extends RESTResponse> T execute(
                HTTPRequest request,
                Class<T> type,
                Consumer<ErrorResponse> onError,
                Consumer<Map<String, String>> onHeaders) {
            T answer = super.execute(request, type, onError, onHeaders);
            if (answer instanceof LoadTableResponse table && writesMetadata && table.metadataLocation() != null) {
                // This catalog keeps it in memory, and real ones beside the table.
                LakeFiles files =
                        new LakeFiles(() -> Uncheck.get(LocalS3::shared).store());
                if (!files.has(table.metadataLocation())) {
                    TableMetadataParser.write(table.tableMetadata(), files.newOutputFile(table.metadataLocation()));
                }
            }
            if (losesAnswers && request.method() == HTTPRequest.HTTPMethod.POST) {
                onError.accept(ErrorResponse.builder()
                        .responseCode(504)
                        .withType("Timeout")
                        .withMessage("no answer")
                        .build());
            }
            return answer instanceof ConfigResponse && !hasTransactions
                    ? type.cast(ConfigResponse.builder()
                            .withEndpoints(List.of(Endpoint.V1_LOAD_TABLE, Endpoint.V1_UPDATE_TABLE))
                            .build())
                    : answer;
        }
    }
}
