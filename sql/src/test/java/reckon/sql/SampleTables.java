package reckon.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;

/** Two small tables with NULLs, repeats and nested values: {@code l} with a unique {@code id}, and {@code r}. */
public final class SampleTables {
    private SampleTables() {}

    public static Workbench in(Path folder) throws SQLException {
        Workbench bench = new Workbench(folder);
        bench.write("l.parquet", resource("tables/l.sql"));
        bench.write("r.parquet", resource("tables/r.sql"));
        bench.write("r.csv", resource("tables/r.sql"));
        return bench;
    }

    static String resource(String name) {
        try (InputStream file = SampleTables.class.getResourceAsStream(name)) {
            return new String(file.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A bare query becomes the output. */
    public static String pipeline(String sql) {
        return "CREATE VIEW l AS FROM read_parquet('l.parquet'); CREATE VIEW r AS FROM read_parquet('r.parquet');\n"
                + (sql.startsWith("CREATE") ? sql : "CREATE TABLE result AS " + sql);
    }
}
