package reckon.acceptance.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/** Puts deliveries where the workers read them: in a shared folder, or in two copies on their own disks. */
final class Deliveries {
    static final String NAME = "deliveries";

    /** Every version of a file has the same time, as after a copy that keeps times. */
    private static final FileTime SENT = FileTime.from(Instant.parse("2020-01-01T00:00:00Z"));

    private final Path root;
    private final Optional<OwnDisks> disks;

    Deliveries(Path trial, Path input, Optional<OwnDisks> disks) {
        root = (disks.isPresent() ? input : trial).resolve(NAME);
        this.disks = disks;
    }

    /** Makes the folder hold just this, and touches no file that is already right. Returns the run's input. */
    Path deliver(Delivery delivery) {
        Path input = root.resolve(delivery.folder());
        SortedMap<String, String> files = delivery.files();
        try {
            for (Path copy : disks.map(own -> own.everywhere(input)).orElse(List.of(input))) {
                for (Path file : LiveFiles.under(copy).toList()) {
                    if (!files.containsKey(copy.relativize(file).toString())) {
                        Files.delete(file);
                    }
                }
            }
            for (Map.Entry<String, String> file : files.entrySet()) {
                Path path = input.resolve(file.getKey());
                for (Path copy : disks.map(own -> own.copiesOf(path)).orElse(List.of(path))) {
                    write(copy, file.getValue());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return input;
    }

    private static void write(Path file, String text) throws IOException {
        if (!Files.exists(file) || !Files.readString(file).equals(text)) {
            Path draft = Files.createDirectories(file.getParent()).resolve("upload.part");
            Files.setLastModifiedTime(Files.writeString(draft, text), SENT);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
