package reckon.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reckon.coordinator.member.Absence;
import reckon.coordinator.planning.PlanningTurns.Turn;
import reckon.plan.Priority;

class PlanningTurnsTest {
    private final PlanningTurns turns = new PlanningTurns(2, Duration.ZERO);

    @Test
    void aProjectWhoseRequestsHangKeepsNoOtherWaiting() {
        List<Turn> hanging = ask("a", Priority.NORMAL, 5);
        List<Turn> others = ask("b", Priority.NORMAL, 2);
        assertThat(hanging).filteredOn(turns::isGiven).isEqualTo(hanging.subList(0, 2));
        assertThat(others).filteredOn(turns::isGiven).containsExactly(others.getFirst());

        others.getFirst().release();
        assertThat(turns.isGiven(others.getLast())).isTrue();
    }

    @Test
    void aFreeTurnGoesToTheProjectWithTheFewest() {
        Turn first = turns.take("a", Priority.NORMAL);
        Turn second = turns.take("b", Priority.NORMAL);
        Turn backfill = turns.ask("a", Priority.NORMAL);
        Turn later = turns.ask("b", Priority.NORMAL);

        second.release();
        assertThat(Stream.of(first, backfill, later).filter(turns::isGiven)).containsExactly(first, later);
    }

    @Test
    void twoProjectsWhoseRequestsHangKeepNoThirdWaiting() {
        ask("a", Priority.NORMAL, 4);
        ask("b", Priority.NORMAL, 4);
        assertThat(ask("c", Priority.NORMAL, 2)).filteredOn(turns::isGiven).hasSize(1);
    }

    @Test
    void aRequestThatGetsNoTurnIsHeldAndNotRefused() {
        ask("", Priority.NORMAL, 2);
        assertThatThrownBy(() -> turns.take("", Priority.NORMAL))
                .matches(failure -> Absence.willPass((RuntimeException) failure));
    }

    @Test
    void oneMoreIsKeptForAHighRequest() {
        ask("", Priority.NORMAL, 3);
        List<Turn> high = ask("", Priority.HIGH, 2);
        assertThat(high).filteredOn(turns::isGiven).containsExactly(high.getFirst());
        assertThatThrownBy(() -> turns.take("", Priority.NORMAL)).hasMessageContaining("still being planned");
    }

    private List<Turn> ask(String project, Priority priority, int count) {
        return Stream.generate(() -> turns.ask(project, priority)).limit(count).toList();
    }
}
