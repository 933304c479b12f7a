package reckon.exchange;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.plan.Edge;
import reckon.protocol.Homes;
import reckon.protocol.Renumbering;
import reckon.protocol.Result;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;

/** The blocks of one attempt: the worker's own, or another's durable copy. */
final class Output {
    private final RunShape shape;
    private final Map<Integer, @Nullable Block[]> byEdge = new TreeMap<>();
    /** Null for a copy that is not sealed yet. */
    @Nullable
    Result result;
    /** Its durable blocks are synced, so the leader may know of it. */
    boolean counts;

    /** The edges that are left to {@link Withholding}. */
    final BitSet withheld = new BitSet(0);

    Output(RunShape shape) {
        this.shape = shape;
    }

    static int placeOf(EdgeShape edge, int partition) {
        return edge.spread() == Spread.PARTITIONED ? partition : 0;
    }

    /** Takes over the caller's use of the block. */
    void put(Block block) {
        EdgeShape edge = shape.edges().get(block.edge);
        @Nullable Block[] blocks = byEdge.computeIfAbsent(block.edge, _ -> new Block[edge.blocksPerAttempt()]);
        int place = placeOf(edge, block.partition);
        if (blocks[place] == null) {
            blocks[place] = block;
        } else {
            block.release();
        }
    }

    @Nullable
    Block get(int edge, int partition) {
        @Nullable Block[] blocks = byEdge.get(edge);
        return blocks == null ? null : blocks[placeOf(shape.edges().get(edge), partition)];
    }

    List<Block> blocks(int edge) {
        List<Block> present = new ArrayList<>();
        for (Block block : byEdge.getOrDefault(edge, new Block[0])) {
            if (block != null) {
                present.add(block);
            }
        }
        return present;
    }

    List<Block> blocks() {
        return byEdge.keySet().stream().flatMap(edge -> blocks(edge).stream()).toList();
    }

    List<Block> durableBlocks(int stage) {
        return durableEdges(stage).stream()
                .flatMap(edge -> blocks(edge).stream())
                .toList();
    }

    boolean hasAllDurableBlocks(int stage) {
        return durableEdges(stage).stream()
                .allMatch(edge -> blocks(edge).size() == shape.edges().get(edge).blocksPerAttempt());
    }

    private List<Integer> durableEdges(int stage) {
        return shape.stages().get(stage).outputs().stream()
                .filter(edge -> shape.edges().get(edge).mode() == Edge.Mode.DURABLE)
                .toList();
    }

    /** The same blocks and result for the next execution. This one must still be closed. */
    Output inheritedAs(Renumbering ids) {
        var heir = new Output(ids.next());
        blocks().forEach(block -> heir.put(block.on(ids.edge(block.edge))));
        heir.result = ids.of(Objects.requireNonNull(result));
        heir.counts = counts;
        return heir;
    }

    /** Whether a partition's block is dropped when this worker has it. A reader looks for a streamed block only at its first home. */
    boolean forgetsOnceAt(String address, Block block, RunShape now) {
        EdgeShape edge = now.edges().get(block.edge);
        int reader = edge.consumers().getFirst();
        Homes homes = now.homes().get(reader);
        return edge.forgets()
                && !Objects.requireNonNull(result).whole()
                && homes.current(block.partition) == homes.first(block.partition)
                && now.home(reader, block.partition).address().equals(address);
    }

    void forget(Block block) {
        @Nullable Block[] blocks = byEdge.get(block.edge);
        int place = placeOf(shape.edges().get(block.edge), block.partition);
        if (blocks != null && block.equals(blocks[place])) {
            blocks[place] = null;
            block.release();
        }
    }

    void release(int edge) {
        blocks(edge).forEach(Block::release);
        byEdge.remove(edge);
    }

    void close() {
        List.copyOf(byEdge.keySet()).forEach(this::release);
    }
}
