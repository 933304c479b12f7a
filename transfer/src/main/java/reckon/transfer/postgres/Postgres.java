package reckon.transfer.postgres;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.copy.PGCopyOutputStream;
import org.postgresql.ssl.MakeSSL;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLWarning;
import org.postgresql.util.ServerErrorMessage;
import reckon.plan.ReckonException;
import reckon.transfer.jdbc.Queries;

/**
 * One session, with the settings that psql would have. Whatever is set here lasts only for a transaction, since a pooler may hand
 * the session on after that. Closing it rolls back what is not committed.
 */
public final class Postgres implements AutoCloseable {
    private static final String REPEAT = "\nRepeat the command, which does nothing twice.";

    private final PostgresUrl url;
    private final Connection connection;

    public Postgres(PostgresUrl url) {
        this.url = url;
        try {
            connection = Objects.requireNonNull(new Driver().connect(url.forTheDriver(), url.properties()));
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** The server then notices within two minutes if this machine is gone, and frees the transaction's locks. */
    public void begin(String modes) {
        execute("BEGIN " + modes);
        execute(
                "SET LOCAL tcp_keepalives_idle = 30; SET LOCAL tcp_keepalives_interval = 10; SET LOCAL tcp_keepalives_count = 6");
    }

    /**
     * Returns once the transaction, and all that it has seen, is as safe as the server makes any commit. One that has written nothing
     * would not wait for a synchronous standby, which may lack the commit of an attempt that was cut off.
     */
    public void commit() {
        execute("""
                SELECT pg_logical_emit_message(true, 'reckon', '')
                WHERE current_setting('synchronous_standby_names') <> '' AND txid_current_if_assigned() IS NULL""");
        try (Statement statement = connection.createStatement()) {
            statement.execute("COMMIT");
            for (SQLWarning warning = statement.getWarnings(); warning != null; warning = warning.getNextWarning()) {
                if (warning instanceof PSQLWarning own && isFrom(own.getServerErrorMessage(), "SyncRepWaitForLSN")) {
                    throw new ReckonException(
                            ReckonException.Kind.UNREACHABLE, url + ": " + warning.getMessage() + REPEAT, warning);
                }
            }
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    public static String identifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** As {@link Queries#rows}. */
    public List<List<String>> rows(String sql, Object... parameters) {
        return Queries.rows(connection, this::failure, sql, parameters);
    }

    public void execute(String sql, Object... parameters) {
        var _ = rows(sql, parameters);
    }

    /** False also for a NULL. */
    public boolean holds(String condition, Object... parameters) {
        return rows("SELECT " + condition, parameters).getFirst().getFirst().equals("t");
    }

    /** @param relation a qualified and quoted name */
    public List<PostgresColumn> columnsOf(String relation) {
        return rows(PostgresColumn.OF_A_RELATION, relation).stream()
                .map(PostgresColumn::of)
                .toList();
    }

    public CopyOut copyOut(String sql) {
        try {
            return connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql);
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** Returns the number of rows that the table took. */
    public long copyIn(String sql, IOConsumer<OutputStream> writer) throws IOException {
        try {
            PGCopyOutputStream out = new PGCopyOutputStream(connection.unwrap(PGConnection.class), sql);
            writer.accept(out);
            return out.endCopy();
        } catch (SQLException e) {
            throw failure(e);
        } catch (IOException e) {
            if (e.getCause() instanceof SQLException cause) {
                throw failure(cause);
            }
            throw e;
        }
    }

    /** A connection that is lost or turned away leaves the outcome open. One that lacks a password is the user's to mend. */
    public ReckonException failure(SQLException cause) {
        String state = Objects.toString(cause.getSQLState(), "");
        String message = url + ": " + cause.getMessage();
        if (state.matches("28...|08004|3D000") || isOfCertificates(cause)) {
            return new ReckonException(ReckonException.Kind.USAGE, message, cause);
        }
        return state.matches("08...|57P..|53300")
                ? new ReckonException(ReckonException.Kind.UNREACHABLE, message + REPEAT, cause)
                : new ReckonException(ReckonException.Kind.DATA, message, cause);
    }

    /** The driver gives these the code of a lost connection. It fails a wrong host name by itself, without a cause. */
    private static boolean isOfCertificates(SQLException failure) {
        return causesOf(failure)
                        .anyMatch(cause ->
                                cause instanceof GeneralSecurityException || cause instanceof FileNotFoundException)
                || (failure.getCause() == null
                        && Stream.of(failure.getStackTrace())
                                .anyMatch(frame -> frame.getClassName().equals(MakeSSL.class.getName())));
    }

    /** Whether a statement failed since {@code row_security} is off. Its code means any lack of rights. */
    public static boolean isOfAPolicy(Throwable failure) {
        return causesOf(failure)
                .anyMatch(cause -> cause instanceof PSQLException refusal
                        && isFrom(refusal.getServerErrorMessage(), "check_enable_rls"));
    }

    /** A message's text may be in any language. */
    private static boolean isFrom(@Nullable ServerErrorMessage message, String routine) {
        return message != null && routine.equals(message.getRoutine());
    }

    private static Stream<Throwable> causesOf(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw failure(e);
        }
    }
}
