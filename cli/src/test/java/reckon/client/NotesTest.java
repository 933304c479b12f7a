package reckon.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NotesTest {
    private static final List<String> ONE = List.of("[::1]:7400");

    @TempDir
    Path folder;

    @Test
    void noNumberGoesBackAndTheSeriesThatMovedLastComesLast() throws IOException {
        Notes notes = new Notes(folder.resolve("new"));
        assertThat(notes.all()).isEmpty();
        notes.add(ONE, "c", "monday", Map.of("INV", 3L));
        notes.add(ONE, "c", "fees", Map.of("a/\"b\"\n", 1L << 62));
        notes.add(ONE, "c", "tuesday", Map.of("INV", 6L));
        notes.add(ONE, "c", "monday", Map.of("INV", 3L));
        notes.add(List.of("../other"), "d", "monday", Map.of("INV", 9L));

        assertThat(notes.named(ONE).getFirst().series())
                .containsExactly(entry("a/\"b\"\n", 1L << 62), entry("INV", 6L));
        assertThat(notes.all()).extracting(Notes.Note::cluster).containsExactlyInAnyOrder("c", "d");
    }

    @Test
    void theDraftOfAWriterThatCrashedDoesNoHarm() throws IOException {
        Notes notes = new Notes(folder);
        notes.add(ONE, "c", "monday", Map.of("INV", 3L));
        Files.writeString(folder.resolve("draft"), "{\"series\": {" + " x".repeat(1000));
        assertThat(notes.all()).hasSize(1);
        notes.add(ONE, "c", "tuesday", Map.of("INV", 6L));
        assertThat(notes.all().getFirst().series()).containsExactly(entry("INV", 6L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "{\"format\": 1, \"series\": {\"INV\": 6", "{\"format\": 1, \"series\": {\"INV\": \"x\"}}"})
    void aDamagedNoteIsNotTakenForNone(String text) throws IOException {
        Notes notes = new Notes(folder);
        notes.add(ONE, "c", "monday", Map.of("INV", 3L));
        Path file = Files.writeString(notes.all().getFirst().file(), text);
        assertThatThrownBy(() -> notes.named(ONE)).hasMessageContainingAll("damaged", file.toString());
    }
}
