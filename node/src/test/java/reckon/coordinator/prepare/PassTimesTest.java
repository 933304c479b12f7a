package reckon.coordinator.prepare;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class PassTimesTest {
    private int seconds;
    private final PassTimes times = new PassTimes(() -> TimeUnit.SECONDS.toNanos(seconds));

    @Test
    void aPassGoesOnWhileItsClientWaits() {
        assertThat(endOf(_ -> true, _ -> false)).isEqualTo(601);
    }

    @Test
    void aPassWhoseClientNeverPollsIsShort() {
        assertThat(endOf(_ -> false, _ -> false)).isEqualTo(121);
    }

    @Test
    void aLongPassEndsSoonAfterItsClient() {
        assertThat(endOf(second -> second <= 200, _ -> false)).isEqualTo(216);
    }

    @Test
    void aPassMakesWayOnceItHasHadItsTwoMinutes() {
        assertThat(endOf(_ -> true, second -> second >= 30)).isEqualTo(121);
    }

    private int endOf(IntPredicate polls, IntPredicate anotherWaits) {
        BooleanSupplier isOver = times.endOf("own", () -> anotherWaits.test(seconds));
        while (!isOver.getAsBoolean()) {
            seconds++;
            times.notePoll(polls.test(seconds) ? "own" : "another");
        }
        return seconds;
    }
}
