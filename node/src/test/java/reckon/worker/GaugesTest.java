package reckon.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.cost.Speed;

class GaugesTest {
    private long millis;
    private final Gauges gauges = new Gauges(2, () -> millis * 1_000_000);

    @Test
    void aLinkIsNotSlowForItsPausesItsSmallMessagesOrOnePausedPeer() {
        deliver(1, 1_000_000, 10);
        millis += 5_000;
        deliver(2, 1_000_000, 10);
        deliver(3, 1_000_000, 20_000);
        for (int sequence = 4; sequence < 20; sequence++) {
            deliver(sequence, 100, 1);
        }

        assertThat(gauges.take()).isEqualTo(Map.of(Speed.LINK, 50e6));
        assertThat(gauges.take()).isEmpty();
    }

    @Test
    void smallMessagesThatAreUnderWayTogetherAddUp() {
        for (int sequence = 0; sequence < 100; sequence++) {
            gauges.sent("run", sequence, 100_000);
        }
        for (int sequence = 0; sequence < 100; sequence++) {
            millis++;
            gauges.acknowledged("run", sequence);
        }

        assertThat(gauges.take()).isEqualTo(Map.of(Speed.LINK, 50e6));
    }

    @Test
    void theDiskIsProbedOnlyWhileIdleAndNotAfterEveryRun(@TempDir Path folder) {
        var real = new Gauges(1, System::nanoTime);
        var probe = new DiskProbe(folder, real);

        probe.runIfDue(() -> false);
        assertThat(real.take()).isEmpty();
        probe.runIfDue(() -> true);
        assertThat(real.take()).containsOnlyKeys(Speed.DISK, Speed.SYNCS);
        probe.runIfDue(() -> true);
        assertThat(real.take()).isEmpty();
        assertThat(folder).isEmptyDirectory();
    }

    private void deliver(long sequence, long bytes, long takesMillis) {
        gauges.sent("run", sequence, bytes);
        millis += takesMillis;
        gauges.acknowledged("run", sequence);
    }
}
