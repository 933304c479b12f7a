package reckon.input.store;

import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.parquet.ByteRange;
import reckon.parquet.RandomAccess;

/** An input file in use by one thread. */
public interface OpenFile extends RandomAccess, AutoCloseable {
    /** Whether the store itself checks the version at every read, so that no fingerprint has to be computed. */
    boolean isVersioned();

    /** Asks the store for the size of each part in which this version was uploaded. None unless it has several, and tells them. Any thread may call it. */
    default List<Long> partSizes() {
        return List.of();
    }

    /** When it had last been written as it was opened, unless it is versioned. */
    default long modifiedMillis() {
        return 0;
    }

    /**
     * Says all that will be read from now on, for a store that must be asked far ahead.
     *
     * @param steps are read in this order, and the ranges of each side by side
     */
    default void foresee(List<List<ByteRange>> steps) {}

    /**
     * Has a disk fetch ranges that will be read next, which are none at the end. Of those of earlier calls, only the last
     * call's still matter.
     */
    default void expect(List<ByteRange> ranges) {}

    /** Says that a read of its last bytes need not bring those before them. */
    default void readEndAlone() {}

    /** Says that what is expected from now on will not be read again while the machine could cache it. */
    default void bypassCache() {}

    default byte[] digest(String algorithm, long start, long end) {
        MessageDigest digest = DigestUtils.getDigest(algorithm);
        update(List.of(digest), start, end);
        return digest.digest();
    }

    default void update(List<MessageDigest> digests, long start, long end) {
        int bufferBytes = 4 << 20;
        for (long at = start; at < end; at += bufferBytes) {
            byte[] bytes = read(at, (int) Math.min(bufferBytes, end - at));
            digests.forEach(digest -> digest.update(bytes));
        }
    }

    /** A file for DuckDB that has at least these ranges, until this one is closed. */
    Path localPath(List<ByteRange> ranges);

    /** Whether {@link #localPath} is the file itself. */
    boolean isLocal();

    /** The copy that a {@link #localPath} is, unless this file is local. The caller may change it. */
    Optional<SparseCopy> copyAt(Path localPath);

    /** Throws if what was read so far may have come from another version. */
    void checkUnchanged();

    @Override
    void close();
}
