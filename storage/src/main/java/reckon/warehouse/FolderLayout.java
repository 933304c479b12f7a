package reckon.warehouse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The places of a warehouse in a folder. Staging is its sibling: out of readers' sight, but within a link's reach. */
record FolderLayout(Path warehouse) {
    FolderLayout {
        warehouse = warehouse.toAbsolutePath().normalize();
    }

    /** A warehouse that is a symbolic link to another disk stages on that disk. */
    Path staging() throws IOException {
        return sibling(".staging");
    }

    /** Runs are put together here, where whoever empties the staging cannot cut one as it is renamed into place. */
    Path drafts() throws IOException {
        return sibling(".drafts");
    }

    Path drafts(String runId) throws IOException {
        return drafts().resolve(Names.encode(runId));
    }

    Path shelf() throws IOException {
        return sibling(".work");
    }

    private Path sibling(String ending) throws IOException {
        Path real = Files.exists(warehouse) ? warehouse.toRealPath() : warehouse;
        return real.resolveSibling(real.getFileName() + ending);
    }

    Path staging(String runId) throws IOException {
        return staging().resolve(Names.encode(runId));
    }

    Path records() {
        return warehouse.resolve(Records.FOLDER);
    }

    Path run(String key) {
        return warehouse.resolve(Names.encode(key));
    }
}
