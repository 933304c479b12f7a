package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.rows;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.acceptance.cluster.Reckon;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import tools.jackson.databind.JsonNode;

/** Files are prepared as they arrive, and the night gives the tables that DuckDB makes of the files that are there at its start. */
@ExtendWith(Office.Opener.class)
class PrepareTest {
    private static final int ROWS = 20_000;
    private static final String QUERY = """
            SELECT customer, count(*) AS events, sum(cents)::BIGINT AS cents, max(note) AS note
            FROM (FROM read_parquet('events/*.parquet')
                  QUALIFY row_number() OVER (PARTITION BY shipment, kind ORDER BY cents DESC) = 1)
            WHERE kind = 7 %s GROUP BY customer""";
    private static final String NIGHT = "CREATE TABLE total AS " + QUERY.formatted("");

    @Test
    void aNightWithLateCorrectedAndWithdrawnFilesReadsOnlyThose(Office office) throws IOException {
        deliver(office, 0, 4);
        JsonNode first = prepare(office, NIGHT).expect(0).json();
        assertThat(counts(first, "files", "prepared_files", "new_files")).containsExactly(4, 4, 4);
        deliver(office, 4, 6);
        JsonNode second = prepare(office, NIGHT).expect(0).json();
        assertThat(counts(second, "files", "prepared_files", "new_files")).containsExactly(6, 6, 2);
        assertThat(second.path("fetched_bytes").asLong())
                .isBetween(1L, first.path("fetched_bytes").asLong() * 6 / 10);
        assertThat(office.call(List.of("status")).expect(0).out()).contains("6 of 6 files prepared");

        deliver(office, 6, 8);
        write(office, 1, 3);
        office.remove("events/2.parquet");
        JsonNode night = office.publish("night", NIGHT);
        assertThat(night.path("reused_files").asInt()).isEqualTo(4);
        assertAsDuckDb(office, night);
    }

    @Test
    void soDoesOneInABucket(Office office) throws IOException {
        deliver(office, 0, 4);
        String bucket = office.copyToS3();
        JsonNode prepared = office.call(List.of("prepare", office.file(NIGHT), "--input", bucket, "--json"))
                .expect(0)
                .json();
        assertThat(counts(prepared, "prepared_files")).containsExactly(4);

        S3Address events = S3Address.parse(bucket).resolve("events");
        LocalS3.shared().store().upload(write(office, 4, 1), events.resolve("4.parquet"));
        LocalS3.shared().store().upload(write(office, 1, 3), events.resolve("1.parquet"));
        LocalS3.shared().store().delete(events.resolve("2.parquet"));
        office.remove("events/2.parquet");
        JsonNode night = office.publish("night", NIGHT, "input", bucket);
        assertThat(night.path("reused_files").asInt()).isEqualTo(2);
        assertAsDuckDb(office, night);
    }

    @Test
    void soDoesOneOfJsonAndAvroThatLeavesFilesOut(Office office) throws IOException {
        String events = "SELECT i AS id, i %% 50 AS kind, md5(i::VARCHAR) AS note FROM range(%d, %d) t(i)";
        office.write("lines/a.json", events.formatted(0, 5000));
        office.write("lines/b.json.gz", events.formatted(5000, 10_000));
        Files.writeString(office.input.resolve("lines/c.json"), "<html>503</html>");
        byte[] whole = Files.readAllBytes(writeAvro(office.input.resolve("topic/a.avro"), 10_000, 15_000));
        Files.write(
                Files.createDirectory(office.input.resolve("topic/depot=7")).resolve("b.avro"),
                Arrays.copyOf(whole, whole.length / 2));
        String bucket = office.copyToS3();
        String sql = """
                CREATE TABLE total AS SELECT count(*), sum(id) FROM (
                    FROM read_json('lines/*', columns = {id: 'BIGINT', kind: 'INTEGER'}) WHERE kind = 7
                    UNION ALL SELECT id, kind FROM read_avro('topic/**/*.avro', hive_partitioning = false) WHERE kind = 7)""";
        assertThat(office.refusal("night", sql, "input", bucket))
                .contains("--exclude 'lines/c.json' --exclude 'topic/depot=7/b.avro'");

        JsonNode prepared = office.call(
                        List.of("prepare", office.file(sql), "--input", bucket, "--json"),
                        "--exclude=lines/c.json",
                        "--exclude=topic/depot=7")
                .expect(0)
                .json();
        assertThat(counts(prepared, "files", "prepared_files")).containsExactly(3, 3);
        Path late = writeAvro(office.input.resolve("topic/c.avro"), 15_000, 20_000);
        LocalS3.shared().store().upload(late, S3Address.parse(bucket).resolve("topic/c.avro"));
        JsonNode night = office.publish("night", sql, "input", bucket, "exclude", List.of("lines/c.json", "*/depot=?"));
        assertThat(night.path("reused_files").asInt()).isEqualTo(3);
        assertThat(table(night, "total"))
                .isEqualTo(rows("SELECT count(*), sum(i) FROM range(20000) t(i) WHERE i % 50 = 7"));

        String indexed = sql
                + "; CREATE TEMP TABLE keys AS SELECT 1 + #1 AS id FROM total; CREATE UNIQUE INDEX $own ON keys (id)";
        office.call(List.of("index", "adopt", office.file(indexed), "--input", bucket, "--run", office.key("night")))
                .expect(0);
    }

