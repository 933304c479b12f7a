package reckon.schedule.policy;

import java.util.ArrayList;
import java.util.List;

/** How often one run loses workers for good. One failure, however large, foretells nothing. */
public final class LossRate<W> {
    /** Workers that go within this time of the first are one failure. */
    private static final long ONE_FAILURE_MILLIS = 1_000;

    private record Loss<W>(W worker, long atMillis) {}

    private final long begunMillis;
    private final List<Loss<W>> losses = new ArrayList<>();
    private boolean hasHadNotice;

    public LossRate(long begunMillis) {
        this.begunMillis = begunMillis;
    }

    public void lost(W worker, long now) {
        losses.add(new Loss<>(worker, now));
    }

    /** It still has its output, so it was only silent. */
    public void cameBack(W worker) {
        losses.removeIf(loss -> loss.worker().equals(worker));
    }

    public void noticed() {
        hasHadNotice = true;
    }

    /** Whether it has both lost a worker and had notice for another. Machines are then being taken away. */
    public boolean isWarned() {
        return hasHadNotice && !losses.isEmpty();
    }

    public double failuresASecond(long now) {
        int failures = 0;
        long firstMillis = 0;
        for (Loss<W> loss : losses) {
            if (failures == 0 || loss.atMillis() - firstMillis > ONE_FAILURE_MILLIS) {
                failures++;
                firstMillis = loss.atMillis();
            }
        }
        return failures < 2 ? 0 : 1000.0 * (failures - 1) / (now - begunMillis);
    }
}
