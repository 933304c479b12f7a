package reckon.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Fold;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;

/**
 * Has blocks folded into the operators of this worker's coming tasks as they arrive. The leader knows nothing of it.
 *
 * <p>Only whole blocks of the inbox are folded, and each once. A job takes a folded state only if every block in it is
 * among its own input, and then reads the others. Otherwise it reads all, so a state may be lost at any time.
 */
final class Folding {
    /** Fewer bytes are not worth a step. */
    static final long LEAST_STEP_BYTES = 512 << 10;

    /** A job waits for a step that is under way. */
    private static final long MOST_STEP_BYTES = 4 << 20;

    /** What is folded from broadcasts serves whichever task of its stage begins first. */
    private static final int ANY_TASK = -1;

    record Key(int stage, int task, int fold) {}

    /** One fold's blocks. */
    static final class Pile {
        final Key key;
        final List<Integer> edges;
        final Deque<Block> waiting = new ArrayDeque<>();
        final Set<Block> folded = Collections.newSetFromMap(new IdentityHashMap<>());

        /** By edge, the producers whose blocks are waiting or folded. */
        final Map<Integer, BitSet> taken = new HashMap<>();

        long waitingBytes;
        long spentMillis;
        int missing;
        boolean busy;

        Fold.@Nullable State state;

        Pile(Key key, List<Integer> edges, int blocks) {
            this.key = key;
            this.edges = edges;
            this.missing = blocks;
        }

        boolean isDue() {
            return waitingBytes >= LEAST_STEP_BYTES || (missing == 0 && state != null && !waiting.isEmpty());
        }
    }

    private final WorkerRun owner;
    private final RunContext run;
    private final Map<Key, Pile> piles = new LinkedHashMap<>();

    /** The folds that take no more blocks. */
    private final Set<Key> closed = new HashSet<>();

    private int steps;

    Folding(WorkerRun owner) {
        this.owner = owner;
        this.run = owner.context;
    }

    /** The block has entered the inbox. */
    void arrived(Block block, Slot slot) {
        // Few of a large edge's partitions could be folded, and these would fill the memory for the whole stage.
        if (run.withholders.containsKey(block.edge)
                || (run.edge(block.edge).spread() == Spread.FORWARD && run.blockRoom.isOverdrawn(block.edge))) {
            return;
        }
        for (int stage : run.edge(block.edge).consumers()) {
            List<List<Integer>> folds = run.shape().stages().get(stage).folds();
            for (int fold = 0; fold < folds.size(); fold++) {
                if (folds.get(fold).contains(block.edge)) {
                    add(stage, fold, folds.get(fold), block, slot);
                }
            }
        }
    }

    private void add(int stage, int fold, List<Integer> edges, Block block, Slot slot) {
        int broadcasts = 0;
        for (int edge : edges) {
            broadcasts += run.edge(edge).spread() == Spread.BROADCAST ? 1 : 0;
        }
        var key = new Key(stage, broadcasts > 0 ? ANY_TASK : block.partition, fold);
        Pile pile = piles.get(key);
        if (closed.contains(key) || (broadcasts > 0 && broadcasts < edges.size())) {
            return;
        }
        if (pile == null) {
            if (!isExpectedHere(key, slot)) {
                return;
            }
            pile = new Pile(
                    key,
                    edges,
                    edges.stream().map(run::edge).mapToInt(this::producers).sum());
            piles.put(key, pile);
        }
        // A block that was dropped from the inbox may enter it again.
        BitSet taken = pile.taken.computeIfAbsent(block.edge, _ -> new BitSet());
        if (!taken.get(block.producer)) {
            taken.set(block.producer);
            pile.waiting.add(block.retain());
            pile.waitingBytes += block.bytes;
            pile.missing--;
        }
    }

    private int producers(EdgeShape edge) {
        return edge.spread() == Spread.FORWARD
                ? 1
                : run.shape().stages().get(edge.producer()).tasks();
    }

