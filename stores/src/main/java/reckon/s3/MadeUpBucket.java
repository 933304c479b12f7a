package reckon.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** A bucket for a rehearsal, which can only be listed. It has a server of its own on 127.0.0.1, and made-up keys. */
public final class MadeUpBucket implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final int PAGE_KEYS = 1000;
    private static final int OBJECT_BYTES = 16 << 20;
    private static final int OK = 200;

    private final NavigableMap<String, String> versions;
    private final HttpServer server;
    private final Connections http = new Connections(S3Settings.DEFAULT_TIMEOUT);

    /** @param versions by keys that need no escapes. It may change between listings. */
    public MadeUpBucket(NavigableMap<String, String> versions) throws IOException {
        this.versions = versions;
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
        server.createContext("/", this::answer);
        server.start();
    }

    public S3Store store() {
        URI address = URI.create("http://" + HOST + ":" + server.getAddress().getPort());
        var settings = new S3Settings(List.of(address), "nowhere", "made", "up", "", false, S3Settings.DEFAULT_TIMEOUT);
        return new S3Store(new Gateways(settings, http), S3Settings.DEFAULT_TIMEOUT);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            Map<String, String> query = new HashMap<>();
            for (String pair :
                    String.valueOf(exchange.getRequestURI().getRawQuery()).split("&", -1)) {
                int equals = pair.indexOf('=');
                query.put(pair.substring(0, Math.max(0, equals)), URLDecoder.decode(pair.substring(equals + 1), UTF_8));
            }
            byte[] page = page(
                            query.getOrDefault("prefix", ""),
                            query.getOrDefault("continuation-token", query.getOrDefault("start-after", "")))
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(OK, page.length);
            exchange.getResponseBody().write(page);
        }
    }

    private String page(String prefix, String after) {
        List<Map.Entry<String, String>> objects =
                versions.tailMap(after.compareTo(prefix) < 0 ? prefix : after + '\0', true).entrySet().stream()
                        .takeWhile(object -> object.getKey().startsWith(prefix))
                        .limit(PAGE_KEYS)
                        .toList();
        StringBuilder xml = new StringBuilder("<ListBucketResult><EncodingType>url</EncodingType>");
        objects.forEach(object -> xml.append("<Contents><Key>" + object.getKey() + "</Key><ETag>&#34;"
                + object.getValue() + "&#34;</ETag><Size>" + OBJECT_BYTES + "</Size></Contents>"));
        boolean goesOn = objects.size() == PAGE_KEYS;
        if (goesOn) {
            xml.append("<NextContinuationToken>" + objects.getLast().getKey() + "</NextContinuationToken>");
        }
        return xml + "<IsTruncated>" + goesOn + "</IsTruncated></ListBucketResult>";
    }

    @Override
    public void close() {
        http.close();
        server.stop(0);
    }
}
