package reckon.exchange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.FileRead;
import reckon.plan.Fold;
import reckon.plan.TaskReport;
import reckon.protocol.Order;
import reckon.protocol.Result;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;
import reckon.protocol.Topology;

/** An attempt with all of its input. While it executes, only the thread that executes it adds output. */
public final class Job {
    private static final long LEAST_COSTLY_MILLIS = 1_000;

    /** A twentieth of what one connection to a store carries, as in the price of a checkpoint. */
    private static final long COSTLY_BYTES_A_MILLISECOND = 4_000;

    /** What the attempt has sent to one partition. */
    private static final class Draft {
        final List<Page> pages = new ArrayList<>(1);
        long rows;
    }

    final Order.Assign assign;

    /** The time that went into its states, but for those of broadcasts, which any worker may have. */
    long foldedMillis;

    long startedMillis;

    /** By edge: what it has sent, and how much of that may stay in memory. */
    private final long[] sentBytes;

    private final double[] roomBytes;
    private final RunShape shape;
    private final Map<Integer, List<Block>> inputs;
    private final Map<Integer, Draft[]> drafts = new HashMap<>();
    private final Map<Integer, Fold.State> states = new TreeMap<>();
    private final Map<Integer, Set<Block>> foldedBlocks = new HashMap<>();
    private @Nullable Result restored;
    private volatile boolean cancelled;
    private volatile boolean multiplied;
    private boolean multipliedIsTold;
    private boolean passes;
    private final AtomicBoolean hurried = new AtomicBoolean();

    /** @param inputs retained for it, by edge and producer */
    Job(Order.Assign assign, RunShape shape, Map<Integer, List<Block>> inputs) {
        this.assign = assign;
        this.shape = shape;
        this.inputs = inputs;
        sentBytes = new long[shape.edges().size()];
        roomBytes = new double[sentBytes.length];
        for (int edge : shape.stages().get(stage()).outputs()) {
            drafts.put(edge, new Draft[shape.edges().get(edge).blocksPerAttempt()]);
        }
    }

    public String run() {
        return assign.run();
    }

    public long attempt() {
        return assign.attempt();
    }

    public int stage() {
        return assign.stage();
    }

    public int task() {
        return assign.task();
    }

    /** See {@link Order.Assign#voucher}. */
    public Optional<List<FileRead>> voucher() {
        return Optional.ofNullable(assign.voucher());
    }

    /** Where its output is stored, if it is to fetch that and compute nothing. */
    public Optional<Order.Restore> restore() {
        return Optional.ofNullable(assign.restore());
    }

    /** Whether its run is small. */
    public boolean mayPass() {
        return assign.mayPass();
    }

    /** See {@link Order.Assign#reuses}. */
    public boolean reuses() {
        return assign.reuses();
    }

    /** Whether it executes in the worker's lane, beside the slots and with little memory. */
    public boolean passes() {
        return passes;
    }

    /** Before it executes. */
    void pass() {
        passes = true;
    }

    /** Adds a stored page, as {@link Checkpoint.Part} described it. */
    public void addStored(int output, int partition, Page page) {
        add(restore().orElseThrow().stage().outputs().get(output), partition, page, 0);
    }

    /** All stored pages have been added. Returns the report with which to finish it. */
    public TaskReport restoredAs(Result stored) {
        restored = restore().orElseThrow().stage().withIds(stored);
        return restored.report();
    }

    /** In the order of their producers. */
    public List<Page> pages(int edge) {
        return Block.pagesOf(blocks(edge).stream());
    }

    /** What was folded for it before it began, by the fold's place in its stage. */
    public Map<Integer, Fold.State> folded() {
        return Collections.unmodifiableMap(states);
    }

    /** The pages that are not in a fold's state. */
    public List<Page> unfolded(int fold, int edge) {
        Set<Block> folded = foldedBlocks.getOrDefault(fold, Set.of());
        return Block.pagesOf(blocks(edge).stream().filter(block -> !folded.contains(block)));
    }

    /** Takes the state over, unless a block in it has since been replaced by another of the same producer. */
    boolean takeFolded(int fold, Fold.State state, Set<Block> blocks) {
        if (inputs.values().stream()
                        .flatMap(List::stream)
                        .filter(blocks::contains)
                        .count()
                < blocks.size()) {
            return false;
        }
        states.put(fold, state);
        foldedBlocks.put(fold, blocks);
        return true;
    }

    private long bytes(int edge) {
        return blocks(edge).stream().mapToLong(block -> block.bytes).sum();
    }

    /** The job now owns the page. */
    public void add(int edge, int partition, Page page, int rows) {
        Draft[] partitions = draftsOf(edge);
        int place = Output.placeOf(shape.edges().get(edge), partition);
        if (partitions[place] == null) {
            partitions[place] = new Draft();
        }
        partitions[place].pages.add(page);
        partitions[place].rows += rows;
        sentBytes[edge] += page.bytes();
    }

    /** Before it executes. */
    void allow(BlockRoom room, RunShape now) {
        shape.stages().get(stage()).outputs().forEach(edge -> roomBytes[edge] = room.forTask(edge, now));
    }

    void charge(BlockRoom room, RunShape now) {
        shape.stages().get(stage()).outputs().forEach(edge -> room.charge(edge, sentBytes[edge], now));
    }

    public int partitions(int edge) {
        return shape.edges().get(edge).partitions();
    }

