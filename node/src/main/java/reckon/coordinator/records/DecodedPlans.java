package reckon.coordinator.records;

import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.plan.PlanningThread;

/**
 * Decodes the latest plan while the ledger is still logging it. A leader runs what it has decoded, and never what it has
 * planned, so that it runs the same as its successor would. Safe for any thread.
 */
public final class DecodedPlans {
    private record Early(byte[] bytes, Future<AdmittedPlan> plan) {}

    private final AtomicReference<@Nullable Early> latest = new AtomicReference<>();

    public void expect(byte[] bytes) {
        latest.set(new Early(
                bytes, Parallel.start("decoding", () -> PlanningThread.call(() -> AdmittedPlan.decode(bytes)))));
    }

    public AdmittedPlan of(byte[] bytes) {
        Early early = latest.getAndSet(null);
        return early != null && Arrays.equals(early.bytes, bytes)
                ? Parallel.await(early.plan)
                : AdmittedPlan.decode(bytes);
    }
}
