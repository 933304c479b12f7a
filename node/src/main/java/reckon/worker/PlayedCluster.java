package reckon.worker;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import reckon.exchange.FoldStep;
import reckon.exchange.Job;
import reckon.exchange.Page;
import reckon.exchange.WorkerCore;
import reckon.exchange.WorkerEffects;
import reckon.plan.Fold;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.Packing;
import reckon.protocol.PeerMessage;
import reckon.protocol.Topology;
import reckon.protocol.Work;
import reckon.protocol.WorkerInfo;
import reckon.schedule.Effects;
import reckon.schedule.RoundItem;
import reckon.schedule.RunFigures;
import reckon.schedule.RunRequest;
import reckon.schedule.Scheduler;
import reckon.task.Computed;
import reckon.task.Kernel;

/**
 * A leader and some workers that carry out one run for the {@link PlayedRuns}, all on the calling thread. They are the real
 * ones, but for their clock, their ledger and their network: a message is encoded, decoded and put in a queue.
 */
final class PlayedCluster implements Effects {
    private static final String LEADER = "leader";
    private static final long LONGEST_MILLIS = 600_000;

    private final Queue<Runnable> messages = new ArrayDeque<>();
    /** Each waits until no message is under way. */
    private final Queue<Runnable> computations = new ArrayDeque<>();

    private final Map<String, Worker> workers = new LinkedHashMap<>();
    private final Kernel kernel;
    private final PageStore store;
    private final Scheduler scheduler;
    private final RunRequest request;
    private Work work;
    private long now;
    private boolean finished;

    PlayedCluster(RunRequest request, int size, Topology topology, Kernel kernel, Path folder) {
        this.request = request;
        this.kernel = kernel;
        work = new Work(request.plan(), request.settings());
        store = new PageStore(Long.MAX_VALUE, new SpillFiles(folder, Long.MAX_VALUE, Runnable::run));
        scheduler = new Scheduler(LEADER, 1, topology, now, this);
        for (int number = 0; number < size; number++) {
            workers.put("worker-" + number, new Worker("worker-" + number));
        }
    }

    /** Returns whether the run finished. */
    boolean play(BooleanSupplier stopped) {
        playUntil(() -> scheduler.workers().size() == workers.size() && scheduler.hasSettled());
        scheduler.start(request, now);
        playUntil(() -> finished || stopped.getAsBoolean());
        workers.values().forEach(worker -> worker.core.close());
        kernel.forget(request.runId());
        return finished;
    }

    private void playUntil(BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            if (!messages.isEmpty()) {
                messages.remove().run();
                continue;
            }
            for (int i = Math.min(computations.size(), workers.size()); i > 0 && !done.getAsBoolean(); i--) {
                computations.remove().run();
            }
            now += Scheduler.TICK_MILLIS;
            if (now > LONGEST_MILLIS) {
                throw new IllegalStateException("The made-up run stands still");
            }
            scheduler.tick(now);
            workers.values().forEach(worker -> worker.core.tick(now));
        }
    }

    @Override
    public void send(String address, Message message) {
        deliver(address, message, List.of());
    }

    private void deliver(String address, Message message, List<Page> pages) {
        Message arrived = Packing.unpack(Packing.pack(message));
        List<Page> copies = Lists.map(pages, page -> store.put(address, store.read(page)));
        Worker worker = workers.get(address);
        messages.add(
                worker == null
                        ? () -> scheduler.receive(arrived, now)
                        : () -> worker.core.receive(arrived, copies, now));
    }

    @Override
    public void propose(String runId, int execution, int round, List<RoundItem> items) {
        messages.add(() -> scheduler.decided(runId, execution, Lists.map(items, RoundItem::name), List.of(), now));
    }

    @Override
    public void finished(String runId, int execution, List<TaskReport> reports, RunFigures figures) {
        finished = true;
    }

    @Override
    public void failed(String runId, int execution, ReckonException.Kind kind, String cause) {
        throw new ReckonException(kind, cause);
    }

    @Override
    public void restart(String runId, int execution, String cause) {
        throw new IllegalStateException(cause);
    }

    @Override
    public void handOver(String reason) {
        throw new IllegalStateException(reason);
    }

    private final class Worker implements WorkerEffects {
        final WorkerCore core;

        Worker(String name) {
            core = new WorkerCore(new WorkerInfo(name, name, name, 1, 1, 1 << 30, 0, ""), List.of(LEADER), now, this);
        }

        @Override
        public void send(String address, Message message) {
            deliver(address, message, List.of());
        }

        @Override
        public void sendBlocks(String address, PeerMessage.Blocks blocks, List<Page> pages) {
            deliver(address, blocks, pages);
        }

        @Override
        public void keepConnected(List<String> addresses) {}

        @Override
        public void begin(Order.Begin begin) {
            work = Work.decode(begin.work());
        }

        @Override
        public void execute(Job job) {
            computations.add(() -> {
                if (job.isCancelled()) {
                    core.failed(job, ReckonException.Kind.TRANSIENT, "cancelled", now);
                    return;
                }
                Computed computed = kernel.run(
                        work.plan(),
                        work.settings(),
                        job.stage(),
                        job.task(),
                        "a" + job.attempt(),
                        new JobPorts(job, store, Turn.now()));
                // Its files are dropped, so that nothing is synced.
                computed.close();
                if (!computed.files().isEmpty()) {
                    core.computed(job, computed.report(), Scheduler.TICK_MILLIS, now);
                }
                core.finished(job, computed.report(), Scheduler.TICK_MILLIS, now);
            });
        }

        @Override
        public void fold(FoldStep step) {
            computations.add(() -> core.folded(
                    step,
                    kernel.fold(
                            Fold.of(work.plan().stages().get(step.stage())).get(step.fold()),
                            step.state(),
                            edge -> step.pages(edge).stream().map(store::read).iterator(),
                            step.isLast()),
                    0,
                    now));
        }

        @Override
        public void sync(String run, long attempt, List<Page> pages) {
            messages.add(() -> core.synced(run, attempt, null, now));
        }

        @Override
        public void end(String run) {}
    }
}
