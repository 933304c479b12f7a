package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import reckon.task.Folders;

/** Does things to a cluster, and records them with the spans in which coordinators had no majority. For one thread. */
final class Faults {
    private interface Change {
        void apply() throws IOException;
    }

    private record Cut(int from, int to) {}

    /** For a node that is woken or reached again to be heard. One that was started counts once the leader knows it. */
    private static final long TO_BE_HEARD = FailureCheck.micros(5);

    private static final Duration TO_BE_LOGGED = Duration.ofSeconds(3);

    private final Cluster cluster;
    private final History history;
    private final Set<Cut> cuts = new HashSet<>();
    private final Map<Node, Long> aloneSince = new LinkedHashMap<>();
    private final Map<Node, Long> awaySince = new LinkedHashMap<>();
    private final Set<Node> restarting = new HashSet<>();

    Faults(Cluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
    }

    void kill(List<Node> nodes) {
        restarting.addAll(nodes);
        change("kill " + nodes, () -> nodes.stream().filter(Node::isStarted).forEach(Node::kill));
    }

    void drain(Node worker) {
        restarting.add(worker);
        change("drain " + worker, () -> assertThat(worker.terminate()).isZero());
    }

    void pause(List<Node> nodes) {
        change("pause " + nodes, () -> nodes.stream().filter(Node::isAwake).forEach(Node::pause));
    }

    /** Wakes those that are paused and starts those that are down, without waiting for them. */
    void revive(List<Node> nodes) {
        change("revive " + nodes, () -> {
            for (Node node : nodes) {
                if (node.isPaused()) {
                    node.resume();
                } else if (!node.isStarted()) {
                    node.start();
                }
            }
        });
    }

    /** Kills them and empties their disks. */
    void wipe(List<Node> nodes) {
        kill(nodes);
        change("wipe " + nodes, () -> {
            for (Node node : nodes) {
                Folders.delete(node.folder);
            }
        });
    }

    /** Copies the node's folder as a snapshot of its disk would. */
    void backUp(Node node) {
        boolean awake = node.isAwake();
        pause(List.of(node));
        change("back up " + node, () -> {
            Folders.delete(backupOf(node));
            FileUtils.copyDirectory(node.folder.toFile(), backupOf(node).toFile());
        });
        revive(awake ? List.of(node) : List.of());
    }

    /** Kills it and puts back the folder of its last backup. */
    void rollBack(Node node) {
        wipe(List.of(node));
        change("roll back " + node, () -> FileUtils.copyDirectory(backupOf(node).toFile(), node.folder.toFile()));
    }

    /** Kills it, and deletes, cuts short or changes one file of its ledger. */
    void damage(Node coordinator, Random random) {
        kill(List.of(coordinator));
        List<Path> files = LiveFiles.under(coordinator.folder.resolve("ledger"))
                .filter(file -> file.toFile().length() > 0)
                .sorted()
                .toList();
        Path file = files.get(random.nextInt(files.size()));
        // Most of an open segment of the log is padding.
        int place = random.nextInt((int) Math.min(file.toFile().length(), 1 << random.nextInt(4, 18)));
        String how = List.of("delete", "cut", "change").get(random.nextInt(3));
        change("damage: %s %s at %d".formatted(how, file, place), () -> {
            byte[] bytes = Files.readAllBytes(file);
            bytes[place] ^= 0x55;
            if (how.equals("delete")) {
                Files.delete(file);
            } else {
                Files.write(file, how.equals("cut") ? Arrays.copyOf(bytes, place) : bytes);
            }
        });
    }

    /** For so long it can make files but write nothing into any, not even into its log. */
    void fillDisks(Node node, int millis) {
        Instant from = Instant.now();
        change("fill the disks of " + node, () -> node.limitFiles("0"));
        Wait.millis(millis);
        change("free the disks of " + node, () -> node.limitFiles("unlimited"));
        history.add(new Event.FullDisks(node.id, from, Instant.now().plus(TO_BE_LOGGED)));
    }

