package reckon.coordinator.member;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.api.NotLeaderException;

/** The leader's time, as long as most coordinators have about the same. Safe for any thread. */
public final class AgreedTime {
    private static final Duration TOLERANCE = Duration.ofMinutes(5);

    /** An agreement holds for so long, unless the leader's clock is set meanwhile. */
    private static final Duration KEPT = Duration.ofMinutes(10);

    private static final Duration LEAST_JUMP = Duration.ofSeconds(1);

    private record Agreement(Instant time, long nanos) {
        boolean covers(Instant now) {
            Duration passed = Duration.ofNanos(System.nanoTime() - nanos);
            return passed.compareTo(KEPT) < 0 && areWithin(LEAST_JUMP, time.plus(passed), now);
        }
    }

    private final InstantSource clock;
    private final Supplier<List<CompletableFuture<Optional<Instant>>>> askOthers;
    private final Runnable handOver;
    private volatile @Nullable Agreement last;

    public AgreedTime(Majority majority) {
        this(InstantSource.system(), majority.ledger()::askTheTime, () -> {
            var _ = majority.ledger().handOver();
        });
    }

    AgreedTime(InstantSource clock, Supplier<List<CompletableFuture<Optional<Instant>>>> askOthers, Runnable handOver) {
        this.clock = clock;
        this.askOthers = askOthers;
        this.handOver = handOver;
    }

    /**
     * Blocks. A leader that most others outvote hands over.
     *
     * @throws NotLeaderException unless most agree, so that the client asks again
     */
    public Instant now() {
        Agreement own = new Agreement(clock.instant(), System.nanoTime());
        Agreement known = last;
        if (known == null || !known.covers(own.time())) {
            requireAgreement(own.time());
            last = own;
        }
        return own.time();
    }

    private void requireAgreement(Instant own) {
        List<CompletableFuture<Optional<Instant>>> awaited = askOthers.get();
        int most = (awaited.size() + 1) / 2 + 1;
        List<Instant> times = new ArrayList<>(List.of(own));
        while (countNear(own, times) < most && !awaited.isEmpty()) {
            CompletableFuture.anyOf(awaited.toArray(CompletableFuture[]::new)).join();
            var byDone = awaited.stream().collect(Collectors.partitioningBy(CompletableFuture::isDone));
            byDone.getOrDefault(true, List.of()).forEach(answer -> answer.join().ifPresent(times::add));
            awaited = byDone.getOrDefault(false, List.of());
        }
        if (countNear(own, times) >= most) {
            return;
        }
        if (times.stream().anyMatch(other -> countNear(other, times) >= most)) {
            handOver.run();
        }
        throw new NotLeaderException(
                "no run is admitted until most coordinators answer with clocks that agree within %d minutes. The leader's, and those that it has heard of, show %s"
                        .formatted(
                                TOLERANCE.toMinutes(),
                                times.stream()
                                        .map(time -> time.truncatedTo(ChronoUnit.SECONDS))
                                        .toList()),
                null);
    }

    private static long countNear(Instant time, List<Instant> all) {
        return all.stream().filter(other -> areWithin(TOLERANCE, time, other)).count();
    }

    private static boolean areWithin(Duration most, Instant one, Instant other) {
        return Duration.between(one, other).abs().compareTo(most) <= 0;
    }
}
