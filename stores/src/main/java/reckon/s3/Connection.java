package reckon.s3;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.function.Supplier;
import javax.net.SocketFactory;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.apache.commons.io.IOUtils;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one address of a store.
 *
 * @param socket below any TLS
 */
record Connection(InetAddress address, Socket socket, DefaultBHttpClientConnection http, long openedNanos) {
    static final Duration MAX_CONNECT_TIME = Duration.ofSeconds(2);

    /** What is no store must not fill the heap. */
    private static final Http1Config LIMITS = Http1Config.custom()
            .setMaxLineLength(64 << 10)
            .setMaxHeaderCount(1000)
            .build();

    /** TLS asks for each record's header and body apart, which would be two system calls for 16 KiB. */
    private static final class BufferedSocket extends Socket {
        private static final int BYTES = 64 << 10;

        private @Nullable InputStream in;

        BufferedSocket() {
            super(Proxy.NO_PROXY);
        }

        @Override
        public InputStream getInputStream() throws IOException {
            if (in == null) {
                in = new BufferedInputStream(super.getInputStream(), BYTES);
            }
            return in;
        }
    }

    /** @param certified the name that its certificate must have, or null for plain HTTP */
    static Connection open(
            InetSocketAddress target, @Nullable String certified, Supplier<SocketFactory> tls, Duration timeout)
            throws IOException {
        Socket socket = certified == null ? new Socket(Proxy.NO_PROXY) : new BufferedSocket();
        try {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
            socket.connect(target, (int) MAX_CONNECT_TIME.toMillis());
            DefaultBHttpClientConnection http = new DefaultBHttpClientConnection(LIMITS);
            if (certified == null) {
                http.bind(socket);
            } else {
                http.bind(secured((SSLSocketFactory) tls.get(), socket, certified), socket);
            }
            return new Connection(target.getAddress(), socket, http, System.nanoTime());
        } catch (IOException | RuntimeException e) {
            IOUtils.closeQuietly(socket);
            throw e;
        }
    }

    private static SSLSocket secured(SSLSocketFactory sockets, Socket socket, String name) throws IOException {
        SSLSocket tls = (SSLSocket) sockets.createSocket(socket, name, socket.getPort(), true);
        SSLParameters parameters = tls.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        tls.setSSLParameters(parameters);
        tls.startHandshake();
        return tls;
    }

    /** Any thread may call it, and it does not block. */
    void close() {
        IOUtils.closeQuietly(socket);
    }
}