    private boolean isExpectedHere(Key key, Slot slot) {
        int tasks = run.shape().stages().get(key.stage()).tasks();
        IntStream candidates = key.task() == ANY_TASK ? IntStream.range(0, tasks) : IntStream.of(key.task());
        return run.edge(slot.edge).spread() == Spread.FORWARD
                || slot.readers.stream().anyMatch(reader -> reader.assign.stage() == key.stage())
                || candidates.anyMatch(
                        task -> run.shape().home(key.stage(), task).address().equals(run.self));
    }

    /** Starts steps until so many are under way, for the earliest stages first. */
    void start(int most) {
        while (steps < most) {
            Pile next = null;
            for (Pile pile : piles.values()) {
                if (!pile.busy
                        && !closed.contains(pile.key)
                        && pile.isDue()
                        && (next == null || pile.key.stage() < next.key.stage())) {
                    next = pile;
                }
            }
            if (next == null) {
                return;
            }
            start(next);
        }
    }

    private void start(Pile pile) {
        List<Block> blocks = new ArrayList<>();
        for (long bytes = 0; bytes < MOST_STEP_BYTES && !pile.waiting.isEmpty(); bytes += blocks.getLast().bytes) {
            blocks.add(pile.waiting.remove());
            pile.waitingBytes -= blocks.getLast().bytes;
        }
        pile.busy = true;
        steps++;
        run.effects.fold(new FoldStep(owner, pile, List.copyOf(blocks), pile.missing == 0 && pile.waiting.isEmpty()));
    }

    void ended(FoldStep step, Fold.Outcome outcome, long cpuMillis) {
        Pile pile = step.pile;
        pile.busy = false;
        pile.spentMillis += cpuMillis;
        steps--;
        step.blocks.forEach(Block::release);
        switch (outcome) {
            case Fold.Outcome.Took took -> {
                pile.state = took.state();
                pile.folded.addAll(step.blocks);
            }
            case Fold.Outcome.Full full -> {
                pile.state = full.state();
                close(pile);
            }
            case Fold.Outcome.Lost _ -> drop(pile);
        }
        if (!pile.equals(piles.get(pile.key))) {
            drop(pile);
        }
    }

    /** Whether the job must wait for a step. No further one starts for it. */
    boolean holdsUp(Job job) {
        List<Pile> own = pilesOf(job);
        own.forEach(this::close);
        return own.stream().anyMatch(pile -> pile.busy);
    }

    /** Gives a job that is about to execute what was folded for it. */
    void handOver(Job job) {
        for (Pile pile : pilesOf(job)) {
            piles.remove(pile.key);
            if (pile.state != null && job.takeFolded(pile.key.fold(), pile.state, pile.folded)) {
                job.foldedMillis += pile.key.task() == ANY_TASK ? 0 : pile.spentMillis;
                pile.state = null;
            }
            drop(pile);
        }
        for (int fold = 0; fold < run.shape().stages().get(job.stage()).folds().size(); fold++) {
            closed.add(new Key(job.stage(), job.task(), fold));
            closed.add(new Key(job.stage(), ANY_TASK, fold));
        }
    }

    private List<Pile> pilesOf(Job job) {
        return piles.values().stream()
                .filter(pile -> pile.key.stage() == job.stage()
                        && (pile.key.task() == job.task() || pile.key.task() == ANY_TASK))
                .toList();
    }

    /** The edge's blocks are dropped, or some of them are and will come again. */
    void forget(int edge) {
        List.copyOf(piles.values()).stream()
                .filter(pile -> pile.edges.contains(edge))
                .forEach(this::drop);
    }

    void clear() {
        List.copyOf(piles.values()).forEach(this::drop);
    }

    boolean isBusy() {
        return steps > 0;
    }

    private void close(Pile pile) {
        closed.add(pile.key);
        pile.waiting.forEach(Block::release);
        pile.waiting.clear();
        pile.waitingBytes = 0;
    }

    private void drop(Pile pile) {
        close(pile);
        piles.remove(pile.key, pile);
        if (pile.state != null) {
            pile.state.drop();
            pile.state = null;
        }
    }
}