    private static Path writeAvro(Path file, long first, long end) throws IOException {
        Schema schema = SchemaBuilder.record("event")
                .fields()
                .requiredLong("id")
                .requiredLong("kind")
                .requiredString("note")
                .endRecord();
        Files.createDirectories(file.getParent());
        try (var out = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>()).create(schema, file.toFile())) {
            for (long id = first; id < end; id++) {
                out.append(new GenericRecordBuilder(schema)
                        .set("id", id)
                        .set("kind", id % 50)
                        .set("note", "of " + id)
                        .build());
            }
        }
        return file;
    }

    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aWatchBeginsBeforeTheFirstFileAndGoesOnBesideTheNight(Office office) throws IOException {
        Process watch = office.start("prepare", office.file(NIGHT), "--input", office.input, "--watch", "--every", 1);
        try (BufferedReader lines = watch.inputReader()) {
            assertThat(lines.readLine()).startsWith("Waiting: ").contains("events/*.parquet");
            deliver(office, 0, 3);
            assertThat(lines.lines().anyMatch(line -> line.startsWith("3 of 3 files prepared")))
                    .isTrue();
            deliver(office, 3, 5);
            JsonNode night = office.publish("night", NIGHT);
            assertThat(night.path("reused_files").asInt()).isBetween(3, 5);
            assertAsDuckDb(office, night);
            assertThat(lines.lines().anyMatch(line -> line.startsWith("5 of 5 files prepared")))
                    .isTrue();
        } finally {
            watch.destroyForcibly();
        }
    }

    @Test
    void stagesAreSizedByTheCountOfThePreparedRows(Office office) throws IOException {
        // A sample is the start of each file, where no row passes.
        office.write(
                "events/0.parquet",
                "SELECT i AS shipment, if(i >= 90000, 7, i % 2 * 9) AS kind, 1 AS customer, i AS cents, md5(i::VARCHAR) AS note FROM range(100000) t(i)");
        awaitTick(office, 0);
        assertThat(expectedRows(office)).isLessThan(5_000);
        prepare(office, NIGHT).expect(0);
        assertThat(expectedRows(office)).isBetween(9_999L, 10_000L);
    }

    private static long expectedRows(Office office) throws IOException {
        return office.call(List.of("explain", office.file(NIGHT), "--input", office.input, "--json"))
                .expect(0)
                .json()
                .path("operators")
                .valueStream()
                .filter(operator -> operator.path("operator").asString().equals("filter on kind"))
                .findFirst()
                .orElseThrow()
                .path("rows")
                .asLong();
    }

    @Test
    void aFilterOnTheClockSpoilsNothing(Office office) throws IOException {
        String sql = "CREATE TABLE total AS " + QUERY.formatted("AND shipment < epoch_ms(now())");
        deliver(office, 0, 3);
        prepare(office, sql).expect(0);
        JsonNode night = office.publish("night", sql);
        assertThat(night.path("reused_files").asInt()).isEqualTo(3);
        assertAsDuckDb(office, night);
    }

    @Test
    void aHalfWrittenFileIsLeftForTheNextPass(Office office) throws IOException {
        assertThat(prepare(office, NIGHT).expect(2).err()).contains("No file matches");
        deliver(office, 0, 3);
        Path last = office.input.resolve("events/2.parquet");
        byte[] whole = Files.readAllBytes(last);
        Files.write(last, Arrays.copyOf(whole, whole.length / 2));
        JsonNode early = prepare(office, NIGHT).expect(0).json();
        assertThat(counts(early, "prepared_files", "unreadable_files")).containsExactly(2, 1);
        assertThat(early.path("unreadable").findValuesAsString("path")).containsExactly("events/2.parquet");

        deliver(office, 2, 3);
        assertThat(counts(prepare(office, NIGHT).expect(0).json(), "prepared_files", "new_files"))
                .containsExactly(3, 1);
    }

    @Test
    void aBadValueIsReportedEarlyAndFailsTheNightAsItWouldHave(Office office) throws IOException {
        String sql = """
                CREATE TABLE total AS SELECT sum(cents) AS cents FROM read_csv('events/*.csv', header = true,
                    columns = {kind: 'INTEGER', cents: 'BIGINT', note: 'VARCHAR'}) WHERE kind = 7""";
        for (int file = 0; file < 3; file++) {
            office.write(
                    "events/" + file + ".csv",
                    "SELECT i % 50 AS kind, if(i = 39007, 'twelve', i::VARCHAR) AS cents, md5(i::VARCHAR) AS note FROM range("
                            + file * ROWS + ", " + (file + 1) * ROWS + ") t(i)");
        }
        JsonNode prepared = prepare(office, sql).expect(1).json();
        assertThat(counts(prepared, "prepared_files", "failed_files")).containsExactly(2, 1);
        JsonNode problem = prepared.path("problems").path(0);
        assertThat(problem.path("path").asString()).isEqualTo("events/1.csv");
        assertThat(problem.path("error").asString()).contains("twelve");

        String error = office.submit("night", sql).path("error").asString();
        assertThat(error).contains("events/1.csv", "twelve");
        assertThat(office.submit("plain", sql, "without", List.of("reuse"))
                        .path("error")
                        .asString())
                .isEqualTo(error);
    }

    @Test
    void aListIsHeldAgainstTheFilesThatAreThere(Office office) throws IOException {
        deliver(office, 0, 2);
        String sum = DigestUtils.sha256Hex(Files.readAllBytes(office.input.resolve("events/0.parquet")));
        Path list = Files.writeString(
                office.input.resolve("list.txt"),
                IntStream.range(0, 3)
                        .mapToObj(file -> sum + "  events/" + file + ".parquet\n")
                        .collect(Collectors.joining()));
        JsonNode prepared = prepare(office, NIGHT, "--expect", list).expect(1).json();
        assertThat(prepared.path("problems").findValuesAsString("error"))
                .singleElement()
                .asString()
                .startsWith("events/1.parquet has the checksum");
    }

    @Test
    void explainSaysWhatCanBePrepared(Office office) throws IOException {
        deliver(office, 0, 1);
        office.writeCustomers(5, "1.5");
        Path file = office.file(NIGHT + "; CREATE TABLE everyone AS FROM read_parquet('customers.parquet')");
        assertThat(office.call(List.of("explain", file, "--input", office.input))
                        .expect(0)
                        .out())
                .containsPattern("events/\\*.parquet +cents, customer, kind, note, shipment of rows where kind = 7")
                .containsPattern("customers.parquet +no: no filter");
    }

    private static Reckon.Result prepare(Office office, String sql, Object... options) throws IOException {
        return office.call(List.of("prepare", office.file(sql), "--input", office.input, "--json"), options);
    }

    private static List<Integer> counts(JsonNode prepared, String... fields) {
        return Arrays.stream(fields)
                .map(field -> prepared.path(field).asInt(-1))
                .toList();
    }

    private static void assertAsDuckDb(Office office, JsonNode night) {
        assertThat(table(night, "total"))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(
                        rows(QUERY.formatted("").replace("events/", office.input + "/events/")));
    }

    private static void deliver(Office office, int first, int end) throws IOException {
        for (int file = first; file < end; file++) {
            write(office, file, 1);
        }
        awaitTick(office, end - 1);
    }

    /** A file is stored only once its folder's clock has moved on. */
    private static void awaitTick(Office office, int file) throws IOException {
        FileTime last =
                (FileTime) Files.getAttribute(office.input.resolve("events/" + file + ".parquet"), "unix:ctime");
        while (System.currentTimeMillis() < last.toMillis() + 100) {
            Thread.onSpinWait();
        }
    }

    /** Half of its shipments are also in the next file. */
    private static Path write(Office office, int file, int factor) {
        return office.write(
                "events/" + file + ".parquet",
                "SELECT i AS shipment, i % 50 AS kind, i % 9 AS customer, " + factor + " * i + " + file
                        + " AS cents, md5(i::VARCHAR) AS note FROM range(" + file * ROWS / 2 + ", "
                        + (file + 2) * ROWS / 2 + ") t(i)");
    }
}
