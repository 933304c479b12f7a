package reckon.schedule.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Ten machines of one worker each, all heard at time 0. */
class FailureDetectorTest {
    private final FailureDetector detector = new FailureDetector();
    private final List<Heartbeats> workers =
            Stream.generate(Heartbeats::new).limit(10).toList();
    private final Heartbeats last = workers.getLast();

    FailureDetectorTest() {
        workers.forEach(worker -> worker.setPace(100));
    }

    /** All speak at that time, and so many of them after a stall since time 0. */
    private void hearAll(int stalled, long now) {
        for (int index = 0; index < workers.size(); index++) {
            workers.get(index).heard(index < stalled, now);
        }
        review(now);
    }

    private void review(long now) {
        detector.review(workers.stream().map(List::of).toList(), now);
    }

    @Test
    void aFewStalledMachinesDoNotRaiseTheLimit() {
        hearAll(2, 2_000);
        assertThat(detector.isLost(last, 2_800)).isFalse();
        assertThat(detector.isLost(last, 2_900)).isTrue();
    }

    @Test
    void manyRaiseItUntilTheirStallsAreForgotten() {
        hearAll(3, 2_000);
        assertThat(detector.isLost(last, 7_000)).isFalse();
        assertThat(detector.isLost(last, 8_000)).isTrue();
        hearAll(0, 32_000);
        assertThat(detector.isLost(last, 32_900)).isTrue();
    }

    @Test
    void workersThatStaySilentCannotPutOffTheirLossForLong() {
        review(2_600);
        assertThat(detector.isLost(last, 2_600)).isTrue();
    }

    @Test
    void aWorkerThatKeepsComingBackIsWaitedForLonger() {
        long now = 0;
        for (int comeback = 0; comeback < 3; comeback++) {
            now += 1_000;
            last.givenUp(now);
            last.heard(false, now);
            last.joined(now);
        }
        assertThat(detector.isLost(last, now + 2_400)).isFalse();
        assertThat(detector.isLost(last, now + 2_600)).isTrue();
    }

    @Test
    void theLeadersOwnStallIsNotHeldAgainstAWorker() {
        last.excuse(5_000, 5_100);
        assertThat(detector.isLost(last, 5_100)).isFalse();
    }
}
