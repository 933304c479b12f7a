package reckon.plan;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PlanningBudgetTest {
    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aShortWalkPassesAndAnEndlessOneIsRefused() {
        PlanningBudget budget = new PlanningBudget(Duration.ofSeconds(1));
        IntStream.range(0, 10_000).forEach(_ -> budget.step());
        assertThatThrownBy(() -> IntStream.generate(() -> 0).forEach(_ -> budget.step()))
                .hasMessageContaining("too large to plan: it takes over 1 s of processor time");
    }
}
