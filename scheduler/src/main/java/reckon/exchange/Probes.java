package reckon.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The coordinators, and which of them to probe. One that owes an answer is asked less and less often: thousands of
 * workers at full pace would bury it faster than it can invite them.
 */
final class Probes {
    private static final long LONGEST_PAUSE_MILLIS = 1_000;

    private static final class Target {
        int unanswered;
        long probedMillis;
    }

    private final Map<String, Target> targets = new LinkedHashMap<>();

    /** None is ever forgotten, since the sender may itself be behind. */
    void learn(List<String> coordinators) {
        coordinators.forEach(coordinator -> targets.putIfAbsent(coordinator, new Target()));
    }

    /** Nothing waits there any more: it has answered, or its connection has closed. */
    void settled(String coordinator) {
        Target target = targets.get(coordinator);
        if (target != null) {
            target.unanswered = 0;
        }
    }

    /** Takes those that are due as probed. */
    List<String> due(String except, long paceMillis, long now) {
        List<String> due = new ArrayList<>();
        targets.forEach((coordinator, target) -> {
            long pauseMillis = Math.min(2 * paceMillis * target.unanswered, LONGEST_PAUSE_MILLIS);
            if (!coordinator.equals(except) && now - target.probedMillis >= pauseMillis) {
                target.unanswered++;
                target.probedMillis = now;
                due.add(coordinator);
            }
        });
        return due;
    }
}
