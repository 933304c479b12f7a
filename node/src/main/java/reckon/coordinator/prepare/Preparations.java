package reckon.coordinator.prepare;

import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reckon.api.Caller;
import reckon.api.PipelineRequest;
import reckon.api.Readiness;
import reckon.coordinator.planning.Arrived;
import reckon.coordinator.planning.RequestPlanner;
import reckon.input.Parallel;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.ScannedChecksums;
import reckon.input.pin.Pins;
import reckon.input.store.Unreadable;
import reckon.input.stored.StoredFiles;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.StableScan;
import reckon.planner.explain.PreparedLine;
import reckon.protocol.WorkerInfo;
import reckon.schedule.WorkerView;
import reckon.site.RemoteSites;
import reckon.task.Preparation;
import reckon.work.Keeping;
import reckon.work.Scope;
import reckon.work.Shelf;

/**
 * Makes the passes of one term. A pass pins what has arrived, and has the files prepared that the shelf lacks. All that counts is
 * on the shelf, so a pass may end at any moment, and any leader can make the next. Safe for any thread.
 */
public final class Preparations {
    /** A pass outlives a client that is killed by about this long. One that is not asks again. */
    private static final Duration LONGEST_PASS = Duration.ofMinutes(2);

    private static final int MOST_SHOWN = 20;
    private static final int FAILURES_AT_ONCE = 100;

    private record Night(String project, String file, String input) {}

    /** @param large the files whose rows save too little, which need not be read again */
    private record Latest(Supplier<Readiness> readiness, Map<StableScan, Set<Source.PinnedFile>> large) {}

    private final RequestPlanner requests;
    private final RemoteSites sites;
    private final String warehouse;
    private final Keeping keeping;

    /** One pass can use every slot, and a second of the same night would read the same files. */
    private final Lock turn = new ReentrantLock(true);

    private final SequencedMap<Night, Latest> latest = new LinkedHashMap<>();

    public Preparations(RequestPlanner requests, RemoteSites sites, String warehouse, Keeping keeping) {
        this.requests = requests;
        this.sites = sites;
        this.warehouse = warehouse;
        this.keeping = keeping;
    }

    /** Of the nights that this leader has prepared last, the oldest first. */
    public List<Readiness> latest(Caller caller) {
        List<Latest> all;
        synchronized (latest) {
            all = latest.entrySet().stream()
                    .filter(night -> caller.sees(Project.prefixOf(night.getKey().project())))
                    .map(Map.Entry::getValue)
                    .toList();
        }
        return Lists.map(all, night -> night.readiness().get());
    }

    /** Blocks. */
    public Readiness prepare(PipelineRequest request) {
        Instant now = Instant.now();
        SortedMap<String, Unreadable> unreadable = new ConcurrentSkipListMap<>();
        Arrived arrived;
        try {
            arrived = requests.arrived(request, now, unreadable);
        } catch (ReckonException e) {
            if (Stream.iterate(e, cause -> cause != null, Throwable::getCause)
                    .noneMatch(NoSuchFileException.class::isInstance)) {
                throw e;
            }
            Readiness none = new Pass(request, now, unreadable.values()).readiness(e.getMessage());
            show(request, new Latest(() -> none, Map.of()));
            return none;
        }
        Pass pass = new Pass(request, now, unreadable.values());
        Delivery delivery = new Delivery(arrived.input(), request.expect());
        ScannedChecksums checksums = delivery.whileScanning(arrived.checksums());
        turn.lock();
        try {
            store(request, arrived, pass, checksums);
            checksums.keep();
        } finally {
            turn.unlock();
            settle(request, pass);
        }
        pass.preparable().forEach(files -> excuseUnfinished(files, delivery));
        // Reading the other files whole for their checksums can wait until all rows are stored.
        if (pass.readiness(null).pendingFiles() == 0) {
            pass.addFaults(delivery.faultsSoFar(arrived.sources(), arrived.checksums()));
        }
        return settle(request, pass);
    }

