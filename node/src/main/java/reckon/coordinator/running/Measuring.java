package reckon.coordinator.running;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Threads;
import reckon.ledger.Command;
import reckon.ledger.Run;
import reckon.plan.cost.Measurements;
import reckon.plan.cost.Measurements.Reading;
import reckon.plan.cost.Speed;
import reckon.planner.explain.Explanation;
import reckon.protocol.WorkerInfo;
import reckon.schedule.RunFigures;
import reckon.schedule.WorkerView;

/**
 * Gathers the cluster's speeds and losses for one term, and logs them between runs, on a thread that nothing waits for.
 * Safe for any thread; nothing here blocks.
 */
public final class Measuring implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Measuring.class);
    private static final long LOOK_MILLIS = 250;

    /** The workers' reports of one run come within so long of each other, and make one reading. */
    private static final long QUIET_MILLIS = 1_000;

    /** For a cluster that is never idle. It is the most that a failover forgets. */
    private static final long LONGEST_UNLOGGED_MILLIS = 30_000;

    /** A shorter run's time is mostly that of starting its tasks. */
    private static final double LEAST_PLANNED_SECONDS = 1;

    private final ScheduledExecutorService thread = Threads.single("measuring");
    private final Majority majority;
    private final Supplier<List<WorkerView>> workers;
    private final LongSupplier clock;
    private final LossCounter losses = new LossCounter();
    private final Map<Speed, List<Double>> speeds = new EnumMap<>(Speed.class);
    private Measurements unlogged = Measurements.NONE;
    private long busyMillis;
    private long loggedMillis;

    Measuring(Majority majority, Supplier<List<WorkerView>> workers, LongSupplier clock) {
        this.majority = majority;
        this.workers = workers;
        this.clock = clock;
    }

    void start() {
        loggedMillis = clock.getAsLong();
        Runnable round = () -> {
            try {
                look();
            } catch (RuntimeException e) {
                LOG.info("Could not record the cluster's measurements: {}", e.toString());
            }
        };
        var _ = thread.scheduleWithFixedDelay(round, 0, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    public void heard(Map<Speed, Double> measured) {
        thread.execute(() -> measured.forEach((speed, value) -> {
            if (Double.isFinite(value) && value > 0) {
                speeds.computeIfAbsent(speed, _ -> new ArrayList<>()).add(value);
                busyMillis = clock.getAsLong();
            }
        }));
    }

    void finished(Explanation plan, RunFigures figures) {
        if (plan.seconds() >= LEAST_PLANNED_SECONDS) {
            double planned = plan.stages().stream()
                    .mapToDouble(stage -> stage.tasks() * stage.taskSeconds())
                    .sum();
            double useful = figures.taskSeconds() - figures.redoneSeconds() - figures.speculativeSeconds();
            heard(Map.of(Speed.TASKS, planned / useful));
        }
    }

    void lostDuringRun(WorkerInfo worker) {
        long nowMillis = clock.getAsLong();
        thread.execute(() -> losses.lost(worker, nowMillis));
    }

    private void look() {
        boolean isRunning = majority.read(view -> !view.remaking().isEmpty()
                || view.undecided().stream().anyMatch(run -> run.state() == Run.State.RUNNING));
        List<WorkerInfo> alive = workers.get().stream()
                .filter(WorkerView::alive)
                .map(WorkerView::worker)
                .toList();
        long now = clock.getAsLong();
        unlogged = unlogged.then(losses.look(alive, isRunning, now));
        busyMillis = isRunning ? now : busyMillis;
        if (speeds.isEmpty() && unlogged.equals(Measurements.NONE)) {
            loggedMillis = now;
        } else if (now - busyMillis >= QUIET_MILLIS || now - loggedMillis >= LONGEST_UNLOGGED_MILLIS) {
            log(now);
        }
    }

    /** What may not have reached the log is dropped, since it must not count twice. */
    private void log(long now) {
        List<Reading> readings = new ArrayList<>();
        speeds.forEach((speed, values) -> readings.add(new Reading(speed, Measurements.median(values), now)));
        var news = new Measurements(readings, unlogged.losses(), unlogged.calmWorkerHours());
        speeds.clear();
        unlogged = Measurements.NONE;
        loggedMillis = now;
        majority.apply(new Command.Measure(news));
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
