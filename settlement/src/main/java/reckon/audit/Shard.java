package reckon.audit;

import java.nio.file.Path;

/**
 * One of the processes that audit together. All but the index, the memory and the local folder are the same for all.
 *
 * @param store a shared folder or an {@code s3://} address, which serves one night and one variant of the pipeline
 * @param attempt keeps what the shards send apart from what they sent before
 */
public record Shard(
        int index, int count, String store, int attempt, Patience patience, long memoryBytes, Path localFolder) {
    boolean leads() {
        return index == 0;
    }

    String address(String name) {
        return store.replaceAll("/+$", "") + "/" + name;
    }

    /** A checksum holds for one version of these files' SQL and of DuckDB's hash function. */
    String expectationAddress() {
        return address("expected-1.parquet");
    }
}
