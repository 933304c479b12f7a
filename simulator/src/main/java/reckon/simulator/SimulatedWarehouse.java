package reckon.simulator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.commit.Later.Done;
import reckon.commit.Request;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.warehouse.Contents;
import reckon.warehouse.Logbook;

/**
 * What a warehouse holds, and what each request does to it at the instant at which it takes effect. Like a real store it
 * knows no terms: all that it guarantees is that an entry's number, and a key's place, are written once.
 */
final class SimulatedWarehouse {
    private static final String ID = "simulated";

    private record Written(Logbook.Entry entry, List<OutputFile> files) {}

    /** By run id. */
    final SortedMap<String, Set<OutputFile>> staging = new TreeMap<>();

    final Set<String> failures = new HashSet<>();

    private final List<Written> logbook = new ArrayList<>();
    private final SortedMap<String, Publication> visibleByKey = new TreeMap<>();
    private final Set<String> barredKeys = new HashSet<>();
    private final SortedMap<String, Receipt> tombstonesByKey = new TreeMap<>();
    private final Promises promises;

    SimulatedWarehouse(Promises promises) {
        this.promises = promises;
    }

    void stage(String runId, List<OutputFile> files) {
        promises.stored(files);
        staging.computeIfAbsent(runId, _ -> new HashSet<>()).addAll(files);
    }

    void collect(Function<String, RunFate> fateOfRunId) {
        staging.keySet().removeIf(runId -> fateOfRunId.apply(runId) != RunFate.OPEN);
    }

    Logbook.Reading read(@Nullable WarehouseMark known) {
        List<Logbook.Entry> entries = logbook.stream()
                .map(Written::entry)
                .skip(known == null ? 0 : known.entry() - 1)
                .toList();
        return new Logbook.Reading(entries, entries.isEmpty() ? null : entries.getLast(), logbook.size(), List.of());
    }

    /** @param term of the leader that asks, only for the checks */
    @SuppressWarnings("unchecked") // Each case gives what its record declares.
    <T> T perform(Request<T> request, long term) {
        return (T) answerTo(request, term);
    }

    private Object answerTo(Request<?> request, long term) {
        return switch (request) {
            case Request.Identity _ -> Optional.of(ID).filter(_ -> !logbook.isEmpty());
            case Request.DescribeAgainst _ -> throw new BrokenPromise("A ledger knows an entry that was never written");
            case Request.ReadLogbook read -> read(read.known());
            case Request.EndsAt(var last) -> logbook.getLast().entry().equals(last);
            case Request.FilesOf(var entry) ->
                logbook.get((int) entry.mark().entry() - 1).files();
            case Request.TakeOver take -> takeOver(take, term);
            case Request.Append append -> append(append.last(), append.series(), append.run(), List.of(), term);
            case Request.Amend(var last, var batches) -> append(last, last.series(), null, batches, term);
            case Request.ReadContents _ ->
                new Contents(Lists.join(visibleBeyond(List.of()), List.copyOf(tombstonesByKey.values())), List.of());
            case Request.HasTraces _ -> !visibleByKey.isEmpty();
            case Request.PlacesBeyond(var keys) -> new Contents(visibleBeyond(keys), List.of());
            case Request.RetiredBeyond(var keys) ->
                new Contents(
                        tombstonesByKey.values().stream()
                                .filter(run -> run.retention() == Retention.RETIRED && !keys.contains(run.key()))
                                .toList(),
                        List.of());
            case Request.MissingRuns among ->
                Lists.map(
                        Lists.filter(among.runs(), run -> run.state() == Run.State.PUBLISHED && !shows(run.id())),
                        Run::key);
            case Request.ReadFailures _ -> Set.copyOf(failures);
            case Request.RecordFailure(var runId) -> done(() -> failures.add(runId));
            case Request.CheckPlaceOf _, Request.HoldPlace _, Request.CheckWritable _ -> Done.DONE;
            case Request.MissingFiles(var runId, var files) -> lookFor(runId, files);
            case Request.Shows(var run) -> shows(run.runId());
            case Request.Find(var key) -> Optional.ofNullable(visibleByKey.get(key));
            case Request.Publish(var run) -> {
                publish(run);
                yield Objects.requireNonNull(visibleByKey.get(run.receipt().key()))
                        .receipt();
            }
            case Request.Bar(var run) -> bar(run);
            case Request.IsBarred(var run) -> barredKeys.contains(run.key());
            case Request.Retire(var run) -> done(() -> retire(run));
            case Request.ShowTrial(var runId, var files) -> showTrial(runId, files);
            case Request.Errand<?> errand -> errand.work().get();
        };
    }

