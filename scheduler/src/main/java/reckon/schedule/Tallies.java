package reckon.schedule;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reckon.protocol.Order.Tally;
import reckon.protocol.Result;
import reckon.protocol.RunShape.Peer;
import reckon.schedule.AttemptView.State;

/**
 * Counts a run's attempts across changes of leader. Inventories show only work that has survived, so the leader leaves
 * its totals with a few workers now and then, and the next one counts on from the latest.
 */
final class Tallies {
    private static final int KEEPERS = 3;
    private static final long LEAST_PAUSE_MILLIS = 100;
    private static final int ATTEMPTS_A_MILLISECOND_OF_PAUSE = 50;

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
        Tally tally = count(run.members.nextAttemptId(), false);
        if (tally.attempts() == left.attempts()) {
            return;
        }
        left = tally;
        List<Peer> roster = run.shape.roster();
        turn++;
        for (int keeper = 0; keeper < Math.min(KEEPERS, roster.size()); keeper++) {
            int place = (turn + keeper * Math.max(1, roster.size() / KEEPERS)) % roster.size();
            Member member = run.members.alive(roster.get(place).address());
            if (member != null) {
                run.members.send(member, tally);
            }
        }
    }

    /** All workers may be lost with the leader. */
    void keepIn(StoredWork work) {
        if (!run.live.isEmpty()) {
            Tally tally = count(run.members.nextAttemptId(), false);
            work.keep(tally.withLiveMillis(Arrays.stream(tally.live())
                    .map(id -> Objects.requireNonNull(run.attempts.get(id)).workedMillis(run.now))
                    .toArray()));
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
        return count(run.members.nextAttemptId(), true);
    }

    void countOnFrom(Tally closing) {
        inherited = closing;
    }

    /** Of all attempts so far, the running ones included. */
    Tally total() {
        return count(0, true);
    }

    private Tally count(long number, boolean withLive) {
        int attempts = inherited.attempts();
        long taskMillis = inherited.taskMillis();
        long speculativeMillis = inherited.speculativeMillis();
        for (int place = 0; place < inherited.live().length; place++) {
            if (inherited.liveMillis()[place] > 0
                    && !run.attempts.containsKey(inherited.live()[place])) {
                // It was lost with its worker and its leader.
                attempts++;
                taskMillis += inherited.liveMillis()[place];
            }
        }
        for (Attempt attempt : run.attempts.values()) {
            if (attempt.startedMillis >= 0 && !isInherited(attempt) && (withLive || !attempt.isLive())) {
                long millis = attempt.workedMillis(run.now);
                attempts++;
                taskMillis += millis;
                speculativeMillis += attempt.state == State.OVERTAKEN && !attempt.redo ? millis : 0;
            }
        }
        long[] live = run.live.stream()
                .filter(attempt -> !isInherited(attempt))
                .mapToLong(attempt -> attempt.id)
                .sorted()
                .toArray();

        return new Tally(run.name, number, live, new long[live.length], attempts, taskMillis, speculativeMillis);
    }

    private boolean isInherited(Attempt attempt) {
        return attempt.id < inherited.number() && Arrays.binarySearch(inherited.live(), attempt.id) < 0;
    }
}
