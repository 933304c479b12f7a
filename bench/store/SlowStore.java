import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/**
 * A proxy before MinIO that answers as slowly as S3, and logs each request.
 *
 * <pre>java SlowStore.java FOLDER LOG KEYSTORE</pre>
 *
 * It listens on 127.0.0.1, at 9400 for HTTP and 9443 for HTTPS, and expects MinIO at 9000. A line of the log is: start and end in
 * microseconds, kind, bytes, connection, target. The kind of a throttled request is 503.
 */
record SlowStore(Link link, FolderBucket direct, PrintStream log, SSLContext tls) {
    private static final int MINIO_PORT = 9000;
    private static final int PLAIN_PORT = 9400;
    private static final int TLS_PORT = 9443;

    public static void main(String[] args) throws Exception {
        char[] password = "benchmark".toCharArray();
        KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(KeyStore.getInstance(new File(args[2]), password), password);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), null, null);
        Link link = new Link();
        PrintStream log = new PrintStream(new FileOutputStream(args[1], true));
        SlowStore store = new SlowStore(link, new FolderBucket(Path.of(args[0]), link), log, tls);
        Thread.ofPlatform().start(() -> store.listen(TLS_PORT));
        store.listen(PLAIN_PORT);
    }

    private void listen(int port) {
        try (var server = new ServerSocket(port, 4096, InetAddress.getLoopbackAddress()) {
            Connection.Gathering next() throws IOException {
                Connection.Gathering socket = new Connection.Gathering();
                implAccept(socket);
                return socket;
            }
        }) {
            while (true) {
                Connection.Gathering socket = server.next();
                Thread.ofPlatform().start(() -> serve(socket));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void serve(Connection.Gathering socket) {
        try (socket;
                Socket minio = new Socket()) {
            socket.setTcpNoDelay(true);
            Connection client = Connection.of(socket, socket.getLocalPort() == TLS_PORT ? secured(socket) : socket);
            while (true) {
                answer(Head.read(client.in()), client, minio);
            }
        } catch (IOException closed) {
            // A client may hang up at any time.
        }
    }

    private Socket secured(Socket socket) throws IOException {
        SSLSocket above = (SSLSocket) tls.getSocketFactory().createSocket(socket, null, true);
        above.setEnabledCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
        above.startHandshake();
        return above;
    }

    private void answer(Head request, Connection client, Socket minio) throws IOException {
        long start = micros();
        String kind = request.target().contains("list-type")
                ? "LIST"
                : request.words().getFirst();
        boolean isAdmitted = link.admits();
        if (request.fields().containsKey("Expect")) {
            Head.write(client.out(), "HTTP/1.1 100 Continue\r\n\r\n");
            client.flush();
        }
        long bytes = 0;
        if (!isAdmitted) {
            kind = "503";
            copy(client.in(), OutputStream.nullOutputStream(), request.length(), client);
            Head.write(client.out(), request.error("503 Slow Down", "SlowDown"));
        } else if (request.target().startsWith(FolderBucket.PATH)) {
            bytes = direct.answer(request, client);
        } else {
            bytes = forward(request, client, minio);
        }
        client.flush();
        int port = client.socket().getPort();
        log.println(start + " " + micros() + " " + kind + " " + bytes + " " + port + " " + request.target());
    }

    private long forward(Head request, Connection client, Socket minio) throws IOException {
        if (!minio.isConnected()) {
            minio.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), MINIO_PORT));
            minio.setTcpNoDelay(true);
        }
        Head.write(minio.getOutputStream(), request.text());
        copy(client.in(), minio.getOutputStream(), request.length(), client);
        InputStream from = new BufferedInputStream(minio.getInputStream());
        Head answer = Head.read(from);
        Head.write(client.out(), answer.text());
        long bytes = request.isHead() ? 0 : answer.length();
        copy(from, client.out(), bytes, client);
        for (boolean more = !request.isHead() && answer.fields().containsKey("Transfer-Encoding"); more; ) {
            String size = Head.line(from);
            Head.write(client.out(), size + "\r\n");
            copy(from, client.out(), Long.parseLong(size, 16) + 2, client);
            more = !size.equals("0");
        }
        return bytes + request.length();
    }

    private void copy(InputStream in, OutputStream out, long length, Connection client) throws IOException {
        link.pace(length, (_, most) -> {
            if (in.readNBytes(client.buffer(), 0, most) < most) {
                throw new EOFException();
            }
            out.write(client.buffer(), 0, most);
            client.flush();
            return most;
        });
    }

    private static long micros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
