package reckon.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** Files that all shards can reach, by their whole addresses. Each appears whole or not at all. Any thread may call. */
sealed interface Store permits FolderStore, ObjectStore {
    static Store at(String address, Patience patience) {
        return S3Address.matches(address) ? new ObjectStore(S3Store.shared(), patience.forStart()) : new FolderStore();
    }

    void put(Path file, String address) throws IOException;

    void put(byte[] bytes, String address) throws IOException;

    boolean exists(String address) throws IOException;

    /** The names of a folder's files, sorted. */
    List<String> list(String folder) throws IOException;

    /** Empty if there is no such file yet. */
    Optional<byte[]> read(String address) throws IOException;

    /** Returns false if there is no such file yet. */
    boolean fetch(String address, Path into) throws IOException;

    void fetch(String address, long position, long bytes, Path into) throws IOException;

    void delete(String address) throws IOException;
}
