package reckon.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import reckon.plan.TaskReport;
import reckon.protocol.Result;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;

/**
 * Lets the blocks of several tasks travel together. Among hundreds of workers one task has only a few kilobytes for
 * each, and a message costs more than its bytes. Nobody waits for what is held while its stage still has a task here,
 * and a reader that asks gets it at once.
 */
final class HeldPushes {
    private static final long WORTH_A_MESSAGE_BYTES = 128 << 10;
    /** What is held when the stage's last task ends is sent while its readers wait. */
    private static final long LONGEST_HOLD_MILLIS = 3_000;

    private final RunContext run;
    private final Pushes pushes;
    private final Routes routes;
    private final IntPredicate hasTaskOfStage;
    private final List<Result> held = new ArrayList<>();
    private long heldBytes;
    /** The most homes that one of the held edges has. */
    private int homes;

    private long sinceMillis;

    HeldPushes(RunContext run, Pushes pushes, Routes routes, IntPredicate hasTaskOfStage) {
        this.run = run;
        this.pushes = pushes;
        this.routes = routes;
        this.hasTaskOfStage = hasTaskOfStage;
    }

    static boolean isWorthSending(long bytes, int messages, long heldMillis) {
        return bytes >= WORTH_A_MESSAGE_BYTES * messages || heldMillis >= LONGEST_HOLD_MILLIS;
    }

    void add(Result result) {
        sinceMillis = held.isEmpty() ? run.now() : sinceMillis;
        held.add(result);
        for (TaskReport.Sent sent : result.report().sent()) {
            EdgeShape edge = run.edge(sent.edge());
            if (edge.spread() != Spread.FORWARD) {
                heldBytes += sent.bytes();
                homes = Math.clamp(
                        edge.blocksPerAttempt(),
                        homes,
                        Math.max(homes, run.shape().roster().size()));
            }
        }
    }

    void pushIfDue() {
        if (isWorthSending(heldBytes, run.peerCount(), run.now() - sinceMillis)
                || !held.stream().mapToInt(Result::stage).allMatch(hasTaskOfStage)) {
            boolean byRelay = routes.suitsRelays(heldBytes, homes);
            held.forEach(result -> pushes.push(result.stage(), result.attempt(), byRelay));
            held.clear();
            heldBytes = 0;
            homes = 0;
        }
    }
}
