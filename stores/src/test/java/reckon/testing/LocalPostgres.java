package reckon.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;

/** A database of a real PostgreSQL on loopback. The server is shared by the tests of one process, and ended with it. */
public record LocalPostgres(Path programs, int port, String name) {
    public static final String USER = "clerk";
    public static final String PASSWORD = "s3cret+word";

    private static final AtomicInteger DATABASES = new AtomicInteger();
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
    private static LocalPostgres shared;

    /** Skips the test if PostgreSQL is not installed. */
    public static synchronized LocalPostgres newDatabase() throws IOException {
        Path programs = Tool.POSTGRES.require().toRealPath().getParent();
        if (shared == null) {
            shared = start(programs);
        }
        String name = "books" + DATABASES.incrementAndGet();
        shared.psql("CREATE DATABASE " + name);
        return new LocalPostgres(programs, shared.port, name);
    }

    /** Without the password. */
    public String url() {
        return "postgresql://%s@127.0.0.1:%d/%s".formatted(USER, port, name);
    }

    /** What psql prints, with bars between the values and NULL for one. */
    public List<String> psql(String sql) {
        ProcessBuilder psql = new ProcessBuilder(
                programs.resolve("psql").toString(), "-XqAt", "-P", "null=NULL", "-v", "ON_ERROR_STOP=1", url());
        psql.environment().put("PGPASSWORD", PASSWORD);
        psql.environment().put("PGTZ", "UTC");
        psql.environment().put("PGCLIENTENCODING", "UTF8");
        return Uncheck.get(() -> run(psql, sql)).lines().toList();
    }

    /** Until the query gives true. */
    public void await(String condition) {
        long giveUp = System.nanoTime() + Duration.ofMinutes(5).toNanos();
        while (!psql(condition).equals(List.of("t"))) {
            if (System.nanoTime() - giveUp > 0) {
                throw new AssertionError("never true: " + condition);
            }
        }
    }

    private static LocalPostgres start(Path programs) throws IOException {
        Path folder = Files.createTempDirectory("reckon-postgres");
        Path password = Files.writeString(folder.resolve("password"), PASSWORD);
        if (IS_ROOT) {
            run(new ProcessBuilder("chown", "-R", "nobody", folder.toString()), "");
        }
        String data = "--pgdata=" + folder.resolve("data");
        run(
                unprivileged(
                        folder,
                        programs.resolve("initdb"),
                        data,
                        "--no-sync",
                        "--no-locale",
                        "--encoding=UTF8",
                        "--auth=scram-sha-256",
                        "--username=" + USER,
                        "--pwfile=" + password),
                "");
        Path log = folder.resolve("log");
        // It cannot choose a port itself, and another process may take a free one first.
        for (int attempt = 0; attempt < 10; attempt++) {
            int port = freePort();
            Process server = unprivileged(
                            folder,
                            programs.resolve("postgres"),
                            "-D",
                            "data",
                            "-F",
                            "-k",
                            "",
                            "-h",
                            "127.0.0.1",
                            "-p",
                            port)
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            while (server.isAlive() && !Files.readString(log).contains("ready to accept")) {
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            }
            if (server.isAlive()) {
                Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                    Uncheck.run(() ->
                            run(unprivileged(folder, programs.resolve("pg_ctl"), data, "stop", "-m", "immediate"), ""));
                    FileUtils.deleteQuietly(folder.toFile());
                }));
                return new LocalPostgres(programs, port, "postgres");
            }
        }
        throw new IOException("PostgreSQL did not start: " + Files.readString(log));
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    /** PostgreSQL refuses to run as root. */
    private static ProcessBuilder unprivileged(Path folder, Object... command) {
        Stream<String> prefix =
                IS_ROOT ? Stream.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups") : Stream.empty();
        return new ProcessBuilder(Stream.concat(prefix, Stream.of(command).map(Object::toString))
                        .toList())
                .directory(folder.toFile());
    }

    private static String run(ProcessBuilder builder, String input) throws IOException {
        Process process = builder.redirectErrorStream(true).start();
        try (var in = process.outputWriter(UTF_8)) {
            in.write(input);
        }
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(builder.command() + " failed: " + out);
        }
        return out;
    }
}
