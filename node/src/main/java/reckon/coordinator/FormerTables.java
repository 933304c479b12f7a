package reckon.coordinator;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import reckon.api.RunStatus;
import reckon.input.InputFiles;
import reckon.input.SharedRows;
import reckon.ledger.PublishedRuns;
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
 * there when that run was admitted, or the table must list the input's rows.
 *
 * @param files that the run is about to commit
 */
record FormerTables(ActiveRun active, Night night, List<OutputFile> files, long inputRows) {
    private static final int MOST_RUNS = 16;
    private static final long MOST_TABLE_BYTES = 64 << 20;
    /** After that, a night whose files and count of rows are new costs no comparison. */
    private static final Duration RECENT = Duration.ofDays(35);

    /** The digest of the run that billed this night, or empty. It blocks. */
    String among(PublishedRuns published, Set<String> series) {
        if (night.mayOverlap() || !night.covers().isEmpty()) {
            return "";
        }
        List<Run> replaced = published.lineFrom(active.run().profile().replaces());
        List<Run> former = published.all().reversed().stream()
                .filter(run ->
                        !Collections.disjoint(series, run.result().drawn().keySet()))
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

    /** Whether most rows of the largest source are in files that were written before the run was admitted. */
    private boolean hadItsInput(Run run) {
        if (night.sources().isEmpty()) {
            return false;
        }
        Source largest =
                active.plan().stages().sources().get(night.sources().getFirst().source());
        Map<String, Long> written = InputFiles.writtenMillis(largest);
        long rows = largest.files().stream()
                .filter(file -> {
                    long millis = written.getOrDefault(file.path(), 0L);
                    return millis != 0 && millis <= run.admittedAtMillis();
                })
                .mapToLong(Source.PinnedFile::rows)
                .sum();
        return 2 * rows >= largest.rows();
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
