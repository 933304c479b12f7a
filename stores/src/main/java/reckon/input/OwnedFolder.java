package reckon.input;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A temporary folder that others delete once its process is gone. A lock shows that the process lives, since
 * its id would mean nothing in another container.
 */
public final class OwnedFolder {
    private static final String LOCK = "owner.lock";

    /** In the names of this process's folders. It never tries their locks, since closing any channel of a file gives up its lock. */
    private static final String PROCESS = UUID.randomUUID().toString();

    private static final AtomicLong MADE = new AtomicLong();

    /** Other threads may still be using their files when a signal ends the process, so those are left for a sweep. */
    private static final Set<Path> AT_EXIT = ConcurrentHashMap.newKeySet();

    static {
        try {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> AT_EXIT.forEach(OwnedFolder::deleteIfEmpty)));
        } catch (IllegalStateException _) {
            // The process is ending already.
        }
    }

    public final Path path;
    private final Path parent;
    private final String prefix;
    private @Nullable FileChannel held;

    public OwnedFolder(Path parent, String prefix) {
        this.parent = parent;
        this.prefix = prefix;
        path = parent.resolve(prefix + PROCESS + "-" + MADE.incrementAndGet());
    }

    /** To be called before each use, since a cleaner of temporary folders may have removed it. */
    public synchronized void make() throws IOException {
        if (held != null && Files.isDirectory(path)) {
            return;
        }
        sweep();
        Files.createDirectory(path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        AT_EXIT.add(path);
        if (held != null) {
            held.close();
        }
        try {
            // It gets its name only once it is locked.
            Path unlocked = path.resolve(LOCK + ".new");
            held = FileChannel.open(unlocked, CREATE_NEW, WRITE);
            var _ = held.tryLock();
            Files.move(unlocked, path.resolve(LOCK));
        } catch (IOException e) {
            remove();
            throw e;
        }
    }

    public void sweep() {
        entriesOf(parent)
                .filter(other ->
                        other.getName().startsWith(prefix) && !other.getName().contains(PROCESS))
                .map(File::toPath)
                .filter(OwnedFolder::isAbandoned)
                .forEach(OwnedFolder::delete);
    }

    public void remove() {
        delete(path);
        AT_EXIT.remove(path);
    }

    private static boolean isAbandoned(Path folder) {
        try {
            if (!Files.isDirectory(folder, NOFOLLOW_LINKS)
                    || !Files.getOwner(folder, NOFOLLOW_LINKS).getName().equals(System.getProperty("user.name"))) {
                return false;
            }
            try (FileChannel lock = FileChannel.open(folder.resolve(LOCK), WRITE)) {
                return lock.tryLock() != null;
            }
        } catch (IOException | OverlappingFileLockException _) {
            return false;
        }
    }

    /** The lock goes last, and only if all else has. Without it no sweep would take what is left. */
    private static void delete(Path folder) {
        entriesOf(folder).filter(entry -> !entry.getName().equals(LOCK)).forEach(OwnedFolder::deleteTree);
        deleteIfEmpty(folder);
    }

    private static void deleteTree(File entry) {
        if (Files.isDirectory(entry.toPath(), NOFOLLOW_LINKS)) {
            entriesOf(entry.toPath()).forEach(OwnedFolder::deleteTree);
        }
        var _ = entry.delete();
    }

    private static void deleteIfEmpty(Path folder) {
        if (entriesOf(folder).allMatch(entry -> entry.getName().equals(LOCK))) {
            var _ = folder.resolve(LOCK).toFile().delete();
            var _ = folder.toFile().delete();
        }
    }

    private static Stream<File> entriesOf(Path folder) {
        return Stream.ofNullable(folder.toFile().listFiles()).flatMap(Stream::of);
    }
}
