package reckon.schedule;

import java.util.HashMap;
import java.util.Map;
import reckon.plan.Plural;

/**
 * Workers that some coordinator hears, but that have no session with the leader. If they are the majority, another
 * leader would do better. Dead workers are never among them, so losing workers does not make the leadership rotate.
 */
final class StrandedWorkers {
    /** For so long after its election, the last new worker or its last offer, a leader stays. */
    private static final long PATIENCE_MILLIS = 2_000;

    /** Longer than the pause between the probes of one of 4,000 workers. */
    private static final long MEMORY_MILLIS = 1_800;

    private final Membership members;
    private final Effects effects;
    private final Map<String, Long> heardMillis = new HashMap<>();
    private long offeredMillis;

    StrandedWorkers(Membership members, Effects effects, long now) {
        this.members = members;
        this.effects = effects;
        this.offeredMillis = now;
    }

    void heard(String worker, long now) {
        heardMillis.put(worker, now);
    }

    void tick(long now) {
        heardMillis
                .entrySet()
                .removeIf(entry -> now - entry.getValue() > MEMORY_MILLIS || members.alive(entry.getKey()) != null);
        if (heardMillis.size() > members.aliveCount()
                && now - Math.max(offeredMillis, members.lastJoinMillis()) > PATIENCE_MILLIS) {
            offeredMillis = now;
            effects.handOver(Plural.of(heardMillis.size(), "worker") + " cannot reach this leader, and "
                    + members.aliveCount() + " can");
        }
    }
}
