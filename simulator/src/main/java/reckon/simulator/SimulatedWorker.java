package reckon.simulator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.exchange.FoldStep;
import reckon.exchange.Job;
import reckon.exchange.Page;
import reckon.exchange.WorkerCore;
import reckon.exchange.WorkerEffects;
import reckon.plan.Fold;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.plan.TaskReport;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;
import reckon.protocol.WorkerInfo;
import reckon.schedule.RunRequest;
import reckon.simulator.SimulatedPage.Content;

/** A real {@link WorkerCore} whose tasks only take time. */
final class SimulatedWorker extends Node implements WorkerEffects {
    private static final double SYNC_SECONDS = 0.005;
    /** How soon a task notices that it is cancelled. */
    private static final double CANCEL_SECONDS = 0.05;

    private static final String NO_SPACE = "No space left on device";

    final String id;
    final SimulatedPage.Store store;
    /** The runs that have begun here and not ended. */
    final List<String> runs = new ArrayList<>();

    /** Those that compete for the processor. */
    int runningTasks;

    List<String> neighbours = List.of();

    private final Simulation simulation;
    private final WorkerCore core;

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
                0,
                0,
                "");
        this.core = new WorkerCore(info, Consensus.ADDRESSES, events.millis(), this);
        every(WorkerCore.TICK_MILLIS, simulation.random.nextDouble(0.05), () -> core.tick(events.millis()));
    }

    @Override
    void receive(Message message, List<Content> payloads) {
        if (machine.diskFull && !payloads.isEmpty() && message instanceof PeerMessage.Blocks blocks) {
            core.couldNotStore(blocks, new ReckonException(Kind.DISK_FULL, NO_SPACE), events.millis());
            return;
        }
        List<Page> pages = new ArrayList<>(payloads.size());
        payloads.forEach(content -> pages.add(store.put(content)));
        core.receive(message, pages, events.millis());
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
    public void execute(Job job) {
        Submission run = simulation.submissionOf(RunRequest.runIdOf(job.run()));
        ReckonException failure = failureOf(job, run.tasks);
        if (failure != null) {
            after(0.001, () -> core.failed(job, failure.kind(), failure.getMessage(), events.millis()));
            return;
        }
        long startMicros = events.micros();
        double seconds = simulation.taskSeconds(run.tasks.plan.stages().get(job.stage())) * machine.slowness;

        after(0, () -> simulation.onStart.accept(this, job));
        double untilServed = machine.processor.served(startMicros) + 1 + Events.micros(seconds);
        runningTasks++;
        compute(job, untilServed, () -> {
            TaskReport report = run.tasks.execute(job, run.lastNumber(job.run()), store::put);
            long doneMicros = machine.disk.pass(store.takeDiskBytes(), events.micros());
            long rows = run.tasks.writtenRows(job.stage());
            proceed(job, doneMicros, () -> {
                long millis = (events.micros() - startMicros) / 1000;
                simulation.workedSeconds += (events.micros() - startMicros) / 1e6;
                if (rows > 0) {
                    core.computed(job, report.withFiles(List.of()), millis, events.millis());
                }
                proceed(job, rows == 0 ? 0 : simulation.warehouse.pass(rows, events.micros()), () -> {
                    core.finished(job, report, millis, events.millis());
                    simulation.onFinish.accept(this, job);
                });
            });
        });
    }

    private @Nullable ReckonException failureOf(Job job, TaskModel tasks) {
        for (int edge : tasks.inputs(job.stage())) {
            if (!job.pages(edge).stream().allMatch(page -> ((SimulatedPage) page).read())) {
                return new ReckonException(Kind.TRANSIENT, "A block's checksum does not match");
            }
        }
        return machine.diskFull ? new ReckonException(Kind.DISK_FULL, NO_SPACE) : simulation.taskFailure.apply(job);
    }

    private void compute(Job job, double untilServed, Runnable then) {
        double leftMicros = untilServed - machine.processor.served(events.micros());
        if (job.isCancelled() || leftMicros < 1) {
            runningTasks--;
            proceed(job, 0, then);
        } else {
            long stepMicros =
                    (long) Math.ceil(Math.min(leftMicros / machine.processor.taskSpeed(), CANCEL_SECONDS * 1e6));
            events.at(events.micros() + stepMicros, () -> handle(() -> compute(job, untilServed, then)));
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
        after(0, () -> core.folded(step, new Fold.Outcome.Lost(), events.millis()));
    }

    @Override
    public void sync(String run, long attempt, List<Page> pages) {
        long bytes = pages.stream().mapToLong(Page::bytes).sum();
        long doneMicros = machine.disk.pass(bytes, events.micros()) + Events.micros(SYNC_SECONDS);
        events.at(doneMicros, () -> handle(() -> core.synced(run, attempt, !machine.diskFull, events.millis())));
    }

    @Override
    public void end(String run) {
        runs.remove(run);
    }
}
