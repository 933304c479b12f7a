package reckon.client;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reckon.input.Lasting;
import reckon.plan.ReckonException;
import reckon.plan.StoredFormat;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * What one user's runs have published, in one file for each name of a cluster. Writers in several processes take turns, and
 * replace a file whole, so a reader needs no lock and a crash leaves the note as it was.
 */
public record Notes(Path folder) {
    private static final StoredFormat FORMAT = new StoredFormat(1);
    private static final String ENDING = ".json";

    /**
     * @param cluster as {@code --cluster} takes it
     * @param key of the latest run
     * @param series the last number of each. The series that moved most recently comes last.
     */
    public record Note(Path file, String cluster, String key, SequencedMap<String, Long> series) {
        public Note only(Predicate<String> wanted) {
            SequencedMap<String, Long> own = new LinkedHashMap<>(series);
            own.keySet().removeIf(wanted.negate());
            return new Note(file, cluster, key, own);
        }
    }

    /** Those that exist. */
    public List<Note> named(List<String> names) throws IOException {
        return read(names.stream().map(this::fileOf).toList());
    }

    public List<Note> all() throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return read(files.filter(file -> file.toString().endsWith(ENDING))
                    .sorted()
                    .toList());
        }
    }

    /** No number goes back, as it would for the repeat of an old key. */
    public void add(List<String> names, String cluster, String key, Map<String, Long> lastNumbers) throws IOException {
        try (FileChannel turn = FileChannel.open(Files.createDirectories(folder).resolve("lock"), CREATE, WRITE);
                var _ = turn.lock()) {
            for (String name : names) {
                SequencedMap<String, Long> series = new LinkedHashMap<>();
                named(List.of(name)).forEach(note -> series.putAll(note.series()));
                lastNumbers.forEach((moved, last) -> {
                    if (last > series.getOrDefault(moved, 0L)) {
                        series.putLast(moved, last);
                    }
                });
                String text = QuickJson.write(
                        Map.of("format", FORMAT.version(), "cluster", cluster, "key", key, "series", series));
                Path draft = Files.writeString(folder.resolve("draft"), text, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
                Files.move(draft, fileOf(name), StandardCopyOption.ATOMIC_MOVE);
            }
            Lasting.syncUpwards(folder);
        }
    }

    private Path fileOf(String name) {
        return folder.resolve(Client.encode(name) + ENDING);
    }

    private static List<Note> read(List<Path> files) throws IOException {
        List<Note> notes = new ArrayList<>();
        for (Path file : files) {
            if (Files.exists(file)) {
                notes.add(read(file));
            }
        }
        return notes;
    }

    private static Note read(Path file) throws IOException {
        try {
            JsonNode note = QuickJson.read(Files.readAllBytes(file));
            FORMAT.check(note.required("format").asInt(), file.toString());
            SequencedMap<String, Long> series = new LinkedHashMap<>();
            note.required("series").forEachEntry((name, last) -> series.put(name, last.longValue()));
            return new Note(
                    file, note.path("cluster").asString(""), note.path("key").asString(""), series);
        } catch (JacksonException e) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "this client's note of its last numbers is damaged. Compare `reckon status` with the last numbers that you sent out, and delete "
                            + file,
                    e);
        }
    }
}
