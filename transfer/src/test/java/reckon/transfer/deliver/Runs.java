package reckon.transfer.deliver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import reckon.s3.S3Store;
import reckon.transfer.Workbench;

/** Published runs without a cluster. */
public final class Runs {
    private Runs() {}

    /** @param tablesAndQueries in turn, one pair for each file */
    public static PublishedRun of(Path folder, String key, List<String> replaces, String... tablesAndQueries)
            throws IOException {
        List<PublishedRun.File> files = new ArrayList<>();
        try (Workbench bench = new Workbench(List.of(folder))) {
            for (int i = 0; i < tablesAndQueries.length; i += 2) {
                Path file =
                        Files.createTempFile(Files.createDirectories(folder.resolve("day=[1]")), "part", ".parquet");
                long rows = bench.copy(tablesAndQueries[i + 1], file, "FORMAT parquet");
                int checksum =
                        (int) FileUtils.checksum(file.toFile(), new CRC32C()).getValue();
                files.add(new PublishedRun.File(tablesAndQueries[i], file.toString(), rows, checksum));
            }
        }
        return new PublishedRun(key, "id of " + key, replaces, files);
    }

    public static Target.Receipt deliver(PublishedRun run, Target target, String... tables) throws IOException {
        try (Parcel parcel = new Parcel(run, List.of(tables), S3Store::shared, (_, _) -> {})) {
            return target.take(parcel);
        }
    }
}
