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
    private record Lane(int step, List<Block> blocks, boolean streamed) {}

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
        for (Requests.Run run : Requests.of(steps, fileBytes, window.bytes(), window.isEmpty())) {
            List<Block> blocks = run.blocks().stream()
                    .map(range -> new Block(range, window, store))
                    .toList();
            for (int i = 0; i < blocks.size(); i++) {
                turns.add(new Turn(run.step(), run.streamed() ? (double) i / blocks.size() : 0, blocks.get(i)));
            }
            byStep.add(new Lane(run.step(), blocks, run.streamed()));
            byStart.put(blocks.getFirst().range.start(), byStep.getLast());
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
        if (nearest == null) {
            return offset;
        }
        Lane lane = nearest.getValue();
        List<Block> blocks = lane.blocks();
        int index = indexOf(offset, blocks);
        if (index < blocks.size()) {
            pass(lane, index);
        }
        long at = offset;
        for (; index < blocks.size() && !blocks.get(index).isDropped() && target.hasRemaining(); index++) {
            at = blocks.get(index).read(at, target);
        }
        return at;
    }

    /** The first block that ends after the offset. They are of one size, to a byte. */
    private static int indexOf(long offset, List<Block> blocks) {
        ByteRange first = blocks.getFirst().range;
        int index = (int) Math.min(blocks.size(), (offset - first.start()) / (first.length() + 1));
        while (index < blocks.size() && blocks.get(index).range.end() <= offset) {
            index++;
        }
        return index;
    }

    /** The block before stays, since a filter's column is read twice. */
    private void pass(Lane lane, int index) {
        while (!byStep.isEmpty() && byStep.getFirst().step() < lane.step()) {
            byStep.removeFirst().blocks().forEach(Block::drop);
        }
        for (int i = index - 2;
                lane.streamed() && i >= 0 && !lane.blocks().get(i).isDropped();
                i--) {
            lane.blocks().get(i).drop();
        }
        window.fill();
    }

    @Override
    public void close() {
        byStep.forEach(lane -> lane.blocks().forEach(Block::drop));
        window.remove(this);
    }
}
