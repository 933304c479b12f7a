package reckon.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.coordinator.planning.FileRoom.Share;
import reckon.input.Parallel;
import reckon.plan.Priority;
import reckon.plan.ReckonException;

class FileRoomTest {
    private final FileRoom room = new FileRoom(40_000, Duration.ZERO);

    private static void mustWait(Share share, int files) {
        assertThatThrownBy(() -> share.take(files))
                .isInstanceOfSatisfying(
                        ReckonException.class, e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.TRANSIENT));
    }

    @Test
    void whatCanNeverFitIsRefusedByName() {
        Share share = room.enter(Priority.HIGH);
        share.take(30_000);
        assertThatThrownBy(() -> share.take(1)).hasMessageStartingWith("More than 30,000 files");
    }

    @Test
    void aBackfillLeavesRoomForTonightAndForSmallRequests() {
        Share largest = room.enter(Priority.LOW);
        Share second = room.enter(Priority.LOW);
        Share tonight = room.enter(Priority.HIGH);
        largest.take(20_000);
        second.take(5_000);
        mustWait(second, 1);
        tonight.take(5_000);
        mustWait(tonight, 1);
        room.enter(Priority.LOW).take(100);
        largest.take(10_000);

        largest.close();
        tonight.take(25_000);
        mustWait(second, 1);
    }

    @Test
    void passesThatHoldTheirFilesLeaveRoomForTheCloseButNotForEveryOtherPass() {
        Share first = room.enter(Priority.LOW);
        first.take(14_000);
        first.keepHalf();
        mustWait(room.enter(Priority.LOW), 6_000);

        Share close = room.enter(Priority.NORMAL);
        IntStream.range(0, 14_500).forEach(_ -> close.take(1));
    }

    @Test
    void aRequestThatHasEndedTakesNothingMore() {
        Share ended = room.enter(Priority.NORMAL);
        ended.close();
        mustWait(ended, 1);
    }

    @Test
    void requestsThatDoNotFitTogetherAllEndAndNeverHoldMoreThanTheRoom() {
        FileRoom patient = new FileRoom(40_000, Duration.ofHours(1));
        AtomicLong held = new AtomicLong();
        List<Long> peaks = Parallel.map(IntStream.range(0, 9).boxed().toList(), 9, request -> {
            try (Share share = patient.enter(Priority.values()[request % 3])) {
                long peak = 0;
                for (int file = 0; file < 30_000; file++) {
                    share.take(1);
                    peak = Math.max(peak, held.incrementAndGet());
                }
                held.addAndGet(-30_000);
                return peak;
            }
        });
        assertThat(peaks).allSatisfy(peak -> assertThat(peak).isBetween(30_000L, 40_000L + 9 * 156));
    }
}
