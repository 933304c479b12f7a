package reckon.input;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import reckon.sql.Sql;

/** Compares tables that runs have written, on copies in this process. For one thread; its methods block. */
public final class SharedRows implements AutoCloseable {
    private final Database database = new Database(List.of(Scratch.FOLDER));
    private final Map<String, Path> copies = new HashMap<>();

    /**
     * Whether most of the smaller table's distinct rows are in the other, by the earlier one's columns. It is false if
     * the later one lacks any of those, or if they cannot be read or compared.
     */
    public boolean areMost(List<OutputFile> earlier, List<OutputFile> later, List<String> ignored) {
        try {
            String first = readerOf(earlier);
            String columns = database.rows("DESCRIBE FROM " + first).stream()
                    .map(List::getFirst)
                    .filter(name -> ignored.stream().noneMatch(name::equalsIgnoreCase))
                    .map(Sql::identifier)
                    .collect(joining(", "));
            return !columns.isEmpty()
                    && Boolean.parseBoolean(database.text("""
                    (WITH a AS (SELECT DISTINCT %1$s FROM %2$s), b AS (SELECT DISTINCT %1$s FROM %3$s)
                     SELECT 2 * count(*) > least((SELECT count(*) FROM a), (SELECT count(*) FROM b))
                     FROM (FROM a INTERSECT FROM b))""".formatted(columns, first, readerOf(later))));
        } catch (ReckonException e) {
            if (e.kind() == ReckonException.Kind.TRANSIENT) {
                throw e;
            }
            return false;
        }
    }

    private String readerOf(List<OutputFile> files) {
        return files.stream()
                .map(file -> Sql.literal(copies.computeIfAbsent(file.location(), SharedRows::copyOf)
                        .toString()))
                .collect(joining(", ", "read_parquet([", "], hive_partitioning = false)"));
    }

    private static Path copyOf(String location) {
        try {
            byte[] bytes = S3Address.matches(location)
                    ? S3Store.shared()
                            .parse(S3Address.parse(location), InputStream::readAllBytes)
                            .orElseThrow(() -> new ReckonException(ReckonException.Kind.DATA, location + " is missing"))
                    : Files.readAllBytes(Path.of(location));
            return Scratch.write(Scratch.newPath(".parquet"), bytes);
        } catch (IOException e) {
            throw new ReckonException(ReckonException.Kind.DATA, location + " cannot be read", e);
        }
    }

    @Override
    public void close() {
        database.close();
        copies.values().forEach(Scratch::delete);
    }
}
