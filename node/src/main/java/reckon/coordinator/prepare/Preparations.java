package reckon.coordinator.prepare;

import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reckon.api.Caller;
import reckon.api.PipelineRequest;
import reckon.api.Readiness;
import reckon.coordinator.member.Absence;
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
import reckon.site.RemoteSites;
import reckon.warehouse.Warehouse;
import reckon.work.Keeping;
import reckon.work.Scope;
import reckon.work.Shelf;

/**
 * Makes the passes of one term. A pass pins what has arrived, and has the files prepared that the shelf lacks. All that counts is
 * on the shelf, so a pass may end at any moment, and any leader can make the next. Safe for any thread.
 */
public final class Preparations {
    private static final int MOST_SHOWN = 20;
    private static final int FAILURES_AT_ONCE = 100;

    private record Night(String project, String file, String input) {}

    /** @param large the files whose rows save too little, which need not be read again */
    private record Latest(Supplier<Readiness> readiness, Map<StableScan, Set<Source.PinnedFile>> large) {}

    private final RequestPlanner requests;
    private final RemoteSites sites;
    private final String warehouse;
    private final SharedRoom room;

    /** One pass can use every slot, and a second of the same night would read the same files. */
    private final ReentrantLock turn = new ReentrantLock(true);

    private final Regroupings regroupings = new Regroupings();
    private final PassTimes times = new PassTimes(System::nanoTime);
    private final SequencedMap<Night, Latest> latest = new LinkedHashMap<>();

