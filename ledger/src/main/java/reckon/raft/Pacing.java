package reckon.raft;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the rounds of a busy leader, so that more commands share each. A round costs every member as much for one command
 * as for ten. A leader with few commands, or with one after another from a single client, never waits. For one thread.
 */
final class Pacing {
    private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final double SECOND_NANOS = 1e9;
    private static final int BUSY_COMMANDS_A_SECOND = 32;

    /** Of about the last second. */
    private double commands;

    private long lastNanos;
    private boolean wasShared;

    Pacing(long nowNanos) {
        lastNanos = nowNanos;
    }

    void began(int size, long nowNanos) {
        commands = commands * Math.exp((lastNanos - nowNanos) / SECOND_NANOS) + size;
        lastNanos = nowNanos;
        wasShared = size > 1;
    }

    /** Until the next round may begin. */
    long pauseNanos(long nowNanos) {
        return wasShared && commands >= BUSY_COMMANDS_A_SECOND ? Math.max(0, lastNanos + GAP_NANOS - nowNanos) : 0;
    }
}
