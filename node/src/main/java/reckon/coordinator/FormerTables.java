package reckon.coordinator;

import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.api.PipelineRequest;
import reckon.api.RunStatus;
import reckon.input.InputFiles;
import reckon.input.SharedRows;
import reckon.input.SharedRows.Likeness;
import reckon.ledger.Run;
import reckon.plan.Json;
import reckon.plan.PublishedPath;
import reckon.plan.Retention;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.night.Billed;
import reckon.plan.night.Night;
import reckon.sql.Wording;
import reckon.warehouse.Warehouse;

/**
 * Finds a night among the runs of stored format 1, where {@link FormerDigests} cannot undo the change. Those kept no
 * sample, so a run counts as theirs unless its table differs from their largest, and not by a correction of their files.
 *
 * @param files that the run is about to commit
 */
record FormerTables(ActiveRun active, Night night, List<OutputFile> files, long inputRows) {
    private static final int MOST_RUNS = 64;

    /**
     * The digest of the run that billed this night, or empty. It blocks.
     *
     * @param rivals the runs that drew from one of its series, the latest first
     */
    String among(List<Run> rivals, List<Run> replaced) {
        if (night.mayOverlap() || night.sources().isEmpty()) {
            return "";
        }
        List<Run> former = rivals.stream()
                .filter(run -> run.profile().night() == null && !replaced.contains(run))
                .sorted(Comparator.comparing(run -> !hasAsManyRowsAs(run) && !isNamedBy(run)))
                .limit(MOST_RUNS)
                .toList();
        if (former.isEmpty()) {
            return "";
        }
        // Whoever gave --again since has said that nights which only look alike are in order.
        boolean doubts = rivals.stream()
                .flatMap(run -> Stream.ofNullable(run.profile().night()))
                .noneMatch(Night::mayOverlap);
        Warehouse warehouse = Warehouse.open(active.warehouse());
        try (SharedRows rows = new SharedRows(
                !night.variables().isEmpty(), Wording.readsClock(request().sql()))) {
            Optional<Run> possible = Optional.empty();
            for (Run run : former) {
                Optional<Likeness> tables = warehouse
                        .find(run.key())
                        .filter(_ -> run.retention() == Retention.KEPT)
                        .map(found -> likenessTo(run, found.files(), rows));
                if (tables.map(likeness -> isBilledBy(run, likeness, doubts))
                        .orElseGet(() -> mayBeBilledByRetired(run, rivals, doubts))) {
                    return run.digest();
                }
                // Other sums are all that a correction shows, too. Only a key that names another night rules that out.
                if (possible.isEmpty()
                        && doubts
                        && tables.equals(Optional.of(Likeness.OTHER_AMOUNTS))
                        && !keyHas(run, FormerTables::withAnyDigits)) {
                    possible = Optional.of(run);
                }
            }
            return possible.map(Run::digest).orElse("");
        }
    }

    private boolean isBilledBy(Run run, Likeness tables, boolean doubts) {
        return switch (tables) {
            case OTHER -> false;
            case OTHER_AMOUNTS -> isNamedBy(run) || (doubts && correctsInputOf(run));
            case UNRELATED -> isNamedBy(run) || (doubts && hasAsManyRowsAs(run) && hadSomeInput(run));
            case ALIKE -> doubts || isNamedBy(run);
            case SAME_EVENTS -> true;
        };
    }

    /** Only its key and its count of rows are left. A pipeline that leaves out its bills has given it up with --forget. */
    private boolean mayBeBilledByRetired(Run run, List<Run> rivals, boolean doubts) {
        if (isNamedBy(run)) {
            return true;
        }
        boolean usualCount =
                rivals.stream().anyMatch(other -> other.profile().night() != null && hasAsManyRowsAs(other));
        return night.leavesOut().isEmpty()
                && !keyHas(run, FormerTables::withAnyDigits)
                && (doubts || (hasAsManyRowsAs(run) && !usualCount));
    }

