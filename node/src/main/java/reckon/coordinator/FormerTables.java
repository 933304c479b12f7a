package reckon.coordinator;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import reckon.api.RunStatus;
import reckon.input.InputFiles;
import reckon.input.SharedRows;
import reckon.ledger.Run;
import reckon.plan.Json;
import reckon.plan.PublishedPath;
import reckon.plan.Source;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.night.Night;
import reckon.warehouse.Warehouse;

/**
 * Finds a night among the runs of stored format 1 by what they published, where {@link FormerDigests} cannot undo the
 * change. Equal bills alone do not make one night, since a fixed fee is the same every time. So the input must have been
 * there when that run was admitted, or the table must list the input's rows or a night's events.
 *
 * @param files that the run is about to commit
 */
record FormerTables(ActiveRun active, Night night, List<OutputFile> files, long inputRows) {
    private static final int MOST_RUNS = 16;
    private static final long MOST_TABLE_BYTES = 64 << 20;
    /** After that, a night whose files and count of rows are new costs no comparison. */
    private static final Duration RECENT = Duration.ofDays(35);

    /**
     * The digest of the run that billed this night, or empty. It blocks.
     *
     * @param rivals the runs that drew from one of its series, the latest first
     */
    String among(List<Run> rivals, List<Run> replaced) {
        if (night.mayOverlap() || !night.covers().isEmpty()) {
            return "";
        }
        List<Run> former = rivals.stream()
                // Whoever gave --again since has said that equal bills are in order.
                .takeWhile(run ->
                        run.profile().night() == null || !run.profile().night().mayOverlap())
                .filter(run -> run.profile().night() == null && !replaced.contains(run))
                .filter(run -> inputRowsOf(run) == inputRows || hadItsInput(run) || isRecent(run))
                .sorted(Comparator.comparing(run -> inputRowsOf(run) != inputRows))
                .limit(MOST_RUNS)
                .toList();
        if (former.isEmpty()) {
            return "";
        }
        Warehouse warehouse = Warehouse.open(active.warehouse());
        try (SharedRows rows = new SharedRows()) {
            return former.stream()
                    .filter(run -> warehouse
                            .find(run.key())
                            .filter(found -> billsAsIn(run, found.files(), rows))
                            .isPresent())
                    .map(Run::digest)
                    .findFirst()
                    .orElse("");
        }
    }

    private boolean billsAsIn(Run run, List<OutputFile> published, SharedRows rows) {
        SortedMap<String, List<String>> tables = active.plan().numberedColumns();
        List<String> names =
                published.stream().map(OutputFile::table).distinct().toList();
        if (night.leavesOut().stream()
                .map(PublishedPath::new)
                .anyMatch(path -> names.stream().anyMatch(name -> path.matches(run.key(), name)))) {
            return false;
        }
        boolean hadInput = hadItsInput(run);
        // Without a variable, other times are more likely a corrected zone or format than another night.
        Optional<Boolean> sameEvents = listsItsEvents(run, published, rows)
                .filter(same -> same || !night.variables().isEmpty());
        if (sameEvents.isPresent()) {
            return sameEvents.get();
        }
        if (hadInput && changesOnlyRatesOf(run, published, rows)) {
            return true;
        }
        return names.stream().anyMatch(name -> {
            List<OutputFile> earlier = filesOf(name, published);
            boolean listsInput =
                    2 * earlier.stream().mapToLong(OutputFile::rows).sum() > inputRowsOf(run);
            // A table that this pipeline lacks may have been renamed.
            return fits(earlier)
                    && tables.entrySet().stream()
                            .filter(own -> tables.containsKey(name)
                                    ? own.getKey().equals(name)
                                    : !names.contains(own.getKey()))
                            .filter(own -> hadInput
                                    ? listsInput || !own.getValue().isEmpty()
                                    : listsInput && night.variables().isEmpty())
                            .filter(own -> fits(filesOf(own.getKey(), files)))
                            .anyMatch(own -> rows.areMost(earlier, filesOf(own.getKey(), files), own.getValue()));
        });
    }

    /** Only the largest table counts, since a smaller one may list the same held events night after night. */
    private Optional<Boolean> listsItsEvents(Run run, List<OutputFile> published, SharedRows rows) {
        return rowsByTable(published).entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .filter(name -> bothFit(name, published))
                .flatMap(name -> rows.listTheSameEvents(
                        filesOf(name, published),
                        filesOf(name, files),
                        numbered(name),
                        Instant.ofEpochMilli(run.admittedAtMillis())));
    }

    private boolean changesOnlyRatesOf(Run run, List<OutputFile> published, SharedRows rows) {
        List<String> names = rowsByTable(published).entrySet().stream()
                .filter(table -> table.getValue() > 0 && bothFit(table.getKey(), published))
                .map(Map.Entry::getKey)
                .toList();
        return !names.isEmpty()
                && hasOnlyNewRatesSince(run)
                && names.stream()
                        .allMatch(name -> rows.areMostButForAmounts(
                                filesOf(name, published), filesOf(name, files), numbered(name)));
    }

    private static Map<String, Long> rowsByTable(List<OutputFile> files) {
        return files.stream()
                .collect(Collectors.groupingBy(OutputFile::table, Collectors.summingLong(OutputFile::rows)));
    }

    private boolean bothFit(String table, List<OutputFile> published) {
        return fits(filesOf(table, published)) && fits(filesOf(table, files));
    }

    private List<String> numbered(String table) {
        return active.plan().numberedColumns().getOrDefault(table, List.of());
    }

    /** Whether most rows of the largest source are in files that were written before the run was admitted. */
    private boolean hadItsInput(Run run) {
        return !night.sources().isEmpty()
                && 2 * rowsOlderThan(run, night.sources().getFirst())
                        >= sourceOf(night.sources().getFirst()).rows();
    }

    /** Whether it reads exactly as many rows, and has a file that is newer than that run, but not in its largest source. */
    private boolean hasOnlyNewRatesSince(Run run) {
        Predicate<Night.Billed> isOld =
                billed -> rowsOlderThan(run, billed) == sourceOf(billed).rows();
        return inputRowsOf(run) == inputRows
                && isOld.test(night.sources().getFirst())
                && !night.sources().stream().allMatch(isOld);
    }

    private Source sourceOf(Night.Billed billed) {
        return active.plan().stages().sources().get(billed.source());
    }

    private long rowsOlderThan(Run run, Night.Billed billed) {
        Source source = sourceOf(billed);
        Map<String, Long> written = InputFiles.writtenMillis(source);
        return source.files().stream()
                .filter(file -> {
                    long millis = written.getOrDefault(file.path(), 0L);
                    return millis != 0 && millis <= run.admittedAtMillis();
                })
                .mapToLong(Source.PinnedFile::rows)
                .sum();
    }

    private boolean isRecent(Run run) {
        return active.run().admittedAtMillis() - run.admittedAtMillis() < RECENT.toMillis();
    }

    private static List<OutputFile> filesOf(String table, List<OutputFile> files) {
        return files.stream().filter(file -> file.table().equals(table)).toList();
    }

    private static boolean fits(List<OutputFile> table) {
        return !table.isEmpty() && table.stream().mapToLong(OutputFile::bytes).sum() <= MOST_TABLE_BYTES;
    }

    private static long inputRowsOf(Run run) {
        String summary = run.result().summary();
        return summary.isEmpty()
                ? 0
                : Json.TEXT.readValue(summary, RunStatus.Figures.class).inputRows();
    }
}
