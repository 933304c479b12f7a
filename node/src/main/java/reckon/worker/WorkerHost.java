package reckon.worker;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.exchange.Checkpoint;
import reckon.exchange.FoldStep;
import reckon.exchange.Job;
import reckon.exchange.Page;
import reckon.exchange.WorkerCore;
import reckon.exchange.WorkerEffects;
import reckon.gate.GateMessage;
import reckon.gate.WorkerGate;
import reckon.net.Lane;
import reckon.net.Receiver;
import reckon.net.Seal;
import reckon.net.Transport;
import reckon.peers.Identity;
import reckon.peers.Role;
import reckon.plan.Fold;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.plan.ScratchUse;
import reckon.plan.TaskReport;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;
import reckon.protocol.Work;
import reckon.protocol.WorkerInfo;
import reckon.schedule.RunRequest;
import reckon.task.Computed;
import reckon.task.Kernel;
import reckon.work.SharedDisk;

/**
 * Carries events to a {@link WorkerCore} and carries out its effects. The core runs on a thread of the network, which
 * never touches the disk, so a busy worker still sends heartbeats. The core's windows and slots bound every queue here.
 */
final class WorkerHost implements WorkerEffects, Receiver {
    /** Where blocks are held: so many bytes in memory, and the rest in the folder. */
    record BlockRoom(long memoryBytes, Path folder) {}

    private static final Logger LOG = LoggerFactory.getLogger(WorkerHost.class);
    private static final int STOP_SECONDS = 5;
    /** The rest is the size of the young generation, whose garbage is cheap. */
    private static final double LEAST_FREE_SHARE = 2.0 / 3;

    /** A run is published by then, so that a warehouse on the same disk does not wait for the probe. */
    private static final int MEASURE_AFTER_MILLIS = 500;

    /** Less hardly loads a store, so it does not wait for the end of a large upload. */
    private static final long SMALL_UPLOAD_BYTES = 2 << 20;

    /** The part of the heap for packed plans. */
    private static final int PLANS_SHARE = 32;

    private final ScheduledExecutorService coreThread;
    private final ScheduledExecutorService measuring = threads("measuring", 1);
    private final ExecutorService sender = threads("sender", 1);
    private final ExecutorService chores = threads("chores", 2);
    private final ExecutorService examiner;
    private final ExecutorService taskThreads;
    private final ExecutorService lane = threads("lane", 1);
    /** A job that was dropped may still wait for the store, and must not hold up the next. */
    private final ExecutorService earlyThreads = Executors.newCachedThreadPool(factory("task-early"));

    private final ThreadPoolExecutor uploads;
    private final Semaphore uploadStreams;
    private final ExecutorService smallUploads = threads("small-upload", 1);
    private final ExecutorService checkpoints = threads("checkpoint", Checkpoint.MOST_AT_ONCE);
    private final ExecutorService foldThreads;
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
    private final Map<Job, Thread> executing = new ConcurrentHashMap<>();
    private final WorkerNode.Handler handler;
    private final TaskRunner runner;
    private final PageStore store;
    private final ShelvedBlocks shelved;
    private final Transport transport;
    private final BlockTraffic traffic;
    private final Gauges gauges;
    private final DiskProbe probe;
    private final Seal seal;
    private final WorkerCore core;
    private final WorkerGate gate;
    /** Only the core's thread uses these. */
    private final Map<String, RunPlans.Plan> works = new HashMap<>();

    private final Map<Job, Turn> early = new HashMap<>();

    private final RunPlans plans;
    private final StuckTasks<Job> stuckTasks;

    private final Map<String, Map<Integer, CompletableFuture<List<Fold>>>> folds = new HashMap<>();

    /** Known once a task has begun. */
    private volatile @Nullable SharedDisk warehouseDisk;

    private volatile boolean idle = true;
    private boolean stopped;

