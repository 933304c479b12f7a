package reckon.exchange;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.protocol.NamedStage;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.protocol.Result;

/** Finished tasks of one stage on their way to the store. It holds their pages until it is handed back, whatever becomes of the run. */
public final class Checkpoint {
    /** Of one worker. */
    public static final int MOST_AT_ONCE = 4;

    /** @param result {@link NamedStage#withoutIds without ids} */
    public record Task(Result result, List<Part> parts) {}

    /** @param output the place of its edge among {@link NamedStage#outputs} */
    public record Part(int output, int partition, Page page) {}

    private final Order.Store order;
    private final List<Task> tasks = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();

    /** Leaves out the attempts of which a block is gone. */
    Checkpoint(Order.Store order, RunContext run, Outputs outputs) {
        this.order = order;
        int blocksOfATask = stage().outputs().stream()
                .mapToInt(edge -> run.edge(edge).blocksPerAttempt())
                .sum();
        for (long attempt : order.attempts()) {
            Output output = outputs.find(attempt);
            if (output != null && output.result != null && output.blocks().size() == blocksOfATask) {
                add(output.result, output.blocks());
            }
        }
    }

    private void add(Result result, List<Block> made) {
        List<Part> parts = new ArrayList<>();
        for (Block block : made) {
            blocks.add(block.retain());
            int output = stage().outputs().indexOf(block.edge);
            block.pages.forEach(page -> parts.add(new Part(output, block.partition, page)));
        }
        tasks.add(new Task(stage().withoutIds(result), parts));
    }

    public String run() {
        return order.run();
    }

    public NamedStage stage() {
        return order.stage();
    }

    public List<Task> tasks() {
        return tasks;
    }

    Report.Stored close(@Nullable String place, long millis) {
        long bytes = blocks.stream().mapToLong(block -> block.bytes).sum();
        blocks.forEach(Block::release);
        int[] indexes = tasks.stream().mapToInt(task -> task.result().task()).toArray();
        return new Report.Stored(run(), stage(), indexes, place, bytes, millis);
    }
}
