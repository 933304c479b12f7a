package reckon.coordinator.custody;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import reckon.net.Credentials;
import reckon.net.Sha256;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.warehouse.Warehouse;

/**
 * A new ledger that finds no warehouse founds one, and starts every series at 1. These are the signs that the real one is
 * only away. Its methods block.
 */
public final class Founding {
    private final String warehouse;
    private final Path note;
    private final boolean isFirstUse;
    private boolean isNoted;

    public Founding(Credentials credentials, String warehouse) {
        this.warehouse = warehouse;
        note = credentials.folder().resolve("warehouse-" + Sha256.of(warehouse.replaceFirst("/+$", "")));
        isNoted = Files.exists(note);
        isFirstUse = !isNoted;
    }

    /**
     * A warehouse lies below its mount point, so its folder is missing whenever the mount is. Such a folder is made only where
     * no mount can be missing: at the top of a mounted disk, or above the ledger's own folder. Nor is it made beside the
     * staging of one that was moved away.
     */
    public static void requirePlace(String warehouse, Path ledgerFolder) throws IOException {
        if (S3Address.matches(warehouse)) {
            return;
        }
        Path folder = Path.of(warehouse).toAbsolutePath().normalize();
        Path parent = folder.getParent();
        if (parent == null || Files.exists(folder)) {
            return;
        }
        boolean isMounted = ledgerFolder.toAbsolutePath().normalize().startsWith(parent) || isMountPoint(parent);
        // Another coordinator may be founding it just now, and makes the folder first.
        boolean wasThere = Files.exists(Path.of(Warehouse.stagingOf(warehouse))) && !Files.exists(folder);
        if (!isMounted || wasThere) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    ("The warehouse %s does not exist, so its disk may not be mounted. Mount or restore it. Only for a new warehouse,"
                                    + " whose series start at 1, create that folder.")
                            .formatted(folder));
        }
    }

    /** As {@link #requirePlace}, for a mount that may have dropped since the start. */
    public static boolean hasPlace(String warehouse, Path ledgerFolder) {
        try {
            requirePlace(warehouse, ledgerFolder);
            return true;
        } catch (IOException | ReckonException away) {
            return false;
        }
    }

    private static boolean isMountPoint(Path folder) throws IOException {
        return Files.isDirectory(folder)
                && !Files.getFileStore(folder).equals(Files.getFileStore(folder.resolve("..")));
    }

    /** Whether no ledger with these credentials had a warehouse at this address when the process started. */
    public boolean isFirstUse() {
        return isFirstUse;
    }

    /** The credentials outlast the coordinator's folder, since its clients and workers need the same ones. */
    public synchronized void noteUse() {
        if (isNoted) {
            return;
        }
        isNoted = true;
        try {
            Files.writeString(note, warehouse + "\n");
        } catch (IOException e) {
            LoggerFactory.getLogger(Founding.class)
                    .warn("Cannot note the warehouse's use in {}: {}", note, e.toString());
        }
    }
}
