package reckon.acceptance.lake;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import reckon.acceptance.cluster.Reckon;
import reckon.api.ApiJson;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.local.NodeProcess;
import reckon.net.Credentials;
import reckon.plan.Lists;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import tools.jackson.databind.JsonNode;

/**
 * A cluster of real processes, driven through the commands.
 *
 * @param catalog the name under which readers know it
 */
record Lakehouse(String catalog, LocalCluster cluster, Map<String, String> environment) implements AutoCloseable {
    private static final Layout.Size SIZE = new Layout.Size(1, 2, "900m");

    static Lakehouse inFolder(Path folder, Map<String, String> environment) throws IOException {
        return new Lakehouse("folder", new LocalCluster(folder), environment).start();
    }

    /** Its coordinators have a host name, so they speak TLS, as its store does. */
    static Lakehouse inBucket(Path folder, Credentials credentials, TlsGateway store, Path trusted) throws IOException {
        LocalS3 s3 = LocalS3.shared();
        Layout plain = Layout.onFreePorts(SIZE);
        List<String> named = Lists.map(plain.coordinators(), address -> address.replace("127.0.0.1", "alpha"));
        String warehouse = s3.newBucket().resolve("warehouse").toString();
        LocalCluster cluster = new LocalCluster(Files.createDirectories(folder));
        FileUtils.copyDirectory(
                credentials.folder().toFile(), cluster.credentials().folder().toFile());
        ApiJson.MAPPER.writeValue(folder.resolve("cluster.json"), new Layout(plain.format(), named, SIZE, warehouse));
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 localhost alpha\n");
        Map<String, String> environment = new TreeMap<>(Map.of(
                "RECKON_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + hosts + " -Djavax.net.ssl.trustStore=" + trusted));
        s3.wrapper().stream()
                .skip(1)
                .map(pair -> pair.split("=", 2))
                .forEach(pair -> environment.put(pair[0], pair[1]));
        environment.put("AWS_ENDPOINT_URL_S3", store.endpoint());
        String members = IntStream.range(0, named.size())
                .mapToObj(i -> cluster.coordinators().get(i).id() + "=" + named.get(i))
                .collect(Collectors.joining(",", "--members=", ""));
        for (NodeProcess node : cluster.coordinators()) {
            Reckon.call(
                            environment,
                            "coordinator",
                            "init",
                            members,
                            "--id=" + node.id(),
                            "--dir=" + node.folder(),
                            "--credentials=" + credentials.folder())
                    .expect(0);
        }
        return new Lakehouse("bucket", cluster, environment).start();
    }

    Lakehouse start() {
        Reckon.call(
                        environment,
                        "cluster",
                        "start",
                        "--dir=" + cluster.folder(),
                        "--workers=" + SIZE.workers(),
                        "--slots=" + SIZE.slots(),
                        "--worker-memory=" + SIZE.workerMemory())
                .expect(0);
        return this;
    }

    /** A command with --cluster and --json. */
    Reckon.Result call(Object... arguments) {
        return Reckon.call(
                environment,
                Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster.folder(), "--json"))
                        .toArray());
    }

    Reckon.Result run(String key, String sql, Object input, Object... options) {
        Path file = Uncheck.get(() -> Files.writeString(Files.createTempFile(cluster.folder(), "", ".sql"), sql));
        return call(Stream.concat(Stream.of("run", file, "--input", input, "--key", key), Stream.of(options))
                .toArray());
    }

    /** For a pipeline without input. */
    void publish(String key, String sql, Object... options) {
        run(key, sql, cluster.folder().resolve("pids"), options).expect(0);
    }

    /** Its process id. */
    String leader() {
        return call("status")
                .json()
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("leader").asBoolean())
                .findFirst()
                .orElseThrow()
                .path("pid")
                .asString();
    }

    /** What a reader needs to know. It is given a coordinator that does not lead. */
    Map<String, String> settings() {
        String follower = call("status")
                .json()
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("role").asString().equals("coordinator")
                        && !node.path("leader").asBoolean())
                .map(node -> node.path("address").asString())
                .findFirst()
                .orElseThrow();
        String uri = call("namespace", "list").expect(0).json().path("uri").asString();
        Map<String, String> settings = new TreeMap<>(
                Map.of("type", "rest", "token", cluster.credentials().token()));
        settings.put("uri", uri.replaceFirst("//[^/]+", "//" + follower.replace("alpha", "localhost")));
        if (environment.containsKey("AWS_ACCESS_KEY_ID")) {
            settings.put("s3.access-key-id", environment.get("AWS_ACCESS_KEY_ID"));
            settings.put("s3.secret-access-key", environment.get("AWS_SECRET_ACCESS_KEY"));
        }
        return settings;
    }

    /** For each table of these runs, its files as {@code output} names them, or local copies, each with its run's key. */
    Map<String, Map<String, String>> filesOf(List<String> keys) {
        Map<String, Map<String, String>> tables = new TreeMap<>();
        for (String key : keys) {
            call("output", key).expect(0).json().path("tables").forEachEntry((table, files) -> {
                for (JsonNode file : files) {
                    tables.computeIfAbsent(table, _ -> new TreeMap<>())
                            .put(Uncheck.apply(this::local, file.asString()), key);
                }
            });
        }
        return tables;
    }

    private String local(String location) throws IOException {
        if (!S3Address.matches(location)) {
            return location;
        }
        Path copy = Files.createTempFile(cluster.folder(), "", ".parquet");
        LocalS3.shared().store().download(S3Address.parse(location), copy);
        return copy.toString();
    }

    @Override
    public void close() {
        cluster.stop();
    }

    @Override
    public String toString() {
        return catalog;
    }
}
