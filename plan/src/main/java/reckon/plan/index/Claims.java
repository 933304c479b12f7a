package reckon.plan.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.TaskReport.OutputFile;

/**
 * The keys that one run has in one index. It is a stored format.
 *
 * @param constantKeys each value as DuckDB writes it in UTC, so that equal keys have equal texts; null if they are in files
 * @param folder the name of those files' folder under the warehouse's {@code .reckon/claims}; null until they are written
 */
public record Claims(
        String index,
        List<KeyColumn> columns,
        @Nullable List<List<String>> constantKeys,
        @Nullable String folder,
        long count) {

    /** No table of a pipeline can start with a dot. */
    private static final String TABLE_PREFIX = ".claims-";

    /** Folders are named {@code index/id=number}, so that a scan has the number as a column that costs nothing. */
    public static final String ID = "id";

    /** Where the folders are, in a warehouse that is a folder and in the paths of published sources. */
    public static final String ROOT = ".reckon/claims/";

    /** The path by which a published source reads the files. */
    public String glob() {
        return ROOT + folder + "/*.parquet";
    }

    /** The hidden table to which workers write an index's keys. */
    public static String tableOf(String index) {
        return TABLE_PREFIX + index;
    }

    public static boolean isTable(String name) {
        return name.startsWith(TABLE_PREFIX);
    }

    public static long rowsIn(List<OutputFile> files) {
        return files.stream().mapToLong(OutputFile::rows).sum();
    }

    /** Staged files have unique names, so a run that is made again gets another folder, and none is ever rewritten. */
    public static String folderOf(List<OutputFile> ofHiddenTable) {
        String names = ofHiddenTable.stream()
                .map(file -> file.location().substring(file.location().lastIndexOf('/') + 1))
                .sorted()
                .collect(Collectors.joining("/"));
        return folderOf(ofHiddenTable.getFirst().table().substring(TABLE_PREFIX.length()), names);
    }

    public static String folderOf(String index, String uniqueText) {
        return index + "/" + ID + "="
                + (UUID.nameUUIDFromBytes(uniqueText.getBytes(UTF_8)).getLeastSignificantBits() & Long.MAX_VALUE);
    }

    /** @param files all that the run commits, among which every hidden table has at least one */
    public Claims writtenAs(List<OutputFile> files) {
        List<OutputFile> own = Lists.filter(files, file -> file.table().equals(tableOf(index)));
        return own.isEmpty() ? this : new Claims(index, columns, null, folderOf(own), rowsIn(own));
    }
}
