package reckon.schedule.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StoreLoadTest {
    private final StoreLoad load = new StoreLoad();

    private void beginAll() {
        for (int task = 0; task < 400; task++) {
            load.begin(1_000);
        }
    }

    private void store(int tasks, long now) {
        for (int task = 0; task < tasks; task++) {
            load.stored(now - 1_000, 0, now);
        }
    }

    @Test
    void storeThatHasFinishedNothingIsFullHoweverLongItTakes() {
        beginAll();
        assertThat(load.leavesRoom(400, 100_000)).isFalse();
        assertThat(load.leavesRoom(3, 100_000)).isFalse();
        assertThat(load.leavesRoom(1, 1_000)).isTrue();
    }

    @Test
    void lullBetweenTwoWavesIsNoRoom() {
        beginAll();
        store(200, 3_500);
        assertThat(load.leavesRoom(200, 5_900)).isFalse();
    }

    @Test
    void smallFilesThatEndFirstSetNoRate() {
        beginAll();
        store(80, 1_100);
        assertThat(load.leavesRoom(320, 9_000)).isFalse();
    }

    @Test
    void thereIsRoomOnceAllShouldBeInAlthoughSomeStillTrickle() {
        beginAll();
        store(320, 5_000);
        store(10, 5_800);
        assertThat(load.leavesRoom(70, 5_900)).isFalse();
        assertThat(load.leavesRoom(70, 6_100)).isTrue();
    }

    @Test
    void uploadIsNotLateBeforeTheQuickestWouldHaveEnded() {
        beginAll();
        store(1, 4_000);
        store(398, 9_000);
        assertThat(load.isLate(3_000)).isFalse();
        assertThat(load.isLate(3_500)).isTrue();
    }
}
