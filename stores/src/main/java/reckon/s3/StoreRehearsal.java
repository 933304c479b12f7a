package reckon.s3;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;

/** Takes reads and uploads the whole way, with made-up keys, to a server of its own on 127.0.0.1 that keeps nothing. */
public final class StoreRehearsal {
    private static final String HOST = "127.0.0.1";
    private static final int UPLOADS = 60;
    private static final int BYTES = 2 << 20;
    private static final int READS = 300;
    private static final int READ_BYTES = 2 * Download.SEGMENT_BYTES;
    private static final int OK = 200;
    private static final int NO_BODY = -1;

    private StoreRehearsal() {}

    public static void run() throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0, "/", StoreRehearsal::answer);
        server.start();
        try (Connections http = new Connections(S3Settings.DEFAULT_TIMEOUT, InetAddress::getAllByName, _ -> false)) {
            use(URI.create("http://" + HOST + ":" + server.getAddress().getPort()), http);
        } finally {
            server.stop(0);
        }
    }

    private static void use(URI server, Connections http) {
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
        Uploads uploads = new Uploads(gateways, S3Settings.DEFAULT_TIMEOUT, Uploads.PART_BYTES);
        byte[] body = new byte[BYTES];
        S3Address object = new S3Address("rehearsal", "table/file");
        for (int i = 0; i < UPLOADS; i++) {
            var _ = uploads.putAnew(() -> new ByteArrayInputStream(body), BYTES, () -> object, i, () -> false);
        }
        S3Store store = new S3Store(gateways, S3Settings.DEFAULT_TIMEOUT);
        for (int i = 0; i < READS; i++) {
            store.read(object, "version", 0, READ_BYTES).close();
        }
    }

    private static void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            exchange.getResponseHeaders().add("ETag", "version");
            if (exchange.getRequestMethod().equals("GET")) {
                exchange.sendResponseHeaders(OK, READ_BYTES);
                exchange.getResponseBody().write(new byte[READ_BYTES]);
            } else {
                exchange.sendResponseHeaders(OK, NO_BODY);
            }
        }
    }
}