    /** What the machines of the first nodes send to those of the others vanishes. Clients still reach all. */
    void cutOneWay(List<Node> from, List<Node> to) {
        change("cut " + from + " -> " + to, () -> {
            for (Node sender : from) {
                for (Node receiver : to) {
                    if (sender.machine != receiver.machine && cuts.add(new Cut(sender.machine, receiver.machine))) {
                        cluster.network.cut(sender.machine, receiver.machine);
                    }
                }
            }
        });
    }

    /** So many in a hundred of the packets to its machine vanish. */
    void losePackets(Node node, int percent) {
        change("lose " + percent + "% of the packets to " + node, () -> cluster.network.lose(node.machine, percent));
    }

    /** Parts these nodes from all others, both ways. */
    void isolate(List<Node> side) {
        List<Node> others =
                cluster.nodes().stream().filter(node -> !side.contains(node)).toList();
        cutOneWay(side, others);
        cutOneWay(others, side);
    }

    /** Returns how many packets the cuts dropped. */
    long heal() {
        AtomicLong dropped = new AtomicLong();
        change("heal", () -> {
            dropped.set(cluster.network.heal());
            cuts.clear();
        });
        return dropped.get();
    }

    /** Ends every fault, and waits until all nodes take part again. */
    void calm() {
        heal();
        revive(cluster.nodes());
        cluster.awaitReady();
        restarting.clear();
        noteAbsences(history.now());
    }

    /** Whether every coordinator is alone. */
    boolean isOutage() {
        return aloneSince.keySet().containsAll(cluster.coordinators);
    }

    /**
     * A span begins after a change and ends before one, so it never claims more than is certain. It lasts through the
     * changes between, since none of them both joins nodes and parts them.
     */
    private void change(String what, Change change) {
        long before = history.now();
        history.add(new Event.Fault(before, what));
        try {
            change.apply();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<Node> alone = cluster.coordinators.stream()
                .filter(node -> 1
                                + cluster.followersOf(node).stream()
                                        .filter(other -> areInTouch(node, other))
                                        .count()
                        < cluster.majority)
                .toList();
        if (isOutage() && !alone.containsAll(cluster.coordinators)) {
            history.add(new Event.Outage(new Event.Span(Collections.max(aloneSince.values()), before)));
        }
        aloneSince.forEach((node, since) -> {
            if (!alone.contains(node)) {
                history.add(new Event.Alone(new Event.Span(since, before), node.id));
            }
        });
        aloneSince.keySet().retainAll(alone);
        alone.forEach(node -> aloneSince.putIfAbsent(node, history.now()));
        noteAbsences(before);
    }

    /** Unlike the spans of coordinators, these excuse failures, and so never claim less than is possible. */
    private void noteAbsences(long before) {
        List<Node> away = Stream.concat(
                        cluster.workers.stream().filter(this::cannotWork),
                        cluster.store().stream()
                                .filter(store -> isDown(store)
                                        || cluster.nodes().stream().anyMatch(node -> areParted(node, store))))
                .toList();
        awaySince.forEach((node, since) -> {
            if (!away.contains(node)) {
                history.add(new Event.Away(new Event.Span(since, history.now() + TO_BE_HEARD), node.id));
            }
        });
        awaySince.keySet().retainAll(away);
        away.forEach(node -> awaySince.putIfAbsent(node, before));
    }

    /** A worker that cannot use the warehouse gets no work. */
    private boolean cannotWork(Node worker) {
        return isDown(worker)
                || cluster.store().stream().anyMatch(store -> isDown(store) || areParted(worker, store))
                || cluster.coordinators.stream()
                        .anyMatch(other -> areParted(worker, other) && !aloneSince.containsKey(other));
    }

    private boolean isDown(Node node) {
        return node.isPaused() || restarting.contains(node);
    }

    private boolean areParted(Node one, Node other) {
        return cuts.contains(new Cut(one.machine, other.machine)) || cuts.contains(new Cut(other.machine, one.machine));
    }

    /** An entry and its acknowledgement need both ways. */
    private boolean areInTouch(Node one, Node other) {
        return one.isAwake() && other.isAwake() && !areParted(one, other);
    }

    private static Path backupOf(Node node) {
        return node.folder.resolveSibling(node.id + ".backup");
    }
}
