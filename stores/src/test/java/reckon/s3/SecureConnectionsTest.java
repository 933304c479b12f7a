package reckon.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

class SecureConnectionsTest {
    private static final String PASSWORD = "made-up";

    @Test
    void aCertificateMustBeTrustedAndHaveTheStoresName(@TempDir Path folder) throws Exception {
        SSLContext own = contextFor("store.invalid", folder.resolve("keys.p12"));
        HttpsServer server =
                HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.sendResponseHeaders(204, -1);
                    exchange.close();
                });
        server.setHttpsConfigurator(new HttpsConfigurator(own));
        server.start();
        int port = server.getAddress().getPort();
        SSLContext usual = SSLContext.getDefault();
        try {
            assertThatThrownBy(() -> statusOf("store.invalid", port)).isInstanceOf(SSLHandshakeException.class);
            SSLContext.setDefault(own);
            assertThat(statusOf("store.invalid", port)).isEqualTo(204);
            assertThatThrownBy(() -> statusOf("other.invalid", port)).isInstanceOf(SSLHandshakeException.class);
        } finally {
            SSLContext.setDefault(usual);
            server.stop(0);
        }
    }

    private static int statusOf(String host, int port) throws IOException {
        try (Connections http = new Connections(
                S3Settings.DEFAULT_TIMEOUT, _ -> new InetAddress[] {InetAddress.getLoopbackAddress()}, _ -> false)) {
            SdkHttpRequest request = SdkHttpRequest.builder()
                    .method(SdkHttpMethod.GET)
                    .uri(URI.create("https://" + host + ":" + port + "/"))
                    .build();
            return http.prepareRequest(
                            HttpExecuteRequest.builder().request(request).build())
                    .call()
                    .httpResponse()
                    .statusCode();
        }
    }

    private static SSLContext contextFor(String name, Path file) throws Exception {
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=store",
                        "-ext",
                        "san=dns:" + name,
                        "-keystore",
                        file.toString(),
                        "-storepass",
                        PASSWORD)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, PASSWORD.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }
}
