package reckon.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.transfer.deliver.OldRows.DELETE;
import static reckon.transfer.deliver.OldRows.KEEP;
import static reckon.transfer.deliver.Runs.deliver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Json;
import reckon.s3.S3Store;
import reckon.testing.LocalPostgres;
import reckon.transfer.deliver.CsvTarget;
import reckon.transfer.deliver.OldRows;
import reckon.transfer.deliver.PostgresTarget;
import reckon.transfer.deliver.PublishedRun;
import reckon.transfer.deliver.Runs;
import reckon.transfer.deliver.Target;
import reckon.transfer.lake.LakeTarget;
import reckon.transfer.lake.LocalLake;
import reckon.transfer.place.Place;

/**
 * What release 0.18.0 recorded when it delivered {@code mon}, {@code mon-b} with {@code delete}, {@code tue}, and {@code tue-b}
 * with {@code keep}. They have one to four rows. Never change these samples.
 */
class ReleasedRecordsTest {
    private static final Path SAMPLES =
            Path.of("src/test/resources/release-0.18.0").toAbsolutePath();

    @TempDir
    Path folder;

    @Test
    void aDatabasesAreRepeatedAndCorrected() throws IOException {
        LocalPostgres database = LocalPostgres.newDatabase();
        database.psql(Files.readString(SAMPLES.resolve("postgres.sql")));

        repeatAndCorrect(oldRows -> new PostgresTarget(CuttingProxy.urlOf(database), null, oldRows));

        assertThat(database.psql("SELECT run_key FROM invoices ORDER BY 1; TABLE lines"))
                .containsExactly("mon-c", "tue-c");
    }

    /** A lake's files name each other by whole paths, so the sample has only the properties, and the rows are written here. */
    @Test
    void aLakesAreRepeatedAndCorrected() throws Exception {
        try (LocalLake lake = new LocalLake("file://" + folder.resolve("lake"))) {
            lake.python("""
                    import json
                    for name, properties in json.load(open("%s")).items():
                        t = lake.create_table("billing." + name, pa.schema([("n", pa.int64()), ("run_key", pa.string())]), properties=properties)
                        for key, rows in ("mon-b", 2), ("tue", 3), ("tue-b", 4):
                            t.append(pa.table({"n": range(rows), "run_key": [key] * rows}), {"reckon.run-key": key})
                    """.formatted(SAMPLES.resolve("lake.json")));

            repeatAndCorrect(
                    oldRows -> new LakeTarget("iceberg://lake/billing", lake.environment(), S3Store::shared, oldRows));

            assertThat(
                            lake.python(
                                    "for name in 'invoices', 'lines': print(*sorted(table(name).scan().to_arrow()['run_key'].to_pylist()))"))
                    .containsExactly("mon-c tue-c", "");
        }
    }

    @Test
    void aFoldersIsRepeated() throws IOException {
        Path outbox = folder.resolve("outbox");
        PathUtils.copyDirectory(SAMPLES.resolve("outbox"), outbox);

        Target target = new CsvTarget(Place.at(outbox.toString(), S3Store::shared), null, null);

        assertThat(deliver(released(released(null, "tue", 3), "tue-b", 4), target)
                        .repeated())
                .isTrue();
    }

    private void repeatAndCorrect(Function<OldRows, Target> target) throws IOException {
        PublishedRun monday = released(released(null, "mon", 1), "mon-b", 2);
        PublishedRun tuesday = released(released(null, "tue", 3), "tue-b", 4);

        assertThat(List.of(deliver(monday, target.apply(DELETE)), deliver(tuesday, target.apply(KEEP))))
                .allMatch(receipt -> receipt.repeated() && receipt.notes().isEmpty());
        deliver(Runs.after(folder, monday, "mon-c", 1, "invoices"), target.apply(DELETE));
        deliver(Runs.after(folder, tuesday, "tue-c", 1, "invoices"), target.apply(DELETE));
    }

    private PublishedRun released(PublishedRun old, String key, int rows) throws IOException {
        PublishedRun run = Runs.after(folder, old, key, rows, "invoices", "lines");
        String id = Json.TEXT.readTree(SAMPLES.resolve("runs.json")).path(key).asString();
        return new PublishedRun(key, id, run.earlier(), run.files());
    }
}
