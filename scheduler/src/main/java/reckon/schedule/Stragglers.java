package reckon.schedule;

import java.util.ArrayList;
import java.util.List;
import reckon.schedule.AttemptView.State;

/** Gives idle workers the tasks that are stuck in a queue, and copies of those that are late. */
final class Stragglers {
    private static final double LATE_FACTOR = 1.5;
    private static final long LATE_MARGIN_MILLIS = 300;
    private static final long LEAST_GAIN_MILLIS = 100;
    /**
     * Until a task of the stage has finished, a long one more likely shows a wrong estimate than a slow worker. It is
     * copied only in case it hangs.
     */
    private static final long UNMEASURED_MARGIN_MILLIS = 15_000;

    private static final double UNMEASURED_FACTOR = 4;
    /** An attempt that does not start may be behind a cancelled one that hangs, or on a crawling link. */
    private static final long START_MARGIN_MILLIS = 5_000;

    private static final long CRAWLING_BYTES_A_MILLISECOND = 5_000;
    private static final double MOST_OF_A_STAGE = 0.75;
    /** Time to ask for what was not pushed, and in a small cluster to report who does not answer. */
    private static final long LEFT_BEHIND_MARGIN_MILLIS = 1_700;

    private static final double LEAST_TELLING_MILLIS = 200;

    /** A task of this length weighs as much in the slowness of its worker as all before it. */
    private static final double WEIGHTY_MILLIS = 3_000;

    private static final int MOST_LIVE_ATTEMPTS = 2;
    private static final int MOST_ATTEMPTS_TO_COPY = 8;

    /** Among crowded workers, copies may add only so much load. */
    private static final int WORKERS_A_COPY = 6;

    private static final int LEAST_COPIES = 4;
    private static final double OUTCOME_WEIGHT = 0.2;

    private final Run run;
    private final Placement placement;

    /** A moving average over the copies that have won or lost. */
    private double lostShare = 0.5;

    Stragglers(Run run, Placement placement) {
        this.run = run;
        this.placement = placement;
    }

    /** Learns from an attempt that finished, and from the one that it overtook. */
    void observe(Attempt attempt, long millis) {
        StageState stage = attempt.task.stage;
        rate(attempt, millis);
        stage.slowestStoreMillis = Math.max(stage.slowestStoreMillis, run.now - attempt.leftSlotMillis(run.now));
        // A slow worker's times would hide the next straggler.
        if (!attempt.member.isSlow() || stage.timed == 0) {
            stage.timed++;
            stage.timedMillis += millis;
            stage.timedBytes += attempt.inputBytes;
        }
        if (attempt.task.live.size() > 1) {
            lostShare += OUTCOME_WEIGHT * ((attempt.copy ? 0 : 1) - lostShare);
        }
        for (Attempt other : attempt.task.live) {
            if (other.assignedMillis < attempt.assignedMillis && other.takesSlot()) {
                rate(other, run.now - (other.state == State.RUNNING ? other.startedMillis : other.assignedMillis));
            }
        }
    }

    private static void rate(Attempt attempt, long takenMillis) {
        StageState stage = attempt.task.stage;
        if (stage.timed > 0) {
            double millis = (double) takenMillis;
            double expected = stage.expectedMillis(attempt.inputBytes);
            double ratio = Math.max(LEAST_TELLING_MILLIS, millis) / Math.max(LEAST_TELLING_MILLIS, expected);
            double weight = Math.min(0.5, Math.max(millis, expected) / (2 * WEIGHTY_MILLIS));
            attempt.member.slowness += weight * (ratio - attempt.member.slowness);
        }
    }

    void tick() {
        if (run.members.idle().isEmpty()) {
            return;
        }
        List<Attempt> late = new ArrayList<>();
        int room = run.members.areCrowded()
                ? Math.max(LEAST_COPIES, run.members.aliveCount() / WORKERS_A_COPY)
                : Integer.MAX_VALUE;
        for (Attempt attempt : run.live) {
            room -= attempt.copy && attempt.task.live.size() > 1 ? 1 : 0;
            if (attempt.task.attempts < MOST_ATTEMPTS_TO_COPY && (isStuckInQueue(attempt) || isLate(attempt))) {
                late.add(attempt);
            }
        }
        for (Attempt attempt : late) {
            Member idle =
                    attempt.isLive() && (room > 0 || isStuckInQueue(attempt)) ? placement.idleFor(attempt.task) : null;
            if (idle != null) {
                if (isStuckInQueue(attempt)) {
                    run.cancel(attempt, State.OVERTAKEN, "moved to an idle worker");
                } else {
                    room--;
                    run.note(attempt.task + " is late on worker " + attempt.member.info.id() + ", and is copied");
                }
                placement.assign(attempt.task, idle);
            }
        }
    }

