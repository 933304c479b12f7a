package reckon.coordinator.running;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reckon.plan.cost.Loss;
import reckon.protocol.WorkerInfo;

class LossCounterTest {
    private static final long HOUR = 3_600_000;

    private final LossCounter counter = new LossCounter();

    /** Six machines of two workers, in three zones. */
    private final List<WorkerInfo> alive = new ArrayList<>(
            IntStream.range(0, 12).mapToObj(number -> worker(number, 1)).toList());

    @BeforeEach
    void beginRun() {
        counter.look(List.copyOf(alive), true, 0);
    }

    @Test
    void onlyTheHoursOfRunsCount() {
        assertThat(counter.look(alive, false, HOUR).calmWorkerHours()).isEqualTo(12);
        assertThat(counter.look(alive, true, 5 * HOUR).calmWorkerHours()).isZero();
    }

    @Test
    void aWorkerThatSoonSpeaksAgainWasNotLost() {
        lose(0, 3);
        assertThat(counter.look(alive, true, LossCounter.RETURN_MILLIS - 1).losses())
                .isEmpty();
        alive.add(worker(3, 1));

        assertThat(losses()).isEmpty();
    }

    @Test
    void aWorkerThatWasStartedAgainAtTheSameAddressWasLost() {
        lose(0, 3);
        alive.add(worker(3, 2));

        assertThat(losses()).hasSize(1);
        assertThat(losses()).isEmpty();
    }

    @Test
    void whatIsLostAtOnceIsOneFailure() {
        lose(0, 4, 5);
        lose(5_000, 0, 1);
        lose(6_000, 2, 3);
        lose(9_000, 6, 8, 10);

        assertThat(losses())
                .containsExactly(
                        new Loss(0, 0, 1, 1.0 / 6, true),
                        new Loss(5_000, 0, 2, 1.0 / 3, true),
                        new Loss(9_000, 0, 3, 0.5, false));
    }

    private void lose(long nowMillis, int... numbers) {
        for (int number : numbers) {
            alive.remove(worker(number, 1));
            counter.lost(worker(number, 1), nowMillis);
        }
    }

    private List<Loss> losses() {
        return counter.look(alive, false, HOUR).losses();
    }

    private static WorkerInfo worker(int number, long pid) {
        return new WorkerInfo(
                "w" + number, "m" + number / 2, "w" + number + ":1", 1, 1, List.of(), 0, pid, "", "z" + number / 4);
    }
}
