package reckon.transfer.deliver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import reckon.plan.Lists;
import reckon.s3.S3Store;
import reckon.transfer.Workbench;

/** Published runs without a cluster. */
public final class Runs {
    private Runs() {}

    /**
     * @param replaces runs whose tables the cluster does not know
     * @param tablesAndQueries in turn, one pair for each file
     */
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
        return new PublishedRun(
                key,
                "id of " + key,
                Lists.map(replaces, old -> new PublishedRun.Version(old, "id of " + old, List.of())),
                files);
    }

    /** A table of so many rows under each name. Its id is new. */
    public static PublishedRun after(Path folder, PublishedRun old, String key, int rows, String... tables)
            throws IOException {
        String[] pairs = Stream.of(tables)
                .flatMap(table -> Stream.of(table, "FROM range(%d) t(n)".formatted(rows)))
                .toArray(String[]::new);
        List<PublishedRun.Version> earlier = old == null
                ? List.of()
                : Lists.join(
                        List.of(new PublishedRun.Version(old.key(), old.id(), List.copyOf(old.tables()))),
                        old.earlier());
        return new PublishedRun(
                key,
                UUID.randomUUID().toString(),
                earlier,
                of(folder, key, List.of(), pairs).files());
    }

    public static Target.Receipt deliver(PublishedRun run, Target target, String... tables) throws IOException {
        try (Parcel parcel = new Parcel(run, List.of(tables), S3Store::shared, (_, _) -> {})) {
            return target.take(parcel);
        }
    }
}
