package reckon.s3;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import reckon.testing.Tool;

/** A real MinIO on loopback, shared by the tests of one process and ended with it. */
public final class LocalS3 {
    private static final String USER = "reckon";
    private static final String PASSWORD = "reckon-test";
    private static final AtomicInteger BUCKETS = new AtomicInteger();
    private static final Pattern READY = Pattern.compile("API: (http://127\\.0\\.0\\.1:\\d+)\\s");
    private static LocalS3 shared;

    private final URI endpoint;

    private LocalS3(Path program) throws IOException {
        Path folder = Files.createTempDirectory("reckon-minio");
        ProcessBuilder builder = new ProcessBuilder(
                        program.toString(),
                        "server",
                        "--address=127.0.0.1:0",
                        "--certs-dir=" + folder.resolve("certs"),
                        folder.resolve("data").toString())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER", USER,
                        "MINIO_ROOT_PASSWORD", PASSWORD,
                        "MINIO_UPDATE", "off",
                        "MINIO_CALLHOME_ENABLE", "off",
                        "MINIO_BROWSER", "off"));
        Process process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            process.destroyForcibly().onExit().join();
            FileUtils.deleteQuietly(folder.toFile());
        }));
        endpoint = awaitEndpoint(process, folder.resolve("log"));
    }

    /** It names its address once it is ready. */
    private static URI awaitEndpoint(Process process, Path log) throws IOException {
        long giveUp = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (process.isAlive() && System.nanoTime() - giveUp < 0) {
            Matcher ready = READY.matcher(Files.readString(log, StandardCharsets.ISO_8859_1));
            if (ready.find()) {
                return URI.create(ready.group(1));
            }
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
        throw new IOException("MinIO did not start: " + Files.readString(log));
    }

    /** Skips the test if MinIO is not installed. */
    public static LocalS3 shared() throws IOException {
        return startOnce(Tool.MINIO.require());
    }

    /** For a fixture that can do without it. */
    public static Optional<LocalS3> ifInstalled() throws IOException {
        Optional<Path> program = Tool.MINIO.program();
        return program.isEmpty() ? Optional.empty() : Optional.of(startOnce(program.get()));
    }

    private static synchronized LocalS3 startOnce(Path program) throws IOException {
        if (shared == null) {
            shared = new LocalS3(program);
        }
        return shared;
    }

    public URI endpoint() {
        return endpoint;
    }

    /** The command that runs another with this server as its store. */
    public List<String> wrapper() {
        return Stream.concat(
                        Stream.of("env"),
                        environment(endpoint).entrySet().stream().map(Object::toString))
                .toList();
    }

    public Map<String, String> environment(URI gateway) {
        return Map.of(
                "AWS_ENDPOINT_URL_S3",
                gateway.toString(),
                "AWS_ACCESS_KEY_ID",
                USER,
                "AWS_SECRET_ACCESS_KEY",
                PASSWORD,
                "AWS_SESSION_TOKEN",
                "");
    }

    public S3Store store() {
        return new S3Store(settings(S3Settings.DEFAULT_TIMEOUT, endpoint));
    }

    /** Opens a bucket to all, so that a proxy can drop headers which a signature would cover. */
    public S3Store withoutKeys(String bucket, URI proxy) {
        store().call(
                        "set a policy",
                        client -> client.putBucketPolicy(it -> it.bucket(bucket).policy("""
                {"Version": "2012-10-17", "Statement": [
                  {"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::%1$s"},
                  {"Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject", "s3:PutObject"],
                   "Resource": "arn:aws:s3:::%1$s/*"}]}
                """.formatted(bucket))));
        return new S3Store(new S3Settings(List.of(proxy), "us-east-1", "", "", "", false, S3Settings.DEFAULT_TIMEOUT));
    }

    public S3Settings settings(Duration timeout, URI... gateways) {
        return new S3Settings(List.of(gateways), "us-east-1", USER, PASSWORD, "", false, timeout);
    }

    public S3Address newBucket() {
        String bucket = "bucket" + BUCKETS.incrementAndGet();
        store().call("create " + bucket, client -> client.createBucket(it -> it.bucket(bucket)));
        return new S3Address(bucket, "");
    }
}
