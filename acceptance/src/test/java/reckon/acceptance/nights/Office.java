package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.client.Client;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.plan.Installation;
import reckon.plan.ReckonException;
import reckon.s3.LocalS3;
import reckon.sql.Sql;
import tools.jackson.databind.JsonNode;

/**
 * One test's input folder, keys and series, on a cluster that all tests of this package share. A pipeline with an index
 * is refused beside other tests' runs with its table names, so an office skips those, as their operator would.
 */
final class Office {
    /** {@code $own} stands for the test's own name. */
    static final String BILLING = """
            CREATE TABLE invoices AS
            SELECT next_number('$own-' || entity, row_number() OVER (PARTITION BY entity ORDER BY customer)) AS number,
                   customer, sum(weight * rate) AS amount
            FROM read_parquet('events/*.parquet') JOIN read_parquet('customers.parquet') USING (customer)
            GROUP BY entity, customer;
            """;

    private static final AtomicInteger OFFICES = new AtomicInteger();

    final Path input;
    private final LocalCluster cluster;
    private final String own = "n" + OFFICES.incrementAndGet();

    Office(LocalCluster cluster, Path folder) throws IOException {
        this.cluster = cluster;
        input = Files.createDirectories(folder.resolve(own));
    }

    /** Every night has the same customers and weights, in the same order. */
    static String events(long first, long end) {
        return "SELECT i AS id, i % 40 AS customer, (1 + i % 5)::DECIMAL(9, 2) AS weight, 'dock ' || i % 7 AS note,"
                + " TIMESTAMP '2027-01-04' + to_seconds(i) AS seen FROM range(" + first + ", " + end + ") events(i)";
    }

    /** Five depots' files of 400 events each, and the customers. */
    void deliver(long firstEvent) {
        for (int depot = 0; depot < 5; depot++) {
            write(
                    "events/depot-" + depot + ".parquet",
                    events(firstEvent + 400L * depot, firstEvent + 400L * (depot + 1)));
        }
        writeCustomers(40, "1.5");
    }

    void writeCustomers(int count, String rate) {
        write(
                "customers.parquet",
                "SELECT i AS customer, 'E' || i % 2 AS entity, " + rate + " AS rate FROM range(" + count + ") t(i)");
    }

