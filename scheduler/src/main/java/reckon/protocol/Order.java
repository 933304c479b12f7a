package reckon.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.FileRead;
import reckon.plan.revise.Inheritance;

/** From the leader to a worker. A run is named by its id and execution together. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Order {
    /**
     * Answers some heartbeats, and sets the pace of the next ones.
     *
     * @param silenceMillis after how long the leader now gives a silent worker up
     */
    record Pulse(int heartbeatMillis, long silenceMillis) implements Order {
        public static final int HEARTBEATS_EACH = 3;
    }

    /** The workers to keep connections to. Replaces the last list. */
    record Meet(List<String> neighbours) implements Order {}

    /** To be answered with {@link Report.LinksTested}. Replaces a test that is under way. */
    record TestLinks(long test, List<String> peers) implements Order {}

    /** Answers {@link Report.Pinged}. */
    record Echo(long test) implements Order {}

    /** @param work an encoded {@link Work} */
    record Begin(RunShape shape, byte[] work) implements Order {}

    /** No run needs this draining worker any more. */
    record Dismiss() implements Order {}

    /** Move the output of some stages from an earlier execution to this one, and end the earlier. */
    record Inherit(String run, String earlier, Inheritance inheritance) implements Order {}

    /** Drop everything of the run. */
    record End(String run) implements Order {}

    /** An order that waits for its run's plan. */
    sealed interface InRun extends Order {
        String run();
    }

    /** A new leader needs the run's shape, since blocks lie where that put them. */
    record SendShape(String run) implements InRun {}

    /**
     * Workers have come, gone or proved slow. It says only what a worker needs to make the next {@link RunShape} by itself.
     *
     * @param previousId of the shape that it follows
     * @param shares of the homes, by address, for the workers that are not to have {@link Homes#USUAL_SHARE}
     */
    record Reshape(
            String run,
            long previousId,
            long id,
            List<RunShape.Peer> joined,
            List<String> avoided,
            List<RunShape.Phase> phases,
            List<RunShape.EdgeShape> edges,
            Topology topology,
            SortedMap<String, Integer> shares)
            implements InRun {}

    /** For a worker that has missed a {@link Reshape}. */
    record Adopt(String run, RunShape shape) implements InRun {}

    /**
     * @param priority of the attempts that have their input, the lowest starts first
     * @param push false when it is not known who needs the output, so that it waits to be fetched
     * @param voucher null if the worker's copies of the task's files were pinned. Else what was read of pinned copies,
     *     which its own must have too before it makes a row from them.
     * @param restore where the task's blocks are stored, if the attempt is to fetch them. It then has no inputs.
     * @param mayPass its run is small, so it takes the worker's lane if other runs have the slots
     * @param fetches it reads a bucket, and may ask for its bytes while it waits for a slot. It then never passes.
     * @param reuses false if its scan is neither to read stored rows nor to store any
     */
    record Assign(
            String run,
            long attempt,
            int stage,
            int task,
            int priority,
            boolean push,
            List<Input> inputs,
            @Nullable List<FileRead> voucher,
            @Nullable Restore restore,
            boolean mayPass,
            boolean fetches,
            boolean reuses)
            implements InRun {
        public Assign(
                String run,
                long attempt,
                int stage,
                int task,
                int priority,
                boolean push,
                List<Input> inputs,
                @Nullable List<FileRead> voucher) {
            this(run, attempt, stage, task, priority, push, inputs, voucher, null, false, false, true);
        }
    }

    /** @param place as {@link Report.Stored} gave it */
    record Restore(NamedStage stage, String place) {}

    /** Store these finished attempts beside the slots' work, even if the run ends. To be answered with {@link Report.Stored}. */
    record Store(String run, NamedStage stage, long[] attempts) implements InRun {}

    /** A question that takes the worker's disk to answer. */
    sealed interface AboutCopies extends InRun {}

    /** To a machine on which the run has pinned nothing. To be answered with {@link Report.Copies}. */
    record OfferCopies(String run) implements AboutCopies {}

    /** To a machine on which a task's files were pinned. To be answered with {@link Report.Vouched}. */
    record Vouch(String run, int stage, int task) implements AboutCopies {}

    /**
     * How to get the blocks of one edge that are not in the inbox.
     *
     * @param patienceMillis how long after the last arrival to wait for pushes before asking the leader
     * @param source where to look first
     */
    record Input(int edge, int patienceMillis, @Nullable Source source) {}

    /**
     * A worker with blocks of the given producers.
     *
     * @param attempts the attempt of each producer; empty for blocks in the worker's inbox, and then no producers
     *     means all
     */
    record Source(String address, int[] producers, long[] attempts) {
        public Source only(IntPredicate producer) {
            int[] kept = IntStream.range(0, producers.length)
                    .filter(index -> producer.test(producers[index]))
                    .toArray();
            return new Source(
                    address,
                    IntStream.of(kept).map(index -> producers[index]).toArray(),
                    attempts.length == 0
                            ? attempts
                            : IntStream.of(kept)
                                    .mapToLong(index -> attempts[index])
                                    .toArray());
        }
    }

    /** Answers {@link Report.Missing}, in parts if some producers must run again first. */
    record Located(String run, long attempt, int edge, List<Source> sources) implements InRun {}

    /** To a draining worker: copy what is left of the attempt's output to this one. */
    record HandOver(String run, long attempt, String heir) implements InRun {}

    record Cancel(String run, long attempt) implements InRun {}

    /** The store has room, so an upload of this attempt that makes no headway may be sent once more. */
    record Hurry(String run, long attempt) implements InRun {}

    /**
     * The totals of the attempts that have ended, to be handed to the next leader.
     *
     * @param number above the id of every attempt so far, and below all later ones
     * @param live in ascending order, the attempts that it does not count yet
     * @param liveMillis for how long each of those has worked, if it is lost or the tally is stored
     */
    record Tally(
            String run,
            long number,
            long[] live,
            long[] liveMillis,
            int attempts,
            long taskMillis,
            long speculativeMillis)
            implements InRun {}

    /** Other workers' finished attempts, of which the next leader is to be told. */
    record Remember(String run, List<Result> results) implements InRun {}

    /**
     * If a lineage needs these edges after all, their producers run again.
     *
     * @param edges none needs them
     * @param spare one would only if both copies of a durable block were lost, so they are kept while there is room
     */
    record Release(String run, List<Integer> edges, List<Integer> spare) implements InRun {}
}
