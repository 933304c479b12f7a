package reckon.warehouse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Files that live for a moment, while a record or a probe is linked into place. A node that dies then leaves them. */
final class Drafts {
    static final String PREFIX = "draft-";

    interface Use<T> {
        T of(Path draft) throws IOException;
    }

    private final FolderLayout layout;
    private final Disk disk;
    private Set<Path> seen = Set.of();

    Drafts(FolderLayout layout, Disk disk) {
        this.layout = layout;
        this.disk = disk;
    }

    /** Starts again if the draft is swept away meanwhile, as that of a paused node is. */
    <T> T with(byte[] bytes, Use<T> use) throws IOException {
        disk.createFolders(layout.records());
        disk.createFolders(layout.staging());
        while (true) {
            Path draft = layout.staging().resolve(PREFIX + Names.unique());
            try {
                disk.write(draft, bytes);
                try {
                    return use.of(draft);
                } catch (NoSuchFileException e) {
                    if (Files.exists(draft)) {
                        throw e;
                    }
                }
            } finally {
                disk.deleteTree(draft);
            }
        }
    }

    /**
     * Deletes those that the sweep before saw too, each with the link that a probe makes under the draft's name.
     *
     * @param staged a listing of the staging folder
     */
    synchronized void sweep(List<Path> staged) throws IOException {
        Set<Path> found = staged.stream()
                .filter(file -> String.valueOf(file.getFileName()).startsWith(PREFIX) && Files.isRegularFile(file))
                .collect(Collectors.toUnmodifiableSet());
        for (Path draft : found) {
            if (seen.contains(draft)) {
                disk.deleteTree(layout.records().resolve(draft.getFileName()));
                disk.deleteTree(draft);
            }
        }
        seen = found;
    }
}
