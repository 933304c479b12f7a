package reckon.exchange;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import reckon.protocol.Report;

/** Reports the jobs that use no processor time, as when a mount hangs. A job that is only long keeps using it. */
final class Hangs {
    /** A thread that waits may wake now and then. */
    private static final long LEAST_CPU_MILLIS = 30;

    private final Session session;
    private final WorkerEffects effects;
    private Map<Job, Long> spentMillis = Map.of();
    private long lookedMillis;

    Hangs(Session session, WorkerEffects effects) {
        this.session = session;
        this.effects = effects;
    }

    void tick(Collection<Job> executing) {
        if (session.now() - lookedMillis < Report.Hangs.EVERY_MILLIS) {
            return;
        }
        lookedMillis = session.now();
        Map<Job, Long> before = spentMillis;
        spentMillis = new HashMap<>();
        for (Job job : executing) {
            effects.cpuMillis(job).ifPresent(millis -> {
                spentMillis.put(job, millis);
                Long earlier = before.get(job);
                if (earlier != null && millis - earlier < LEAST_CPU_MILLIS) {
                    session.report(new Report.Hangs(job.run(), job.attempt()));
                }
            });
        }
    }
}
