package reckon.input.pin;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.store.Store;
import reckon.parquet.ByteRange;
import reckon.plan.ReckonException;

/**
 * A Parquet file of a table's rows.
 *
 * @param fallbacks by their names, SQL for those columns that are not NULL if the file lacks them
 * @param partitionFields the ids of the columns whose value is that of its partition
 * @param location as files of deletes spell it
 * @param deletes those that concern no other file
 * @param partitionDeletes those that may list rows of any file of its partition. Files with equal lists should share one.
 */
public record TableFile(
        String path,
        long bytes,
        long rows,
        SortedMap<String, String> fallbacks,
        Set<Integer> partitionFields,
        String location,
        List<Deletes> deletes,
        List<PartitionDeletes> partitionDeletes) {
    public record PartitionDeletes(String path, long bytes) {}

    /**
     * A file with the positions of deleted rows.
     *
     * @param dataFile as it spells the file that has those rows
     * @param vector where it has their deletion vector; null if it lists them in Parquet
     */
    public record Deletes(
            String path,
            long bytes,
            String dataFile,
            @Nullable ByteRange vector) {}

    /** In the order of the paths. */
    public static List<Store.Entry> entries(Store store, List<String> paths) {
        return Parallel.map(
                paths,
                store.parallelism(),
                path -> Failures.reading(path, () -> store.find(path)).orElseThrow(() -> missing(path)));
    }

    public static ReckonException missing(String path) {
        return new ReckonException(
                DATA, path + " is missing, though its table names it. Its snapshot may have expired.");
    }
}
