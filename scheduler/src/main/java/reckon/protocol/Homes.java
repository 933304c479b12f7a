package reckon.protocol;

import java.util.List;
import java.util.Set;
import reckon.protocol.RunShape.Peer;

/** Where each task is expected to run. Producers push by it and the leader places by it, without asking each other. */
public final class Homes {
    private final RunShape shape;
    private final Set<String> avoided;

    /** @param avoided a live view of the workers that are no home for now */
    public Homes(RunShape shape, Set<String> avoided) {
        this.shape = shape;
        this.avoided = avoided;
    }

    /** The home while nothing has failed. */
    public String first(int stage, int task) {
        return shape.roster().get(placeOf(stage, task)).address();
    }

    /** An avoided worker's n-th task goes to the n-th worker after it, so that its recovery is spread. */
    public String current(int stage, int task) {
        String first = first(stage, task);
        if (!avoided.contains(first)) {
            return first;
        }
        List<Peer> roster = shape.roster();
        int toSkip = task / roster.size() % Math.max(1, roster.size() - avoided.size());
        int place = placeOf(stage, task);
        for (int step = 1; step < roster.size(); step++) {
            String address = roster.get((place + step) % roster.size()).address();
            if (!avoided.contains(address) && toSkip-- == 0) {
                return address;
            }
        }
        return first;
    }

    private int placeOf(int stage, int task) {
        return (shape.stages().get(stage).homeOffset() + task) % shape.roster().size();
    }
}
