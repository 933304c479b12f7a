package reckon.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import reckon.plan.Receipt;
import reckon.plan.ReckonException;
import reckon.warehouse.Warehouse;

/**
 * The tables to check.
 *
 * @param id tells this run's check from those of other runs
 * @param drawn the numbers that the run says it used; if empty, every series is taken to start at 1
 */
public record AuditedRun(String id, List<File> files, SortedMap<String, Receipt.Numbers> drawn) {
    public record File(String table, String address, long bytes) {}

    public static AuditedRun published(String warehouse, String key) {
        Warehouse.Published run = Warehouse.open(warehouse)
                .find(key)
                .orElseThrow(() ->
                        new ReckonException(ReckonException.Kind.DATA, warehouse + " has no run under the key " + key));
        return new AuditedRun(
                run.receipt().runId(),
                run.files().stream()
                        .map(file -> new File(file.table(), file.location(), file.bytes()))
                        .toList(),
                run.receipt().drawn());
    }

    /** One subfolder of Parquet files for each table, as the reference run writes them. */
    public static AuditedRun inFolder(Path folder) throws IOException {
        List<File> files = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(folder.toRealPath(), 2)) {
            for (Path path :
                    paths.filter(it -> it.toString().endsWith(".parquet")).toList()) {
                files.add(
                        new File(path.getName(path.getNameCount() - 2).toString(), path.toString(), Files.size(path)));
            }
        }
        return new AuditedRun(String.valueOf(folder.toRealPath().getFileName()), files, new TreeMap<>());
    }

    /** The files are dealt out largest first. */
    List<File> filesOf(Shard shard) {
        List<File> sorted = files.stream()
                .sorted(Comparator.comparingLong(File::bytes).reversed().thenComparing(File::address))
                .toList();
        List<File> mine = new ArrayList<>();
        for (int index = shard.index(); index < sorted.size(); index += shard.count()) {
            mine.add(sorted.get(index));
        }
        return mine;
    }
}
