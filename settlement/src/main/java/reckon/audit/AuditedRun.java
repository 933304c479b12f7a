package reckon.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.published.Receipt;
import reckon.warehouse.Warehouse;
import tools.jackson.core.JacksonException;

/**
 * The tables to check.
 *
 * @param name its key or folder
 * @param id tells this run's check from those of other runs
 * @param drawn the numbers that the run says it used; if empty, every series is taken to start at 1
 */
public record AuditedRun(String name, String id, List<File> files, SortedMap<String, Receipt.Numbers> drawn) {
    public record File(String table, String address, long bytes) {}

    public static AuditedRun published(String warehouse, String key) {
        Warehouse.Published run = Warehouse.open(warehouse)
                .find(key)
                .orElseThrow(() ->
                        new ReckonException(ReckonException.Kind.DATA, warehouse + " has no run under the key " + key));
        return new AuditedRun(
                key,
                run.receipt().runId(),
                run.files().stream()
                        .map(file -> new File(file.table(), file.location(), file.bytes()))
                        .toList(),
                run.receipt().drawn());
    }

    /** One subfolder of Parquet files for each table, as the reference run writes them. */
    public static AuditedRun inFolder(Path folder) {
        List<File> files = new ArrayList<>();
        // A folder can change between a failed check and its rerun, which must then not build on the first.
        StringBuilder versions = new StringBuilder();
        try (Stream<Path> paths = Files.walk(folder.toRealPath(), 2)) {
            for (Path path : paths.filter(it -> it.toString().endsWith(".parquet"))
                    .sorted()
                    .toList()) {
                File file =
                        new File(path.getName(path.getNameCount() - 2).toString(), path.toString(), Files.size(path));
                files.add(file);
                versions.append(folder.toRealPath().relativize(path)).append(Files.getLastModifiedTime(path));
            }
        } catch (IOException e) {
            throw ReckonException.of("read " + folder, e);
        }
        UUID id = UUID.nameUUIDFromBytes(versions.toString().getBytes(UTF_8));
        return new AuditedRun(folder.toString(), id.toString(), files, new TreeMap<>());
    }

    /** Whether the client was told the same numbers as the warehouse. */
    public Verdict.Finding comparedWith(String runJson) {
        SortedMap<String, Receipt.Numbers> reported = new TreeMap<>();
        try {
            Json.TEXT
                    .readTree(runJson)
                    .path("series")
                    .forEachEntry((series, numbers) -> reported.put(
                            series,
                            new Receipt.Numbers(
                                    numbers.path("first").asLong(),
                                    numbers.path("last").asLong(),
                                    numbers.path("new").asBoolean())));
        } catch (JacksonException e) {
            throw new ReckonException(ReckonException.Kind.USAGE, "--run-json is not what `run --json` prints", e);
        }
        String different = Stream.concat(drawn.keySet().stream(), reported.keySet().stream())
                .filter(series -> !Objects.equals(drawn.get(series), reported.get(series)))
                .distinct()
                .collect(Collectors.joining(" "));
        return new Verdict.Finding(
                "series", "that `run --json` reported otherwise", "none", different.isEmpty() ? "none" : different);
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
