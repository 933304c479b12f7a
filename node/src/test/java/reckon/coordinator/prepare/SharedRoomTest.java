package reckon.coordinator.prepare;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.StableScan;
import reckon.plan.Type;

class SharedRoomTest {
    private static final StableScan CENTS = scanOf("cents");
    private static final StableScan GRAMS = scanOf("grams");
    private static final SharedRoom.Night MONDAY = night("night.sql", "/monday");

    private int minutes;
    private final SharedRoom room = new SharedRoom(100, () -> TimeUnit.MINUTES.toNanos(minutes));

    @Test
    void anotherNightGetsTheRestUntilTheFirstIsClosed() {
        room.note(MONDAY, Map.of(CENTS, 60L));
        assertThat(room.bytesFor(MONDAY, CENTS)).isEqualTo(100);
        assertThat(room.bytesFor(night("night.sql", "/tuesday"), CENTS)).isEqualTo(40);
        minutes = 61;
        assertThat(room.bytesFor(night("night.sql", "/tuesday"), CENTS)).isEqualTo(100);
    }

    @Test
    void rowsThatTwoPipelinesShareCountOnce() {
        SharedRoom.Night report = night("report.sql", "/monday");
        room.note(MONDAY, Map.of(CENTS, 60L));
        room.note(report, Map.of(CENTS, 60L, GRAMS, 10L));
        assertThat(room.bytesFor(report, CENTS)).isEqualTo(90);
        assertThat(room.bytesFor(report, GRAMS)).isEqualTo(40);
    }

    @Test
    void aChangedPipelineHasTheRoomOfItsOldRows() {
        room.note(MONDAY, Map.of(CENTS, 60L));
        room.note(MONDAY, Map.of(GRAMS, 0L));
        assertThat(room.bytesFor(MONDAY, GRAMS)).isEqualTo(100);
    }

    private static SharedRoom.Night night(String file, String input) {
        return new SharedRoom.Night("", file, input, "UTC", Map.of());
    }

    private static StableScan scanOf(String column) {
        return StableScan.of(List.of(new Column(0, column, Type.BIGINT)), Expr.Literal.TRUE);
    }
}
