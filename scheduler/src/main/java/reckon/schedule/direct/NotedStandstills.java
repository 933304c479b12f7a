package reckon.schedule.direct;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import reckon.schedule.Standstill;

/**
 * Carries the {@link Standstill} of each run without a deadline from one leader to the next, through the ledger. One serves
 * a term. Only a long wait and its end are noted, so a run that moves adds no entry.
 */
final class NotedStandstills {
    private static final long NOTED_AFTER_MILLIS = 90_000;

    /** A new leader's workers have made progress by then, and a part that knows why a run waits has ended it in its own words. */
    private static final long GRACE_MILLIS = 120_000;

    /** Neither method may block. Both are called again until the ledger shows their effect. */
    interface Host {
        /** @param sinceMillis 0 once the run moves again */
        void noteStandstill(String runId, long sinceMillis);

        void giveUp(String runId);
    }

    private final Host host;
    /** When this leader first saw each run, or last saw it move. */
    private final Map<String, Long> lastMillis = new HashMap<>();

    NotedStandstills(Host host) {
        this.host = host;
    }

    /**
     * To be called about once a second for each run whose turn has come.
     *
     * @param notedMillis as the ledger has it
     * @param movedMillis when it last moved under this leader, or 0
     */
    void look(String runId, long notedMillis, long movedMillis, long nowMillis) {
        long ownMillis = lastMillis.merge(runId, nowMillis, (before, _) -> Math.max(before, movedMillis));
        long sinceMillis = notedMillis == 0 ? ownMillis : Math.max(movedMillis, notedMillis);
        long toNoteMillis = nowMillis - sinceMillis < NOTED_AFTER_MILLIS ? 0 : sinceMillis;
        if (toNoteMillis != notedMillis) {
            host.noteStandstill(runId, toNoteMillis);
        } else if (nowMillis - Math.max(sinceMillis + Standstill.LIMIT.toMillis(), ownMillis) > GRACE_MILLIS) {
            host.giveUp(runId);
        }
    }

    void keepOnly(Collection<String> runIds) {
        lastMillis.keySet().retainAll(runIds);
    }
}