    /** Whether the edge's pages will end on the disk anyway, so that they should go there at once. */
    public boolean outgrowsMemory(int edge) {
        return (double) sentBytes[edge] > roomBytes[edge]
                && shape.edges().get(edge).spread() != Spread.BROADCAST;
    }

    /** In a grid nobody has a connection to every other worker, to call it by. */
    private boolean withholds(int edge) {
        EdgeShape edgeShape = shape.edges().get(edge);
        return outgrowsMemory(edge) && edgeShape.goesToHomes() && shape.topology() != Topology.GRID;
    }

    /** See {@link reckon.plan.TaskPorts#multiplied}. Any thread may call. */
    public void noteMultiplied() {
        multiplied = true;
    }

    /** True once. */
    boolean takeMultiplied() {
        boolean isNews = multiplied && !multipliedIsTold;
        multipliedIsTold |= isNews;
        return isNews;
    }

    /** Any thread may ask. */
    public boolean isCancelled() {
        return cancelled;
    }

    void cancel() {
        cancelled = true;
    }

    /** Uses up the leave to repeat an upload, if it has that. Any thread may call. */
    public boolean takeLeaveToRepeat() {
        return hurried.getAndSet(false);
    }

    void hurry() {
        hurried.set(true);
    }

    long inputBytes() {
        return assign.inputs().stream().mapToLong(input -> bytes(input.edge())).sum();
    }

    /** Turns what it sent into blocks. */
    Output complete(TaskReport report, long millis) {
        List<Integer> edges = shape.stages().get(stage()).outputs();
        var output = new Output(shape);
        List<Result.Peak> peaks = restored != null
                ? restored.peaks()
                : edges.stream().flatMap(edge -> peakOf(edge).stream()).toList();
        long[] made = new long[edges.size()];
        for (int index = 0; index < made.length; index++) {
            made[index] = restored != null ? restored.made()[index] : digestOf(edges.get(index), report);
            addBlocks(edges.get(index), made[index], output);
            output.withheld.set(edges.get(index), withholds(edges.get(index)));
        }
        long[] seen = restored != null
                ? restored.seen()
                : assign.inputs().stream()
                        .mapToLong(input -> blocks(input.edge()).stream()
                                .mapToLong(block -> Result.term(block.producer, block.digest))
                                .sum())
                        .toArray();
        boolean forgets = assign.push()
                && edges.stream().anyMatch(edge -> shape.edges().get(edge).forgets())
                && !isCostly(millis, output);
        output.result = new Result(
                attempt(),
                stage(),
                task(),
                millis,
                report,
                made,
                seen,
                peaks,
                countRemote(),
                !forgets,
                restored != null);
        return output;
    }

    /** Its edges were streamed by an estimate. Little output of long work is kept anyway, so that it can be stored. */
    private static boolean isCostly(long millis, Output output) {
        return millis >= LEAST_COSTLY_MILLIS
                && output.blocks().stream().mapToLong(block -> block.bytes).sum()
                        <= millis * COSTLY_BYTES_A_MILLISECOND;
    }

    private Optional<Result.Peak> peakOf(int edge) {
        Draft[] partitions = draftsOf(edge);
        return IntStream.range(0, partitions.length)
                .filter(place -> partitions.length > 1 && partitions[place] != null)
                .mapToObj(place -> new Result.Peak(edge, place, partitions[place].rows))
                .max(Comparator.comparingLong(Result.Peak::rows));
    }

    /** The digest covers where the rows went as well as what they are. */
    private long digestOf(int edge, TaskReport report) {
        Draft[] partitions = draftsOf(edge);
        long digest = report.sent().stream()
                .filter(sent -> sent.edge() == edge)
                .mapToLong(TaskReport.Sent::digest)
                .sum();
        for (int place = 0; place < partitions.length; place++) {
            digest += partitions[place] == null || partitions[place].rows == 0
                    ? 0
                    : Result.term(place, partitions[place].rows);
        }
        return digest;
    }

    private void addBlocks(int edge, long digest, Output output) {
        Draft[] partitions = draftsOf(edge);
        EdgeShape edgeShape = shape.edges().get(edge);
        for (int place = 0; place < partitions.length; place++) {
            List<Page> pages = partitions[place] == null ? List.of() : partitions[place].pages;
            int partition = edgeShape.spread() == Spread.FORWARD ? task() : place;
            output.put(new Block(edge, task(), partition, attempt(), digest, pages));
        }
        drafts.remove(edge);
    }

    private long countRemote() {
        long bytes = 0;
        for (List<Block> blocks : inputs.values()) {
            for (Block block : blocks) {
                bytes += block.uncounted ? block.bytes : 0;
                block.uncounted = false;
            }
        }
        return bytes;
    }

    /** Lets go of its input, and of output that was not completed. */
    void close() {
        states.values().forEach(Fold.State::drop);
        inputs.values().forEach(blocks -> blocks.forEach(Block::release));
        for (Draft[] partitions : drafts.values()) {
            for (Draft draft : partitions) {
                if (draft != null) {
                    draft.pages.forEach(Page::free);
                }
            }
        }
    }

    private List<Block> blocks(int edge) {
        return Objects.requireNonNull(inputs.get(edge), "the stage does not read this edge");
    }

    private Draft[] draftsOf(int edge) {
        return Objects.requireNonNull(drafts.get(edge), "the stage does not produce this edge");
    }
}
