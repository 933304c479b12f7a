package reckon.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reckon.plan.Edge;
import reckon.protocol.RunShape.Peer;

/**
 * A tree over a roster, so that nobody sends one thing to more than a few workers.
 *
 * @param rotation the place in the roster of the tree's first worker; it spreads the load of many trees
 */
public record RelayTree(List<Peer> roster, int rotation) {
    public static final int FAN_OUT = Edge.Routing.Broadcast.FAN_OUT;

    /** Those that the origin sends to. */
    public List<String> top(Set<String> avoided) {
        List<String> children = new ArrayList<>();
        addChildren(-1, avoided, children);
        return children;
    }

    /** Those that the worker at a place of the roster sends to. It stands in for its avoided children. */
    public List<String> below(int place, Set<String> avoided) {
        List<String> children = new ArrayList<>();
        addChildren(Math.floorMod(place - rotation, roster.size()), avoided, children);
        return children;
    }

    private void addChildren(int position, Set<String> avoided, List<String> children) {
        int first = (position + 1) * FAN_OUT;
        for (int child = first; child < Math.min(first + FAN_OUT, roster.size()); child++) {
            String address = roster.get((child + rotation) % roster.size()).address();
            if (avoided.contains(address)) {
                addChildren(child, avoided, children);
            } else {
                children.add(address);
            }
        }
    }
}
