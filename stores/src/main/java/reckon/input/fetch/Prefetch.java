package reckon.input.fetch;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import reckon.parquet.ByteRange;
import reckon.s3.Download;

/**
 * The foreseen bytes of one object. Blocks are asked for in the order in which they will be read, as far as the window
 * has room, and are dropped once the reader is past them. One that is needed does not wait for room.
 */
public final class Prefetch implements AutoCloseable {
    /** @param blocks by their starts */
    private record Lane(int step, NavigableMap<Long, Block> blocks, boolean streamed) {}

    /** @param progress how much of its step is read when it is needed, from 0 to 1 */
    private record Turn(int step, double progress, Block block) {}

    private final Window window;
    private final NavigableMap<Long, Lane> byStart = new TreeMap<>();
    private final Deque<Lane> byStep = new ArrayDeque<>();
    private final Deque<Block> waiting = new ArrayDeque<>();

    /** @param steps are read in this order, and the ranges of each side by side */
    public Prefetch(List<List<ByteRange>> steps, long fileBytes, Window window, Function<ByteRange, Download> store) {
        this.window = window;
        List<Turn> turns = new ArrayList<>();
        for (Requests.Run run : Requests.of(steps, fileBytes, window.bytes(), window.heldBytes(), window.scans())) {
            Lane lane = new Lane(run.step(), new TreeMap<>(), run.streamed());
            long start = run.blocks().getFirst().start();
            double length = run.blocks().getLast().end() - start;
            for (ByteRange range : run.blocks()) {
                Block block = new Block(range, window, store);
                lane.blocks().put(range.start(), block);
                turns.add(new Turn(run.step(), run.streamed() ? (range.start() - start) / length : 0, block));
            }
            byStep.add(lane);
            byStart.put(start, lane);
        }
        turns.sort(Comparator.comparingInt(Turn::step).thenComparingDouble(Turn::progress));
        turns.forEach(turn -> waiting.add(turn.block()));
        window.add(this);
    }

    void startWhatFits() {
        while (!waiting.isEmpty() && window.hasRoom()) {
            waiting.removeFirst().start();
        }
    }

    /** Copies from the offset on as far as that was foreseen and is not passed, and returns the offset after that. */
    public long read(long offset, ByteBuffer target) {
        // Each lane runs a little into the next, to which those bytes belong.
        Map.Entry<Long, Lane> nearest = byStart.floorEntry(offset);
        Map.Entry<Long, Block> first =
                nearest == null ? null : nearest.getValue().blocks().floorEntry(offset);
        if (nearest == null || first == null || offset >= first.getValue().range.end()) {
            return offset;
        }
        pass(nearest.getValue(), first.getKey());
        long at = offset;
        for (Block block = first.getValue();
                block != null && target.hasRemaining();
                block = nearest.getValue().blocks().get(at)) {
            at = block.read(at, target);
        }
        return at;
    }

    /** The block before stays, since a long header is read again. */
    private void pass(Lane lane, long blockStart) {
        while (byStep.getFirst().step() < lane.step()) {
            drop(byStep.removeFirst().blocks());
        }
        Long before = lane.blocks().lowerKey(blockStart);
        if (lane.streamed() && before != null) {
            drop(lane.blocks().headMap(before));
        }
        window.fill();
    }

    private static void drop(Map<Long, Block> blocks) {
        blocks.values().forEach(Block::drop);
        blocks.clear();
    }

    @Override
    public void close() {
        byStep.forEach(lane -> drop(lane.blocks()));
        window.remove(this);
    }
}