    public Preparations(RequestPlanner requests, RemoteSites sites, String warehouse, Keeping keeping) {
        this.requests = requests;
        this.sites = sites;
        this.warehouse = warehouse;
        room = new SharedRoom(keeping.mostPreparedBytes(), System::nanoTime);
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

    /** The client of a pass still waits for it. */
    public void notePoll(String ticket) {
        times.notePoll(ticket);
    }

    /** Blocks. */
    public Readiness prepare(PipelineRequest request, String ticket) {
        try (HeadStart headStart = new HeadStart()) {
            return prepare(request, ticket, headStart);
        }
    }

    private Readiness prepare(PipelineRequest request, String ticket, HeadStart headStart) {
        Instant now = Instant.now();
        SortedMap<String, Unreadable> unreadable = new ConcurrentSkipListMap<>();
        Arrived arrived;
        try {
            arrived = requests.arrived(
                    request,
                    now,
                    unreadable,
                    look -> headStart.begin(() -> startAhead(request, look, headStart, endOf(ticket))));
        } catch (ReckonException e) {
            boolean isHeld = Absence.willPass(e);
            if (!isHeld
                    && Stream.iterate(e, cause -> cause != null, Throwable::getCause)
                            .noneMatch(NoSuchFileException.class::isInstance)) {
                throw e;
            }
            Readiness none = new Pass(request, now, unreadable.values()).readiness(e.getMessage(), isHeld);
            show(request, new Latest(() -> none, Map.of()));
            return none;
        }
        try (arrived) {
            return make(new Pass(request, now, unreadable.values()), request, arrived, headStart, ticket);
        }
    }

    private Readiness make(Pass pass, PipelineRequest request, Arrived arrived, HeadStart headStart, String ticket) {
        Delivery delivery = new Delivery(arrived.input(), request.expect());
        ScannedChecksums checksums = delivery.whileScanning(arrived.checksums());
        turn.lock();
        try {
            store(request, arrived, pass, checksums, headStart, endOf(ticket));
            checksums.keep();
            pass.preparable().forEach(files -> lookUpStored(request, files, delivery, checksums));
        } finally {
            turn.unlock();
            settle(request, pass);
        }
        pass.preparable().forEach(files -> excuseUnfinished(files, delivery));
        // Reading the other files whole for their checksums can wait until all rows are stored.
        if (pass.readiness().pendingFiles() == 0) {
            pass.addFaults(delivery.faultsSoFar(arrived.sources(), arrived.checksums()));
        }
        return settle(request, pass);
    }

    private void store(
            PipelineRequest request,
            Arrived arrived,
            Pass pass,
            ScannedChecksums checksums,
            HeadStart headStart,
            BooleanSupplier isOver) {
        Shelf shelf = shelfOf(request);
        Map<StableScan, Set<Source.PinnedFile>> large;
        synchronized (latest) {
            Latest last = latest.get(nightOf(request));
            large = last == null ? Map.of() : last.large();
        }
        for (Source source : arrived.sources()) {
            if (isPreparable(source)) {
                pass.add(new SourceFiles(
                        source,
                        StoredFiles.find(shelf, request.root(), source),
                        large.getOrDefault(source.stable(), Set.of())));
            } else {
                pass.leaveOut(source, PreparedLine.of(source));
            }
        }
        show(request, new Latest(() -> pass.readiness(), large));
        WorkerSlots slots = new WorkerSlots(requests.scheduler(), sites, request, checksums);
        List<SourceFiles> mostFirst = pass.preparable().stream()
                .sorted(Comparator.comparingInt(files -> -files.source.files().size()))
                .toList();
        headStart.stop();
        SharedRoom.Night night = SharedRoom.Night.of(request);
        room.note(night, pass.storedBytes());
        for (SourceFiles files : mostFirst) {
            Dealing.deal(files, headStart.partOf(files.source), slots, room.bytesFor(night, files.stable()), isOver);
            room.note(night, pass.storedBytes());
        }
        for (SourceFiles files : mostFirst) {
            if (files.filesIn(SourceFiles.State.PENDING).isEmpty()
                    && room.allowsRegrouping(night, files.stable(), files.storedBytes())) {
                regroupings.regroup(request, arrived, files, shelf, slots);
            }
        }
    }

    /** Of the largest source. It takes no turn, and so has to find that free. */
    private void startAhead(
            PipelineRequest request, Supplier<Arrived> look, HeadStart headStart, BooleanSupplier isOver) {
        if (turn.isLocked()) {
            return;
        }
        Arrived first = look.get();
        ScannedChecksums checksums = new Delivery(first.input(), request.expect()).whileScanning(first.checksums());
        first.sources().stream()
                .filter(Preparations::isPreparable)
                .max(Comparator.comparingInt(source -> source.files().size()))
                .map(source ->
                        new SourceFiles(source, StoredFiles.find(shelfOf(request), request.root(), source), Set.of()))
                .ifPresent(files -> headStart.deal(
                        files,
                        isStopped -> Dealing.deal(
                                files,
                                Dealing.Begun.nothing(),
                                new WorkerSlots(requests.scheduler(), sites, request, checksums),
                                room.bytesFor(SharedRoom.Night.of(request), files.stable()),
                                () -> isStopped.getAsBoolean() || isOver.getAsBoolean())));
        checksums.keep();
    }

    private static boolean isPreparable(Source source) {
        return source.stable() != null && PreparedLine.of(source).whyNot() == null;
    }

    private BooleanSupplier endOf(String ticket) {
        BooleanSupplier isLate = times.endOf(ticket, turn::hasQueuedThreads);
        return () -> isLate.getAsBoolean() || requests.publisher().isClosed();
    }

    private Shelf shelfOf(PipelineRequest request) {
        return Shelf.of(warehouse, Scope.of(request.project(), request.timeZone()));
    }

    /** Only what a run would find counts as prepared. The rest has changed since, or is left to the next pass like such a file. */
    private void lookUpStored(
            PipelineRequest request, SourceFiles files, Delivery delivery, ScannedChecksums checksums) {
        List<Integer> stored = files.filesIn(SourceFiles.State.STORED);
        if (stored.isEmpty()) {
            return;
        }
        StoredFiles found = StoredFiles.find(shelfOf(request), request.root(), files.source);
        List<Integer> missing = Lists.filter(stored, file -> !found.isWhole(file));
        missing.forEach(files::excuse);
        if (missing.size() < stored.size()) {
            return;
        }
        Source first = Pins.only(files.source, missing.subList(0, 1));
        if (delivery.isAtRest(first) && isLostAgain(request, first, checksums)) {
            throw new ReckonException(
                    ReckonException.Kind.TRANSIENT,
                    "The leader finds none of the rows that the workers have just stored in %s, so no run would use them. All nodes must see that place, and the same input files."
                            .formatted(Warehouse.shelfOf(warehouse)));
        }
    }

    /** Stored work may be deleted at any moment, so one loss says nothing of the place. */
    private boolean isLostAgain(PipelineRequest request, Source file, ScannedChecksums checksums) {
        Shelf shelf = shelfOf(request);
        SourceFiles again = new SourceFiles(file, StoredFiles.find(shelf, request.root(), file), Set.of());
        Dealing.deal(
                again,
                Dealing.Begun.nothing(),
                new WorkerSlots(requests.scheduler(), sites, request, checksums),
                Long.MAX_VALUE,
                requests.publisher()::isClosed);
        return !again.filesIn(SourceFiles.State.STORED).isEmpty()
                && !StoredFiles.find(shelf, request.root(), file).isWhole(0);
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
                    files.stable(),
                    Set.copyOf(Lists.map(files.filesIn(SourceFiles.State.LARGE), files.source.files()::get)));
        }
        Readiness readiness = pass.readiness();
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
