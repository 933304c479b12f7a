package reckon.simulator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import reckon.exchange.Checkpoint;
import reckon.exchange.FoldStep;
import reckon.exchange.Job;
import reckon.exchange.Page;
import reckon.exchange.WorkerCore;
import reckon.exchange.WorkerEffects;
import reckon.plan.Fold;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.plan.ScratchUse;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;
import reckon.protocol.Report;
import reckon.protocol.WorkerInfo;
import reckon.schedule.RunRequest;
import reckon.simulator.SimulatedPage.Content;

/** A real {@link WorkerCore} whose tasks only take time. */
final class SimulatedWorker extends Node implements WorkerEffects {
    private static final double SYNC_SECONDS = 0.005;
    /** How soon a task notices that it is cancelled. */
    private static final double CANCEL_SECONDS = 0.05;

    /** Of a scan task's time, what it takes to read and hash its files. */
    private static final double HASHING_SHARE = 0.2;

    private static final String NO_SPACE = "No space left on device";

    final String id;
    final SimulatedPage.Store store;
    final SimulatedFolds folds = new SimulatedFolds();
    /** The runs that have begun here and not ended. */
    final List<String> runs = new ArrayList<>();

    /** Those that compete for the processor. */
    int runningTasks;

    List<String> neighbours = List.of();

    Runnable onDrained = () -> {};
    private final Simulation simulation;
    private final WorkerCore core;
    private final Set<Job> early = new HashSet<>();
    private boolean diskStuck;

    SimulatedWorker(String id, String address, Machine machine, Simulation simulation) {
        super(address, machine, simulation.events);
        this.id = id;
        this.simulation = simulation;
        this.store = new SimulatedPage.Store(simulation.model.keptBlockBytes());
        var info = new WorkerInfo(
                id,
                machine.name,
                address,
                simulation.model.slotsPerWorker(),
                simulation.model.coresPerMachine(),
                List.of(),
                0,
                0,
                "",
                machine.zone);
        this.core = new WorkerCore(info, Consensus.ADDRESSES, events.millis(), this);
        every(WorkerCore.TICK_MILLIS, simulation.random.nextDouble(0.05), () -> core.tick(events.millis()));
    }

    @Override
    void receive(Message message, List<Content> payloads) {
        diskStuck |= machine.diskHangs && !payloads.isEmpty();
        if (diskStuck && message instanceof PeerMessage) {
            return;
        }
        if (machine.diskFull && !payloads.isEmpty() && message instanceof PeerMessage.Blocks blocks) {
            core.couldNotStore(blocks, new ReckonException(Kind.DISK_FULL, NO_SPACE), events.millis());
            return;
        }
        List<Page> pages = new ArrayList<>(payloads.size());
        payloads.forEach(content -> pages.add(store.put(content)));
        core.receive(message, pages, events.millis());
    }

    @Override
    public boolean isDiskStuck() {
        return diskStuck;
    }

    @Override
    public long blockMemoryBytes() {
        return simulation.withholdsBeyondBytes;
    }

    /** Of all its runs together, and as if nothing were ever deleted. */
    @Override
    public ScratchUse scratchOf(String run) {
        return new ScratchUse(store.writtenBytes, store.writtenBytes);
    }

    @Override
    public boolean isShortOfRoom() {
        return store.isShortOfRoom();
    }

    @Override
    public OptionalLong cpuMillis(Job job) {
        return OptionalLong.of(machine.slowness < Machine.HANGING ? events.millis() : 0);
    }

    void drain(long noticeMillis) {
        core.drain(events.millis(), noticeMillis);
    }

    @Override
    public void drained() {
        after(0, onDrained);
    }

    void arriving(String from) {
        core.arriving(from, events.millis());
    }

    @Override
    void disconnected(String peer) {
        core.disconnected(peer, events.millis());
    }

    @Override
    public void send(String to, Message message) {
        simulation.network.send(this, to, message, List.of());
    }

    @Override
    public void sendBlocks(String to, PeerMessage.Blocks blocks, List<Page> pages) {
        List<Content> payloads = new ArrayList<>(pages.size());
        for (Page page : pages) {
            if (!((SimulatedPage) page).read()) {
                after(0, () -> disconnected(to));
                return;
            }
            payloads.add(((SimulatedPage) page).content());
        }
        simulation.network.send(this, to, blocks, payloads);
    }

    @Override
    public void keepConnected(List<String> addresses) {
        neighbours = addresses;
    }

    @Override
    public void begin(Order.Begin begin) {
        if (!runs.contains(begin.shape().run())) {
            runs.add(begin.shape().run());
        }
    }

