package reckon.transfer.postgres;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Properties;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocket;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.util.PSQLException;

/** The driver makes these by their names, and gets sockets that pass through a {@link Greeting}. It connects them itself. */
public final class PsqlSockets extends SocketFactory {
    /** The driver's own TLS, with all of its checks. */
    public static final class Tls extends LibPQFactory {
        public Tls(Properties settings) throws PSQLException {
            super(settings);
        }

        @Override
        public Socket createSocket(Socket plain, String host, int port, boolean autoClose) throws IOException {
            return new GreetingTlsSocket((SSLSocket) super.createSocket(plain, host, port, autoClose));
        }
    }

    @Override
    public Socket createSocket() {
        Greeting greeting = new Greeting();
        return new Socket() {
            @Override
            public InputStream getInputStream() throws IOException {
                return greeting.from(super.getInputStream());
            }

            @Override
            public OutputStream getOutputStream() throws IOException {
                return greeting.to(super.getOutputStream());
            }
        };
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
        throw new UnsupportedOperationException();
    }
}
