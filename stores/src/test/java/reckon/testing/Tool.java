package reckon.testing;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * What some tests need beyond a JDK and Maven. A fixture gets a tool only through {@link #require}, which skips the
 * test where it is missing. {@code -Dwithout.tools} makes them all count as missing.
 */
public enum Tool {
    MINIO("MinIO", "minio", "--version"),
    /** With initdb and psql beside it. */
    POSTGRES("PostgreSQL", "postgres", "--version"),
    PGBOUNCER("PgBouncer", "pgbouncer", "--version"),
    CHROMIUM("Chromium", "chromium", "--version"),
    PYTHON("Python", "python3", "--version"),
    /** A Python with pyarrow, pyiceberg and pyspark. Spark takes the Java that is on the PATH. */
    READERS("Python with Spark", "readers-python", "--version"),
    /** A Python with the release of DuckDB whose results Reckon promises. */
    RELEASED_DUCKDB("Python with DuckDB", "released-python", "-c", "import duckdb"),
    MOUNTS("mount namespaces", "unshare", "--mount", "true"),
    CUTS(
            "network namespaces",
            "unshare",
            "--net",
            "sh",
            "-ec",
            "ip link add name hub type bridge; ip link add name one type veth peer name two; nft add table ip cuts");

    private static final Map<Tool, Optional<Path>> FOUND = new ConcurrentHashMap<>();

    private final String title;
    private final String program;
    private final List<String> trial;

    Tool(String title, String program, String... trial) {
        this.title = title;
        this.program = program;
        this.trial = List.of(trial);
    }

    /** Its program. Call this on the test's own thread. */
    public Path require() {
        ToolUsers.note();
        assumeTrue(isPresent(), "needs " + title);
        return FOUND.get(this).orElseThrow();
    }

    /** For a fixture that can do without it. */
    public boolean isPresent() {
        return program().isPresent();
    }

    public Optional<Path> program() {
        return Boolean.getBoolean("without.tools") ? Optional.empty() : FOUND.computeIfAbsent(this, Tool::find);
    }

    private Optional<Path> find() {
        return Stream.concat(
                        Stream.of(Path.of(System.getProperty("reckon.home"), ".tools", "bin")),
                        Stream.of(System.getenv("PATH").split(File.pathSeparator))
                                .map(Path::of))
                .map(folder -> folder.resolve(program))
                .filter(Files::isExecutable)
                .findFirst()
                .filter(this::works);
    }

    private boolean works(Path found) {
        try {
            return new ProcessBuilder(Stream.concat(Stream.of(found.toString()), trial.stream())
                                    .toList())
                            .redirectErrorStream(true)
                            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                            .start()
                            .onExit()
                            .join()
                            .exitValue()
                    == 0;
        } catch (IOException e) {
            return false;
        }
    }
}