    private void store(PipelineRequest request, Arrived arrived, Pass pass, ScannedChecksums checksums) {
        Shelf shelf = Shelf.of(warehouse, Scope.of(request.project(), request.timeZone()));
        Map<StableScan, Set<Source.PinnedFile>> large;
        synchronized (latest) {
            Latest last = latest.get(nightOf(request));
            large = last == null ? Map.of() : last.large();
        }
        for (Source source : arrived.sources()) {
            PreparedLine line = PreparedLine.of(source);
            StableScan stable = source.stable();
            if (stable == null || line.whyNot() != null) {
                pass.leaveOut(source, line);
            } else {
                pass.add(new SourceFiles(
                        source, StoredFiles.find(shelf, request.root(), source), large.getOrDefault(stable, Set.of())));
            }
        }
        show(request, new Latest(() -> pass.readiness(null), large));
        long endNanos = System.nanoTime() + LONGEST_PASS.toNanos();
        BooleanSupplier isOver =
                () -> System.nanoTime() - endNanos > 0 || requests.publisher().isClosed();
        for (SourceFiles files : pass.preparable()) {
            long othersBytes = pass.storedBytes() - files.storedBytes();
            Dealing.deal(files, slotsFor(request, checksums), keeping.mostPreparedBytes() - othersBytes, isOver);
        }
    }

    /** The first slot of each worker, then the second, so that a few batches are spread over the machines. */
    private List<Dealing.Slot> slotsFor(PipelineRequest request, ScannedChecksums checksums) {
        List<WorkerInfo> workers = requests.scheduler().workers().stream()
                .filter(view -> view.alive() && view.sitsOut() == null)
                .map(WorkerView::worker)
                .toList();
        int most = workers.stream().mapToInt(WorkerInfo::slots).max().orElse(0);
        List<Dealing.Slot> slots = new ArrayList<>();
        for (int slot = 0; slot < most; slot++) {
            for (WorkerInfo worker : workers) {
                if (slot < worker.slots()) {
                    slots.add(batch -> prepare(worker, request, batch, checksums));
                }
            }
        }
        return slots;
    }

    private Optional<List<Preparation.Outcome>> prepare(
            WorkerInfo worker, PipelineRequest request, Source batch, ScannedChecksums checksums) {
        Optional<List<Preparation.Outcome>> outcomes = Parallel.await(sites.prepare(
                worker.address(),
                request.root(),
                request.project(),
                request.timeZone(),
                batch,
                checksums.wantedOf(batch.files())));
        for (Preparation.Outcome outcome : outcomes.orElse(List.of())) {
            checksums.note(batch.files().get(outcome.file()).path(), outcome.digest());
        }
        return outcomes;
    }

    /** A line that its writer has not ended yet is no bad value, nor is a file that has been replaced or withdrawn since. */
    private static void excuseUnfinished(SourceFiles files, Delivery delivery) {
        List<Integer> failed = files.filesIn(SourceFiles.State.FAILED);
        List<Integer> first = failed.subList(0, Math.min(failed.size(), FAILURES_AT_ONCE));
        List<Boolean> atRest = Parallel.map(
                first, FAILURES_AT_ONCE, file -> delivery.isAtRest(Pins.only(files.source, List.of(file))));
        for (int i = 0; i < first.size(); i++) {
            if (!atRest.get(i)) {
                files.excuse(first.get(i));
            }
        }
    }

    private Readiness settle(PipelineRequest request, Pass pass) {
        Map<StableScan, Set<Source.PinnedFile>> large = new HashMap<>();
        for (SourceFiles files : pass.preparable()) {
            large.put(
                    files.source.stable(),
                    Set.copyOf(Lists.map(files.filesIn(SourceFiles.State.LARGE), files.source.files()::get)));
        }
        Readiness readiness = pass.readiness(null);
        show(request, new Latest(() -> readiness, large));
        return readiness;
    }

    private void show(PipelineRequest request, Latest now) {
        synchronized (latest) {
            latest.putLast(nightOf(request), now);
            if (latest.size() > MOST_SHOWN) {
                latest.pollFirstEntry();
            }
        }
    }

    private static Night nightOf(PipelineRequest request) {
        return new Night(request.project(), request.file(), request.input());
    }
}