    /** Only the largest table counts, since a smaller one may list the same held events night after night. */
    private Likeness likenessTo(Run run, List<OutputFile> published, SharedRows rows) {
        Map<String, List<OutputFile>> earlier = byTable(published);
        if (night.leavesOut().stream()
                .map(PublishedPath::new)
                .anyMatch(path -> earlier.keySet().stream().anyMatch(name -> path.matches(run.key(), name)))) {
            return Likeness.OTHER;
        }
        Map<String, List<OutputFile>> own = byTable(files);
        String name = largestOf(earlier).orElse("");
        // A table that this pipeline lacks may have been renamed.
        own.keySet().removeIf(table -> !table.equals(name) && earlier.containsKey(table));
        return Optional.of(name)
                .filter(own::containsKey)
                .or(() -> largestOf(own))
                .map(table -> rows.compare(
                        earlier.getOrDefault(name, List.of()),
                        own.getOrDefault(table, List.of()),
                        active.plan().numberedColumns().getOrDefault(table, List.of()),
                        Instant.ofEpochMilli(run.admittedAtMillis())))
                .orElse(Likeness.UNRELATED);
    }

    /**
     * The next night's files all came after that run, or were added to its own for another variable. Or they all came before
     * it, and are not its own.
     */
    private boolean correctsInputOf(Run run) {
        int added = Planning.inputFiles(active.plan().stages().sources())
                - figuresOf(run).inputFiles();
        if (night.sources().getFirst().isPublished()) {
            return hasAsManyRowsAs(run);
        }
        if (night.sources().stream().flatMap(billed -> areOlder(billed, run)).allMatch(older -> older)) {
            return added < 0 || (hasAsManyRowsAs(run) && night.variables().isEmpty());
        }
        return hadSomeInput(run) && (added <= 0 || night.variables().isEmpty());
    }

    /** Whether its key has the value of every variable that is read, as in {@code night-2027-01-04}. */
    private boolean isNamedBy(Run run) {
        return keyHas(run, Pattern::quote);
    }

    private boolean keyHas(Run run, UnaryOperator<String> patternOfValue) {
        Collection<String> values =
                Wording.variablesRead(request().sql(), request().variables()).values();
        return !values.isEmpty()
                && values.stream()
                        .allMatch(value -> Pattern.compile(
                                        "(?<!\\p{Alnum})" + patternOfValue.apply(value) + "(?!\\p{Alnum})")
                                .matcher(run.key())
                                .find());
    }

    /** A key that has another day in the same form names another night. */
    private static String withAnyDigits(String value) {
        return Stream.of(value.split("\\d+", -1)).map(Pattern::quote).collect(Collectors.joining("\\d+"));
    }

    private boolean hadSomeInput(Run run) {
        return areOlder(night.sources().getFirst(), run).anyMatch(older -> older);
    }

    private Stream<Boolean> areOlder(Billed billed, Run run) {
        return billed.merged().stream()
                .flatMap(index ->
                        InputFiles.writtenMillis(
                                active.plan().stages().sources().get(index))
                                .values()
                                .stream())
                .map(millis -> millis != 0 && millis <= run.admittedAtMillis());
    }

    private boolean hasAsManyRowsAs(Run run) {
        return figuresOf(run).inputRows() == inputRows;
    }

    private PipelineRequest request() {
        return active.plan().request();
    }

    private static Map<String, List<OutputFile>> byTable(List<OutputFile> files) {
        return files.stream().collect(Collectors.groupingBy(OutputFile::table, TreeMap::new, Collectors.toList()));
    }

    private static Optional<String> largestOf(Map<String, List<OutputFile>> tables) {
        return tables.entrySet().stream()
                .max(Comparator.comparingLong(table ->
                        table.getValue().stream().mapToLong(OutputFile::rows).sum()))
                .map(Map.Entry::getKey);
    }

    private static RunStatus.Figures figuresOf(Run run) {
        String summary = run.result().summary();
        return summary.isEmpty() ? RunStatus.Figures.NONE : Json.TEXT.readValue(summary, RunStatus.Figures.class);
    }
}
