package reckon.schedule.direct;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reckon.plan.Priority;

class PlanRoomTest {
    private static final int LARGE = PlanRoom.SMALL_PLAN_BYTES + 1;

    private final PlanRoom room = new PlanRoom();

    @Test
    void aLargeRunWaitsOnlyWhileTheRoomIsFull() {
        room.take("a", Priority.NORMAL, 499_999);
        assertThat(room.admits("b", Priority.NORMAL, LARGE)).isTrue();
        room.take("b", Priority.NORMAL, 1);
        assertThat(room.admits("c", Priority.NORMAL, LARGE)).isFalse();
        assertThat(room.admits("c", Priority.LOW, LARGE)).isFalse();
        room.release("b");
        assertThat(room.admits("c", Priority.NORMAL, LARGE)).isTrue();
    }

    @Test
    void aSmallRunAHigherOneAndARestartNeverWait() {
        room.take("a", Priority.NORMAL, 5_000_000);

        assertThat(room.admits("b", Priority.LOW, PlanRoom.SMALL_PLAN_BYTES)).isTrue();
        assertThat(room.admits("b", Priority.HIGH, LARGE)).isTrue();
        assertThat(room.admits("a", Priority.NORMAL, LARGE)).isTrue();
    }
}
