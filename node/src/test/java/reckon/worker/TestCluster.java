package reckon.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import reckon.input.site.InputRoots;
import reckon.net.Address;
import reckon.net.Certificates;
import reckon.net.Credentials;
import reckon.net.Receiver;
import reckon.net.Seal;
import reckon.net.Transport;
import reckon.peers.Role;
import reckon.plan.ReckonException;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.protocol.Message;
import reckon.protocol.Topology;
import reckon.schedule.Effects;
import reckon.schedule.RoundItem;
import reckon.schedule.RunFigures;
import reckon.schedule.RunRequest;
import reckon.schedule.Scheduler;
import reckon.schedule.WorkerView;

/** A scheduler without a ledger, and workers that reach it over real sockets. */
final class TestCluster implements Effects, Receiver, AutoCloseable {
    record Finish(List<TaskReport> reports, RunFigures figures) {}

    static final Address ANY_PORT = new Address("127.0.0.1", 0);

    final List<WorkerNode> workers = new ArrayList<>();
    String input = "in";
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Map<String, CompletableFuture<Finish>> runs = new ConcurrentHashMap<>();
    private final Transport transport;
    private final Seal seal;
    private final Scheduler scheduler;

    TestCluster(Path dir, int count, long keptBytes, long diskBytes, IntFunction<TaskRunner> runners) throws Exception {
        this(dir, count, keptBytes, diskBytes, Topology.AUTO, runners);
    }

    TestCluster(Path dir, int count, long keptBytes, long diskBytes, Topology topology, IntFunction<TaskRunner> runners)
            throws Exception {
        Credentials credentials = Certificates.create(dir.resolve("secrets"), List.of("127.0.0.1"));
        transport = new Transport(ANY_PORT, credentials.identity(Role.COORDINATOR), List.of(Message.class), this);
        seal = new Seal(credentials.identity(Role.COORDINATOR));
        scheduler = new Scheduler(transport.address(), 1, topology, now(), this);
        transport.start();
        thread.scheduleWithFixedDelay(() -> on(scheduler::tick), 0, Scheduler.TICK_MILLIS, TimeUnit.MILLISECONDS);
        for (int index = 0; index < count; index++) {
            String id = "w" + index;
            TaskRunner runner = runners.apply(index);
            var settings = new WorkerNode.Settings(
                    id,
                    id,
                    ANY_PORT,
                    List.of(transport.address()),
                    dir.resolve(id),
                    2,
                    1L << 30,
                    diskBytes,
                    InputRoots.anywhere());
            workers.add(new WorkerNode(
                    settings,
                    new WorkerNode.Messaging(credentials, List.of(), (_, _, _) -> {}),
                    keptBytes,
                    _ -> runner));
        }
        awaitWorkers(count, Duration.ofSeconds(30));
    }

    String address() {
        return transport.address();
    }

    void awaitWorkers(int count, Duration limit) throws Exception {
        long endMillis = now() + limit.toMillis();
        while (thread.submit(this::liveWorkers).get() != count) {
            assertThat(now()).as("all workers have joined in time").isLessThan(endMillis);
            Thread.sleep(Scheduler.TICK_MILLIS);
        }
    }

    private long liveWorkers() {
        return scheduler.workers().stream().filter(WorkerView::alive).count();
    }

    private static long now() {
        return System.nanoTime() / 1_000_000;
    }

    private void on(LongConsumer event) {
        thread.execute(() -> {
            try {
                event.accept(now());
            } catch (RuntimeException e) {
                runs.values().forEach(run -> run.completeExceptionally(e));
            }
        });
    }

    Finish run(StagePlan plan) throws Exception {
        return run(plan, Duration.ofSeconds(60));
    }

    Finish run(StagePlan plan, Duration limit) throws Exception {
        String id = "run" + runs.size();
        var finish = new CompletableFuture<Finish>();
        runs.put(id, finish);
        var request = new RunRequest(plan, new RunSettings(id, input, "out", "UTC", new TreeMap<>(), 0), List.of());
        on(now -> scheduler.start(request, now));
        try {
            return finish.get(limit.toSeconds(), TimeUnit.SECONDS);
        } finally {
            on(now -> scheduler.end(id, now));
        }
    }

    @Override
    public boolean takes(Role sender, Object message) {
        return true;
    }

    @Override
    public void onMessage(String from, Object message, List<byte[]> payloads) {
        on(now -> scheduler.receive((Message) message, now));
    }

    @Override
    public void onDisconnect(String address) {
        on(now -> scheduler.closed(address, now));
    }

    @Override
    public void send(String address, Message message) {
        transport.send(address, message);
    }

    @Override
    public byte[] seal(String run, byte[] work) {
        return seal.put(run, work);
    }

    @Override
    public void propose(String runId, int execution, int round, List<RoundItem> items) {
        List<String> names = items.stream().map(RoundItem::name).toList();
        on(now -> scheduler.decided(runId, execution, names, List.of(), now));
    }

    @Override
    public void finished(String runId, int execution, List<TaskReport> reports, RunFigures figures) {
        runs.get(runId).complete(new Finish(reports, figures));
    }

    @Override
    public void failed(String runId, int execution, ReckonException.Kind kind, String cause) {
        runs.get(runId).completeExceptionally(new ReckonException(kind, cause));
    }

    @Override
    public void restart(String runId, int execution, String cause) {
        failed(runId, execution, ReckonException.Kind.TRANSIENT, cause);
    }

    @Override
    public void handOver(String reason) {}

    @Override
    public void close() throws IOException {
        for (WorkerNode worker : workers) {
            worker.close();
        }
        transport.close();
        thread.shutdownNow();
    }
}
