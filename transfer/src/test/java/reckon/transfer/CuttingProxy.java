package reckon.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Map;
import java.util.function.BiPredicate;
import reckon.testing.LocalPostgres;
import reckon.transfer.postgres.PostgresUrl;

/** Passes connections to a server on loopback, and closes both ends of one instead of passing one of its answers. */
public final class CuttingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

    /** @param cuts is given the text of each piece that the server sends, and its number within the connection */
    public CuttingProxy(int port, BiPredicate<Integer, String> cuts) throws IOException {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Thread.ofPlatform().daemon().start(() -> serve(client, port, cuts));
                }
            } catch (IOException _) {
                // It has been closed.
            }
        });
    }

    private static void serve(Socket client, int port, BiPredicate<Integer, String> cuts) {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), port)) {
            Thread.startVirtualThread(() -> pass(client, server, (_, _) -> false));
            pass(server, client, cuts);
        } catch (IOException _) {
            // The client sees its connection end.
        }
    }

    public URI uri() {
        return URI.create("http://127.0.0.1:" + listener.getLocalPort());
    }

    /** The database as it is reached through this. */
    public LocalPostgres before(LocalPostgres database) {
        return new LocalPostgres(database.programs(), listener.getLocalPort(), database.name());
    }

    public static PostgresUrl urlOf(LocalPostgres database) {
        return new PostgresUrl(database.url(), Map.of("PGPASSWORD", LocalPostgres.PASSWORD, "PGSSLMODE", "disable"));
    }

    private static void pass(Socket from, Socket to, BiPredicate<Integer, String> cuts) {
        byte[] buffer = new byte[1 << 16];
        try (from;
                to) {
            to.setTcpNoDelay(true);
            for (int piece = 0, length; (length = from.getInputStream().read(buffer)) > 0; piece++) {
                if (cuts.test(piece, new String(buffer, 0, length, ISO_8859_1))) {
                    return;
                }
                to.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException _) {
            // The other direction has ended.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