    private static Done done(Runnable effect) {
        effect.run();
        return Done.DONE;
    }

    private List<Receipt> visibleBeyond(List<String> keys) {
        return visibleByKey.values().stream()
                .map(Publication::receipt)
                .filter(run -> !keys.contains(run.key()))
                .toList();
    }

    private Optional<Logbook.Entry> takeOver(Request.TakeOver take, long term) {
        Logbook.Reading before = take.before();
        long epoch = Stream.ofNullable(before.last())
                .mapToLong(last -> last.mark().epoch())
                .sum();
        var mark = new WarehouseMark(ID, epoch + 1, before.length() + 1);
        var series = Logbook.merged(before.series(), take.series());
        return write(new Logbook.Entry(mark, take.ledgerId(), "", series, null, List.of(), List.of()), List.of(), term);
    }

    private Optional<Logbook.Entry> append(
            Logbook.Entry last,
            SortedMap<String, Long> series,
            @Nullable Publication run,
            List<Amendment.Batch> amendments,
            long term) {
        var mark = new WarehouseMark(ID, last.mark().epoch(), last.mark().entry() + 1);
        var ends = Logbook.merged(last.series(), series);
        return write(
                new Logbook.Entry(
                        mark, last.ledgerId(), "", ends, run == null ? null : run.receipt(), amendments, List.of()),
                run == null ? List.of() : run.files(),
                term);
    }

    private Optional<Logbook.Entry> write(Logbook.Entry entry, List<OutputFile> files, long term) {
        if (entry.mark().entry() != logbook.size() + 1) {
            return Optional.empty();
        }
        promises.entered(entry, term);
        logbook.add(new Written(entry, files));
        return Optional.of(entry);
    }

    private List<OutputFile> lookFor(String runId, List<OutputFile> files) {
        Set<OutputFile> staged = staging.getOrDefault(runId, Set.of());
        List<OutputFile> missing = Lists.filter(files, file -> !staged.contains(file));
        if (missing.isEmpty()) {
            promises.confirmed(runId, files);
        }
        return missing;
    }

    private boolean shows(String runId) {
        return visibleByKey.values().stream()
                .anyMatch(run -> run.receipt().runId().equals(runId));
    }

    private void publish(Publication run) {
        Receipt receipt = run.receipt();
        if (shows(receipt.runId())) {
            return;
        }
        if (barredKeys.contains(receipt.key())) {
            throw new ReckonException(ReckonException.Kind.DATA, "The place of " + receipt.key() + " holds a marker");
        }
        requireStaged(receipt.runId(), run.files());
        promises.publish(run);
        visibleByKey.put(receipt.key(), run);
    }

    private String showTrial(String runId, List<OutputFile> files) {
        requireStaged(runId, files);
        promises.showTrial(runId, files);
        return runId;
    }

    private void requireStaged(String runId, List<OutputFile> files) {
        if (!staging.getOrDefault(runId, Set.of()).containsAll(files)) {
            throw new ReckonException(ReckonException.Kind.TRANSIENT, "A staged file is gone");
        }
    }

    private boolean bar(Receipt run) {
        if (!visibleByKey.containsKey(run.key())) {
            barredKeys.add(run.key());
        }
        return barredKeys.contains(run.key());
    }

    private void retire(Receipt run) {
        if (shows(run.runId())) {
            throw new BrokenPromise("A visible run was deleted");
        }
        tombstonesByKey.putIfAbsent(run.key(), run);
        staging.remove(run.runId());
    }
}
