package reckon.schedule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import reckon.protocol.NamedStage;
import reckon.protocol.Order;
import reckon.protocol.Result;
import reckon.protocol.RunShape.Spread;
import reckon.schedule.AttemptView.State;

/**
 * Takes stored work into a run, at any moment. A stored task whose rows nobody will read counts as finished. One whose rows are
 * needed stays wanted, and its next attempt restores its blocks. What is needed and has no stored blocks is computed.
 */
final class Adoption {
    private final Run run;
    private final Lineage lineage;
    private final Results results;

    Adoption(Run run, Lineage lineage, Results results) {
        this.run = run;
        this.lineage = lineage;
        this.results = results;
    }

    /** Readers come first, since they decide what is needed of their producers. */
    void take(StoredWork.Found found) {
        run.tallies.found(found.tally());
        Map<Task, StoredWork.Task> stored = new HashMap<>();
        for (StoredWork.Stage stage : found.stages()) {
            StageState state = run.stages.get(stage.stage().id());
            state.named = stage.stage();
            stage.tasks()
                    .forEach(each -> stored.put(state.tasks.get(each.result().task()), each));
        }
        if (stored.isEmpty()) {
            return;
        }
        run.hasStoredWork = true;
        BitSet[] computing = new BitSet[run.stages.size()];
        List<Task> changed = new ArrayList<>();
        for (StageState stage : run.stages.reversed()) {
            BitSet read = readOf(stage, computing);
            computing[stage.id] = new BitSet();
            for (Task task : stage.tasks) {
                StoredWork.Task its = stored.get(task);
                if (its != null && take(task, its, read.get(task.index))) {
                    changed.add(task);
                }
                boolean runs = task.wanted || (read.get(task.index) && !task.hasWholeHolder());
                computing[stage.id].set(task.index, runs && (task.stored == null || isComputing(task)));
            }
        }
        changed.forEach(lineage::consider);
    }

    /** The tasks of the stage whose blocks a task that computes will read. */
    private BitSet readOf(StageState stage, BitSet[] computing) {
        var read = new BitSet();
        for (int edge : stage.shape.outputs()) {
            for (int consumer : run.edge(edge).consumers()) {
                if (run.edge(edge).spread() == Spread.FORWARD) {
                    read.or(computing[consumer]);
                } else if (!computing[consumer].isEmpty()) {
                    read.set(0, stage.tasks.size());
                }
            }
        }
        return read;
    }

    /** Returns whether the task is now to be restored. */
    private boolean take(Task task, StoredWork.Task stored, boolean isRead) {
        NamedStage stage = Objects.requireNonNull(task.stage.named);
        Result result = stage.withIds(stored.result());
        String place = stored.place();
        task.isRecorded = true;
        boolean isNews = place != null && task.stored == null && !task.restoreFailed;
        if (place != null && isNews) {
            task.stored = new Order.Restore(stage, place);
        }
        if (!task.isComputed) {
            task.origin = new Task.Origin(stored.run(), result);
        }
        if (task.wanted && !isRead) {
            results.adopt(task, result);
            return false;
        }
        if (isNews && !isNearlyDone(task, result)) {
            task.excused += task.live.size();
            List.copyOf(task.live).forEach(attempt -> run.cancel(attempt, State.OVERTAKEN, "its output is stored"));
        }
        return isNews;
    }

    private boolean isNearlyDone(Task task, Result stored) {
        double restoreMillis = run.checkpointPrice.millis(bytesOf(stored));
        return task.live.stream()
                .anyMatch(attempt -> attempt.state == State.RUNNING
                        && Math.abs(stored.millis() - attempt.workedMillis(run.now)) < restoreMillis);
    }

    private static boolean isComputing(Task task) {
        return task.live.stream().anyMatch(attempt -> !attempt.restores);
    }

    static long bytesOf(Result result) {
        return result.report().sent().stream().mapToLong(sent -> sent.bytes()).sum();
    }
}
