package reckon.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import reckon.worker.IdleWarmUp.Step;

class IdleWarmUpTest {
    private final List<String> done = new ArrayList<>();

    @Test
    void onlyTheFirstStepRunsOnABusyMachine() {
        Queue<Boolean> quiet = new ArrayDeque<>(List.of(false, false, true));
        Step step = Step.round(_ -> done.add(quiet.size() + " looks left"));
        new IdleWarmUp(quiet::remove, Duration.ZERO).run(List.of(step, step), 1);
        assertThat(done).containsExactly("3 looks left", "0 looks left");
    }

    @Test
    void aRaceThatGaveWayToWorkIsTakenUpAgainOnAQuietMachine() {
        Queue<Boolean> quiet = new ArrayDeque<>(List.of(true, false, true));
        var warmUp = new IdleWarmUp(quiet::remove, Duration.ZERO);
        warmUp.onWork();
        warmUp.run(
                List.of(Step.trial(stopped -> {
                    if (done.isEmpty()) {
                        warmUp.onWork();
                    }
                    done.add(stopped.getAsBoolean() ? "gave way" : "over");
                    return !stopped.getAsBoolean();
                })),
                1);
        assertThat(done).containsExactly("gave way", "over");
        assertThat(quiet).isEmpty();
    }

    @Test
    void theStartIsOverBeforeTheStepsThatWaitForALull() {
        var warmUp = new IdleWarmUp(() -> true, Duration.ZERO);
        warmUp.run(
                List.of(
                        Step.round(_ -> done.add("first")),
                        Step.round(_ -> done.add("over: " + warmUp.hasStarted(false)))),
                1);
        assertThat(done).containsExactly("first", "over: true");
    }

    @Test
    void aRunWaitsOnlyForTheTrials() {
        var warmUp = new IdleWarmUp(() -> true, Duration.ZERO);
        Predicate<BooleanSupplier> ask = _ -> done.add(warmUp.hasStarted(true) + " " + warmUp.hasStarted(false));
        warmUp.run(List.of(Step.trial(ask), new Step(ask, true)), 2);
        assertThat(done).containsExactly("false false", "true false");
    }

    @Test
    void noStepStartsAfterTheStop() {
        var warmUp = new IdleWarmUp(() -> true, Duration.ZERO);
        warmUp.run(
                List.of(
                        Step.round(_ -> done.add("first")),
                        Step.round(_ -> done.add("second")),
                        Step.round(_ -> warmUp.onWork()),
                        Step.round(_ -> done.add("late"))),
                1);
        assertThat(done).containsExactly("first", "second");
    }
}
