package reckon.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Broadcasts the small blocks of many producers together. Each on its own way, they would make a message for every pair of
 * workers. So they go to one worker, which sends them down one tree when it has them all. Like a relay it promises
 * nothing, and a reader pulls what it lacks.
 */
final class Collector {
    /** A block may never be pushed, such as that of a task that ran again. The others then go without it. */
    private static final long PATIENCE_MILLIS = 1_000;

    private static final long PATIENCE_WHILE_READ_MILLIS = 100;

    private static final class Held {
        final List<Block> blocks = new ArrayList<>();
        long arrivalMillis;
    }

    private final RunContext run;
    private final Broadcasts broadcasts;
    private final IntPredicate isRead;
    private final Map<Integer, Held> byEdge = new LinkedHashMap<>();

    Collector(RunContext run, Broadcasts broadcasts, IntPredicate isRead) {
        this.run = run;
        this.broadcasts = broadcasts;
        this.isRead = isRead;
    }

    /** A producer has sent the block to this worker's inbox, or is this worker. */
    void take(Block block, Slot slot) {
        if (run.edge(block.edge).collected()
                && run.shape().collectorOf(block.edge).address().equals(run.self)) {
            Held held = byEdge.computeIfAbsent(block.edge, _ -> new Held());
            held.blocks.add(block.retain());
            held.arrivalMillis = run.now();
            if (slot.isComplete()) {
                passOn(block.edge);
            }
        }
    }

    void tick() {
        for (int edge : List.copyOf(byEdge.keySet())) {
            Held held = byEdge.get(edge);
            long patienceMillis = isRead.test(edge) ? PATIENCE_WHILE_READ_MILLIS : PATIENCE_MILLIS;
            if (held != null && run.now() - held.arrivalMillis >= patienceMillis) {
                passOn(edge);
            }
        }
    }

    private void passOn(int edge) {
        Held held = byEdge.remove(edge);
        if (held != null) {
            held.blocks.forEach(broadcasts::begin);
            held.blocks.forEach(Block::release);
        }
    }

    void close() {
        byEdge.values().forEach(held -> held.blocks.forEach(Block::release));
        byEdge.clear();
    }
}
