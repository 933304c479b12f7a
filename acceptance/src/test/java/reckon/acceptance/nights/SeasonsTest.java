package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded submissions agree with a model. {@code -Dseasons=40} makes 2,000 of them, and {@code -Dseasons.first} picks other seeds. */
@ExtendWith(Office.Opener.class)
class SeasonsTest {
    static IntStream seeds() {
        int first = Integer.getInteger("seasons.first", 0);
        return IntStream.range(first, first + Integer.getInteger("seasons", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noKeyIsBilledTwiceAndNoSoundNightIsRefused(int seed, Office office) {
        Season season = new Season(office, seed, bill -> bill);
        season.play();
        System.out.println("Season " + seed + ": " + season.counts);
        assertThat(season.counts).containsKeys("published", Rules.Reason.CLAIMED.name());
    }

    @Test
    void aClusterThatComparesNoKeysIsCaught(Office office) {
        assertThatThrownBy(new Season(office, 1, bill -> bill.with(Bill.Trait.ALLOW_DUPLICATES))::play)
                .hasMessageContainingAll("would give", Rules.Reason.CLAIMED.name());
    }
}
