package reckon.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.function.BiPredicate;
import reckon.testing.LocalPostgres;
import reckon.transfer.postgres.PostgresUrl;

/** Passes one connection to PostgreSQL, and closes both ends instead of passing one of its answers. */
public final class CuttingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final LocalPostgres database;

    /** @param cuts is given the number and the text of each piece that the server sends */
    public CuttingProxy(LocalPostgres database, BiPredicate<Integer, String> cuts) throws IOException {
        this.database = database;
        Thread.startVirtualThread(() -> {
            try (Socket client = listener.accept();
                    Socket server = new Socket(InetAddress.getLoopbackAddress(), database.port())) {
                Thread.startVirtualThread(() -> pass(client, server, (_, _) -> false));
                pass(server, client, cuts);
            } catch (IOException _) {
                // It was closed unused.
            }
        });
    }

    public PostgresUrl url() {
        return urlOf(new LocalPostgres(database.programs(), listener.getLocalPort(), database.name()));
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
