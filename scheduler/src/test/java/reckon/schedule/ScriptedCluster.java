package reckon.schedule;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reckon.plan.Priority;
import reckon.plan.ReckonException;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.protocol.Lag;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.protocol.Result;
import reckon.protocol.RunShape;
import reckon.protocol.Topology;
import reckon.protocol.WorkerInfo;

/** A real {@link Scheduler} with one run, whose workers have one slot each and say only what a test makes them say. */
final class ScriptedCluster implements Effects {
    /** An assignment, and who got it. */
    record Given(String worker, Order.Assign assign) {
        long attempt() {
            return assign.attempt();
        }
    }

    private static final class Session {
        long number;
        long sequence;
    }

    final List<Given> given = new ArrayList<>();
    final List<Long> cancelled = new ArrayList<>();
    final List<Long> hurried = new ArrayList<>();

    /** The attempts whose files were published. */
    final List<Long> published = new ArrayList<>();

    private final Map<String, Session> sessions = new LinkedHashMap<>();
    private final RunRequest request;
    private Scheduler scheduler;
    private RunShape shape;
    private long term = 1;
    private long now;

    ScriptedCluster(int workers, StagePlan plan) {
        request = new RunRequest(plan, new RunSettings("run", "", "", "UTC", new TreeMap<>(), 0), List.of());
        scheduler = new Scheduler("leader", term, Topology.FLAT, now, this);
        for (int worker = 0; worker < workers; worker++) {
            join("w" + worker, List.of());
        }
        pass(1_000);
        scheduler.start(request, now);
    }

    private void join(String worker, List<Report.Holding> holdings) {
        sessions.put(worker, new Session());
        scheduler.receive(new Message.Probe(worker, false), now);
        tellHoldings(worker, holdings);
    }

    private void tellHoldings(String worker, List<Report.Holding> holdings) {
        report(worker, new Report.Inventory(new WorkerInfo(worker, worker, worker, 1, 1, 0, 0, ""), holdings));
    }

    /** A new leader takes over from workers that hold nothing but these storing attempts. */
    void changeLeader(Given... storing) {
        scheduler = new Scheduler("leader", ++term, Topology.FLAT, now, this);
        List<String> workers = List.copyOf(sessions.keySet());
        workers.forEach(worker -> join(worker, holdings(worker, storing)));
        scheduler.start(request, now);
        report(workers.getFirst(), new Report.Shape(request.name(), shape));
        workers.forEach(worker -> tellHoldings(worker, holdings(worker, storing)));
    }

    private List<Report.Holding> holdings(String worker, Given... storing) {
        List<Report.Active> active = List.of(storing).stream()
                .filter(each -> each.worker().equals(worker))
                .map(each -> new Report.Active(
                        each.attempt(), each.assign().stage(), each.assign().task(), true, storingReport(each)))
                .toList();
        return List.of(new Report.Holding(request.name(), shape.id(), List.of(), active, null, List.of()));
    }

    void expect(Priority priority) {
        scheduler.expect(priority, now);
    }

    void lose(String worker) {
        sessions.remove(worker);
        scheduler.closed(worker, now);
    }

    void pass(long millis) {
        for (long until = now + millis; now < until; ) {
            now += Scheduler.TICK_MILLIS;
            sessions.keySet().forEach(worker -> report(worker, new Report.Heartbeat(List.of(), Lag.NONE)));
            scheduler.tick(now);
        }
    }

    List<Given> given(int stage) {
        return given.stream().filter(each -> each.assign().stage() == stage).toList();
    }

    void start(Given attempt) {
        start(attempt, false);
    }

    void start(Given attempt, boolean passes) {
        report(attempt.worker(), new Report.Started(request.name(), attempt.attempt(), 0, 0, 0, passes));
    }

    void store(Given attempt) {
        report(attempt.worker(), storingReport(attempt));
    }

    void finish(Given attempt) {
        var file = new TaskReport.OutputFile("t", Long.toString(attempt.attempt()), 0, 0);
        report(attempt.worker(), new Report.Finished(request.name(), result(attempt, List.of(file)), null));
    }

    void fail(Given attempt) {
        fail(attempt, ReckonException.Kind.TRANSIENT);
    }

    void fail(Given attempt, ReckonException.Kind kind) {
        report(attempt.worker(), new Report.Failed(request.name(), attempt.attempt(), kind, "no luck"));
    }

    private Report.Storing storingReport(Given attempt) {
        return new Report.Storing(request.name(), attempt.attempt(), result(attempt, List.of()));
    }

    /** Every block has the digest 0, and every edge is a forward one. */
    private Result result(Given attempt, List<TaskReport.OutputFile> files) {
        Order.Assign assign = attempt.assign();
        long[] made = new long[shape.stages().get(assign.stage()).outputs().size()];
        long[] seen = assign.inputs().stream()
                .mapToLong(_ -> Result.term(assign.task(), 0))
                .toArray();
        var report = new TaskReport(0, List.of(), files, List.of());
        return new Result(
                assign.attempt(), assign.stage(), assign.task(), 100, report, made, seen, List.of(), 0, true, false);
    }

    private void report(String worker, Report report) {
        Session session = sessions.get(worker);
        scheduler.receive(new Message.FromWorker(worker, term, session.number, session.sequence++, report), now);
    }

    @Override
    public void send(String address, Message message) {
        if (message instanceof Message.Invite invite && sessions.containsKey(address)) {
            sessions.get(address).number = invite.session();
            sessions.get(address).sequence = 0;
        } else if (message instanceof Message.Relay relay) {
            shape = relay.begin().shape();
        } else if (message instanceof Message.FromLeader down && down.order() instanceof Order.Assign assign) {
            given.add(new Given(address, assign));
        } else if (message instanceof Message.FromLeader down && down.order() instanceof Order.Cancel cancel) {
            cancelled.add(cancel.attempt());
        } else if (message instanceof Message.FromLeader down && down.order() instanceof Order.Hurry hurry) {
            hurried.add(hurry.attempt());
        }
    }

    @Override
    public void finished(String runId, int execution, List<TaskReport> reports, RunFigures figures) {
        reports.forEach(report -> report.files().forEach(file -> published.add(Long.parseLong(file.location()))));
    }

    @Override
    public void propose(String runId, int execution, int round, List<RoundItem> items) {
        throw new AssertionError("The plan has no round");
    }

    @Override
    public void failed(String runId, int execution, ReckonException.Kind kind, String cause) {
        throw new AssertionError(cause);
    }

    @Override
    public void restart(String runId, int execution, String cause) {
        throw new AssertionError(cause);
    }

    @Override
    public void handOver(String reason) {
        throw new AssertionError(reason);
    }
}
