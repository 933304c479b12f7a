package reckon.task;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Rel;
import reckon.plan.Stage;

/** Lets a task use what another task of its stage built from the same rows. */
record Sharing(Attempt attempt, Steps steps, BroadcastCache cache) {
    <T> BroadcastCache.Key<T> key(Class<T> type, Rel rows, List<Column> keys, List<Column> layout) {
        return new BroadcastCache.Key<>(
                type,
                attempt.run().runId(),
                attempt.run().execution(),
                attempt.stage().id(),
                rows,
                keys,
                layout);
    }

    /** @param build gives nothing if the rows do not fit */
    <T> Optional<T> findOrBuild(BroadcastCache.Key<T> key, Supplier<Optional<T>> build, ToLongFunction<T> bytes) {
        // A task that has begun early may have to wait for the slot of one that waited for it.
        if (!isSameInEveryTask(key.rows())
                || attempt.ports().isEarly()
                || !cache.beginOrAwait(key, attempt::checkWanted)) {
            return findOrTake(key, build, bytes);
        }
        try {
            return once(key, build, bytes);
        } finally {
            cache.ended(key);
        }
    }

    /** The same for a task that has it at hand, and so waits for no other. */
    <T> Optional<T> findOrTake(BroadcastCache.Key<T> key, Supplier<Optional<T>> build, ToLongFunction<T> bytes) {
        return isSameInEveryTask(key.rows()) ? once(key, build, bytes) : build.get();
    }

    /** For a small answer that depends on the plan and this machine, but not on the task's rows. */
    <T> T decideOnce(BroadcastCache.Key<T> key, Supplier<T> decide) {
        return once(key, () -> Optional.of(decide.get()), _ -> 0).orElseThrow();
    }

    private <T> Optional<T> once(BroadcastCache.Key<T> key, Supplier<Optional<T>> build, ToLongFunction<T> bytes) {
        return cache.find(key).or(() -> {
            Optional<T> built = build.get();
            built.ifPresent(value -> cache.keep(key, value, bytes.applyAsLong(value)));
            return built;
        });
    }

    /** Also false where skipping the operator would be noticed: a numbering counts, and held rows await each reader. */
    private boolean isSameInEveryTask(Rel rel) {
        boolean itself = switch (rel) {
            case Rel.Receive r -> attempt.plan().edges().get(r.edge()).routing() instanceof Edge.Routing.Broadcast;
            case Rel.Read r -> {
                Stage.Step step = steps.named(r.step());
                yield steps.isInlined(step) && isSameInEveryTask(step.body());
            }
            case Rel.Filter r -> r.predicate().isSameInEveryTask();
            case Rel.Project r ->
                r.assignments().stream().allMatch(each -> each.value().isSameInEveryTask());
            case Rel.Join r -> r.condition().isSameInEveryTask();
            case Rel.Aggregate _, Rel.Dedup _, Rel.Window _, Rel.Union _, Rel.Limit _, Rel.AssignRange _ -> true;
            case Rel.Scan _, Rel.Values _, Rel.Unnest _, Rel.Numbering _, Rel.Opaque _ -> false;
            case Rel.Lookup _, Rel.Sample _, Rel.Sieve _, Rel.SieveBits _ -> false;
        };
        return itself && rel.inputs().stream().allMatch(this::isSameInEveryTask);
    }
}
