package reckon.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    private static final int EAGER = 200;

    private final Throttle throttle = new Throttle();

    /** As many as it lets begin at once. A request that would have to wait meets the interrupt instead. */
    private List<Throttle.Turn> begin(String path) {
        List<Throttle.Turn> turns = new ArrayList<>();
        Thread.currentThread().interrupt();
        try {
            while (turns.size() < EAGER) {
                turns.add(throttle.await(path));
            }
        } catch (InterruptedException full) {
            return turns;
        } finally {
            var _ = Thread.interrupted();
        }
        return turns;
    }

    /** Returns how many were sent. */
    private int round(String path, int capacity) {
        List<Throttle.Turn> turns = begin(path);
        for (int i = 0; i < turns.size(); i++) {
            // Refusals are spread among the answers.
            turns.get(i).end(i * capacity / turns.size() == (i + 1) * capacity / turns.size());
        }
        return turns.size();
    }

    @Test
    void itSettlesNearWhatThePrefixTakesAndLeavesOthersAlone() {
        for (int i = 0; i < 20; i++) {
            round("/b/night/depot=" + i + "/file", 40);
        }
        assertThat(round("/b/night/depot=99/file", 40)).isBetween(40, 50);
        assertThat(round("/b/warehouse/file", EAGER)).isEqualTo(EAGER);
    }

    @Test
    void itIsLiftedOnceTheStoreTakesAll() {
        for (int i = 0; i < 20; i++) {
            round("/b/night/file", 0);
        }
        assertThat(round("/b/night/file", 0)).isEqualTo(4);
        for (int i = 0; i < 50; i++) {
            round("/b/night/file", EAGER);
        }
        assertThat(round("/b/night/file", EAGER)).isEqualTo(EAGER);
    }

    @Test
    void oneRefusalInTwentyHardlySlowsASteadyReader() throws InterruptedException {
        Random random = new Random(1);
        List<Throttle.Turn> underWay = new ArrayList<>(begin("/b/night/file"));
        for (int i = 0; i < 5_000; i++) {
            underWay.removeFirst().end(random.nextInt(20) == 0);
            Thread.currentThread().interrupt();
            try {
                underWay.add(throttle.await("/b/night/file"));
            } finally {
                var _ = Thread.interrupted();
            }
        }
        assertThat(underWay).hasSize(EAGER);
    }
}
