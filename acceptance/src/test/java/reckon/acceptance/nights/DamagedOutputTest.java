package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.TreeMap;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.known.ExpectedToFail;
import reckon.input.catalog.Catalog;
import reckon.input.pin.PublishedFile;
import reckon.input.published.EarlierRuns;
import reckon.input.site.LocalSite;
import reckon.parquet.Checksums;
import reckon.plan.SourceSpec;
import reckon.warehouse.Warehouse;
import tools.jackson.databind.JsonNode;

/** Published files that decay, and keep their size and time. */
@ExtendWith(Office.Opener.class)
class DamagedOutputTest {
    /** The pages of a table with a list have no checksums. */
    @ParameterizedTest
    @ValueSource(strings = {"(hash(range) >> 1)::BIGINT", "[hash(range)]"})
    void nothingHandsOnTheRowsOfALargeFileWithAFlippedBit(String value, Office office) throws IOException {
        String sql = "CREATE TABLE t AS SELECT " + value + " AS id FROM range(4500000);";
        JsonNode first = office.publish("first", sql);
        Path file = Path.of(first.path("output").asString(), "t", "part-00000.parquet");
        assertThat(Files.size(file)).isGreaterThan(32 << 20);
        String reader = "CREATE TABLE total AS SELECT bit_xor(hash(id)) FROM 'published/$own-first/t/*.parquet';";

        flip(file);
        JsonNode read = office.submit("reader", reader);
        assertThat(read.path("error").asString("")).as("%s", read).contains("first/t/part-00000.parquet");
        assertThat(office.output("first").expect(1).err()).contains("has changed since it was published");
        assertThat(office.status(office.key("first")).orElseThrow().toString()).contains("missing", "has changed");
        assertThat(office.refusal("first", sql)).contains("has changed since it was published");

        flip(file);
        office.output("first").expect(0);
        office.publish("reader", reader);
    }

    @Test
    void aReaderIsRefusedBeforeItStartsThoughNoCheckHasMetTheDamage(Office office) throws IOException {
        JsonNode first =
                office.publish("first", "CREATE TABLE t AS SELECT (hash(range) >> 1)::BIGINT AS id FROM range(50000);");
        Path file = Path.of(first.path("output").asString(), "t", "part-00000.parquet");
        Path warehouse = file.getParent().getParent().getParent();
        SourceSpec reader = SourceSpec.inWarehouse(List.of(office.key("first") + "/t/*.parquet"), new TreeMap<>());
        try (LocalSite site = new LocalSite();
                Catalog sound = Catalog.shared(site, "", warehouse.toString());
                Catalog damaged = Catalog.shared(site, "", warehouse.toString())) {
            Warehouse.Published run = Warehouse.open(warehouse.toString())
                    .find(office.key("first"))
                    .orElseThrow();
            EarlierRuns runs = (_, _) -> List.of(new PublishedFile(
                    office.key("first"), run.paths().getFirst(), run.files().getFirst()));
            sound.show(runs);
            assertThat(sound.pin(reader).files()).hasSize(1);
            flip(file);
            damaged.show(runs);
            Throwable refusal = catchThrowable(() -> damaged.pin(reader));
            flip(file);
            office.output("first").expect(0);
            ExpectedToFail.because(
                    "only its scan reads the file, and fails the run",
                    () -> assertThat(refusal).isNotNull());
        }
    }

    @Test
    void aCheckMakesTheDamagedCopyThatIsServedAgain(Office office) throws IOException {
        office.publish("first", "CREATE TABLE t AS SELECT hash(range) >> 1 AS id FROM range(50000);");
        office.call(List.of("namespace", "create", "decaying", office.key("first")))
                .expect(0);
        Path copy =
                FileUtils.listFiles(new File(office.warehouse(), ".reckon/iceberg"), new String[] {"keyed"}, true)
                        .stream()
                        .map(File::toPath)
                        .filter(file -> file.toString().contains("decaying"))
                        .findFirst()
                        .orElseThrow();
        byte[] sound = Files.readAllBytes(copy);

        flip(copy);
        office.output("first").expect(0);

        assertThat(copy).hasBinaryContent(sound);
        office.call(List.of("namespace", "drop", "decaying")).expect(0);
    }

    @Test
    void aRepeatedKeyIsTheFirstToMeetAFlippedBit(Office office) throws IOException {
        String sql = "CREATE TABLE t AS SELECT hash(range) >> 1 AS id FROM range(50000);";
        Path file = Path.of(office.publish("first", sql).path("output").asString(), "t", "part-00000.parquet");
        office.output("first").expect(0);
        flip(file);
        assertThat(office.refusal("first", sql)).contains("has changed since it was published");
        flip(file);
        office.output("first").expect(0);
    }

    @Test
    void aFileOfAnotherVersionIsReadBeforeItIsHandedOn(Office office) throws IOException {
        JsonNode first = office.publish("first", "CREATE TABLE t AS SELECT hash(range) >> 1 AS id FROM range(50000);");
        Path file = Path.of(first.path("output").asString(), "t", "part-00000.parquet");
        Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));
        office.output("first").expect(0);

        flip(file);
        Files.setLastModifiedTime(file, FileTime.fromMillis(2_000));
        assertThat(office.output("first").expect(1).err()).contains("has changed since it was published");
    }

    /** Such a file is not read whole at admission. Two bits of a page's header can make another valid encoding. */
    @Test
    void noFlippedBitBeforeTheFooterOfAFlatTableChangesWhatAScanReads(Office office) throws IOException {
        JsonNode run = office.publish("first", """
                CREATE TABLE t AS SELECT range AS id, (hash(range) >> 1)::BIGINT AS noise, nullif(range % 3 * 1000003, 0) AS few,
                    sqrt(range) AS root, 'dock ' || range % 3 AS dock, 'parcel ' || range AS parcel, range % 3 = 0 AS third
                FROM range(100);
                """);
        byte[] bytes = Files.readAllBytes(Path.of(run.path("output").asString(), "t", "part-00000.parquet"));
        assertThat(Checksums.coverEveryPage(bytes)).isTrue();
        FlippedBits.assertNoneChangesAScan(bytes, 2);
    }

    private static void flip(Path file) throws IOException {
        FileTime written = Files.getLastModifiedTime(file);
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
            open.seek(100_000);
            int value = open.read();
            open.seek(100_000);
            open.write(value ^ 1);
        }
        Files.setLastModifiedTime(file, written);
    }
}
