package reckon.plan.published;

import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.plan.Retention;

/**
 * What the warehouse records of a published run: enough to rebuild the ledger's record of it. It is a stored format.
 *
 * @param logIndex of the entry that committed the run
 * @param drawn the numbers that this run used
 * @param seriesEnds where every series of its project stood after this run, so that removing older runs forgets none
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

    public Receipt with(Retention newRetention) {
        return with(profile, newRetention, drawn, seriesEnds);
    }

    public Receipt with(RunProfile newProfile) {
        return with(newProfile, retention, drawn, seriesEnds);
    }

    private Receipt with(
            RunProfile newProfile,
            Retention newRetention,
            SortedMap<String, Numbers> newDrawn,
            SortedMap<String, Long> newEnds) {
        return new Receipt(
                ledgerId,
                logIndex,
                runId,
                key,
                digest,
                drawsNumbers,
                admittedAtMillis,
                newDrawn,
                newEnds,
                summary,
                newProfile,
                newRetention);
    }

    /** Whether both tell of the same run under the same key, with the same numbers. */
    public boolean billsAs(Receipt other) {
        return runId.equals(other.runId) && key.equals(other.key) && drawn.equals(other.drawn);
    }

    /** Whether series that stand at these ends have given out any of its numbers. */
    public boolean isCountedIn(Map<String, Long> ends) {
        return drawn.entrySet().stream().anyMatch(own -> own.getValue().first() <= ends.getOrDefault(own.getKey(), 0L));
    }

    public boolean sharesANumberWith(Map<String, Numbers> others) {
        return drawn.entrySet().stream().anyMatch(own -> {
            Numbers theirs = others.get(own.getKey());
            return theirs != null
                    && theirs.first() <= own.getValue().last()
                    && own.getValue().first() <= theirs.last();
        });
    }

    /** With the ends of its own series alone. */
    public Receipt abridged() {
        SortedMap<String, Long> own = new TreeMap<>(seriesEnds);
        own.keySet().retainAll(drawn.keySet());
        return with(profile, retention, drawn, own);
    }

    /** Of a void run whose numbers go to later runs. */
    public Receipt withoutNumbers() {
        return with(profile, Retention.VOID, new TreeMap<>(), new TreeMap<>());
    }

    /** @param created whether the series did not exist before */
    public record Numbers(long first, long last, boolean created) {
        public long count() {
            return last - first + 1;
        }
    }
}
