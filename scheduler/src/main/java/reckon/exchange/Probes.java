package reckon.exchange;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The coordinators, and which of them to probe. One that owes an answer is asked less and less often: thousands of
 * workers at full pace would bury it faster than it can invite them.
 */
final class Probes {
    private static final long LONGEST_PAUSE_MILLIS = 1_000;

    /** Tunnels and address translators forget a pair of hosts after as little as 30 s. */
    private static final long IN_TOUCH_MILLIS = 10_000;

    private static final class Target {
        /** Under this very name. Another could be the leader's, which takes a probe for the end of a session. */
        boolean hasAnswered;

        int unanswered;
        long probedMillis;
    }

    private final Map<String, Target> targets = new LinkedHashMap<>();

    /** What those that answered call themselves, which need not be an address that leads there. */
    private final Set<String> ownNames = new HashSet<>();

    boolean knows(String coordinator) {
        return targets.containsKey(coordinator) || ownNames.contains(coordinator);
    }

    /** None is ever forgotten, since the sender may itself be behind. */
    void learn(List<String> coordinators) {
        coordinators.forEach(coordinator -> targets.putIfAbsent(coordinator, new Target()));
    }

    void answered(String coordinator) {
        ownNames.add(coordinator);
        settled(coordinator);
        Target target = targets.get(coordinator);
        if (target != null) {
            target.hasAnswered = true;
        }
    }

    /** Takes those as probed that may lead next, so that none of them then has to shake hands with every worker at once. */
    List<String> dueToStayInTouch(String leader, long now) {
        List<String> due = new ArrayList<>(0);
        targets.forEach((coordinator, target) -> {
            if (target.hasAnswered && !coordinator.equals(leader) && now - target.probedMillis >= IN_TOUCH_MILLIS) {
                target.probedMillis = now;
                due.add(coordinator);
            }
        });
        return due;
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