    @Override
    public void beginEarly(Job job) {
        simulation.begunEarly++;
        simulation.bucket.begin(this, job);
        if (!early.add(job) || early.size() > simulation.model.slotsPerWorker()) {
            throw new BrokenPromise("A job has begun twice, or too many have begun early");
        }
    }

    @Override
    public void dropEarly(Job job) {
        simulation.droppedEarly++;
        if (!early.remove(job)) {
            throw new BrokenPromise("A job was dropped that had not begun early");
        }
    }

    @Override
    public void execute(Job job) {
        early.remove(job);
        job.restore().ifPresentOrElse(stored -> restore(job, stored), () -> compute(job));
    }

    private void restore(Job job, Order.Restore stored) {
        SimulatedShelf shelf = simulation.shelf;
        long startMillis = events.millis();
        boolean isAway = shelf.fails.getAsBoolean();
        SimulatedShelf.Entry entry =
                isAway ? null : shelf.get(stored, job.task()).orElse(null);
        long bytes = entry == null ? 0 : SimulatedShelf.bytesOf(entry.parts());
        long untilMicros =
                events.micros() + Events.micros(shelf.latencySeconds.getAsDouble() + bytes / shelf.bytesASecond);
        Runnable arrived = () -> {
            if (entry == null || machine.diskFull) {
                Kind kind = isAway ? Kind.TRANSIENT : entry == null ? Kind.DATA : Kind.DISK_FULL;
                core.failed(job, kind, "It was not restored", events.millis());
                return;
            }
            entry.parts().forEach(part -> job.addStored(part.output(), part.partition(), store.put(part.content())));
            shelf.restoredTasks++;
            TaskReport report =
                    job.restoredAs(shelf.witnessedIn(job.run(), entry.task().result()));
            core.finished(job, report, events.millis() - startMillis, events.millis());
        };
        after(0, () -> shelf.down.carry(this, bytes, () -> proceed(job, untilMicros, arrived)));
    }

    @Override
    public void store(Checkpoint checkpoint) {
        long bytes = checkpoint.tasks().stream()
                .flatMap(task -> task.parts().stream())
                .mapToLong(part -> part.page().bytes())
                .sum();
        SimulatedShelf shelf = simulation.shelf;
        double startSeconds = events.seconds();
        double seconds = shelf.latencySeconds.getAsDouble() + bytes / shelf.bytesASecond;
        shelf.up.carry(
                this,
                bytes,
                () -> after(
                        Math.max(0, startSeconds + seconds - events.seconds()),
                        () -> core.stored(
                                checkpoint,
                                shelf.put(checkpoint),
                                Math.round(1000 * (events.seconds() - startSeconds)),
                                events.millis())));
    }

    private void compute(Job job) {
        Submission run = simulation.submissionOf(RunRequest.runIdOf(job.run()));
        TaskModel tasks = run.tasksOf(job.run());
        var copies = new SimulatedCopies(tasks.plan, machine);
        TaskModel.Input input = tasks.input(job, SimulatedFolds.of(job));
        ReckonException failure =
                copies.refuses(job) ? new ReckonException(Kind.UNREADABLE, "The copy differs.") : failureOf(job, input);
        if (failure != null) {
            after(0.001, () -> core.failed(job, failure.kind(), failure.getMessage(), events.millis()));
            return;
        }
        long startMicros = events.micros();
        double seconds = simulation.taskSeconds(tasks.plan.stages().get(job.stage()))
                * (1 - tasks.foldingShare(job.stage(), input.foldedBytes()));
        simulation.foldedBytes += input.foldedBytes();
        after(0, () -> simulation.onStart.accept(this, job));
        readAndCompute(
                job,
                seconds,
                () -> proceed(job, 0, () -> {
                    TaskReport report = tasks.execute(
                            job, input, copies.read(job.stage(), job.task()), run.lastNumber(job.run()), store::put);
                    proceed(job, machine.disk.pass(store.takeDiskBytes(), events.micros()), () -> {
                        long millis = (events.micros() - startMicros) / 1000;
                        simulation.workedSeconds += (events.micros() - startMicros) / 1e6;
                        if (tasks.writes(job.stage())) {
                            core.computed(job, report.withFiles(List.of()), millis, events.millis());
                            upload(job, tasks.writtenRows(job.stage()), () -> finish(job, report, millis));
                        } else {
                            finish(job, report, millis);
                        }
                    });
                }));
    }

    private void readAndCompute(Job job, double seconds, Runnable then) {
        simulation.bucket.await(this, job, () -> compute(seconds, job::isCancelled, then));
    }

