package reckon.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reckon.protocol.Order;
import reckon.schedule.policy.StoreLoad;

/**
 * Once the store has room, gives the attempts that have been storing longest leave to send a file once more. Leave is
 * earned by uploads that end, so a store that stands still gets only a few repeats, and one where they help gets more.
 */
final class LateUploads {
    private static final int WORKERS_A_REPEAT = 4;
    private static final int LEAST_AT_ONCE = 4;

    /** To begin with, for each attempt that may be repeating at once. */
    private static final int LEAVES = 2;

    /** Enough to go on if only every other repeat gets through. */
    private static final int LEAVES_AN_UPLOAD = 3;

    /** A worker repeats no faster. */
    private static final long PAUSE_MILLIS = 1_000;

    private static final int ATTEMPTS_A_MILLISECOND = 25;

    private final Pace pace = new Pace(ATTEMPTS_A_MILLISECOND);
    private final Run run;
    private int leavesOwed;

    LateUploads(Run run) {
        this.run = run;
    }

    void stored() {
        leavesOwed = Math.max(0, leavesOwed - LEAVES_AN_UPLOAD);
    }

    void tick() {
        if (!pace.takeTurn(run.live.size(), run.now)) {
            return;
        }
        List<Attempt> storing = run.live.stream()
                .filter(Attempt::isStoring)
                .sorted(Comparator.comparingLong(attempt -> attempt.storingMillis))
                .toList();
        int[] byStage = new int[run.stages.size()];
        storing.forEach(attempt -> byStage[attempt.task.stage.id]++);
        if (!run.stages.stream().allMatch(stage -> stage.storeLoad.leavesRoom(byStage[stage.id], run.now))) {
            return;
        }
        int atOnce = Math.max(LEAST_AT_ONCE, run.members.aliveCount() / WORKERS_A_REPEAT);
        int late = 0;
        Map<Member, Integer> byWorker = new HashMap<>();
        for (Attempt attempt : storing) {
            StoreLoad load = attempt.task.stage.storeLoad;
            boolean isQueued = byWorker.merge(attempt.member, 1, Integer::sum) > attempt.member.info.slots();
            if (!isQueued
                    && load.isLate(run.now - attempt.storingMillis)
                    && ++late <= atOnce
                    && run.now >= attempt.nextHurryMillis
                    && leavesOwed < LEAVES * atOnce) {
                leavesOwed++;
                attempt.nextHurryMillis = run.now + PAUSE_MILLIS;
                run.members.send(attempt.member, new Order.Hurry(run.name, attempt.id));
            }
        }
    }
}
