package reckon.acceptance.lake;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.io.IOUtils;

/** Puts TLS before a plain server on loopback, as a load balancer does. */
final class TlsGateway implements AutoCloseable {
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final ServerSocket listener;

    TlsGateway(URI plain, Path certificate, Path key) throws IOException {
        var tls = (JdkSslContext) SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                .sslProvider(SslProvider.JDK)
                .build();
        listener = tls.context().getServerSocketFactory().createServerSocket(0, 200, InetAddress.getLoopbackAddress());
        var _ = threads.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(plain.getHost(), plain.getPort());
                pass(client, server);
                pass(server, client);
            }
        });
    }

    private void pass(Socket from, Socket to) {
        var _ = threads.submit(() -> {
            try (from;
                    to) {
                to.setTcpNoDelay(true);
                return from.getInputStream().transferTo(to.getOutputStream());
            }
        });
    }

    String endpoint() {
        return "https://localhost:" + listener.getLocalPort();
    }

    @Override
    public void close() {
        IOUtils.closeQuietly(listener);
        threads.shutdownNow();
    }
}
