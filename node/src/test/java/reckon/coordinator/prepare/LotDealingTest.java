package reckon.coordinator.prepare;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reckon.input.stored.Regrouping;
import reckon.plan.ReckonException;

@Timeout(value = 1, unit = TimeUnit.MINUTES)
class LotDealingTest {
    private final Queue<String> stored = new ConcurrentLinkedQueue<>();

    private final LotDealing.Slot sound =
            lot -> Optional.of(stored.add(lot.bundles().getFirst()));

    private static List<Regrouping.Lot> lots(int count) {
        return IntStream.range(0, count)
                .mapToObj(lot -> new Regrouping.Lot(null, List.of("lot " + lot), null, 1))
                .toList();
    }

    @Test
    void aLotThatNeverEndsIsStoredByASlotThatWasQuick() {
        var never = new CompletableFuture<Optional<Boolean>>();
        // Each look at the clock takes a second.
        AtomicLong clock = new AtomicLong();
        var dealing =
                new LotDealing(lots(3), List.of(_ -> never.join(), sound, sound), () -> clock.addAndGet(1_000_000_000));
        assertThat(dealing.deal()).isTrue();
        assertThat(stored).contains("lot 0", "lot 1", "lot 2");
        never.complete(Optional.empty());
    }

    @Test
    void whatAWorkerLosesGivesBackOrFailsAtGoesToAnother() {
        List<LotDealing.Slot> slots =
                List.of(_ -> Optional.empty(), _ -> Optional.of(false), failing(ReckonException.Kind.DISK_FULL), sound);
        assertThat(new LotDealing(lots(5), slots, () -> 0).deal()).isTrue();
        assertThat(stored).containsExactlyInAnyOrder("lot 0", "lot 1", "lot 2", "lot 3", "lot 4");
    }

    @Test
    void itEndsIfNoSlotSucceedsAndGivesUpOnlyOnWhatIsTooLarge() {
        assertThat(new LotDealing(lots(1), List.of(failing(ReckonException.Kind.MEMORY)), () -> 0).deal())
                .isFalse();
        assertThat(new LotDealing(lots(1), List.of(failing(ReckonException.Kind.DISK_FULL)), () -> 0).deal())
                .isTrue();
        assertThat(new LotDealing(lots(1), List.of(_ -> Optional.of(false)), () -> 0).deal())
                .isTrue();
    }

    private static LotDealing.Slot failing(ReckonException.Kind kind) {
        return _ -> {
            throw new ReckonException(kind, "No room");
        };
    }
}
