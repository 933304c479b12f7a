package reckon.sql.database;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import org.duckdb.DuckDBConnection;

/** Keeps a few databases between uses, since opening one takes longer than binding or sampling a small pipeline. */
public final class IdleDatabases {
    private record Idle(Databases.Settings settings, Connection database) {}

    private final Queue<Idle> idle = new ArrayBlockingQueue<>(8);
    private final Consumer<Connection> preparation;

    public IdleDatabases() {
        this(_ -> {});
    }

    /** @param preparation is given each database once, when it is new */
    IdleDatabases(Consumer<Connection> preparation) {
        this.preparation = preparation;
    }

    /** A database that nobody else uses meanwhile. Create only temporary objects in it, which end with the loan. */
    public Loan borrow(Databases.Settings settings) throws SQLException {
        Idle found = idle.poll();
        if (found != null && !found.settings().equals(settings)) {
            found.database().close();
            found = null;
        }
        if (found == null) {
            found = new Idle(settings, Databases.open(settings));
            preparation.accept(found.database());
        }
        return new Loan(found);
    }

    public final class Loan implements AutoCloseable {
        private final Idle lent;
        private final Connection connection;

        private Loan(Idle lent) throws SQLException {
            this.lent = lent;
            connection = lent.database().unwrap(DuckDBConnection.class).duplicate();
        }

        public Connection connection() {
            return connection;
        }

        @Override
        public void close() throws SQLException {
            connection.close();
            if (!isSound() || !idle.offer(lent)) {
                lent.database().close();
            }
        }

        /** DuckDB refuses all queries once one has met an internal error. */
        private boolean isSound() {
            try {
                Databases.execute(lent.database(), "SELECT 1");
                return true;
            } catch (SQLException _) {
                return false;
            }
        }
    }
}
