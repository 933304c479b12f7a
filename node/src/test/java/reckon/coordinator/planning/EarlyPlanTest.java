package reckon.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import reckon.plan.ReckonException;

class EarlyPlanTest {
    private final List<String> planned = new ArrayList<>();
    private int moment;

    /** @param moments the workers at each, by letter. The wait is over at the last. */
    private Optional<String> planDuring(String... moments) {
        return new EarlyPlan<>(
                        () -> moments[moment]
                                .chars()
                                .mapToObj(Character::toString)
                                .toList(),
                        () -> moment == moments.length - 1,
                        condition -> {
                            while (!condition.getAsBoolean()) {
                                moment++;
                            }
                        })
                .of(workers -> {
                    planned.add(String.join("", workers));
                    if (workers.contains("x")) {
                        throw new ReckonException(ReckonException.Kind.DATA, "too little room");
                    }
                    return planned.getLast();
                });
    }

    @Test
    void thePlanIsReadyWhenTheWaitEnds() {
        assertThat(planDuring("a", "a", "ab", "ab", "ab")).contains("ab");
        assertThat(planned).containsExactly("a", "ab");
    }

    @Test
    void aPlanForOtherWorkersIsNotUsed() {
        assertThat(planDuring("ab", "ab", "ac")).isEmpty();
    }

    @Test
    void nothingIsPlannedWithoutAWait() {
        assertThat(planDuring("ab")).isEmpty();
        assertThat(planned).isEmpty();
    }

    @Test
    void aRefusalForTheFirstFewDoesNotEndTheWait() {
        assertThat(planDuring("x", "", "ab", "ab")).contains("ab");
        assertThat(planned).containsExactly("x", "ab");
    }
}
