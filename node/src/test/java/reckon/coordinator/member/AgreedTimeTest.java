package reckon.coordinator.member;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import reckon.api.NotLeaderException;

class AgreedTimeTest {
    private static final Instant RIGHT = Instant.parse("2027-01-04T22:00:00Z");
    private static final Instant AHEAD = RIGHT.plus(Duration.ofHours(26));
    private static final CompletableFuture<Optional<Instant>> DOWN = completedFuture(Optional.empty());

    private Instant own = RIGHT;
    private List<CompletableFuture<Optional<Instant>>> others = List.of();
    private int handOvers;
    private final AgreedTime time = new AgreedTime(() -> own, () -> others, () -> handOvers++);

    @Test
    void aLoneCoordinatorHasItsOwnTime() {
        assertThat(time.now()).isEqualTo(RIGHT);
    }

    @Test
    void mostSufficeThoughOneIsWrongAndOneNeverAnswers() {
        others = List.of(new CompletableFuture<>(), shows(AHEAD), shows(RIGHT.plusSeconds(200)), shows(RIGHT));
        assertThat(time.now()).isEqualTo(RIGHT);
        assertThat(handOvers).isZero();
    }

    @Test
    void aLeaderWhoseClockJumpsAfterAnAgreementHandsOver() {
        others = List.of(shows(RIGHT), shows(RIGHT));
        assertThat(time.now()).isEqualTo(RIGHT);
        own = AHEAD;
        assertThatThrownBy(time::now).isInstanceOf(NotLeaderException.class).hasMessageContaining(AHEAD.toString());
        assertThat(handOvers).isOne();
    }

    @Test
    void ofTwoThatDisagreeNeitherIsBelievedUntilTheThirdIsBack() {
        others = List.of(shows(AHEAD), DOWN);
        assertThatThrownBy(time::now).isInstanceOf(NotLeaderException.class);
        assertThat(handOvers).isZero();
        others = List.of(shows(AHEAD), shows(RIGHT));
        assertThat(time.now()).isEqualTo(RIGHT);
    }

    private static CompletableFuture<Optional<Instant>> shows(Instant time) {
        return completedFuture(Optional.of(time));
    }
}
