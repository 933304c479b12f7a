package reckon.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Says when a task has had too many attempts. Those that went with their workers hold a run like any other absence, unless
 * the task seems to end the workers itself: it has never finished, and of late only machines with such tasks are lost.
 * A storm that spares no worker looks the same, so the run first starts nothing for a while, and sees whether idle ones die.
 */
final class AttemptLimit {
    private static final int MOST_ATTEMPTS = 24;

    /** The workers of one machine that go within so long have one cause. */
    private static final long ONE_FAILURE_MILLIS = 1_000;

    /** The pause lasts as long as so many of the task's losses took. */
    private static final int PAUSE_STRIKES = 6;

    private static final long LONGEST_PAUSE_MILLIS = 60_000;

    private record Strikes(int count, long sinceMillis) {}

    private final Run run;

    /** By task, the attempts that were lost with a worker, or whose output was. */
    private final Map<Task, Integer> lost = new HashMap<>();

    /** By unfinished task, the workers that it has lost since the last loss that no task can have caused. */
    private final Map<Task, Strikes> strikes = new HashMap<>();

    private final Map<String, Long> explainedUntilMillis = new HashMap<>();

    /** For the tasks that would have used up their attempts if lost ones counted. */
    private final Map<Task, Standstill> patience = new HashMap<>();

    private long pausedUntilMillis = Long.MIN_VALUE;

    AttemptLimit(Run run) {
        this.run = run;
    }

    /** Before its attempts are closed. */
    void lost(Member member) {
        String machine = member.info.machine();
        if (run.live.stream()
                .anyMatch(attempt -> attempt.member.info.machine().equals(machine) && isSuspect(attempt.task))) {
            explainedUntilMillis.put(machine, run.now + ONE_FAILURE_MILLIS);
        } else if (!member.draining && run.now > explainedUntilMillis.getOrDefault(machine, Long.MIN_VALUE)) {
            strikes.clear();
            pausedUntilMillis = Long.MIN_VALUE;
        }
        Run.Share share = run.share(member);
        share.live.stream()
                .filter(attempt -> !member.draining && !attempt.blocked && attempt.task.finished == null)
                .forEach(attempt -> strike(attempt.task));
        Stream.concat(share.live.stream().map(attempt -> attempt.task), share.held.stream())
                .distinct()
                .filter(task -> lost.getOrDefault(task, 0) < task.attempts - task.excused)
                .forEach(task -> lost.merge(task, 1, Integer::sum));
    }

    private void strike(Task task) {
        Strikes before = strikesOf(task);
        strikes.put(task, new Strikes(before.count() + 1, before.sinceMillis()));
        if (before.count() + 1 == MOST_ATTEMPTS) {
            long gapMillis = (run.now - before.sinceMillis()) / before.count();
            pausedUntilMillis = run.now + Math.min(PAUSE_STRIKES * gapMillis, LONGEST_PAUSE_MILLIS);
            run.note("nothing starts for a while, to see whether it is " + task + " that ends the workers");
        }
    }

    private Strikes strikesOf(Task task) {
        return strikes.getOrDefault(task, new Strikes(0, run.now));
    }

    boolean isPaused() {
        return run.now < pausedUntilMillis;
    }

    boolean allowsAnother(Task task) {
        int counted = task.attempts - task.excused;
        return counted < MOST_ATTEMPTS
                || (counted - lost.getOrDefault(task, 0) < MOST_ATTEMPTS
                        && (isPaused() || strikesOf(task).count() < MOST_ATTEMPTS)
                        && !patience.computeIfAbsent(task, _ -> new Standstill(run.request.hasDeadline(), run.now))
                                .isTooLong(run.now));
    }

    private static boolean isSuspect(Task task) {
        return task.finished == null && task.losses > 0;
    }
}
