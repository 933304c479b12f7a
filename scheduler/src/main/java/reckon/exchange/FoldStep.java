package reckon.exchange;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.Fold;

/** Some blocks to fold into one operator of a task that has not begun. */
public final class FoldStep {
    final WorkerRun owner;
    final Folding.Pile pile;
    final List<Block> blocks;

    private final Fold.@Nullable State state;
    private final boolean last;

    FoldStep(WorkerRun owner, Folding.Pile pile, List<Block> blocks, boolean last) {
        this.owner = owner;
        this.pile = pile;
        this.blocks = blocks;
        this.state = pile.state;
        this.last = last;
    }

    public String run() {
        return owner.context.name;
    }

    public int stage() {
        return pile.key.stage();
    }

    /** Its place among those of the stage. */
    public int fold() {
        return pile.key.fold();
    }

    /** What the steps before it made; null for the first. */
    public Fold.@Nullable State state() {
        return state;
    }

    /** With these blocks, the operator has all. */
    public boolean isLast() {
        return last;
    }

    public List<Page> pages(int edge) {
        return Block.pagesOf(blocks.stream().filter(block -> block.edge == edge));
    }
}
