package reckon.s3;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;

/**
 * HTTP to a store, over all addresses of its name. The JDK's client would take only the first, and S3 limits each. That one
 * serves only where a proxy is set, which then chooses the address. Safe for any thread.
 */
final class Connections implements SdkHttpClient {
    interface Resolver {
        InetAddress[] addressesOf(String host) throws IOException;
    }

    static {
        // The JDK keeps only five idle connections to a proxy, so a scan would keep making new ones.
        System.getProperties().putIfAbsent("http.maxConnections", "128");
    }

    private record Origin(String protocol, String host, int port) {}

    private final Duration timeout;
    private final Resolver resolver;
    private final Predicate<URI> isBehindProxy;
    private final Supplier<SocketFactory> tls;
    private final Map<Origin, SdkHttpClient> clients = new ConcurrentHashMap<>();

    Connections(Duration timeout) {
        this(timeout, InetAddress::getAllByName, Connections::isBehindProxy);
    }

    Connections(Duration timeout, Resolver resolver, Predicate<URI> isBehindProxy) {
        this(timeout, resolver, isBehindProxy, SSLSocketFactory::getDefault);
    }

    Connections(Duration timeout, Resolver resolver, Predicate<URI> isBehindProxy, Supplier<SocketFactory> tls) {
        this.tls = tls;
        this.timeout = timeout;
        this.resolver = resolver;
        this.isBehindProxy = isBehindProxy;
    }

    private static boolean isBehindProxy(URI uri) {
        ProxyConfiguration named = ProxyConfiguration.builder().build();
        List<Proxy> chosen = Optional.ofNullable(ProxySelector.getDefault())
                .map(selector -> selector.select(uri))
                .orElse(List.of());
        return (named.host() != null && named.nonProxyHosts().stream().noneMatch(uri.getHost()::matches))
                || chosen.stream().anyMatch(proxy -> proxy.type() != Proxy.Type.DIRECT);
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        SdkHttpRequest head = request.httpRequest();
        return clients.computeIfAbsent(new Origin(head.protocol(), head.host(), head.port()), _ -> clientFor(head))
                .prepareRequest(request);
    }

    private SdkHttpClient clientFor(SdkHttpRequest head) {
        return isBehindProxy.test(head.getUri())
                ? UrlConnectionHttpClient.builder()
                        .connectionTimeout(Connection.MAX_CONNECT_TIME)
                        .socketTimeout(timeout)
                        .build()
                : new Host(head.host(), head.port(), head.protocol().equals("https"), timeout, resolver, tls);
    }

    @Override
    public void close() {
        clients.values().forEach(SdkHttpClient::close);
    }
}
