package reckon.schedule;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.protocol.Order.Tally;
import reckon.protocol.Result;
import reckon.schedule.AttemptView.State;

/**
 * Counts a run's attempts across changes of leader. Inventories show only work that has survived, so the leader leaves
 * its totals with a few workers now and then, and the next one counts on from the latest.
 */
final class Tallies {
    private static final int KEEPERS = 3;
    private static final long LEAST_PAUSE_MILLIS = 100;
    private static final int ATTEMPTS_A_MILLISECOND_OF_PAUSE = 50;

    /** What a tally says of the attempts that are under way. */
    private enum Running {
        LISTED,
        TIMED,
        COUNTED
    }

    private final Run run;
    private Tally inherited;
    private Tally left;
    private long nextMillis;
    private int turn;

    Tallies(Run run) {
        this.run = run;
        this.inherited = new Tally(run.name, 0, new long[0], new long[0], 0, 0, 0);
        this.left = inherited;
    }

    void found(@Nullable Tally tally) {
        if (tally != null && tally.number() > inherited.number() && !run.members.isOwnAttemptId(tally.number())) {
            inherited = tally;
        }
    }

    void tick() {
        if (run.now < nextMillis) {
            return;
        }
        nextMillis = run.now + LEAST_PAUSE_MILLIS + run.attempts.size() / ATTEMPTS_A_MILLISECOND_OF_PAUSE;
        Tally tally = count(run.members.nextAttemptId(), Running.LISTED);
        if (tally.attempts() == left.attempts() && Arrays.equals(tally.liveMillis(), left.liveMillis())) {
            return;
        }
        left = tally;
        List<Member> alive = run.shape.roster().stream()
                .flatMap(peer -> Stream.ofNullable(run.members.alive(peer.address())))
                .toList();
        turn++;
        for (int keeper = 0; keeper < Math.min(KEEPERS, alive.size()); keeper++) {
            run.members.send(alive.get((turn + keeper * Math.max(1, alive.size() / KEEPERS)) % alive.size()), tally);
        }
    }

    /** All workers may be lost with the leader. */
    void keepIn(StoredWork work) {
        if (!run.live.isEmpty()) {
            work.keep(count(run.members.nextAttemptId(), Running.TIMED));
        }
    }

    /** Of the time that the totals have from earlier leaders, what went into a stored attempt that has spared this one a task. */
    long sparedMillis(Task.Origin origin) {
        Result result = origin.result();
        if (!RunRequest.runIdOf(origin.run()).equals(run.request.runId())
                || result.attempt() >= inherited.number()
                || run.attempts.containsKey(result.attempt())) {
            return 0;
        }
        int place = Arrays.binarySearch(inherited.live(), result.attempt());
        return place < 0 ? result.millis() : inherited.liveMillis()[place];
    }

    /** For the next execution to count on from. */
    Tally closing() {
        return count(run.members.nextAttemptId(), Running.COUNTED);
    }

    void countOnFrom(Tally closing) {
        inherited = closing;
    }

    /** Of all attempts so far, the running ones included. */
    Tally total() {
        return count(0, Running.COUNTED);
    }

    /**
     * A lost attempt may come back with a paused worker, and will then have taken longer. So it stays out of the totals, and is
     * listed with its time, for a later leader that hears no more of it.
     */
    private Tally count(long number, Running running) {
        int attempts = inherited.attempts();
        long taskMillis = inherited.taskMillis();
        long speculativeMillis = inherited.speculativeMillis();
        SortedMap<Long, Long> open = new TreeMap<>();
        for (int place = 0; place < inherited.live().length; place++) {
            if (!run.attempts.containsKey(inherited.live()[place])) {
                open.put(inherited.live()[place], inherited.liveMillis()[place]);
            }
        }
        for (Attempt attempt : run.attempts.values()) {
            if (isInherited(attempt)) {
                continue;
            }
            long millis = attempt.workedMillis(run.now);
            boolean hasStarted = attempt.startedMillis >= 0;
            if (attempt.isLive() && running != Running.COUNTED) {
                open.put(attempt.id, running == Running.TIMED ? millis : 0);
            } else if (hasStarted && attempt.state == State.LOST) {
                // The wait for a silent worker is no work.
                long missedMillis = run.now - attempt.member.heartbeats.overdueMillis(run.now);
                open.put(attempt.id, Math.clamp(missedMillis - attempt.startedMillis, 1, Math.max(1, millis)));
            } else if (hasStarted) {
                attempts++;
                taskMillis += millis;
                speculativeMillis += attempt.state == State.OVERTAKEN && !attempt.redo ? millis : 0;
            }
        }
        if (running == Running.COUNTED) {
            attempts +=
                    (int) open.values().stream().filter(millis -> millis > 0).count();
            taskMillis += open.values().stream().mapToLong(Long::longValue).sum();
            open.clear();
        }
        return new Tally(
                run.name, number, longs(open.keySet()), longs(open.values()), attempts, taskMillis, speculativeMillis);
    }

    private static long[] longs(Collection<Long> values) {
        return values.stream().mapToLong(Long::longValue).toArray();
    }

    private boolean isInherited(Attempt attempt) {
        return attempt.id < inherited.number() && Arrays.binarySearch(inherited.live(), attempt.id) < 0;
    }
}