    WorkerHost(WorkerNode.Settings settings, WorkerNode.Messaging messaging, BlockRoom room, TaskRunner runner)
            throws IOException {
        this.handler = messaging.handler();
        this.runner = runner;
        taskThreads = threads("task", settings.slots());
        examiner = threads("copies", settings.slots());
        foldThreads = threads("fold", settings.slots());
        // A store that gets all files at once stalls on some, and ends later.
        uploads = threads("upload", settings.slots());
        uploadStreams = new Semaphore(settings.slots(), true);
        store = new PageStore(room.memoryBytes(), new SpillFiles(room.folder(), settings.blockDiskBytes(), chores));
        plans = new RunPlans(Runtime.getRuntime().maxMemory() / PLANS_SHARE, room.folder(), chores);
        shelved = new ShelvedBlocks(store, room.folder());
        stuckTasks = new StuckTasks<>(settings.slots());
        gauges = new Gauges(settings.slots(), System::nanoTime);
        probe = new DiskProbe(room.folder(), gauges);
        List<Class<?>> families = new ArrayList<>(messaging.otherFamilies());
        families.addFirst(Message.class);
        families.addLast(GateMessage.class);
        Identity identity = messaging.credentials().identity(Role.WORKER);
        seal = new Seal(identity);
        transport = new Transport(settings.listen(), identity, families, this);
        coreThread = transport.thread();
        traffic = new BlockTraffic(store, transport, sender, this::onDisconnect);
        var info = new WorkerInfo(
                settings.id(),
                settings.machine(),
                transport.address(),
                settings.slots(),
                Runtime.getRuntime().availableProcessors(),
                Processors.allowed(),
                settings.memoryBytes(),
                ProcessHandle.current().pid(),
                settings.dir().toAbsolutePath().toString(),
                settings.zone());
        core = new WorkerCore(info, settings.coordinators(), nowMillis(), this);
        gate = new WorkerGate(
                invite -> onCore(now -> core.receive(invite, List.of(), now)),
                (leader, cause) -> transport.send(leader, new GateMessage.KeptOut(info, cause)),
                welcome -> runner.isReady(welcome.hasWork()));
        // Before the first heartbeat: building codecs later would stall the thread that makes them.
        Json.prepare(GateMessage.class);
        chores.execute(Work::prepare);
        transport.start();
        var _ = coreThread.scheduleWithFixedDelay(
                () -> guarded(this::tick), 0, WorkerCore.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Work that arrives after the worker has stopped is dropped. */
    private static ScheduledThreadPoolExecutor threads(String name, int count) {
        return new ScheduledThreadPoolExecutor(count, factory(name), new ThreadPoolExecutor.DiscardPolicy());
    }

    private static ThreadFactory factory(String name) {
        return Thread.ofPlatform()
                .name(name + "-", 0)
                .stackSize(Kernel.STACK_BYTES)
                .daemon()
                .factory();
    }

    private static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private void tick(long now) {
        core.tick(now);
        Map<Job, Long> leftOver = new HashMap<>();
        executing.keySet().stream()
                .filter(job -> !core.openRuns().contains(job.run()))
                .forEach(job -> cpuMillis(job).ifPresent(millis -> leftOver.put(job, millis)));
        if (stuckTasks.needRestart(leftOver, !core.openRuns().isEmpty(), now)) {
            throw new RestartNeededException();
        }
    }

    private void onCore(LongConsumer event) {
        try {
            coreThread.execute(() -> guarded(event));
        } catch (RejectedExecutionException _) {
            LOG.debug("Dropped an event, since the worker has stopped");
        }
    }

    /** A core that has thrown is in an unknown state. Its silence makes the leader move its work. */
    private void guarded(LongConsumer event) {
        if (!stopped && !failure.isDone()) {
            try {
                event.accept(nowMillis());
            } catch (RuntimeException | Error e) {
                LOG.error("The worker has stopped", e);
                failure.complete(e);
            }
        }
    }

    /** Another worker may exchange blocks and pass a sealed plan on. Only a coordinator gives orders or asks about files. */
    @Override
    public boolean takes(Role sender, Object message) {
        return sender == Role.COORDINATOR
                || message instanceof PeerMessage
                || message instanceof Message.Relay
                || message instanceof Message.Receiving
                || message instanceof Message.Ping
                || message instanceof Message.Pong;
    }

    @Override
    public void onMessage(String from, Object message, List<byte[]> payloads) {
        switch (message) {
            case PeerMessage.Blocks blocks -> storeAndDeliver(blocks, payloads);
            case GateMessage.Welcome welcome ->
                onCore(_ -> {
                    if (core.mayFollow(welcome.invite())) {
                        gate.onWelcome(welcome);
                    }
                });
            case PeerMessage.Ack ack -> {
                gauges.acknowledged(ack.run(), ack.sequence());
                onCore(now -> core.receive(ack, List.of(), now));
            }
            case Message.FromLeader _ when gate.isShut() -> {}
            case Message other -> onCore(now -> core.receive(other, List.of(), now));
            default -> handler.handle(transport, from, message);
        }
    }

    @Override
    public boolean tookAtOnce(String from, Object message, List<byte[]> payloads) {
        if (!(message instanceof PeerMessage peerMessage)) {
            return false;
        }
        List<Page> pages =
                message instanceof PeerMessage.Blocks blocks ? traffic.keepInMemory(blocks, payloads) : List.of();
        if (pages != null) {
            onCore(now -> core.receive(peerMessage, pages, now));
        }
        return pages != null;
    }

    private void storeAndDeliver(PeerMessage.Blocks blocks, List<byte[]> payloads) {
        try {
            List<Page> pages = traffic.keep(blocks, payloads);
            onCore(now -> core.receive(blocks, pages, now));
        } catch (ReckonException e) {
            var _ = afterMakingRoom(e);
            onCore(now -> core.couldNotStore(blocks, e, now));
        }
    }

    @Override
    public void onArriving(String from) {
        onCore(now -> core.arriving(from, now));
    }

    @Override
    public void onDisconnect(String address) {
        onCore(now -> core.disconnected(address, now));
    }

    @Override
    public void send(String address, Message message) {
        switch (message) {
            case Message.FromWorker _ when gate.isShut() -> {}
            // Another leader would not help it.
            case Message.Probe probe
            when gate.isShut() -> transport.send(address, new Message.Probe(probe.from(), false));
            case PeerMessage.Ack _, Message.Receiving _ -> transport.reply(address, message);
            // Workers use one lane between them, since each connection costs a handshake for every pair.
            case PeerMessage _, Message.Relay _ -> {
                var _ = transport.send(address, Lane.BULK, message, List.of());
            }
            default -> transport.send(address, message);
        }
    }

    @Override
    public void sendBlocks(String address, PeerMessage.Blocks blocks, List<Page> pages) {
        gauges.sent(blocks.run(), blocks.sequence(), bytesOf(pages));
        traffic.send(address, blocks, pages);
    }

    private static long bytesOf(List<Page> pages) {
        return pages.stream().mapToLong(Page::bytes).sum();
    }

    @Override
    public void begin(Order.Begin begin) {
        String run = begin.shape().run();
        idle = false;
        gate.lookAgain();
        store.meter().begin(run);
        works.put(run, plans.add(begin.work(), packed -> Work.decode(seal.open(run, packed))));
    }

    @Override
    public void keepConnected(List<String> addresses) {
        sender.execute(() -> transport.keepWarm(addresses));
    }

    @Override
    public void execute(Job job) {
        Turn awaited = early.remove(job);
        if (awaited != null) {
            awaited.give();
        } else {
            RunPlans.Plan plan = Objects.requireNonNull(works.get(job.run()));
            (job.passes() ? lane : taskThreads).execute(() -> attempt(job, () -> compute(job, plan, Turn.now())));
        }
    }

    @Override
    public void beginEarly(Job job) {
        RunPlans.Plan plan = Objects.requireNonNull(works.get(job.run()));
        var turn = new Turn();
        early.put(job, turn);
        earlyThreads.execute(() -> {
            try {
                compute(job, plan, turn);
            } catch (RuntimeException | Error e) {
                // The core hears only of jobs that have had a slot.
                if (turn.comes()) {
                    failed(job, e);
                }
            }
        });
    }

    @Override
    public void dropEarly(Job job) {
        Objects.requireNonNull(early.remove(job)).refuse();
    }

    private void compute(Job job, RunPlans.Plan plan, Turn turn) {
        warehouseDisk = new SharedDisk(plan.work().settings().warehouse());
        Order.Restore stored = job.restore().orElse(null);
        if (stored != null) {
            runner.onOtherWork();
            TaskReport report = shelved.restore(job, stored, plan.work());
            onCore(now -> core.finished(job, report, turn.millis(), now));
            return;
        }
        String attempt = "a" + Long.toHexString(job.attempt());
        Computed computed;
        executing.put(job, Thread.currentThread());
        try {
            Function<Work, Computed> task =
                    known -> runner.run(known, job.stage(), job.task(), attempt, new JobPorts(job, store, turn));
            computed = job.voucher()
                    .map(voucher ->
                            runner.copiesFor(plan.work()).orElseThrow().run(job.stage(), job.task(), voucher, task))
                    .orElseGet(() -> task.apply(plan.work()));
        } finally {
            executing.remove(job);
        }
        long millis = turn.millis();
        if (computed.files().isEmpty()) {
            onCore(now -> core.finished(job, computed.report(), millis, now));
        } else {
            onCore(now -> core.computed(job, computed.report(), millis, now));
            boolean passes =
                    uploads.getActiveCount() == uploads.getCorePoolSize() && computed.bytes() < SMALL_UPLOAD_BYTES;
            Semaphore streams = passes ? new Semaphore(1) : uploadStreams;
            (passes ? smallUploads : uploads).execute(() -> attempt(job, () -> store(job, computed, streams, millis)));
        }
    }

    @Override
    public void store(Checkpoint checkpoint) {
        RunPlans.Plan plan = Objects.requireNonNull(works.get(checkpoint.run()));
        long askedNanos = System.nanoTime();
        checkpoints.execute(() -> {
            long startMillis = nowMillis();
            String place = shelved.store(checkpoint, plan::work, askedNanos).orElse(null);
            onCore(now -> core.stored(checkpoint, place, now - startMillis, now));
        });
    }

    @Override
    public void examine(Order.AboutCopies question) {
        RunPlans.Plan plan = Objects.requireNonNull(works.get(question.run()));
        var _ = CompletableFuture.supplyAsync(
                        () -> runner.copiesFor(plan.work()).map(own -> own.answer(question)), examiner)
                .thenAccept(answer -> answer.ifPresent(report -> onCore(now -> core.examined(report, now))));
    }

    @Override
    public void fold(FoldStep step) {
        RunPlans.Plan plan = Objects.requireNonNull(works.get(step.run()));
        var _ = folds.computeIfAbsent(step.run(), _ -> new HashMap<>())
                .computeIfAbsent(
                        step.stage(),
                        stage -> CompletableFuture.supplyAsync(
                                () -> Fold.of(plan.work().plan().stages().get(stage)), foldThreads))
                .thenAcceptAsync(known -> fold(known.get(step.fold()), step), foldThreads)
                .exceptionally(_ -> {
                    onCore(now -> core.folded(step, new Fold.Outcome.Lost(), 0, now));
                    return null;
                });
    }

    private void fold(Fold fold, FoldStep step) {
        ThreadMXBean clock = ManagementFactory.getThreadMXBean();
        long begunNanos = clock.getCurrentThreadCpuTime();
        Fold.Outcome outcome = runner.fold(fold, step.state(), edge -> store.unpacked(step.pages(edge)), step.isLast());
        long millis = Math.round((clock.getCurrentThreadCpuTime() - begunNanos) / 1e6);
        onCore(now -> core.folded(step, outcome, millis, now));
    }

    private void store(Job job, Computed computed, Semaphore streams, long millis) {
        if (job.isCancelled()) {
            computed.close();
            throw new ReckonException(Kind.TRANSIENT, "The attempt was cancelled");
        }
        try {
            long startNanos = System.nanoTime();
            TaskReport report = computed.store(job::takeLeaveToRepeat, streams);
            gauges.stored(
                    report.files().stream()
                            .mapToLong(TaskReport.OutputFile::bytes)
                            .sum(),
                    startNanos);
            onCore(now -> core.finished(job, report, millis, now));
        } catch (ReckonException e) {
            if (e.kind() != Kind.DATA) {
                throw e;
            }
            // The store's refusal says nothing of the rows, and another worker may have the permission.
            gate.doubtWrites();
            throw new ReckonException(Kind.TRANSIENT, e.getMessage(), e);
        }
    }

    private void attempt(Job job, Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | Error e) {
            failed(job, e);
        }
    }

    private void failed(Job job, Throwable error) {
        switch (error) {
            case ReckonException e -> failed(job, afterMakingRoom(e).kind(), e.getMessage(), e);
            case OutOfMemoryError e ->
                failed(job, Kind.MEMORY, "A task does not fit the worker's memory: " + e.getMessage(), e);
            default -> failed(job, Kind.TRANSIENT, "Internal error: " + error, error);
        }
    }

    /** Its folder may share the warehouse's disk. */
    private ReckonException afterMakingRoom(ReckonException failure) {
        SharedDisk disk = warehouseDisk;
        return disk == null ? failure : disk.after(failure, shelved.scratch());
    }

    private void failed(Job job, Kind kind, String cause, Throwable error) {
        if (!job.isCancelled() && job.restore().isEmpty()) {
            LOG.warn("Run {}: task {} of stage {} failed: {}", job.run(), job.task(), job.stage(), cause, error);
        }
        onCore(now -> core.failed(job, kind, cause, now));
    }

    @Override
    public void sync(String run, long attempt, List<Page> pages) {
        chores.execute(() -> {
            try {
                long startNanos = System.nanoTime();
                store.sync(pages);
                gauges.synced(bytesOf(pages), startNanos);
                onCore(now -> core.synced(run, attempt, null, now));
            } catch (ReckonException e) {
                LOG.warn("Run {}: could not sync durable blocks: {}", run, e.getMessage());
                onCore(now -> core.synced(run, attempt, e.getMessage(), now));
            }
        });
    }

    @Override
    public boolean isDiskStuck() {
        return traffic.isStuck();
    }

    @Override
    public void end(String run) {
        RunPlans.Plan plan = works.remove(run);
        folds.remove(run);
        gauges.forget(run);
        store.meter().end(run);
        if (plan != null) {
            plans.drop(plan);
            var forgotten = CompletableFuture.runAsync(() -> runner.forget(RunRequest.runIdOf(run)), chores);
            if (works.isEmpty()) {
                var _ = forgotten.thenRun(WorkerHost::collectGarbage);
                idle = true;
            }
            var _ = measuring.schedule(this::reportSpeeds, MEASURE_AFTER_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void reportSpeeds() {
        probe.runIfDue(() -> idle);
        var speeds = new GateMessage.Speeds(gauges.take());
        gate.leader().ifPresent(leader -> transport.send(leader, speeds));
    }

    /** Else a large run's dead blocks would be collected in the middle of the next, with all other workers waiting. */
    private static void collectGarbage() {
        Runtime heap = Runtime.getRuntime();
        if (heap.freeMemory() < heap.maxMemory() * LEAST_FREE_SHARE) {
            System.gc();
        }
    }

    /** Returns when the process may end. */
    void drain(long noticeMillis) {
        LOG.info("Draining: finishing the work that lies here, and handing over what runs still need");
        onCore(now -> core.drain(now, noticeMillis));
        CompletableFuture.anyOf(drained, failure).join();
        LOG.info("Drained");
    }

    @Override
    public OptionalLong cpuMillis(Job job) {
        Thread thread = executing.get(job);
        return thread == null
                ? OptionalLong.empty()
                : OptionalLong.of(TimeUnit.NANOSECONDS.toMillis(
                        ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId())));
    }

    @Override
    public void drained() {
        drained.complete(true);
    }

    @Override
    public long blockMemoryBytes() {
        return store.budgetBytes();
    }

    @Override
    public ScratchUse scratchOf(String run) {
        return store.meter().of(run);
    }

    @Override
    public boolean isShortOfRoom() {
        return store.isShortOfRoom();
    }

    CompletableFuture<Throwable> failure() {
        return failure;
    }

    /** Cancels the tasks, and tells nobody of their ends. */
    void fallSilent() {
        onCore(_ -> {
            stopped = true;
            core.close();
        });
    }

    /** Returns whether all tasks have ended. */
    boolean stop() {
        fallSilent();
        measuring.shutdownNow();
        transport.close();
        List.of(
                        sender,
                        chores,
                        examiner,
                        taskThreads,
                        earlyThreads,
                        lane,
                        foldThreads,
                        uploads,
                        smallUploads,
                        checkpoints)
                .forEach(ExecutorService::shutdown);
        try {
            return taskThreads.awaitTermination(STOP_SECONDS, TimeUnit.SECONDS)
                    && earlyThreads.awaitTermination(STOP_SECONDS, TimeUnit.SECONDS)
                    && lane.awaitTermination(STOP_SECONDS, TimeUnit.SECONDS)
                    && uploads.awaitTermination(STOP_SECONDS, TimeUnit.SECONDS)
                    && smallUploads.awaitTermination(STOP_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
