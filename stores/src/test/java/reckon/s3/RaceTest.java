package reckon.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RaceTest {
    private static final long PATIENCE_NANOS = Duration.ofMillis(50).toNanos();

    private final Semaphore repeats = new Semaphore(2);
    private final List<Integer> begun = new CopyOnWriteArrayList<>();
    private final List<Integer> brokenOff = new CopyOnWriteArrayList<>();

    private int waitForStore(Race race, int copy, BooleanSupplier isAnswered) {
        begun.add(copy);
        race.setWaitingForStore(true);
        while (!isAnswered.getAsBoolean()) {
            if (Thread.currentThread().isInterrupted()) {
                brokenOff.add(copy);
                throw new IllegalStateException("interrupted");
            }
            LockSupport.parkNanos(1_000_000);
        }
        return copy;
    }

    @Test
    void laterRepeatsTakeThePlacesOfThoseThatHang() throws InterruptedException {
        Race race = new Race(PATIENCE_NANOS, () -> begun.size() < 5);
        int winner = race.run(
                copy -> waitForStore(race, copy, () -> copy == 4 && brokenOff.containsAll(List.of(1, 2))), repeats);
        assertThat(winner).isEqualTo(4);
        assertThat(repeats.availablePermits()).isEqualTo(2);
    }

    @Test
    void onASlowLinkTheRepeatIsBrokenOffAndTheFirstGoesOn() throws InterruptedException {
        AtomicLong clockNanos = new AtomicLong();
        Race race = new Race(PATIENCE_NANOS, () -> true, true, clockNanos::get);
        int winner = race.run(
                copy -> waitForStore(race, copy, () -> {
                    race.sentSome();
                    clockNanos.addAndGet(PATIENCE_NANOS / 50);
                    return copy == 0 && !brokenOff.isEmpty();
                }),
                repeats);
        assertThat(winner).isZero();
        assertThat(begun).containsExactly(0, 1);
    }

    @Test
    void loserThatSharesItsNameEndsItsTryAndBeginsNoOther() throws Exception {
        Race race = Race.unasked(PATIENCE_NANOS);
        CompletableFuture<Integer> winner = new CompletableFuture<>();
        CompletableFuture<Throwable> nextTry = new CompletableFuture<>();
        winner.complete(race.run(
                copy -> {
                    waitForStore(race, copy, () -> copy > 0 || winner.isDone());
                    if (copy == 0) {
                        nextTry.complete(catchThrowable(() -> race.setWaitingForStore(true)));
                    }
                    return copy;
                },
                repeats));
        assertThat(nextTry.get()).isInstanceOf(CancellationException.class);
        assertThat(brokenOff).isEmpty();
    }

    @Test
    void onceOneAnswerBeginsTheOtherIsNotRead() throws Exception {
        Race race = Race.unasked(PATIENCE_NANOS);
        CompletableFuture<Boolean> hasBegun = new CompletableFuture<>();
        CompletableFuture<Throwable> ofTheFirst = new CompletableFuture<>();
        int winner = race.run(
                copy -> {
                    waitForStore(race, copy, () -> copy == 1 || hasBegun.isDone());
                    if (copy == 0) {
                        ofTheFirst.complete(catchThrowable(race::beginAnswer));
                        throw new CancellationException();
                    }
                    race.beginAnswer();
                    race.allow(Duration.ofHours(1).toNanos());
                    hasBegun.complete(true);
                    var _ = ofTheFirst.join();
                    return copy;
                },
                new Semaphore(1));
        assertThat(winner).isOne();
        assertThat(ofTheFirst.get()).isInstanceOf(CancellationException.class);
    }

    @Test
    void requestThatBacksOffIsNotRepeated() throws InterruptedException {
        new Race(PATIENCE_NANOS, () -> true)
                .run(
                        copy -> {
                            begun.add(copy);
                            LockSupport.parkNanos(5 * PATIENCE_NANOS);
                            return copy;
                        },
                        repeats);
        assertThat(begun).containsExactly(0);
    }
}
