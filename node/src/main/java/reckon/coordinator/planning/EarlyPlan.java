package reckon.coordinator.planning;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import reckon.plan.ReckonException;

/**
 * Plans for the workers that are there while more are awaited, since most often no other comes.
 *
 * @param isOver whether the wait is
 * @param await blocks until a condition holds
 */
record EarlyPlan<W>(Supplier<List<W>> look, BooleanSupplier isOver, Consumer<BooleanSupplier> await) {
    /** Returns when the wait is over. Empty unless it has a plan for just the workers that are there then. */
    <T> Optional<T> of(Function<List<W>, T> plan) {
        while (!isOver.getAsBoolean()) {
            List<W> some = look.get();
            Optional<T> early = attempt(some, plan);
            await.accept(() -> isOver.getAsBoolean() || !look.get().equals(some));
            if (isOver.getAsBoolean() && look.get().equals(some)) {
                return early;
            }
        }
        return Optional.empty();
    }

    private <T> Optional<T> attempt(List<W> some, Function<List<W>, T> plan) {
        try {
            return Optional.of(some).filter(any -> !any.isEmpty()).map(plan);
        } catch (ReckonException moreWorkersMayMendIt) {
            return Optional.empty();
        }
    }
}