    private boolean isStuckInQueue(Attempt attempt) {
        return attempt.ahead
                && (attempt.task.inputBytes < Backlog.LIGHT_BYTES
                        || run.now - attempt.assignedMillis >= attempt.task.pullMillis)
                && attempt.state == State.WAITING
                && !attempt.blocked
                && attempt.member.load > attempt.member.info.slots();
    }

    private boolean isLate(Attempt attempt) {
        if (attempt.task.live.size() >= MOST_LIVE_ATTEMPTS || attempt.blocked) {
            return false;
        }
        if (attempt.isStoring()) {
            return isLateToStore(attempt);
        }
        StageState stage = attempt.task.stage;
        // A stall passes, and is as likely to hit the copy.
        long stallMillis = run.members.areCrowded() ? run.members.commonStallMillis() : 0;
        if (attempt.state == State.WAITING) {
            long waited = run.now - attempt.assignedMillis - stallMillis;
            return isLeftBehind(attempt, waited)
                    || waited > START_MARGIN_MILLIS + bytesToMove(attempt.task) / CRAWLING_BYTES_A_MILLISECOND;
        }
        long elapsed = run.now - attempt.startedMillis;
        if (stage.timed == 0) {
            return attempt.member.isSlow()
                    ? elapsed > LATE_MARGIN_MILLIS + stallMillis
                    : elapsed > UNMEASURED_FACTOR * 1000 * stage.stage.taskSeconds() + UNMEASURED_MARGIN_MILLIS;
        }
        double expected = stage.expectedMillis(attempt.inputBytes);
        // While most copies lose and each takes from other tasks, the next has to promise more.
        double doubt = run.members.areCrowded() ? Math.max(0, 2 * lostShare - 1) : 0;
        double doubtMillis = stallMillis + doubt * expected;
        double copyMillis = doubtMillis
                + attempt.task.pullMillis
                + expected * run.members.idle().getFirst().slowness;
        boolean copyWouldWin = attempt.member.slowness * expected - elapsed > copyMillis + LEAST_GAIN_MILLIS;
        return copyWouldWin
                || elapsed > LATE_FACTOR * expected + LATE_MARGIN_MILLIS + doubtMillis + attempt.task.pullMillis;
    }

    /** While many are storing, the store is the limit, and a copy would only add to its queue. */
    private boolean isLateToStore(Attempt attempt) {
        StageState stage = attempt.task.stage;
        boolean isAmongLast =
                stage.timed > 0 && stage.wanted <= Math.max(1, (1 - MOST_OF_A_STAGE) * stage.tasks.size());
        double usualMillis = (double) stage.slowestStoreMillis + stage.expectedMillis(attempt.inputBytes);
        return run.now - attempt.storingMillis
                > (isAmongLast
                        ? LATE_FACTOR * usualMillis + LATE_MARGIN_MILLIS
                        : UNMEASURED_FACTOR * usualMillis + UNMEASURED_MARGIN_MILLIS);
    }

    /**
     * Most of its stage got its input and has finished, so the trouble is at this worker. One that has lost some of its
     * links still sends heartbeats, and would hold up every stage for the whole of the longer limit.
     */
    private boolean isLeftBehind(Attempt attempt, long waitedMillis) {
        StageState stage = attempt.task.stage;
        if (attempt.ahead || stage.timed == 0 || stage.finished < MOST_OF_A_STAGE * stage.tasks.size()) {
            return false;
        }
        double usualMillis = (double) stage.timedMillis / stage.timed + attempt.task.pullMillis;
        return waitedMillis > LATE_FACTOR * usualMillis + LEFT_BEHIND_MARGIN_MILLIS;
    }

    private long bytesToMove(Task task) {
        long bytes = 0;
        for (int edge : task.stage.shape.inputs()) {
            bytes += run.edgeBytes[edge] / run.edge(edge).partitions();
        }
        return bytes;
    }
}
