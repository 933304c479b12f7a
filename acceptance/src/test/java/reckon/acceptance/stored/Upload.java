package reckon.acceptance.stored;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/** One version of a depot's file. Every fiftieth row is billed, with 100 cents unless it is the one that may be wrong. */
record Upload(int depot, int rows, boolean isWrong) {
    /** Parquet's bounds are those of other rows, and the row lies where the fingerprint of a large text does not look. */
    private static final int WRONG_ROW = 2000;

    long cents() {
        return rows / 50 * 100L + (isWrong ? 400 : 0);
    }

    byte[] bytes(Connection database, Path file) throws IOException, SQLException {
        Databases.execute(database, """
                COPY (SELECT %d AS depot, (i %% 50)::INTEGER AS kind,
                             (CASE WHEN i = %d THEN %d WHEN kind = 0 THEN 100 ELSE 100 + 800 * (i %% 2) END)::INTEGER AS cents,
                             md5((i + depot * 100000)::VARCHAR) AS note
                      FROM range(%d) t(i) ORDER BY i)
                TO %s %s""".formatted(
                        depot,
                        Math.min(WRONG_ROW, rows / 100 * 50),
                        isWrong ? 500 : 100,
                        rows,
                        Sql.literal(file.toString()),
                        file.toString().endsWith(".csv") ? "" : "(COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0)"));
        return Files.readAllBytes(file);
    }
}
