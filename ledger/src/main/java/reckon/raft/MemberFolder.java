package reckon.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import org.slf4j.LoggerFactory;
import reckon.ledger.Replica;
import reckon.plan.Json;
import reckon.plan.ReckonException;

/** One member's folder: a file that says whose it is and in what format, beside the library's log. */
final class MemberFolder {
    /** @param founder whether {@code init} made it, so that an empty log is not a lost one */
    record Label(int format, String id, boolean founder) {}

    private final Path directory;
    private final String id;

    MemberFolder(LedgerConfig config) {
        this.directory = config.directory().toAbsolutePath();
        this.id = config.id();
    }

    Path log() {
        return directory.resolve("log");
    }

    void found() throws IOException {
        if (Files.exists(log())) {
            throw new ReckonException(ReckonException.Kind.USAGE, directory + " already holds a ledger");
        }
        write(new Label(Replica.FORMAT.version(), id, true));
    }

    Label open() throws IOException {
        if (!Files.exists(labelFile())) {
            write(new Label(Replica.FORMAT.version(), id, false));
        }
        var stored = Json.TEXT.readTree(Files.readAllBytes(labelFile()));
        Replica.FORMAT.check(stored.path("format").asInt(), "The ledger in " + directory);
        Label label = Json.TEXT.treeToValue(stored, Label.class);
        if (!label.id().equals(id)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "%s belongs to coordinator '%s', not '%s'".formatted(directory, label.id(), id));
        }
        if (label.format() < Replica.FORMAT.version()) {
            // An earlier release must stop here, and not at the first entry that it cannot read.
            write(new Label(Replica.FORMAT.version(), id, label.founder()));
        }
        return label;
    }

    /** Keeps the log for the operator, and leaves the member with an empty one. */
    Path setLogAside() throws IOException {
        write(new Label(Replica.FORMAT.version(), id, false));
        Path aside = directory.resolve("superseded-" + System.currentTimeMillis());
        Files.move(log(), aside, StandardCopyOption.ATOMIC_MOVE);
        sync(directory);
        return aside;
    }

    /** Keeps damaged segments for the operator. The last goes first, so that a crash meanwhile leaves no gap. */
    void setAside(List<Path> segments) throws IOException {
        if (segments.isEmpty()) {
            return;
        }
        write(new Label(Replica.FORMAT.version(), id, false));
        Path aside = Files.createDirectories(directory.resolve("damaged-" + System.currentTimeMillis()));
        for (Path segment : segments.reversed()) {
            Files.move(segment, aside.resolve(segment.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            sync(Objects.requireNonNull(segment.getParent()));
        }
        LoggerFactory.getLogger(MemberFolder.class)
                .warn(
                        "The log is damaged. From {} on it is now in {}",
                        segments.getFirst().getFileName(),
                        aside);
    }

    private Path labelFile() {
        return directory.resolve("member.json");
    }

    private void write(Label label) throws IOException {
        Files.createDirectories(directory);
        writeDurably(labelFile(), Json.TEXT.writeValueAsBytes(label));
        syncUpwards(directory);
    }

    /** After a power loss the file is whole, or as it was before. */
    static void writeDurably(Path file, byte[] bytes) throws IOException {
        Path draft = file.resolveSibling("draft");
        Files.write(draft, bytes);
        sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        sync(Objects.requireNonNull(file.getParent()));
    }

    /** Any folder on the way that we may write to could be new. */
    static void syncUpwards(Path folder) throws IOException {
        for (Path next = folder; next != null && Files.isWritable(next); next = next.getParent()) {
            sync(next);
        }
    }

    static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
