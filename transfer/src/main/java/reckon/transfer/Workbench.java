package reckon.transfer;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.apache.commons.io.FileUtils;
import reckon.input.OwnedFolder;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.task.NamedPipe;
import reckon.transfer.jdbc.Queries;

/** A DuckDB of one thread, which keeps rows in their order and streams them, and a temporary folder. */
public final class Workbench implements AutoCloseable {
    private static final long MEMORY_BYTES = 1L << 30;

    private final OwnedFolder scratch;
    private final Connection duck;

    /** @param folders those that SQL may use beside the temporary one */
    public Workbench(List<Path> folders) throws IOException {
        scratch = new OwnedFolder(FileUtils.getTempDirectory().toPath(), "reckon-transfer-");
        scratch.make();
        try {
            duck = Databases.open(new Databases.Settings(
                    1, MEMORY_BYTES, null, "UTC", Lists.join(folders, List.of(scratch.path)), ""));
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    public Connection connection() {
        return duck;
    }

    /** A place for a file that goes when this is closed. */
    public Path temporary(String name) {
        return scratch.path.resolve(name);
    }

    /** The names and types of a query's columns. */
    public List<List<String>> describe(String query) {
        return Lists.map(rows("DESCRIBE " + query), row -> row.subList(0, 2));
    }

    /** As {@link Queries#rows}. */
    public List<List<String>> rows(String sql) {
        return Queries.rows(duck, Workbench::failure, sql);
    }

    /** Returns the number of rows. */
    public long copy(String query, Path file, String options) {
        try (Statement statement = duck.createStatement()) {
            return statement.executeLargeUpdate(
                    "COPY (%s) TO %s (%s)".formatted(query, Sql.literal(file.toString()), options));
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** Writes CSV without a header, in which only a NULL is empty without quotes. Returns the number of rows. */
    public long csv(String query, boolean quoteAll, OutputStream out) throws IOException {
        Path pipe = temporary("pipe");
        String options = "FORMAT csv, HEADER false, USE_TMP_FILE false" + (quoteAll ? ", FORCE_QUOTE *" : "");
        return NamedPipe.through(pipe, out, () -> copy(query, pipe, options));
    }

    /** SQL for a value, which fails instead where the condition holds. The message is completed by the start of the text. */
    public static String unless(String condition, String text, String before, String after, String value) {
        return "CASE WHEN %s THEN error(concat(%s, left(%s, 60), %s)) ELSE %s END"
                .formatted(condition, Sql.literal(before + " '"), text, Sql.literal("'" + after), value);
    }

    /** SQL for whether the text of a number or a time has more digits after its point, zeros aside. */
    public static String hasMoreDigits(String text, int digits) {
        return "regexp_matches(%s, '\\.[0-9]{%d}[0-9]*[1-9]')".formatted(text, digits);
    }

    private static ReckonException failure(SQLException cause) {
        String message = String.valueOf(cause.getMessage()).replaceFirst("^Invalid Input Error: ", "");
        return new ReckonException(ReckonException.Kind.DATA, message, cause);
    }

    @Override
    public void close() {
        try {
            duck.close();
        } catch (SQLException e) {
            throw failure(e);
        } finally {
            scratch.remove();
        }
    }
}
