package reckon.coordinator.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import reckon.input.catalog.AdmittedListing;

/** The samples come from the logs of real clusters, the first of release 0.14.0. They must never be changed. */
class StoredUnplannedTest {
    @Test
    void aRequestOfFormat1HasNoListing() throws IOException {
        Unplanned stored = sample(1);

        assertThat(stored.request().sql()).contains("published/endless/hashes");
        assertThat(stored.listing()).isNull();
    }

    @Test
    void oneOfFormat2HasItsFiles() throws IOException {
        assertThat(sample(2).listing().files())
                .allMatch(file -> file.bytes() > 0 && !file.fingerprint().isEmpty())
                .extracting(AdmittedListing.File::path)
                .containsExactly("a.parquet", "b.parquet");
    }

    private static Unplanned sample(int format) throws IOException {
        return Unplanned.decode(Files.readAllBytes(Path.of("src/test/resources/format-" + format, "unplanned")));
    }
}
