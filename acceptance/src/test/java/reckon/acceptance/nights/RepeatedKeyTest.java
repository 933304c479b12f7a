package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import tools.jackson.databind.JsonNode;

/** A key that is repeated returns its result only for the same content. */
@ExtendWith(Office.Opener.class)
class RepeatedKeyTest {
    private static final String ROWS =
            "SELECT i AS id, 'note ' || hash(i) AS note, CASE i WHEN 17000 THEN '55.55' WHEN 0 THEN '00.00' WHEN 1 THEN '99.99' ELSE (100 + i)::VARCHAR END AS amount FROM range(40000) t(i)";

    private final Office office;

    RepeatedKeyTest(Office office) {
        this.office = office;
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "parquet"})
    void aCorrectionInTheMiddleOfALargeFileIsOtherInputThoughSizeAndTimeStand(String format) throws IOException {
        Path file = write(format);
        String sql = "CREATE TABLE total AS SELECT sum(amount::DOUBLE) FROM read_%s('a.%1$s');".formatted(format);
        JsonNode first = office.publish("first", sql);

        replace(file, "55.55", "77.55");
        assertThat(office.refusal("first", sql)).contains("a." + format + " has changed", "--replaces");
        replace(file, "77.55", "55.55");
        assertThat(office.publish("first", sql).path("run_id")).isEqualTo(first.path("run_id"));
    }

    @Test
    void soIsOneInAColumnThatNothingReadsOrThatDuckDbReads() throws IOException {
        Path file = office.write(
                "a.parquet", "SELECT id, note, [amount] AS amounts FROM (" + ROWS + ")", "COMPRESSION uncompressed");
        List<String> pipelines = Stream.of("sum(id)", "max(amounts[1])")
                .map("CREATE TABLE total AS SELECT %s FROM read_parquet('a.parquet');"::formatted)
                .toList();
        pipelines.forEach(sql -> office.publish("key" + sql.length(), sql));
        replace(file, "55.55", "77.55");
        pipelines.forEach(
                sql -> assertThat(office.refusal("key" + sql.length(), sql)).contains("has changed"));
    }

    @Test
    void aCopyOfTheNightReturnsTheOldResult(@TempDir Path copy) throws IOException {
        write("csv");
        write("parquet");
        String sql =
                "CREATE TABLE total AS SELECT count(note) FROM read_csv('a.csv') JOIN read_parquet('a.parquet') USING (note);";
        JsonNode first = office.publish("first", sql);
        FileUtils.copyDirectory(office.input.toFile(), copy.toFile());
        assertThat(office.publish("first", sql, "input", copy.toString()).path("run_id"))
                .isEqualTo(first.path("run_id"));
    }

    @Test
    void anotherTimeZoneIsRefused() {
        String sql = "CREATE TABLE day AS SELECT TIMESTAMPTZ '2027-01-04 23:00:00Z'::DATE;";
        office.publish("first", sql, "time_zone", "Asia/Tokyo");
        assertThat(office.refusal("first", sql)).contains("time zone", "Asia/Tokyo");
        office.publish("first", sql, "time_zone", "Asia/Tokyo");
    }

    @Test
    void aNightThatLeavesOutWhatItBilledRepeatsSafelyAndTakesUpACorrectionUnderANewKey() throws IOException {
        Path file = write("csv");
        String sql = """
                CREATE TABLE billed AS SELECT amount, next_number('$own', row_number() OVER (ORDER BY amount)) AS number
                FROM read_csv('a.csv', types = {amount: 'VARCHAR'})
                ANTI JOIN claimed('$own_amounts') USING (amount);
                CREATE UNIQUE INDEX $own_amounts ON billed (amount);""";
        JsonNode first = office.publish("first", sql);
        assertThat(office.publish("first", sql).path("run_id")).isEqualTo(first.path("run_id"));

        replace(file, "55.55", "77.55");
        assertThat(RunningCluster.table(office.publish("second", sql), "billed"))
                .containsExactly("77.55,40001");
        assertThat(RunningCluster.table(office.publish("third", sql), "billed")).isEmpty();
    }

    @Test
    void aChangeInTheMiddleOfAPublishedFileIsNoticed() throws IOException {
        JsonNode first = office.publish("first", "CREATE TABLE t AS SELECT hash(range) AS id FROM range(100000);");
        String reader = "CREATE TABLE total AS SELECT max(id) FROM 'published/$own-first/t/*.parquet';";
        office.publish("before", reader);
        Path file = Path.of(first.path("output").asString(), "t", "part-00000.parquet");
        FileTime written = Files.getLastModifiedTime(file);
        byte[] bytes = Files.readAllBytes(file);
        assertThat(bytes.length).isGreaterThan(200_000);
        bytes[bytes.length / 2]++;
        Files.setLastModifiedTime(Files.write(file, bytes), written);
        JsonNode after = office.submit("after", reader);
        assertThat(after.path("state").asString()).isEqualTo("failed");
        assertThat(after.path("error").asString()).contains("has changed since it was published");
    }

    private Path write(String format) {
        return office.write("a." + format, ROWS, "COMPRESSION uncompressed");
    }

    static void replace(Path file, String before, String after) throws IOException {
        FileTime written = Files.getLastModifiedTime(file);
        String bytes = Files.readString(file, StandardCharsets.ISO_8859_1);
        assertThat(bytes).hasSizeGreaterThan(1_000_000).containsOnlyOnce(before);
        Files.writeString(file, bytes.replace(before, after), StandardCharsets.ISO_8859_1);
        Files.setLastModifiedTime(file, written);
    }
}
