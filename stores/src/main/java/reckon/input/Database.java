package reckon.input;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.database.Databases;
import reckon.sql.database.IdleDatabases;
import reckon.sql.database.Types;

/** DuckDB for admission's small questions. Plain Parquet raises none, so it starts at the first. Thread-safe. */
public final class Database implements AutoCloseable {
    private static final IdleDatabases IDLE = new IdleDatabases();

    private interface Question<T> {
        T ask(Connection own) throws SQLException;
    }

    private final Databases.Settings settings;
    private final boolean borrows;
    private final Map<String, Type> types = new ConcurrentHashMap<>();
    private @Nullable DuckDBConnection connection;

    public Database(List<Path> folders) {
        this(Databases.Settings.reading(folders));
    }

    public Database(Databases.Settings settings) {
        this(settings, false);
    }

    private Database(Databases.Settings settings, boolean borrows) {
        this.settings = settings;
        this.borrows = borrows;
    }

    /** For a few questions, which would not repay the start of a database. It may read the scratch folder. */
    public static Database borrowed() {
        return new Database(Databases.Settings.reading(List.of(Scratch.FOLDER)), true);
    }

    /** Every row of the result as text, with the empty text for NULL. */
    public List<List<String>> rows(String sql) {
        return answer(own -> rows(own, sql));
    }

    private <T> T answer(Question<T> question) {
        try {
            if (borrows) {
                try (IdleDatabases.Loan loan = IDLE.borrow(settings)) {
                    return question.ask(loan.connection());
                }
            }
            try (Connection own = connect()) {
                return question.ask(own);
            }
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    private static List<List<String>> rows(Connection own, String sql) throws SQLException {
        try (Statement statement = own.createStatement()) {
            List<List<String>> rows = new ArrayList<>();
            if (statement.execute(sql)) {
                try (ResultSet result = statement.getResultSet()) {
                    while (result.next()) {
                        rows.add(row(result));
                    }
                }
            }
            return rows;
        }
    }

    private static List<String> row(ResultSet result) throws SQLException {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            String text = result.getString(column);
            row.add(text == null ? "" : text);
        }
        return row;
    }

    public String text(String expression) {
        return rows("SELECT CAST(" + expression + " AS VARCHAR)").getFirst().getFirst();
    }

    public Type type(String text) {
        return types.computeIfAbsent(text, this::parse);
    }

    private Type parse(String text) {
        return answer(own -> Types.parse(own, text));
    }

    private static ReckonException failure(SQLException e) {
        return new ReckonException(ReckonException.Kind.DATA, String.valueOf(e.getMessage()), e);
    }

    private synchronized Connection connect() throws SQLException {
        if (connection == null) {
            connection = Databases.open(settings).unwrap(DuckDBConnection.class);
        }
        return connection.duplicate();
    }

    /** Queries that are running go on, since each has a connection of its own. */
    @Override
    public synchronized void close() {
        try {
            if (connection != null) {
                connection.close();
                connection = null;
            }
        } catch (SQLException e) {
            throw failure(e);
        }
    }
}
