package reckon.coordinator.running;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.coordinator.records.AdmittedPlan;
import reckon.plan.revise.Made;
import reckon.planner.PlanOptions;
import reckon.planner.revise.Reviser;
import reckon.planner.revise.Surprises;
import reckon.protocol.WorkerInfo;
import reckon.schedule.direct.HostedRun;

/**
 * Looks for a better plan for one execution, which goes on meanwhile. The scheduler's thread calls it, and the planning is
 * done on another. The two never use the surprises at once.
 */
final class Revising implements HostedRun.Review {
    private static final Logger LOG = LoggerFactory.getLogger(Revising.class);

    private static final Duration CENSUS = Duration.ofMillis(250);

    private final String runId;
    private final AdmittedPlan plan;
    private final Surprises surprises;
    private final Reviser reviser;
    private final Runnable whenDone;
    private final List<String> passedOver = new CopyOnWriteArrayList<>();
    private CompletableFuture<Optional<byte[]>> search = CompletableFuture.completedFuture(Optional.empty());

    private PlanOptions.Cluster cluster;
    private long nextCensusNanos = System.nanoTime();

    Revising(String runId, AdmittedPlan plan, Runnable whenDone) {
        this.whenDone = whenDone;
        this.runId = runId;
        this.plan = plan;
        cluster = plan.revisable().cluster();
        surprises = new Surprises(plan.stages(), plan.revisable().cluster());
        reviser = new Reviser(plan.stages(), plan.revisable());
    }

    /** The surprises for which no better plan was found. */
    List<String> passedOver() {
        return List.copyOf(passedOver);
    }

    @Override
    public Optional<byte[]> found() {
        return search.getNow(Optional.empty());
    }

    @Override
    public boolean look(Made made, Supplier<List<WorkerInfo>> alive) {
        if (!search.isDone() || found().isPresent()) {
            return true;
        }
        if (System.nanoTime() - nextCensusNanos >= 0) {
            nextCensusNanos = System.nanoTime() + CENSUS.toNanos();
            List<WorkerInfo> now = alive.get();
            cluster = now.isEmpty() ? cluster : ClusterShape.of(now);
        }
        PlanOptions.Cluster workers = cluster;
        Surprises.News news = surprises.in(made, workers.slots());
        if (!news.isEmpty()) {
            search = CompletableFuture.supplyAsync(
                    () -> search(made, workers, news),
                    work -> Thread.ofPlatform().name("revising").daemon().start(work));
            var _ = search.thenRun(whenDone);
        }
        return !news.isEmpty();
    }

    private Optional<byte[]> search(Made made, PlanOptions.Cluster workers, Surprises.News news) {
        String cause = news.text();
        long startNanos = System.nanoTime();
        try {
            Reviser.Verdict verdict = reviser.revise(made, workers, news);
            surprises.expect(verdict.recounted());
            Optional<byte[]> next =
                    verdict.better().map(better -> plan.revised(better, null).encode());
            LOG.info(
                    "Run {}: {}. {} in {} ms",
                    runId,
                    cause,
                    next.isPresent() ? "Found a better plan" : "Found no better plan",
                    (System.nanoTime() - startNanos) / 1_000_000);
            if (next.isEmpty()) {
                passedOver.add(cause);
            }
            return next;
        } catch (RuntimeException | Error e) {
            LOG.warn("Run {} keeps its plan, since another could not be made", runId, e);
            return Optional.empty();
        }
    }
}
