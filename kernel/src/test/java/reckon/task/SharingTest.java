package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reckon.input.Parallel;
import reckon.plan.Edge;
import reckon.plan.Rel;
import reckon.plan.RunSettings;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.Type;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharingTest {
    private final BroadcastCache cache = new BroadcastCache(100);
    private final Semaphore begun = new Semaphore(0);
    private final Semaphore waits = new Semaphore(0);
    private final CompletableFuture<Optional<String>> firstResult = new CompletableFuture<>();
    private final AtomicBoolean isCancelled = new AtomicBoolean();
    private final StagePlan plan;
    private final Rel rows;

    SharingTest() {
        Plans plans = new Plans();
        rows = plans.send(1, plans.generate(0, "i", Type.BIGINT), new Edge.Routing.Broadcast(), 1);
        plan = plans.stage(1, plans.write("t", rows));
    }

    private Sharing sharing(BooleanSupplier cancelled) {
        Stage stage = plan.stages().getLast();
        RunSettings run = new RunSettings("run", "input", "warehouse", "UTC", new TreeMap<>(), 0);
        return new Sharing(
                new Attempt(plan, run, stage, 0, "a", new MemoryExchange(plan, 1).ports(0, cancelled)),
                new Steps(stage),
                cache);
    }

    private BroadcastCache.Key<String> key() {
        return sharing(() -> false).key(String.class, rows, List.of(), List.of());
    }

    private CompletableFuture<Optional<String>> start(BooleanSupplier cancelled, Supplier<Optional<String>> build) {
        return Parallel.start("task", () -> sharing(cancelled).findOrBuild(key(), build, String::length));
    }

    /** Returns once a first task is building, and this one waits for it. */
    private CompletableFuture<Optional<String>> second() {
        var _ = start(() -> false, () -> {
            begun.release();
            return firstResult.join();
        });
        begun.acquireUninterruptibly();
        CompletableFuture<Optional<String>> second = start(
                () -> {
                    waits.release();
                    return isCancelled.get();
                },
                () -> Optional.of("its own"));
        var _ = second.whenComplete((_, _) -> waits.release());
        waits.acquireUninterruptibly();
        return second;
    }

    @Test
    void aTaskUsesWhatAnotherWasBuilding() {
        var second = second();
        firstResult.complete(Optional.of("the first's"));
        assertThat(second.join()).contains("the first's");
    }

    @Test
    void aTaskBuildsItsOwnIfTheFirstFails() {
        var second = second();
        firstResult.completeExceptionally(new IllegalStateException());
        assertThat(second.join()).contains("its own");
    }

    @Test
    void nobodyWaitsAgainForWhatWasTooLargeToKeep() {
        var second = second();
        firstResult.complete(Optional.of("x".repeat(101)));
        assertThat(second.join()).contains("its own");
        assertThat(cache.beginOrAwait(key(), () -> {
                    throw new AssertionError("It waited");
                }))
                .isFalse();
    }

    @Test
    void whatWasFoldedAheadEndsTheWait() {
        var second = second();
        assertThat(sharing(() -> false).findOrTake(key(), () -> Optional.of("folded"), String::length))
                .contains("folded");
        assertThat(second.join()).contains("folded");
        firstResult.complete(Optional.empty());
    }

    @Test
    void aCancelledTaskStopsWaiting() {
        var second = second();
        isCancelled.set(true);
        assertThatThrownBy(second::join).hasMessageContaining("cancelled");
        firstResult.complete(Optional.empty());
    }
}
