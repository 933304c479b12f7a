package reckon.input.notes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import reckon.input.Input;
import reckon.input.InputFixture;
import reckon.input.catalog.Catalog;
import reckon.plan.Json;
import reckon.plan.Source;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;

/** A format gets all that sources have in common from its own package and one line among the services. */
class NotesFormatTest extends InputFixture {
    @Test
    void itIsReadWithItsOwnOptionsAndThoseOfEverySource() throws IOException {
        input.write("n/day=1/a.notes", "one\n; no note\n# two\n");
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
            out.write("three\n".getBytes(UTF_8));
        }
        input.write("n/day=2/b.notes.gz", packed.toByteArray());

        Source source = bound("read_notes('n', comment = ';', filename = true)");
        List<String> rows =
                List.of("one, n/day=1/a.notes, 1", "# two, n/day=1/a.notes, 1", "three, n/day=2/b.notes.gz, 2");
        assertThat(Input.schema(source)).containsExactly("note VARCHAR", "filename VARCHAR", "day BIGINT");
        assertThat(input.scan(source)).isEqualTo(rows);
        try (Catalog catalog = catalog()) {
            assertThat(input.sampleRows(catalog, source)).isEqualTo(rows);
        }
    }

    @Test
    void itsFilesCanStandForATableAndArePinned() throws IOException {
        input.write("a.notes", "one\n# no note\n");
        Source source = bound("'a.notes'");
        assertThat(input.scan(source)).containsExactly("one");

        input.write("a.notes", "two\n# no note\n");
        assertThatThrownBy(() -> input.scan(source)).hasMessageContaining("a.notes has changed since the run began");
    }

    @Test
    void refusalsNameIt() throws IOException {
        input.write("n/a.notes", "one\n");
        assertThatThrownBy(() -> bound("read_notes('n', header = true)"))
                .hasMessageContaining("The option header of read_notes is not supported.");

        input.write("n/b.csv", "two\n");
        assertThatThrownBy(() -> bound("read_notes('n')"))
                .hasMessageContaining("n/b.csv, which by name is no NOTES file");
    }

    private Catalog catalog() {
        return Catalog.shared(input.site, input.root.toString(), "");
    }

    /** As a worker gets it. */
    private Source bound(String table) {
        try (Catalog catalog = catalog()) {
            BindSettings settings = new BindSettings(Map.of(), Instant.EPOCH, "UTC");
            Source source = Binder.bind("a.sql", "CREATE TABLE t AS FROM " + table, settings, catalog::pin)
                    .sources()
                    .getFirst();
            return Json.BINARY.readValue(Json.BINARY.writeValueAsBytes(source), Source.class);
        }
    }
}
