package reckon.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import reckon.plan.TaskReport;
import reckon.protocol.Result;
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
    private final Outputs outputs;
    private final IntPredicate hasTaskOfStage;
    private final List<Result> held = new ArrayList<>();
    private long heldBytes;
    private long sinceMillis;

    HeldPushes(RunContext run, Outputs outputs, IntPredicate hasTaskOfStage) {
        this.run = run;
        this.outputs = outputs;
        this.hasTaskOfStage = hasTaskOfStage;
    }

    void add(Result result) {
        sinceMillis = held.isEmpty() ? run.now() : sinceMillis;
        held.add(result);
        heldBytes += result.report().sent().stream()
                .filter(sent -> run.edge(sent.edge()).spread() != Spread.FORWARD)
                .mapToLong(TaskReport.Sent::bytes)
                .sum();
    }

    void pushIfDue() {
        if (heldBytes >= WORTH_A_MESSAGE_BYTES * run.shape().roster().size()
                || run.now() - sinceMillis >= LONGEST_HOLD_MILLIS
                || !held.stream().mapToInt(Result::stage).allMatch(hasTaskOfStage)) {
            held.forEach(result -> outputs.push(result.stage(), result.attempt()));
            held.clear();
            heldBytes = 0;
        }
    }
}
