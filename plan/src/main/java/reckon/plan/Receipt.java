package reckon.plan;

import java.util.Objects;
import java.util.SortedMap;

/**
 * What the warehouse records of a published run: enough to rebuild the ledger's record of it. It is a stored format.
 *
 * @param logIndex of the entry that committed the run
 * @param drawn the numbers that this run used
 * @param seriesEnds where every series stood after this run, so that removing older runs forgets none
 * @param summary the run's figures, as JSON
 */
public record Receipt(
        String ledgerId,
        long logIndex,
        String runId,
        String key,
        String digest,
        boolean drawsNumbers,
        long admittedAtMillis,
        SortedMap<String, Numbers> drawn,
        SortedMap<String, Long> seriesEnds,
        String summary,
        RunProfile profile,
        Retention retention) {
    public Receipt {
        profile = Objects.requireNonNullElse(profile, RunProfile.UNRECORDED);
        retention = Objects.requireNonNullElse(retention, Retention.KEPT);
    }

    public Receipt retired() {
        return with(Retention.RETIRED);
    }

    public Receipt with(Retention newRetention) {
        return with(profile, newRetention);
    }

    public Receipt with(RunProfile newProfile) {
        return with(newProfile, retention);
    }

    private Receipt with(RunProfile newProfile, Retention newRetention) {
        return new Receipt(
                ledgerId,
                logIndex,
                runId,
                key,
                digest,
                drawsNumbers,
                admittedAtMillis,
                drawn,
                seriesEnds,
                summary,
                newProfile,
                newRetention);
    }

    /** @param created whether the series did not exist before */
    public record Numbers(long first, long last, boolean created) {}
}
