package reckon.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import reckon.ledger.Replica;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import tools.jackson.core.JacksonException;

/** One member's folder: a file that says whose it is and in what format, beside the library's log. */
final class MemberFolder {
    /**
     * @param founder whether {@code init} made it, so that an empty log is not a lost one
     * @param check says the format and the id again, which tells a damaged label from another's; null up to release 0.5.0
     */
    record Label(
            int format,
            String id,
            boolean founder,
            @Nullable String check) {
        static Label of(String id, boolean founder) {
            int format = Replica.FORMAT.version();
            return new Label(
                    format,
                    id,
                    founder,
                    UUID.nameUUIDFromBytes((format + " " + id).getBytes(UTF_8)).toString());
        }
    }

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
        write(Label.of(id, true));
    }

    /** Whether {@link #found} has made it, and no member has run in it since. */
    boolean isNew() throws IOException {
        return !Files.exists(log()) && hasLabel() && open().founder();
    }

    Label open() throws IOException {
        if (!hasLabel()) {
            write(Label.of(id, false));
        }
        var stored = Json.TEXT.readTree(Files.readAllBytes(labelFile()));
        Replica.FORMAT.check(stored.path("format").asInt(), "The ledger in " + directory);
        Label label = Json.TEXT.treeToValue(stored, Label.class);
        if (!label.id().equals(id)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "%s belongs to coordinator '%s', not '%s'".formatted(directory, label.id(), id));
        }
        // The upgrade of a log of commands may be refused, and its own release must then still open it.
        if (label.format() >= Replica.FIRST_FORMAT_OF_DECISIONS) {
            claim(label);
        }
        return label;
    }

    /** An earlier release must stop at the label, and not at the first entry that it cannot read. */
    void claim(Label label) throws IOException {
        if (!label.equals(Label.of(id, label.founder()))) {
            write(Label.of(id, label.founder()));
        }
    }

    /** A damaged one is as good as none. That of a later format may have other fields. */
    private boolean hasLabel() throws IOException {
        try {
            var stored = Json.TEXT.readTree(Files.readAllBytes(labelFile()));
            Label own = Label.of(id, false);
            if (stored.path("check").asString("").equals(own.check())
                    && !(stored.path("format").asInt(0) == own.format()
                            && stored.path("id").asString("").equals(id))) {
                return false;
            }
            return stored.path("format").isInt()
                    && (stored.path("format").asInt() > Replica.FORMAT.version()
                            || (stored.path("id").isString()
                                    && stored.path("founder").isBoolean()));
        } catch (NoSuchFileException | JacksonException e) {
            return false;
        }
    }

    /** Leaves the library a folder that it can start from, unless another process is using it. */
    void mend(UUID group) throws IOException {
        Path folder = log().resolve(group.toString());
        if (!Files.isDirectory(folder)) {
            return;
        }
        try (FileChannel inUse = FileChannel.open(
                        folder.resolve("in_use.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock lock = inUse.tryLock()) {
            if (lock == null) {
                throw new IOException("another process is using " + folder);
            }
            DamagedLog damage = new DamagedLog(folder);
            if (damage.hasLostEntries()) {
                writeDurably(lossMark(), new byte[0]);
            }
            setAside(damage.unusable(), damage.toBeCut());
            damage.mendTerm();
            damage.mendMark();
        } catch (OverlappingFileLockException e) {
            throw new IOException(folder + " is still in use", e);
        }
    }

    /** Keeps the log for the operator, and leaves the member with an empty one. */
    Path setLogAside() throws IOException {
        write(Label.of(id, false));
        Path aside = directory.resolve("superseded-" + System.currentTimeMillis());
        Files.move(log(), aside, StandardCopyOption.ATOMIC_MOVE);
        sync(directory);
        return aside;
    }

    /** Its server must have run here, and be closed. */
    void enter(UUID group, int era) throws IOException {
        DamagedLog.writeTerm(log().resolve(group.toString()).resolve("current"), Era.firstTermOf(era));
    }

    /** Whether damage has taken entries from its log since it last voted. A restart does not change that. */
    boolean hasLostEntries() {
        return Files.exists(lossMark());
    }

    void markCaughtUp() throws IOException {
        Files.deleteIfExists(lossMark());
    }

    private Path lossMark() {
        return directory.resolve("entries-lost");
    }

    /** Keeps them for the operator. */
    private void setAside(List<Path> moved, List<Path> copied) throws IOException {
        List<Path> files = Lists.join(moved, copied);
        if (files.isEmpty()) {
            return;
        }
        if (!moved.isEmpty()) {
            write(Label.of(id, false));
        }
        Path aside = Files.createDirectories(directory.resolve("damaged-" + System.currentTimeMillis()));
        for (Path file : copied) {
            Files.copy(file, aside.resolve(file.getFileName()));
        }
        for (Path file : moved) {
            Files.move(file, aside.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            sync(Objects.requireNonNull(file.getParent()));
        }
        LoggerFactory.getLogger(MemberFolder.class)
                .warn(
                        "These files of the log are damaged or do not join up, and are kept in {}: {}",
                        aside,
                        files.stream().map(Path::getFileName).toList());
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
