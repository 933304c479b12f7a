package reckon.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reckon.plan.Lists;
import reckon.protocol.Order;
import reckon.protocol.RunShape;
import reckon.protocol.Topology;

/** Keeps a run's shape in step with the workers that come, go or prove slow, and tells all workers of each change. */
final class Roster {
    /** An announcement is a message to every worker, so a run of losses or joins must not make one in each tick. */
    private static final int ANNOUNCED_A_MILLISECOND = 4;

    private final Run run;
    private final Topology topology;

    /** Since the last announcement. They hold nothing that was pushed. */
    private final Set<Member> joined = new LinkedHashSet<>();

    /** The workers that are pushed to, and the id of the shape since which they have been without a break. */
    private final Map<String, Long> pushedSince = new HashMap<>();

    private Set<String> avoided;
    private Map<String, Integer> shares = Map.of();
    private long nextAnnouncementMillis;

    /** @param topology as configured */
    Roster(Run run, Topology topology) {
        this.run = run;
        this.topology = topology;
        this.avoided = Set.copyOf(run.shape.avoided());
        notePushed();
    }

    void join(Member member) {
        joined.add(member);
        pushedSince.remove(member.address);
    }

    /** Whether producers have pushed to the worker ever since the run had that shape. */
    boolean isPushedSince(String address, long shapeId) {
        return pushedSince.getOrDefault(address, Long.MAX_VALUE) <= shapeId;
    }

    /** Returns whether the run has gained a worker, or shares its homes otherwise. */
    boolean announceIfDue() {
        boolean isSharedAnew = !shares.equals(run.paces.shares());
        if (run.now < nextAnnouncementMillis || (joined.isEmpty() && avoided.equals(run.avoided) && !isSharedAnew)) {
            return false;
        }
        nextAnnouncementMillis = run.now + run.members.aliveCount() / ANNOUNCED_A_MILLISECOND;
        boolean hasGained = !joined.isEmpty() || !run.avoided.containsAll(avoided);
        long id = run.members.nextAttemptId();
        List<RunShape.Peer> peers =
                joined.stream().map(member -> member.peer(id)).toList();
        List<RunShape.Peer> roster = run.shape.rosterWith(peers);
        var change = new Order.Reshape(
                run.name,
                run.shape.id(),
                id,
                peers,
                List.copyOf(run.avoided),
                Lists.map(run.stages, StageState::phase),
                edgesFor(roster),
                topology.resolve(roster),
                run.paces.shares());
        shares = change.shares();
        run.shape = run.shape.after(change);
        run.members.broadcast(change);
        joined.clear();
        avoided = Set.copyOf(run.avoided);
        notePushed();
        return hasGained || isSharedAnew;
    }

    /** A broadcast that has begun to go to everyone goes on so, or its readers could not tell what is on its way. */
    private List<RunShape.EdgeShape> edgesFor(List<RunShape.Peer> roster) {
        List<RunShape.EdgeShape> edges = new ArrayList<>(RunShape.edgesOf(run.request.plan(), roster));
        for (int id = 0; id < edges.size(); id++) {
            if (!edges.get(id).wide() && run.producerOf(id).begun) {
                edges.set(id, run.edge(id));
            }
        }
        return edges;
    }

    private void notePushed() {
        run.shape.roster().forEach(peer -> pushedSince.putIfAbsent(peer.address(), run.shape.id()));
        pushedSince.keySet().removeAll(avoided);
    }
}