    @Override
    public void examine(Order.AboutCopies question) {
        StagePlan plan =
                simulation.submissionOf(RunRequest.runIdOf(question.run())).tasksOf(question.run()).plan;
        double seconds = question instanceof Order.Vouch vouch
                ? HASHING_SHARE * simulation.meanSeconds(plan.stages().get(vouch.stage()))
                : 0;
        Report.InRun answer = new SimulatedCopies(plan, machine).answer(question);
        after(0, () -> compute(seconds, () -> false, () -> core.examined(answer, events.millis())));
    }

    private void upload(Job job, long rows, Runnable stored) {
        Upload upload = simulation.upload.apply(this, job);
        long doneMicros = simulation.warehouse.pass(rows, events.micros()) + Events.micros(upload.seconds());
        Runnable refused = () -> core.failed(job, Kind.TRANSIENT, "The store did not take a file", events.millis());
        events.at(doneMicros, () -> handle(upload.fails() ? refused : stored));
    }

    private void finish(Job job, TaskReport report, long millis) {
        simulation.store.stage(RunRequest.runIdOf(job.run()), report.files());
        core.finished(job, report, millis, events.millis());
        simulation.onFinish.accept(this, job);
    }

    private @Nullable ReckonException failureOf(Job job, TaskModel.Input input) {
        if (!input.isSound()) {
            return new ReckonException(Kind.TRANSIENT, "A block's checksum does not match");
        }
        if (machine.lacksInput
                && simulation
                        .submissionOf(RunRequest.runIdOf(job.run()))
                        .tasksOf(job.run())
                        .plan
                        .stages()
                        .get(job.stage())
                        .source()
                        .isPresent()) {
            return new ReckonException(Kind.UNREADABLE, "The input is missing.");
        }
        return machine.diskFull ? new ReckonException(Kind.DISK_FULL, NO_SPACE) : simulation.taskFailure.apply(job);
    }

    /** Shares the processor until it has had so many seconds of it, or is cancelled. */
    private void compute(double seconds, BooleanSupplier isCancelled, Runnable then) {
        double untilServed = machine.processor.served(events.micros()) + 1 + Events.micros(seconds * machine.slowness);
        runningTasks++;
        computeUntil(untilServed, isCancelled, then);
    }

    private void computeUntil(double untilServed, BooleanSupplier isCancelled, Runnable then) {
        double leftMicros = untilServed - machine.processor.served(events.micros());
        if (isCancelled.getAsBoolean() || leftMicros < 1) {
            runningTasks--;
            then.run();
        } else {
            long stepMicros =
                    (long) Math.ceil(Math.min(leftMicros / machine.processor.taskSpeed(), CANCEL_SECONDS * 1e6));
            events.at(events.micros() + stepMicros, () -> handle(() -> computeUntil(untilServed, isCancelled, then)));
        }
    }

    private void proceed(Job job, long untilMicros, Runnable then) {
        if (job.isCancelled()) {
            core.failed(job, Kind.TRANSIENT, "cancelled", events.millis());
        } else if (events.micros() >= untilMicros) {
            then.run();
        } else {
            long next = Math.min(untilMicros, events.micros() + Events.micros(CANCEL_SECONDS));
            events.at(next, () -> handle(() -> proceed(job, untilMicros, then)));
        }
    }

    @Override
    public void fold(FoldStep step) {
        TaskModel tasks =
                simulation.submissionOf(RunRequest.runIdOf(step.run())).tasksOf(step.run());
        List<Page> pages = tasks.folds(step.stage()).get(step.fold()).stream()
                .flatMap(edge -> step.pages(edge).stream())
                .toList();
        double seconds = simulation.meanSeconds(tasks.plan.stages().get(step.stage()))
                * tasks.foldingShare(
                        step.stage(), pages.stream().mapToLong(Page::bytes).sum());
        // The state changes as the step begins, so that a job which takes it too early counts these pages twice.
        Fold.Outcome outcome = folds.fold(step, pages, simulation.foldFate.apply(this, step));
        after(
                0,
                () -> compute(
                        seconds,
                        () -> false,
                        () -> core.folded(step, outcome, Math.round(seconds * 1000), events.millis())));
    }

    @Override
    public void sync(String run, long attempt, List<Page> pages) {
        long bytes = pages.stream().mapToLong(Page::bytes).sum();
        long doneMicros = machine.disk.pass(bytes, events.micros()) + Events.micros(SYNC_SECONDS);
        events.at(
                doneMicros,
                () -> handle(() -> core.synced(run, attempt, machine.diskFull ? NO_SPACE : null, events.millis())));
    }

    @Override
    public void end(String run) {
        if (early.stream().anyMatch(job -> job.run().equals(run))) {
            throw new BrokenPromise("A job that has begun early outlives its run");
        }
        runs.remove(run);
    }
}
