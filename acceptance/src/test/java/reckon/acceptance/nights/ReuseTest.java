package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** A run stores the rows that pass its first filter, and the next one begins from there. */
@ExtendWith(Office.Opener.class)
class ReuseTest {
    private static final int FILES = 4;
    private static final int ROWS = 50_000;

    @Test
    void aSecondRunReadsOnlyTheFilesThatHaveChanged(Office office) throws IOException {
        deliver(office);
        JsonNode first = office.publish("first", total(1));
        JsonNode second = office.publish("second", total(2));

        assertThat(first.path("reused_files").asInt()).isZero();
        assertThat(second.path("reused_files").asInt()).isEqualTo(FILES);
        assertThat(second.path("fetched_bytes").asLong())
                .isBetween(1L, first.path("fetched_bytes").asLong() / 10);
        assertThat(second.path("input_rows").asLong()).isEqualTo(FILES * ROWS);
        assertThat(table(first, "total")).isEqualTo(table(second, "total")).isEqualTo(totalOf(1, 1, 1, 1));

        Path corrected = office.input.resolve("events/1.parquet");
        FileTime time = Files.getLastModifiedTime(corrected);
        Files.setLastModifiedTime(write(office, 1, 2), time);
        office.remove("events/2.parquet");
        JsonNode third = office.publish("third", total(3));
        assertThat(third.path("reused_files").asInt()).isEqualTo(FILES - 2);
        assertThat(table(third, "total")).isEqualTo(totalOf(1, 2, 0, 1));

        assertThat(office.publish("second-again", total(4), "without", List.of("reuse"))
                        .path("reused_files")
                        .asInt())
                .isZero();
    }

    @Test
    void aKeyWhoseRunReadStoredRowsKnowsItsInput(Office office) throws IOException {
        deliver(office);
        office.publish("first", total(1));
        assertThat(office.publish("second", total(2)).path("reused_files").asInt())
                .isEqualTo(FILES);

        write(office, 1, 1);
        office.publish("second", total(2));
        write(office, 1, 2);
        assertThat(office.refusal("second", total(2))).contains("events/1.parquet");
    }

    @Test
    void damagedWorkIsDoneAgain(Office office) throws IOException {
        deliver(office);
        office.publish("first", total(1));
        for (var bundle :
                FileUtils.listFiles(Path.of(office.warehouse() + ".work").toFile(), null, true)) {
            try (var file = new RandomAccessFile(bundle, "rw")) {
                file.writeLong(-1);
            }
        }

        JsonNode second = office.publish("second", total(2));
        assertThat(second.path("reused_files").asInt()).isLessThan(FILES);
        assertThat(table(second, "total")).isEqualTo(totalOf(1, 1, 1, 1));
        assertThat(office.publish("third", total(3)).path("reused_files").asInt())
                .isEqualTo(FILES);
    }

    @Test
    void objectsOfABucketAreReusedToo(Office office) throws IOException {
        deliver(office);
        String bucket = office.copyToS3();
        office.publish("first", total(1), "input", bucket);
        JsonNode second = office.publish("second", total(2), "input", bucket);

        assertThat(second.path("reused_files").asInt()).isEqualTo(FILES);
        assertThat(table(second, "total")).isEqualTo(totalOf(1, 1, 1, 1));
    }

    @Test
    void noPipelineReadsTheShelf(Office office) {
        Path shelf = Path.of(office.warehouse() + ".work");
        office.write(shelf.resolve("planted/rows.parquet").toString(), "SELECT 1 AS secret");

        assertThat(office.refusal(
                        "spy", "CREATE TABLE t AS FROM read_parquet('planted/*.parquet')", "input", shelf.toString()))
                .doesNotContain("secret");
    }

    /** @param salt gives the same rows by other stages, so that no checkpoint of a slow run stands in for the stored rows */
    private static String total(int salt) {
        return """
                CREATE TABLE total AS
                SELECT count(*) AS events, sum(cents)::BIGINT AS cents, max(greatest(length(note), %d)) AS note
                FROM read_parquet('events/*.parquet') WHERE kind = 7;
                """.formatted(salt);
    }

    private static void deliver(Office office) throws IOException {
        for (int file = 0; file < FILES; file++) {
            write(office, file, 1);
        }
        // A file is stored only once its folder's clock has moved on.
        FileTime last = (FileTime) Files.getAttribute(office.input.resolve("events/3.parquet"), "unix:ctime");
        while (System.currentTimeMillis() < last.toMillis() + 100) {
            Thread.onSpinWait();
        }
    }

    private static Path write(Office office, int file, int factor) {
        return office.write(
                "events/" + file + ".parquet",
                "SELECT i % 100 AS kind, " + factor + " * i AS cents, md5(i::VARCHAR) AS note FROM range(" + file * ROWS
                        + ", " + (file + 1) * ROWS + ") t(i)");
    }

    /** @param factors of each file's cents, and 0 for a file that is not there */
    private static List<String> totalOf(int... factors) {
        long[] passing = LongStream.range(0, (long) FILES * ROWS)
                .filter(i -> i % 100 == 7 && factors[(int) (i / ROWS)] > 0)
                .map(i -> i * factors[(int) (i / ROWS)])
                .toArray();
        return List.of(passing.length + "," + LongStream.of(passing).sum() + ",32");
    }
}