    /** As if it had come a while ago, so that nothing waits for its writer. */
    Path write(String path, String query, String... options) {
        try {
            Path file = input.resolve(path);
            Files.createDirectories(file.getParent());
            RunningCluster.rows("COPY (" + query + ") TO " + Sql.literal(file.toString())
                    + (options.length == 0 ? "" : " (" + String.join(", ", options) + ")"));
            return Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(3600)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void remove(String path) throws IOException {
        FileUtils.forceDelete(input.resolve(path).toFile());
    }

    String warehouse() {
        return cluster.warehouse();
    }

    String own(String text) {
        return text.replace("$own", own);
    }

    String key(String name) {
        return own + "-" + name;
    }

    /** @param fields more of the request, as names and values in turn */
    JsonNode submit(String name, String sql, Object... fields) {
        JsonNode run = submitOnce(name, sql, fields);
        String error = run.path("error").asString("");
        if (followsAnotherOffice(error) && Stream.of(fields).noneMatch("again"::equals)) {
            return submit(name, sql, RunningCluster.join(List.of("again", true), fields));
        }
        return skipsOthers(sql, error) ? submit(name, sql, fields) : run;
    }

    /** Whether it is refused for having no index, only because another office has numbered a table of the same name. */
    private boolean followsAnotherOffice(String error) {
        return error.contains("drew numbers and published a table")
                && !othersIn(error).isEmpty();
    }

    /** Returns whether the refusal names runs of other offices, which are then skipped. Its own never are. */
    private boolean skipsOthers(String sql, String error) {
        if (!error.contains("have no claims in the unique index")
                || othersIn(error).isEmpty()) {
            return false;
        }
        Object pipeline = Map.of("sql", sql.replace("$own", own), "input", "");
        var client = cluster.client(Duration.ofMinutes(1));
        String lacking = client.post("/v1/indexes/adopt", Map.of("pipeline", pipeline))
                .path("lacking")
                .toString();
        var _ = client.post(
                "/v1/indexes/adopt", Map.of("pipeline", pipeline, "runs", othersIn(error + lacking), "skip", true));
        return true;
    }

    private List<String> othersIn(String text) {
        return Pattern.compile("['\"](n\\d+)-")
                .matcher(text)
                .results()
                .map(found -> found.group(1))
                .filter(office -> !office.equals(own))
                .distinct()
                .map(office -> office + "-*")
                .toList();
    }

    private JsonNode submitOnce(String name, String sql, Object... fields) {
        Map<Object, Object> request =
                new HashMap<>(Map.of("key", key(name), "sql", sql.replace("$own", own), "input", input.toString()));
        for (int i = 0; i < fields.length; i += 2) {
            request.put(fields[i], fields[i + 1]);
        }
        try {
            return cluster.client(Duration.ofMinutes(1))
                    .run(ApiJson.MAPPER.convertValue(request, PipelineRequest.class), _ -> {});
        } catch (ReckonException e) {
            return ApiJson.MAPPER.valueToTree(Map.of("refused", true, "error", String.valueOf(e.getMessage())));
        }
    }

    JsonNode publish(String name, String sql, Object... fields) {
        JsonNode run = submit(name, sql, fields);
        assertThat(run.path("state").asString("")).as(run::toString).isEqualTo("published");
        return run;
    }

    String refusal(String name, String sql, Object... fields) {
        JsonNode run = submit(name, sql, fields);
        assertThat(run.path("refused").asBoolean(false)).as(run::toString).isTrue();
        return run.path("error").asString();
    }

    /** Asserts that a new key is refused in favour of the run named "first". */
    void assertClaimed(String sql, Object... fields) {
        assertThat(refusal("second", sql, fields)).contains("already claimed", "'" + key("first") + "'", "--replaces");
    }

    void retire(String name) {
        var _ = cluster.client(Duration.ofMinutes(1))
                .post(Client.runPath(key(name)) + "/retire", Map.of("forget", true));
    }

    /** In the index that has the test's own name. */
    void forgetAll() {
        var _ = cluster.client(Duration.ofMinutes(1)).post("/v1/indexes/" + own + "/forget", Map.of("all", true));
    }

    Optional<JsonNode> status(String key) {
        return cluster.client(Duration.ofMinutes(1)).get(Client.runPath(key));
    }

    Reckon.Result output(String name, Object... options) {
        return call(List.of("output", key(name)), options);
    }

    /** Runs it through the command. */
    Reckon.Result run(String name, String sql, Object... options) throws IOException {
        Reckon.Result result = call(List.of("run", file(sql), "--input", input, "--key", key(name)), options);
        if (followsAnotherOffice(result.err())) {
            return run(name, sql, RunningCluster.join(List.of("--again"), options));
        }
        return skipsOthers(sql, result.err()) ? run(name, sql, options) : result;
    }

    Reckon.Result adopt(String sql, Object... options) throws IOException {
        return call(List.of("index", "adopt", file(sql), "--input", input), options);
    }

    /** Without an input, so from the tables or the variables of the runs that the name or pattern means. */
    Reckon.Result adoptRuns(String sql, String name, Object... options) {
        try {
            return call(List.of("index", "adopt", file(sql), "--run", key(name)), options);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Reckon.Result call(List<?> command, Object... options) {
        return Reckon.call(Stream.of(command, List.of(options), List.of("--cluster", cluster.folder()))
                .flatMap(List::stream)
                .map(word -> word.toString().replace("$own", own))
                .toArray());
    }

    /** For a command that goes on until it is stopped. */
    Process start(Object... words) throws IOException {
        List<String> command = Stream.concat(Stream.of(words), Stream.of("--cluster", cluster.folder()))
                .map(Object::toString)
                .toList();
        return Installation.reckon(List.of(), command).redirectErrorStream(true).start();
    }

    Path file(String sql) throws IOException {
        return Files.writeString(Files.createTempFile(input.getParent(), own, ".sql"), sql.replace("$own", own));
    }

    /** Gives each test an office. Classes that use it do not run side by side, so the cluster always has the same history. */
    static final class Opener implements ParameterResolver {
        private record Shared(LocalCluster cluster, Path folder) implements AutoCloseable {
            static Shared start() {
                try {
                    Path folder = Files.createTempDirectory("reckon-nights");
                    Layout.Size size = new Layout.Size(2, 2, "600m");
                    return new Shared(LocalCluster.start(folder.resolve("cluster"), size, withStore()), folder);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            private static List<String> withStore() throws IOException {
                return LocalS3.ifInstalled().map(LocalS3::wrapper).orElse(List.of());
            }

            @Override
            public void close() throws IOException {
                cluster.stop();
                FileUtils.deleteDirectory(folder.toFile());
            }
        }

        @Override
        public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
            return parameter.getParameter().getType() == Office.class;
        }

        @Override
        public Office resolveParameter(ParameterContext parameter, ExtensionContext context) {
            Shared shared = context.getRoot()
                    .getStore(ExtensionContext.Namespace.GLOBAL)
                    .computeIfAbsent(Shared.class, _ -> Shared.start(), Shared.class);
            try {
                return new Office(shared.cluster(), shared.folder());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Returns the copy's address. */
    String copyToS3() throws IOException {
        LocalS3 s3 = LocalS3.shared();
        var bucket = s3.newBucket();
        for (var file : FileUtils.listFiles(input.toFile(), null, true)) {
            s3.store()
                    .upload(
                            file.toPath(),
                            bucket.resolve(input.relativize(file.toPath()).toString()));
        }
        return bucket.toString();
    }
}
