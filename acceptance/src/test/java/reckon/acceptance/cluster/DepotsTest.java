package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Depots send JSON lines and Avro, and some of their files are damaged or doubled. */
class DepotsTest {
    @TempDir
    static Path folder;

    static RunningCluster cluster;

    @BeforeAll
    static void start() {
        cluster = new RunningCluster(folder, "--workers", 1, "--slots", 2, "--worker-memory", "800m");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static Path place(String path) throws IOException {
        Path file = cluster.input().resolve(path);
        Files.createDirectories(file.getParent());
        return file;
    }

    private static void write(String path, String text) throws IOException {
        Files.writeString(place(path), text);
    }

    @Test
    void aBillRefusesARenamedKeyAndAnEmptyUpload() throws IOException {
        write("renamed/a.json", "{\"id\":1,\"cents\":5}\n{\"id\":2,\"amount\":7}\n");
        String sql = """
                CREATE TABLE t AS FROM read_json('renamed/*.json', columns = {id: 'INT', cents: 'INT'}%s);
                CREATE UNIQUE INDEX renamed_ids ON t (id);
                """;
        assertThat(cluster.run("renamed", sql.formatted(""))
                        .json()
                        .path("error")
                        .asString())
                .contains("a.json: line 2", "optional_keys = ['cents']");
        String allowed = sql.formatted(", optional_keys = ['cents']");
        write("renamed/b.json", "");
        assertThat(cluster.run("renamed", allowed).json().path("error").asString())
                .contains("b.json has zero bytes");
        write("renamed/b.json", "\n");
        assertThat(table(cluster.run("renamed", allowed).expect(0).json(), "t")).containsExactly("1,5", "2,null");
    }

    @Test
    void aBillNeedsOnlyTheKeysOfAStructThatItReads() throws IOException {
        write("parts/a.json", "{\"id\":1,\"Fee\":{\"a\":5},\"legs\":[{\"km\":2}]}\n");
        String sql = """
                CREATE VIEW v AS FROM read_json('parts/*.json',
                    columns = {id: 'INT', Fee: 'STRUCT(a INT, tag VARCHAR)', legs: 'STRUCT(km INT, via VARCHAR)[]'});
                CREATE TABLE parts AS SELECT id, %s FROM (SELECT *, unnest(legs) AS leg FROM v WHERE fee.A > 0);
                CREATE UNIQUE INDEX parts_ids ON parts (id);
                """;
        for (String read : List.of("fee.tag", "fee", "to_json(fee)", "leg.km, leg.via", "legs")) {
            assertThat(cluster.run("parts", sql.formatted(read))
                            .json()
                            .path("error")
                            .asString())
                    .contains(read.contains("fee") ? "['fee.tag']" : "['legs.via']");
        }
        assertThat(table(
                        cluster.run("parts", sql.formatted("fee.a * leg.km"))
                                .expect(0)
                                .json(),
                        "parts"))
                .containsExactly("1,10");
    }

    @Test
    void nestedJsonIsExactAndTheReferenceAgreesByItself() throws IOException {
        write("kafka/depot=7/a.json", """
                {"id":1,"Fee":{"amount":1234567890123456.78,"tags":{"a":1}},"legs":[{"km":1.5},null],"raw":{"x": 1.0}}
                {"id":2,"fee":null,"raw":"y"}
                """);
        String sql = """
                CREATE TABLE t AS SELECT id, fee.amount, fee.tags['a'] AS a, legs[1].km, len(legs) AS n, CAST(raw AS VARCHAR) AS raw, depot
                FROM read_json('kafka', columns = {id: 'INT', fee: 'STRUCT(amount DECIMAL(18,2), tags MAP(VARCHAR, INT))',
                  legs: 'STRUCT(km DECIMAL(4,1))[]', raw: 'JSON'});
                """;
        JsonNode run = cluster.run("json", sql).expect(0).json();
        assertThat(table(run, "t"))
                .containsExactly("1,1234567890123456.78,1,1.5,2,{\"x\": 1.0},7", "2,null,null,null,null,\"y\",7");

        Path expected = folder.resolve("reference");
        Reckon.Result reference =
                Reckon.call("reference", cluster.pipeline(sql), "--input", cluster.input(), "--out", expected);
        assertThat(reference.expect(0).err()).doesNotContain("own reader");
        Reckon.call("compare", expected, run.path("output").asString()).expect(0);
    }

    /** fastavro 1.12 wrote the file from the values below. */
    @Test
    void avroOfAnotherWriterIsRead() throws IOException {
        try (InputStream fixture = DepotsTest.class.getResourceAsStream("fastavro.avro")) {
            Files.copy(fixture, place("sink/a.avro"));
        }
        String sql = """
                CREATE TABLE t AS SELECT id, kind, fee.amount, tags['a'] AS a, legs[2].km, epoch_us(seen) AS seen FROM 'sink/a.avro';
                """;
        assertThat(table(cluster.run("avro", sql).expect(0).json(), "t"))
                .containsExactly("1,PICKUP,-1234567890123456.78,5,2.5,1799056800123456", "2,DROP,null,null,null,0");
    }

    @Test
    void oneRefusalNamesAllFaultyFilesAndItsOptionsLeaveThemOut() throws IOException {
        cluster.writeInput("events/a.parquet", "FROM range(1, 3) t(id)");
        write("events/b.parquet", "");
        write("events/c[1].parquet", "PAR1");
        write("fees/a.json", "{\"id\":10}\n");
        write("fees/a_resend.json", "{\"id\":10}\n");
        write("fees/b.json", "<html>");
        String sql = """
                CREATE TABLE t AS FROM 'events/*.parquet' UNION ALL FROM read_json('fees', columns = {id: 'BIGINT'});
                """;
        String refusal = cluster.run("night", sql).expect(1).err();
        assertThat(refusal).contains("4 files", "events/b.parquet", "fees/b.json: line 1", "is a copy of fees/a.json");

        List<String> globs = Pattern.compile("--exclude '([^']+)'")
                .matcher(refusal)
                .results()
                .map(found -> found.group(1))
                .toList();
        Object[] options = globs.stream().map(glob -> "--exclude=" + glob).toArray();
        assertThat(table(cluster.run("night", sql, options).expect(0).json(), "t"))
                .containsExactly("1", "2", "10");
        assertThat(cluster.call("show", "night")
                        .expect(0)
                        .json()
                        .path("exclude")
                        .valueStream()
                        .map(JsonNode::asString))
                .containsExactlyElementsOf(globs);

        cluster.run("night", sql, options).expect(0);
        write("fees/b.json", "{\"id\":20}\n");
        cluster.run("night", sql, options).expect(0);
        assertThat(cluster.run("night", sql, "--exclude=events/[bc]*", "--exclude=**/*_resend*")
                        .expect(2)
                        .err())
                .contains("fees/b.json");
    }
}
