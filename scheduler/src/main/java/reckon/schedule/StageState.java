package reckon.schedule;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.plan.Stage;
import reckon.protocol.NamedStage;
import reckon.protocol.RunShape.Phase;
import reckon.protocol.RunShape.StageShape;
import reckon.schedule.policy.StageTimes;
import reckon.schedule.policy.StoreLoad;

/** A stage's tasks and how far they are. */
final class StageState {
    final int id;
    final Stage stage;
    final StageShape shape;
    /** Its tasks wait for a bucket. */
    final boolean fetches;

    final StageTimes times;
    final StoreLoad storeLoad = new StoreLoad();
    final List<Task> tasks = new ArrayList<>();
    /** Finished tasks without a holder. They run again only if their output is needed. */
    final Set<Task> lost = new LinkedHashSet<>();

    /** Finished tasks of which no more than the durable edges are left. */
    final Set<Task> partlyLost = new LinkedHashSet<>();

    /** The lowest goes first. */
    int rank;
    /** Its producers have finished, but for those of forward edges, which each task awaits alone. */
    boolean open;

    boolean begun;

    /** The id of the run's shape when it opened. Later homes are not sent its input. */
    long openedShape;

    /** The same when it had its first attempt. Later workers are not sent all of its broadcasts. */
    long begunShape;

    /** A task has lost its output, and perhaps before all of it was pushed. */
    boolean hasLostOutput;

    // The items of rounds that name it. An accepted one also counts as proposed.
    int items;
    int proposedItems;
    final List<RoundItem> accepted = new ArrayList<>(0);

    boolean choice;
    /** What is proposed or agreed. */
    @Nullable
    RoundItem item;

    /** The tasks that have a result. */
    int finished;

    /** Those of them whose files are not durable yet. */
    int storing;

    int wanted;

    /** Of the finished tasks. */
    long inputRows;

    long spilledBytes;
    /** A task has made millions of rows for itself. */
    boolean multiplies;

    /** Null if its tasks may not be stored, and until the store has been looked at. */
    @Nullable
    NamedStage named;

    /* What this leader has had the workers store of it. */
    int storedTasks;
    long storedBytes;

    StageState(Stage stage, StageShape shape, boolean fetches) {
        this.fetches = fetches;
        this.id = stage.id();
        this.stage = stage;
        this.shape = shape;
        this.times = new StageTimes(1000 * stage.taskSeconds());
        this.wanted = stage.tasks();
    }

    void begin(long shapeId) {
        begunShape = begun ? begunShape : shapeId;
        begun = true;
    }

    Phase phase() {
        return !open ? Phase.CLOSED : begun ? Phase.BEGUN : Phase.OPEN;
    }

    boolean isComplete() {
        return finished == tasks.size();
    }

    /** Finished tasks whose output was lost and is needed. */
    int redoing() {
        return wanted - (tasks.size() - finished) - storing;
    }

    /** The finished tasks that stored work has spared. */
    int reused() {
        return (int) tasks.stream()
                .filter(task -> task.finished != null && task.origin != null)
                .count();
    }

    boolean isReadable() {
        return isComplete() && accepted.size() == items;
    }

    /** The only attempt of a task that may be read, once a choice has been proposed. */
    @Nullable
    Long chosenAttempt(int task) {
        return choice && item != null ? item.chosenAttempt(task) : null;
    }

    double estimatedSeconds() {
        return stage.tasks() * Math.max(stage.taskSeconds(), 0.001);
    }

    @Override
    public String toString() {
        return "stage " + id + " (" + stage.name() + ")";
    }
}
