package reckon.work;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.s3.S3Address;
import reckon.warehouse.Warehouse;

/** The disk of a shelf in a folder. Stored work is only a shortcut, so it gives way to all else that needs the room. Its methods block. */
public record SharedDisk(String warehouse) {
    private static final Logger LOG = LoggerFactory.getLogger(SharedDisk.class);
    private static final int DISK_PER_RESERVE = 10;
    private static final long MOST_RESERVE_BYTES = 50L << 30;

    /** What stored work leaves free. */
    static long reserveOf(File disk) {
        return Math.min(disk.getTotalSpace() / DISK_PER_RESERVE, MOST_RESERVE_BYTES);
    }

    /** Once others have taken half of the reserve, deletes the oldest work until it is whole again. Until then it costs next to nothing. */
    public void keepReserve() {
        if (S3Address.matches(warehouse)) {
            return;
        }
        File disk = new File(Warehouse.shelfOf(warehouse));
        long usableBytes = disk.getUsableSpace();
        if (usableBytes < reserveOf(disk) / 2) {
            Shelf shelf = Shelf.whole(warehouse);
            shelf.expire(Instant.MIN, bytesOf(shelf) - (reserveOf(disk) - usableBytes));
        }
    }

    /**
     * For a write that has failed. If it lacked room on this disk, all stored work is deleted, since nobody knows how much it needs.
     *
     * @param place where it wrote
     * @return the failure, as a transient one if there is more room now
     */
    public ReckonException after(ReckonException failure, Path place) {
        // A limit of our own has the same kind, and more room would not lift it.
        boolean isFull = failure.kind() == Kind.DISK_FULL
                && ReckonException.kindOfIoError(failure.getMessage()) == Kind.DISK_FULL;
        return isFull && !S3Address.matches(warehouse) && clearFor(place)
                ? new ReckonException(Kind.TRANSIENT, failure.getMessage() + ", so stored work was deleted", failure)
                : failure;
    }

    private boolean clearFor(Path place) {
        try {
            Shelf shelf = Shelf.whole(warehouse);
            if (!diskOf(place).equals(diskOf(Path.of(Warehouse.shelfOf(warehouse)))) || bytesOf(shelf) == 0) {
                return false;
            }
            LOG.warn("Deleting all stored work, since the disk of {} is full", place);
            shelf.clear();
            return true;
        } catch (IOException | ReckonException e) {
            LOG.warn("Could not delete the stored work: {}", e.getMessage());
            return false;
        }
    }

    private static long bytesOf(Shelf shelf) {
        return shelf.expire(Instant.MIN, Long.MAX_VALUE);
    }

    private static FileStore diskOf(Path place) throws IOException {
        return Files.getFileStore(Stream.iterate(place.toAbsolutePath(), Objects::nonNull, Path::getParent)
                .filter(Files::exists)
                .findFirst()
                .orElse(place));
    }
}
