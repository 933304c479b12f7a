package reckon.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A gateway on this machine that passes one request a connection to a real store, or spoils it. It answers probes itself. */
public final class FaultyProxy implements AutoCloseable {
    public enum Fault {
        NONE,
        THROTTLE,
        /** Takes no body and never answers. */
        SILENCE,
        /** The store gets half of the body. */
        CUT_REQUEST,
        /** The store gets the body with one bit changed. */
        FLIP_REQUEST,
        /** The store does the work, and the client never learns. */
        LOSE_ANSWER,
        CUT_ANSWER,
        /** The answer ends after its first line. */
        CUT_HEADERS,
        /** As a proxy answers while its route has no backend. */
        NO_ROUTE,
        DENY,
        /** As a store that applies conditions only to reads. */
        DROP_CONDITION,
        /** Holds a write as a store would that honours only If-None-Match. */
        HOLD_WITHOUT_IF_MATCH,
        DROP_IF_MATCH,
        /** Takes the whole request, and passes it on only at the next release, or when the proxy is closed. */
        HOLD
    }

    private static final Pattern LENGTH = Pattern.compile("(?im)^content-length: *(\\d+)");
    private static final Pattern RANGE = Pattern.compile("(?im)^range: *bytes=(\\S+)");
    private static final String SLOW_DOWN = "HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: 36\r\n\r\n"
            + "<Error><Code>SlowDown</Code></Error>";

    private static final String DENIED = "HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: 40\r\n\r\n"
            + "<Error><Code>AccessDenied</Code></Error>";

    private static final String NO_PAGE =
            "HTTP/1.1 404 Not Found\r\nConnection: close\r\nContent-Length: 18\r\n\r\n404 page not found";

    public final AtomicInteger requests = new AtomicInteger();
    public final Queue<String> requestLines = new ConcurrentLinkedQueue<>();
    public final Queue<String> ranges = new ConcurrentLinkedQueue<>();
    public final AtomicInteger faults = new AtomicInteger();

    private final URI store;
    private final BiFunction<Integer, String, Fault> faultOfRequest;
    private final ServerSocket server;
    private final CountDownLatch closed = new CountDownLatch(1);
    private volatile CountDownLatch released = new CountDownLatch(1);

    public FaultyProxy(URI store, IntFunction<Fault> faultOfRequest) throws IOException {
        this("127.0.0.1", store, (number, _) -> faultOfRequest.apply(number));
    }

    /** @param faultOfRequest takes its number and its first line */
    public FaultyProxy(String host, URI store, BiFunction<Integer, String, Fault> faultOfRequest) throws IOException {
        server = new ServerSocket(0, 64, InetAddress.getByName(host));
        this.store = store;
        this.faultOfRequest = faultOfRequest;
        Thread.ofVirtual().start(() -> {
            try {
                while (true) {
                    Socket client = server.accept();
                    Thread.ofVirtual().start(() -> serve(client));
                }
            } catch (IOException e) {
                // Closed.
            }
        });
    }

    public URI endpoint() {
        return URI.create("http://" + server.getInetAddress().getHostAddress() + ":" + server.getLocalPort());
    }

    /** Passes on the requests that it holds. */
    public synchronized void release() {
        CountDownLatch held = released;
        released = new CountDownLatch(server.isClosed() ? 0 : 1);
        held.countDown();
    }

    private void serve(Socket client) {
        try (client) {
            InputStream in = new BufferedInputStream(client.getInputStream());
            String head = readHead(in);
            if (head.startsWith("OPTIONS")) {
                client.getOutputStream().write(SLOW_DOWN.getBytes(ISO_8859_1));
                return;
            }
            String line = head.lines().findFirst().orElseThrow();
            requestLines.add(line);
            RANGE.matcher(head).results().forEach(range -> ranges.add(range.group(1)));
            Fault fault = faultOfRequest.apply(requests.getAndIncrement(), line);
            faults.addAndGet(fault == Fault.NONE ? 0 : 1);
            if (head.contains("100-continue")) {
                client.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
            }
            if (fault == Fault.SILENCE) {
                closed.await();
                return;
            }
            Matcher length = LENGTH.matcher(head);
            byte[] body = in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
            if (fault == Fault.HOLD || fault == Fault.HOLD_WITHOUT_IF_MATCH) {
                released.await();
            }
            if (fault == Fault.FLIP_REQUEST && body.length > 0) {
                body[body.length / 2] ^= 1;
            }
            byte[] answer = switch (fault) {
                case THROTTLE -> SLOW_DOWN.getBytes(ISO_8859_1);
                case NO_ROUTE -> NO_PAGE.getBytes(ISO_8859_1);
                case DENY -> DENIED.getBytes(ISO_8859_1);
                case DROP_CONDITION -> forward(head.replaceAll("(?im)^if-(none-)?match:.*\r\n", ""), body, fault);
                case DROP_IF_MATCH, HOLD_WITHOUT_IF_MATCH ->
                    forward(head.replaceAll("(?im)^if-match:.*\r\n", ""), body, fault);
                default -> forward(head, body, fault);
            };
            int sent = switch (fault) {
                case LOSE_ANSWER -> 0;
                case CUT_ANSWER -> answer.length - 20;
                case CUT_HEADERS -> new String(answer, ISO_8859_1).indexOf('\n') + 1;
                case NONE,
                        NO_ROUTE,
                        DENY,
                        DROP_CONDITION,
                        DROP_IF_MATCH,
                        HOLD_WITHOUT_IF_MATCH,
                        THROTTLE,
                        SILENCE,
                        CUT_REQUEST,
                        FLIP_REQUEST,
                        HOLD -> answer.length;
            };
            client.getOutputStream().write(answer, 0, sent);
        } catch (IOException | InterruptedException e) {
            // The client sees a broken connection.
        }
    }

    private byte[] forward(String head, byte[] body, Fault fault) throws IOException {
        try (Socket upstream = new Socket(store.getHost(), store.getPort())) {
            String closing = head.replaceAll("(?im)^(connection|expect):.*\r\n", "")
                    .replace("\r\n\r\n", "\r\nConnection: close\r\n\r\n");
            upstream.getOutputStream().write(closing.getBytes(ISO_8859_1));
            upstream.getOutputStream().write(body, 0, fault == Fault.CUT_REQUEST ? body.length / 2 : body.length);
            return fault == Fault.CUT_REQUEST ? new byte[0] : answerOf(upstream);
        }
    }

    /** A store that refuses a write without reading its body resets the connection after its answer. */
    private static byte[] answerOf(Socket upstream) throws IOException {
        ByteArrayOutputStream answer = new ByteArrayOutputStream();
        try {
            upstream.getInputStream().transferTo(answer);
        } catch (SocketException e) {
            if (answer.size() == 0) {
                throw e;
            }
        }
        return answer.toByteArray();
    }

    private static String readHead(InputStream in) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", Math.max(0, head.length() - 4)) < 0) {
            int next = in.read();
            if (next < 0) {
                throw new EOFException();
            }
            head.append((char) next);
        }
        return head.toString();
    }

    @Override
    public void close() throws IOException {
        closed.countDown();
        server.close();
        release();
    }
}
