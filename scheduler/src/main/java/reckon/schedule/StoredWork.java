package reckon.schedule;

import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.protocol.NamedStage;
import reckon.protocol.Order;
import reckon.protocol.Result;

/** What the store has of one execution's stages, by whichever run it was made. Nothing here blocks, and any request may come to nothing. */
public interface StoredWork {
    /** For a run that neither uses nor stores any. */
    StoredWork NONE = new StoredWork() {
        @Override
        public void find(Consumer<Found> then) {}

        @Override
        public void keep(NamedStage stage, List<Result> results) {}

        @Override
        public void keep(Order.Tally tally) {}

        @Override
        public void note(SortedMap<String, Long> sparedMillis) {}
    };

    /**
     * @param result {@link NamedStage#withoutIds without ids}
     * @param run the name of the execution that made it
     * @param place of its blocks; null if only the result is stored
     */
    record Task(Result result, String run, @Nullable String place) {}

    record Stage(NamedStage stage, List<Task> tasks) {}

    /**
     * @param stages all that may be stored
     * @param tally the latest that this run has stored
     * @param isWhole false if the store has failed a request, so that it may have more
     */
    record Found(List<Stage> stages, Order.@Nullable Tally tally, boolean isWhole) {}

    /** The answer is given later, on the scheduler's thread. */
    void find(Consumer<Found> then);

    /** @param results {@link NamedStage#withoutIds without ids} */
    void keep(NamedStage stage, List<Result> results);

    void keep(Order.Tally tally);

    /**
     * For the plan of the key's next submission, which should come out with the same stages.
     *
     * @param sparedMillis by their names, what the stages took that need not run again
     */
    void note(SortedMap<String, Long> sparedMillis);
}
