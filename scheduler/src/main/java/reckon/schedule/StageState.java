package reckon.schedule;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.plan.Stage;
import reckon.protocol.RunShape.StageShape;

/** A stage's tasks and how far they are. */
final class StageState {
    final int id;
    final Stage stage;
    final StageShape shape;
    final List<Task> tasks = new ArrayList<>();
    /** Finished tasks without a holder. They run again only if their output is needed. */
    final Set<Task> lost = new LinkedHashSet<>();

    /** The lowest goes first. */
    int rank;
    /** Its producers have finished, but for those of forward edges, which each task awaits alone. */
    boolean open;

    // The items of rounds that name it. An accepted one also counts as proposed.
    int items;
    int proposedItems;
    int acceptedItems;

    boolean choice;
    /** What is proposed or agreed. */
    @Nullable
    RoundItem item;

    /** The tasks that have a result. */
    int finished;

    /** Those of them whose files are not durable yet. */
    int storing;

    /** The longest that an attempt has taken to make its files durable. */
    long slowestStoreMillis;

    int wanted;

    /** Of the finished tasks. */
    long inputRows;

    // Over the attempts that this leader saw from start to finish.
    int timed;
    long timedMillis;
    long timedBytes;

    StageState(Stage stage, StageShape shape) {
        this.id = stage.id();
        this.stage = stage;
        this.shape = shape;
        this.wanted = stage.tasks();
    }

    boolean isComplete() {
        return finished == tasks.size();
    }

    /** Finished tasks whose output was lost and is needed. */
    int redoing() {
        return wanted - (tasks.size() - finished) - storing;
    }

    boolean isReadable() {
        return isComplete() && acceptedItems == items;
    }

    /** The only attempt of a task that may be read, once a choice has been proposed. */
    @Nullable
    Long chosenAttempt(int task) {
        return choice && item != null ? item.chosenAttempt(task) : null;
    }

    double estimatedSeconds() {
        return stage.tasks() * Math.max(stage.taskSeconds(), 0.001);
    }

    /** How long an attempt with so much input should take, judging by those that have finished if there are any. */
    double expectedMillis(long inputBytes) {
        if (timed == 0) {
            return 1000 * stage.taskSeconds();
        }
        double larger = timedBytes == 0 ? 1 : Math.max(1, (double) inputBytes * timed / timedBytes);
        return larger * timedMillis / timed;
    }

    @Override
    public String toString() {
        return "stage " + id + " (" + stage.name() + ")";
    }
}
