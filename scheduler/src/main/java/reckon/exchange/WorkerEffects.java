package reckon.exchange;

import java.util.List;
import java.util.OptionalLong;
import reckon.plan.ScratchUse;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;

/** What a {@link WorkerCore} asks of its host. None of these may block, or call the core before returning. */
public interface WorkerEffects {
    /** Best effort, in order. */
    void send(String address, Message message);

    /** Best effort, in order. If a page cannot be read, the message is dropped. */
    void sendBlocks(String address, PeerMessage.Blocks blocks, List<Page> pages);

    /** The workers that will be sent to soon, in place of the last list. */
    void keepConnected(List<String> addresses);

    void begin(Order.Begin begin);

    /** To be answered with {@link WorkerCore#finished} or {@link WorkerCore#failed}, even if it is cancelled. */
    void execute(Job job);

    /** The job waits for a slot, and may fetch its files meanwhile. {@link #execute} or {@link #dropEarly} follows. */
    default void beginEarly(Job job) {}

    /** The job is cancelled, and its pages are about to go. This is not answered. */
    default void dropEarly(Job job) {}

    /** Beside the slots' jobs. To be answered with {@link WorkerCore#folded}. */
    void fold(FoldStep step);

    /** Puts pages on the disk for good, and answers with {@link WorkerCore#synced}. */
    void sync(String run, long attempt, List<Page> pages);

    /** Beside the slots' jobs. To be answered with {@link WorkerCore#stored}, within a bounded time. */
    default void store(Checkpoint checkpoint) {
        throw new UnsupportedOperationException("No run of this host has a stage with a name");
    }

    /** Beside the slots' jobs. To be answered with {@link WorkerCore#examined}, unless the machine has no input. */
    default void examine(Order.AboutCopies question) {}

    /** Whether blocks that have arrived are stuck on their way to the disk, and with them all that their sender says. */
    default boolean isDiskStuck() {
        return false;
    }

    /** The processor time of the thread that is executing the job, if that is known. */
    default OptionalLong cpuMillis(Job job) {
        return OptionalLong.empty();
    }

    /** Whether blocks take more than {@link WorkerCore#ROOMY_SHARE} of their memory. */
    default boolean isShortOfRoom() {
        return false;
    }

    /** The memory for blocks, beyond which they go to disk. */
    default long blockMemoryBytes() {
        return Long.MAX_VALUE;
    }

    default ScratchUse scratchOf(String run) {
        return ScratchUse.NONE;
    }

    /** After {@link WorkerCore#drain}: the process may end. It may be called again. */
    default void drained() {}

    /** The run has ended, and none of its jobs is executing. */
    void end(String run);
}
