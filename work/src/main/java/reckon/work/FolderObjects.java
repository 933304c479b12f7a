package reckon.work;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;

/** A shelf in a shared folder. Nothing is synced, since what a loss of power damages is a miss. */
record FolderObjects(Path root) implements ShelfObjects {
    @Override
    public List<String> list(String group, String start) {
        return (group.isEmpty() ? namesIn(root) : Stream.of(group))
                .flatMap(folder -> namesIn(root.resolve(folder))
                        .filter(name -> name.startsWith(start))
                        .map(name -> folder + "/" + name))
                .toList();
    }

    private static Stream<String> namesIn(Path folder) {
        return Stream.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0]));
    }

    @Override
    public byte[] read(String path, long offset, int length) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(root.resolve(path).toFile(), "r")) {
            byte[] bytes = new byte[length];
            file.seek(offset);
            file.readFully(bytes);
            return bytes;
        } catch (FileNotFoundException e) {
            // It stands for any error of the folder.
            throw Files.notExists(root.resolve(path)) ? new NoSuchFileException(path) : e;
        }
    }

    @Override
    public void write(String path, byte[] bytes) throws IOException {
        place(path, bytes.length, draft -> Files.write(draft, bytes));
    }

    @Override
    public void write(String path, Path file) throws IOException {
        place(path, Files.size(file), draft -> Files.move(file, draft));
    }

    private void place(String path, long bytes, IOConsumer<Path> writer) throws IOException {
        Path target = root.resolve(path);
        Path group = Objects.requireNonNull(target.getParent());
        File disk = Objects.requireNonNull(root.getParent()).toFile();
        // A mount point whose disk has gone lacks the parent too, and gets nothing.
        if (disk.getUsableSpace() - bytes < SharedDisk.reserveOf(disk)) {
            throw new IOException("its disk is nearly full");
        }
        Files.createDirectories(group);
        Path draft = root.resolve(path + BundleId.DRAFT);
        try {
            writer.accept(draft);
            Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    @Override
    public void delete(String path) throws IOException {
        Path file = root.resolve(path);
        Files.deleteIfExists(file);
        try {
            Files.deleteIfExists(Objects.requireNonNull(file.getParent()));
        } catch (DirectoryNotEmptyException _) {
            // The last bundle takes the folder along.
        }
    }
}
