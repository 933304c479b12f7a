package reckon.input;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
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

/** Queries tables that runs have written, on copies in this process. For one thread; its methods block. */
public final class TableCopies implements AutoCloseable {
    private final Database database = new Database(List.of(Scratch.FOLDER));
    private final Map<String, Path> copies = new HashMap<>();
    private final Map<String, List<List<String>>> answers = new HashMap<>();

    /** Every row of the result as text. */
    public List<List<String>> rows(String query) {
        return answers.computeIfAbsent(query, database::rows);
    }

    /** What stands for the table in a query. */
    public String readerOf(List<OutputFile> files) {
        return files.stream()
                .map(file -> Sql.literal(copies.computeIfAbsent(file.location(), TableCopies::copyOf)
                        .toString()))
                .collect(joining(", ", "read_parquet([", "], hive_partitioning = false)"));
    }

    private static Path copyOf(String location) {
        Path copy = Scratch.newPath(".parquet");
        try {
            if (S3Address.matches(location)) {
                var _ = S3Store.shared()
                        .parse(S3Address.parse(location), in -> Files.copy(in, copy, REPLACE_EXISTING))
                        .orElseThrow(() -> new ReckonException(ReckonException.Kind.DATA, location + " is missing"));
                return copy;
            }
            return Files.copy(Path.of(location), copy);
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
