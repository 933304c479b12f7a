package reckon.s3;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Takes reads and uploads the whole way, with made-up keys, to a server of its own on 127.0.0.1 that keeps nothing. */
public final class StoreRehearsal {
    private static final String HOST = "127.0.0.1";
    private static final int UPLOADS = 20;
    private static final int BYTES = 2 << 20;
    private static final int READS = 300;
    private static final int READ_BYTES = 2 * Download.SEGMENT_BYTES;

    /** Each is followed by a handshake. */
    private static final int HEADS = 40;

    private static final byte[] LISTING = ("<ListBucketResult><IsTruncated>false</IsTruncated>"
                    + "<Contents><Key>table/file</Key><ETag>version</ETag><Size>1</Size></Contents></ListBucketResult>")
            .getBytes(StandardCharsets.UTF_8);
    private static final int OK = 200;
    private static final int NO_BODY = -1;

    private StoreRehearsal() {}

    /**
     * @param tls has a certificate, and trusts that under any name. Null for plain HTTP.
     * @param stopped whether real work has come. One small request of each kind is made all the same.
     */
    public static void run(@Nullable SSLContext tls, BooleanSupplier stopped) throws IOException {
        // Else each answer's body waits for the acknowledgement of its head.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        HttpServer server = tls == null ? HttpServer.create() : secureServer(tls);
        server.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
        server.createContext("/", StoreRehearsal::answer);
        server.start();
        try (Connections http = new Connections(
                S3Settings.DEFAULT_TIMEOUT,
                InetAddress::getAllByName,
                _ -> false,
                () -> Objects.requireNonNull(tls).getSocketFactory())) {
            use(
                    URI.create((tls == null ? "http://" : "https://") + HOST + ":"
                            + server.getAddress().getPort()),
                    http,
                    stopped);
        } finally {
            server.stop(0);
        }
    }

    private static HttpServer secureServer(SSLContext tls) throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        return server;
    }

    private static void use(URI server, Connections http, BooleanSupplier stopped) {
        Gateways gateways = new Gateways(
                new S3Settings(
                        List.of(server, server, server),
                        "nowhere",
                        "made",
                        "up",
                        "",
                        false,
                        S3Settings.DEFAULT_TIMEOUT),
                http);
        S3Address object = new S3Address("rehearsal", "table/file");
        S3Store store = new S3Store(gateways, S3Settings.DEFAULT_TIMEOUT);
        // In the order in which a run needs them.
        store.forEach(object.bucket(), "table/", _ -> {});
        var _ = store.parse(object, InputStream::readAllBytes);
        var _ = store.create(object, new byte[1]);
        store.read(object, "version", 0, READ_BYTES).close();
        for (int i = 0; i < READS && !stopped.getAsBoolean(); i++) {
            store.read(object, "version", 0, READ_BYTES).close();
        }
        for (int i = 0; i < HEADS && !stopped.getAsBoolean(); i++) {
            var _ = store.bytesOfPart(object, "version", 1);
        }
        Uploads uploads = new Uploads(gateways, S3Settings.DEFAULT_TIMEOUT, Uploads.PART_BYTES);
        byte[] body = new byte[BYTES];
        for (int i = 0; i < UPLOADS && !stopped.getAsBoolean(); i++) {
            var _ = uploads.putAnew(() -> new ByteArrayInputStream(body), BYTES, () -> object, i, () -> false);
        }
    }

    private static void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            exchange.getResponseHeaders().add("ETag", "version");
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.getResponseHeaders().add("Connection", "close");
            }
            if (exchange.getRequestMethod().equals("GET")) {
                byte[] body = exchange.getRequestHeaders().containsKey("Range") ? new byte[READ_BYTES] : LISTING;
                exchange.sendResponseHeaders(OK, body.length);
                exchange.getResponseBody().write(body);
            } else {
                exchange.sendResponseHeaders(OK, NO_BODY);
            }
        }
    }
}
