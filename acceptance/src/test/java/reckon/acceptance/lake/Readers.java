package reckon.acceptance.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.Map;
import reckon.peers.Pem;
import reckon.plan.Json;
import reckon.testing.Tool;
import tools.jackson.databind.JsonNode;

/** A process with one Spark session and pyiceberg. Rows come sorted, each as a JSON object without its NULLs. */
final class Readers implements AutoCloseable {
    private static final String ANSWER = "answer ";

    /** A trust store for Java, with the one authority. */
    final Path trustStore;

    private final Process process;
    private final Path log;

    /** @param authority the only one that they trust */
    Readers(Path folder, Path authority) throws IOException, GeneralSecurityException {
        KeyStore trusted = KeyStore.getInstance("JKS");
        trusted.load(null, null);
        trusted.setCertificateEntry("reckon", Pem.certificates(authority).getFirst());
        trustStore = Files.createDirectories(folder).resolve("trusted.jks");
        try (OutputStream out = Files.newOutputStream(trustStore)) {
            trusted.store(out, "unused".toCharArray());
        }
        log = folder.resolve("log");
        ProcessBuilder python = new ProcessBuilder(
                        Tool.READERS.require().toString(),
                        Path.of("src/test/resources/readers/lake.py")
                                .toAbsolutePath()
                                .toString(),
                        folder.toString(),
                        trustStore.toString(),
                        authority.toString())
                .directory(folder.toFile())
                .redirectError(log.toFile());
        python.environment().keySet().removeAll(List.of("JAVA_HOME", "REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE"));
        python.environment().put("SSL_CERT_FILE", authority.toString());
        python.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        process = python.start();
    }

    void attach(String catalog, Map<String, String> settings) {
        call("attach", catalog, settings);
    }

    List<String> spark(String sql) {
        return call("sql", sql);
    }

    List<String> pyiceberg(String catalog, String table, String filter) {
        return call("scan", catalog, table, filter, "main");
    }

    /** The name of a function of the script, and its arguments. */
    synchronized List<String> call(Object... call) {
        try {
            process.outputWriter(UTF_8)
                    .append(Json.TEXT.writeValueAsString(call) + "\n")
                    .flush();
            JsonNode answer = process.inputReader(UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(ANSWER))
                    .findFirst()
                    .map(line -> Json.TEXT.readTree(line.substring(ANSWER.length())))
                    .orElse(null);
            if (answer == null || answer.has("error")) {
                throw new IllegalStateException(List.of(call) + ": "
                        + (answer == null
                                ? Files.readString(log)
                                : answer.path("error").asString()));
            }
            return answer.path("rows").valueStream().map(JsonNode::asString).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        List<ProcessHandle> spark = process.descendants().toList();
        spark.forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().onExit().join();
    }
}
