package reckon.warehouse;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.commons.io.function.IOConsumer;
import reckon.plan.ReckonException;
import reckon.s3.S3Store;

/** A record is written in staging and linked into place. A link, unlike a rename, fails if the name is taken. */
record FolderRecords(FolderLayout layout, Path folder, Disk disk, Drafts drafts) implements Records {
    @Override
    public boolean create(String name, byte[] bytes) {
        return createAt(folder.resolve(name), bytes);
    }

    /** @param target among the records, or beside them */
    boolean createAt(Path target, byte[] bytes) {
        try {
            if (!folder.equals(layout.records())) {
                disk.createFolders(folder);
            }
            return drafts.with(bytes, draft -> {
                disk.sync(draft);
                return link(target, draft);
            });
        } catch (IOException e) {
            throw ReckonException.of("write " + target, e);
        }
    }

    /** Not by way of staging, whose drafts are swept away sooner than a large one is written. */
    @Override
    public void store(String name, Path spool, IOConsumer<OutputStream> writer) {
        Path draft = folder.resolve(name + "." + UUID.randomUUID());
        try {
            disk.createFolders(folder);
            try {
                try (OutputStream out = Files.newOutputStream(draft)) {
                    writer.accept(out);
                }
                disk.sync(draft);
                var _ = link(folder.resolve(name), draft);
            } finally {
                disk.deleteTree(draft);
            }
        } catch (IOException e) {
            if (!exists(name)) {
                throw ReckonException.of("write " + locationOf(name), e);
            }
        }
    }

    @Override
    public long freeBytes() {
        return layout.warehouse().toFile().getUsableSpace();
    }

    private boolean link(Path target, Path draft) throws IOException {
        boolean linked = true;
        try {
            disk.link(target, draft);
        } catch (FileAlreadyExistsException e) {
            linked = false;
        }
        // Also when another writer linked it: that one may have died before it synced.
        for (Path above = target.getParent();
                above != null && above.startsWith(layout.warehouse());
                above = above.getParent()) {
            disk.sync(above);
        }
        return linked;
    }

    @Override
    public boolean exists(String name) {
        return parse(name, _ -> true).isPresent();
    }

    @Override
    public <T> Optional<T> parse(String name, S3Store.Parser<T> parser) {
        Path file = folder.resolve(name);
        try (InputStream in = Files.newInputStream(file)) {
            return Optional.of(parser.parse(in));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw ReckonException.of("read " + file, e);
        }
    }

    @Override
    public List<String> names(String prefix) {
        try {
            return disk.list(folder).stream()
                    .map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> name.startsWith(prefix))
                    .toList();
        } catch (IOException e) {
            throw ReckonException.of("list " + folder, e);
        }
    }

    @Override
    public void delete(String name) {
        try {
            if (Files.deleteIfExists(folder.resolve(name))) {
                disk.sync(folder);
            }
        } catch (IOException e) {
            throw ReckonException.of("delete " + locationOf(name), e);
        }
    }

    @Override
    public String locationOf(String name) {
        return folder.resolve(name).toString();
    }

    @Override
    public Records within(String name) {
        return new FolderRecords(layout, folder.resolve(name), disk, drafts);
    }
}
