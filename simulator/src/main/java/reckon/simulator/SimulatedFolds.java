package reckon.simulator;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reckon.exchange.FoldStep;
import reckon.exchange.Job;
import reckon.exchange.Page;
import reckon.plan.Fold;

/** One worker's folded operators. A state is a sum over the pages that it took, so each must be in it exactly once. */
final class SimulatedFolds {
    /** What a step meets. */
    enum Fate {
        ROOM,
        FULL,
        LOST,
        /** The step succeeds, and then a task needs the memory. */
        EVICTED
    }

    final class State implements Fold.State {
        long sum;
        long bytes;
        private boolean dropped;

        private State() {
            held++;
        }

        @Override
        public void drop() {
            held -= dropped ? 0 : 1;
            dropped = true;
        }

        /** Returns false if the page could not be read. */
        boolean add(Page page) {
            var simulated = (SimulatedPage) page;
            sum += TaskModel.term(simulated.content());
            bytes += page.bytes();
            return simulated.read();
        }
    }

    /** The states that have not been dropped. */
    int held;

    Fold.Outcome fold(FoldStep step, List<Page> pages, Fate fate) {
        State state = step.state() instanceof State earlier ? earlier : new State();
        if (fate == Fate.FULL && !state.dropped) {
            return new Fold.Outcome.Full(state);
        }
        if (fate == Fate.LOST || state.dropped || !pages.stream().allMatch(state::add)) {
            state.drop();
            return new Fold.Outcome.Lost();
        }
        if (fate == Fate.EVICTED) {
            state.drop();
        }
        return new Fold.Outcome.Took(state);
    }

    /** The states that a job can still use, by fold. */
    static Map<Integer, State> of(Job job) {
        Map<Integer, State> usable = new TreeMap<>();
        job.folded().forEach((fold, state) -> {
            if (state instanceof State own && !own.dropped) {
                usable.put(fold, own);
            }
        });
        return usable;
    }
}
