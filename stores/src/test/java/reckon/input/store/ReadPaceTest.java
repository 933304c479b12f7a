package reckon.input.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadPaceTest {
    @Test
    void onePauseAmongCachedReadsIsNoWaitingButASlowDiskIs() {
        ReadPace cached = new ReadPace(30_000_000, 10_000_000);
        ReadPace paused = new ReadPace(1_000_000, 50_000_000);

        assertThat(ReadPace.NONE.hasWaited()).isFalse();
        assertThat(cached.and(paused).hasWaited()).isFalse();
        assertThat(cached.and(paused).and(paused).and(paused).hasWaited()).isTrue();
    }
}
