package reckon.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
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
            shared = start(programs, false);
        }
        String name = "books" + DATABASES.incrementAndGet();
        shared.psql("CREATE DATABASE " + name);
        return new LocalPostgres(programs, shared.port, name);
    }

    /** A server of its own, which takes TLS too, and keeps Berlin's time and German dates. It is ended with the process. */
    public static LocalPostgres inBerlin() throws IOException {
        return start(Tool.POSTGRES.require().toRealPath().getParent(), true);
    }

    /** @param database as it is reached through the pooler */
    public record Pooled(LocalPostgres database, Process pooler) implements AutoCloseable {
        @Override
        public void close() {
            pooler.destroyForcibly().onExit().join();
        }
    }

    /** Behind a PgBouncer that hands one session to transaction after transaction. */
    public Pooled pooled(Path folder) throws IOException {
        Path program = Tool.PGBOUNCER.require();
        Path log = folder.resolve("pooler.log");
        for (int attempt = 0; attempt < 10; attempt++) {
            int own = freePort();
            Files.writeString(folder.resolve("pooler.ini"), """
                    [databases]
                    * = host=127.0.0.1 port=%d user=%s password=%s
                    [pgbouncer]
                    listen_addr = 127.0.0.1
                    listen_port = %d
                    unix_socket_dir =
                    auth_type = any
                    pool_mode = transaction
                    default_pool_size = 1
                    """.formatted(port, USER, PASSWORD, own));
            giveAway(folder);
            Process pooler = unprivileged(folder, program, "pooler.ini")
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            if (comesUp(pooler, log, "process up")) {
                return new Pooled(new LocalPostgres(programs, own, name), pooler);
            }
        }
        throw new IOException("PgBouncer did not start: " + Files.readString(log));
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

    private static LocalPostgres start(Path programs, boolean inBerlin) throws IOException {
        Path folder = Files.createTempDirectory("reckon-postgres");
        Path password = Files.writeString(folder.resolve("password"), PASSWORD);
        giveAway(folder);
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
        if (inBerlin) {
            certify(folder.resolve("data"));
            Files.writeString(
                    folder.resolve("data/postgresql.conf"),
                    "ssl = on\ntimezone = 'Europe/Berlin'\ndatestyle = 'German, DMY'\n",
                    StandardOpenOption.APPEND);
            giveAway(folder);
        }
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
            if (comesUp(server, log, "ready to accept")) {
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

    private static boolean comesUp(Process server, Path log, String sign) throws IOException {
        while (server.isAlive() && !Files.readString(log).contains(sign)) {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
        return server.isAlive();
    }

    private static void giveAway(Path folder) throws IOException {
        if (IS_ROOT) {
            run(new ProcessBuilder("chown", "-R", "nobody", folder.toString()), "");
        }
    }

    /** Writes a key and a certificate that it has signed itself. */
    private static void certify(Path data) throws IOException {
        Path file = data.resolve("server.p12");
        String options = "-genkeypair -keyalg RSA -alias server -dname CN=localhost -storepass unused -keystore";
        run(
                new ProcessBuilder(Stream.of(
                                Stream.of(System.getProperty("java.home") + "/bin/keytool"),
                                Stream.of(options.split(" ")),
                                Stream.of(file.toString()))
                        .flatMap(words -> words)
                        .toList()),
                "");
        try {
            char[] password = "unused".toCharArray();
            KeyStore store = KeyStore.getInstance(file.toFile(), password);
            writePem(
                    data.resolve("server.crt"),
                    "CERTIFICATE",
                    store.getCertificate("server").getEncoded());
            writePem(
                    data.resolve("server.key"),
                    "PRIVATE KEY",
                    store.getKey("server", password).getEncoded());
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    private static void writePem(Path file, String kind, byte[] bytes) throws IOException {
        String text = Base64.getMimeEncoder().encodeToString(bytes);
        Files.writeString(file, "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n".formatted(kind, text));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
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
