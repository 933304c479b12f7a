package reckon.warehouse;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Every step by which a warehouse changes a file system. */
final class Disk {
    /** Called before each step, so that a test can fail or pause any one of them. */
    interface Watcher {
        void before(String step, Path path) throws IOException;
    }

    static final Disk PLAIN = new Disk((_, _) -> {});

    private final Watcher watcher;

    Disk(Watcher watcher) {
        this.watcher = watcher;
    }

    void createFolders(Path folder) throws IOException {
        watcher.before("create", folder);
        Files.createDirectories(folder);
    }

    /** Fails if the parent is gone. */
    void createFolder(Path folder) throws IOException {
        watcher.before("create", folder);
        Files.createDirectory(folder);
    }

    void write(Path file, byte[] bytes) throws IOException {
        watcher.before("write", file);
        Files.write(file, bytes, StandardOpenOption.CREATE_NEW);
    }

    void link(Path link, Path existing) throws IOException {
        watcher.before("link", link);
        Files.createLink(link, existing);
    }

    /** Fails if the target is a folder with anything in it. */
    void rename(Path from, Path to) throws IOException {
        watcher.before("rename", to);
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    }

    /** A file's contents, or a folder's names. */
    void sync(Path path) throws IOException {
        watcher.before("sync", path);
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Sorted, and empty if the folder is missing. */
    List<Path> list(Path folder) throws IOException {
        watcher.before("list", folder);
        try (Stream<Path> children = Files.list(folder)) {
            return children.sorted().toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    /** Returns false if someone is still adding files, which a later call then finds. */
    boolean deleteTree(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (Path child : list(path)) {
                deleteTree(child);
            }
        }
        watcher.before("delete", path);
        try {
            Files.deleteIfExists(path);
            return true;
        } catch (DirectoryNotEmptyException e) {
            return false;
        }
    }
}
