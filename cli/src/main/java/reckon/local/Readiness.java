package reckon.local;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import reckon.client.ClusterView;
import reckon.client.UnknownOutcomeException;
import reckon.plan.ReckonException;

/** Waits until the nodes of a local cluster take part in it. */
final class Readiness {
    enum Need {
        EVERY_NODE,
        /** The nodes that were just started. A command can do without any other, as on a real cluster. */
        USE,
        /** The same, or that all nodes are up and none can go on without an operator. */
        REPAIR
    }

    private static final Duration LIMIT = Duration.ofSeconds(90);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int STUCK_POLLS = 30;
    private static final int LOG_LINES = 5;

    private final LocalCluster cluster;
    private final Need need;

    Readiness(LocalCluster cluster, Need need) {
        this.cluster = cluster;
        this.need = need;
    }

    void await(List<NodeProcess> started) throws IOException {
        List<NodeProcess> nodes = need == Need.EVERY_NODE ? cluster.nodes() : started;
        long giveUp = System.nanoTime() + LIMIT.plusSeconds(nodes.size()).toNanos();
        int stuckPolls = 0;
        while (true) {
            LockSupport.parkNanos(POLL.toNanos());
            for (NodeProcess node : nodes) {
                if (node.process().isEmpty()) {
                    List<String> log = Files.readAllLines(node.log());
                    throw failure(
                            node,
                            "ended:\n"
                                    + String.join("\n", log.subList(Math.max(0, log.size() - LOG_LINES), log.size())));
                }
            }
            ClusterView view = ClusterView.of(cluster.client(Duration.ZERO));
            // Workers wait for the warehouse, and the operator needs the coordinators to mend it.
            Optional<String> problem = view.warehouseProblem();
            Optional<NodeProcess> late = nodes.stream()
                    .filter(node -> !isReady(node, view) && (problem.isEmpty() || !isKeptOut(node, view)))
                    .findFirst();
            if (late.isEmpty()) {
                problem.ifPresent(text -> System.err.println("reckon: " + text));
                return;
            }
            // Only when all have started and none can go on is there nothing to wait for.
            boolean stuck = view.nodes().stream().allMatch(ClusterView.Node::blocked);
            stuckPolls = stuck ? stuckPolls + 1 : 0;
            if (stuckPolls > STUCK_POLLS && need == Need.REPAIR) {
                return;
            }
            if (stuckPolls > STUCK_POLLS || System.nanoTime() - giveUp > 0) {
                String why = view.node(late.get().id())
                        .map(ClusterView.Node::waitingFor)
                        .orElse("see " + late.get().log());
                throw failure(late.get(), "is not ready: " + why);
            }
        }
    }

    private static boolean isReady(NodeProcess process, ClusterView view) {
        return view.majority()
                && view.node(process.id())
                        .filter(node -> node.alive()
                                && node.waitingFor() == null
                                && process.lastPid().equals(Optional.ofNullable(node.pid())))
                        .isPresent();
    }

    private static boolean isKeptOut(NodeProcess process, ClusterView view) {
        return process.role().equals("worker")
                && view.node(process.id()).map(ClusterView.Node::waitingFor).isPresent();
    }

    /** A command that only needs the cluster has learnt nothing of its run. */
    private RuntimeException failure(NodeProcess node, String what) {
        String message = node.id() + " " + what;
        return need == Need.EVERY_NODE
                ? new ReckonException(ReckonException.Kind.TRANSIENT, message)
                : new UnknownOutcomeException(message);
    }
}
