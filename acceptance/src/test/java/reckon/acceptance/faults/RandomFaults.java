package reckon.acceptance.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Strikes a cluster in episodes: up to three faults that overlap, and then an end to all of them. The seed fixes the
 * kinds and their order; what they hit depends on timing too.
 */
final class RandomFaults {
    enum Kind {
        KILL_WORKER,
        DESTROY_MACHINE,
        KILL_ALL_WORKERS,
        PAUSE_WORKER,
        STUTTER_WORKER,
        STUTTER_ALL_WORKERS,
        RESTART_WORKER,
        STUTTER_COORDINATORS,
        KILL_STORE,
        PAUSE_STORE,
        KILL_LEADER,
        PAUSE_LEADER,
        KILL_FOLLOWERS,
        PAUSE_FOLLOWERS,
        KILL_EVERYTHING,
        WIPE_COORDINATOR,
        ROLL_BACK_COORDINATOR,
        ISOLATE_LEADER,
        ISOLATE_MACHINE,
        PARTITION,
        CUT_WORKERS_ONE_WAY,
        CUT_LEADER_ONE_WAY,
        CUT_LEADER_FROM_WORKERS,
        CUT_LEADER_FROM_A_FOLLOWER,
        CUT_LEADER_FROM_STORE;

        boolean isCut() {
            return compareTo(ISOLATE_LEADER) >= 0;
        }

        boolean needsAStore() {
            return name().endsWith("_STORE");
        }

        boolean harmsALog() {
            return this == WIPE_COORDINATOR || this == ROLL_BACK_COORDINATOR;
        }
    }

    /** Some faults outlast the half minute after which nodes give up on each other. */
    private static final int BEYOND_PATIENCE_MILLIS = 35_000;

    private static final int DURING_ADMISSION_MILLIS = 150;

    private final Cluster cluster;
    private final Faults faults;
    private final Random random;
    private final List<Kind> kinds;
    private final List<Kind> deck = new ArrayList<>();
    private final SortedMap<Kind, Integer> struck = new TreeMap<>();
    private long droppedPackets;

    RandomFaults(Trial trial, Random random) {
        cluster = trial.cluster;
        faults = trial.faults;
        this.random = random;
        kinds = Stream.of(Kind.values())
                .filter(kind -> !kind.isCut() || cluster.network instanceof Namespaces)
                .filter(kind -> !kind.needsAStore() || !cluster.store().isEmpty())
                .toList();
        cluster.coordinators.forEach(faults::backUp);
    }

    /**
     * Begins a moment after the clients have, and returns when all nodes take part again.
     *
     * @param onOutage is given the last known leader after each fault that leaves no majority
     */
    void episode(Consumer<Node> onOutage) {
        Node leader = cluster.leader();
        Wait.millis(random.nextInt(random.nextInt(4) == 0 ? DURING_ADMISSION_MILLIS : 2000));
        boolean logHarmed = false;
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            Kind kind = draw();
            // The promises hold while at most a minority of the coordinators' disks is old or empty.
            if (!(kind.harmsALog() && logHarmed)) {
                logHarmed |= kind.harmsALog();
                strike(kind, leader, onOutage);
                struck.merge(kind, 1, Integer::sum);
            }
            Wait.millis(random.nextInt(random.nextInt(4) == 0 ? 6000 : 1500));
            leader = cluster.currentLeader().orElse(leader);
        }
        if (random.nextInt(15) == 0) {
            Wait.millis(BEYOND_PATIENCE_MILLIS);
        }
        droppedPackets += faults.heal();
        faults.calm();
        if (random.nextInt(4) == 0) {
            faults.backUp(anyOf(cluster.coordinators));
        }
    }

    /**
     * Loses one coordinator, and restarts a second. The two that are left must finish the work by themselves, unless that one
     * comes back with an old disk. Only then does the lost one return, perhaps still taking itself for the leader.
     */
    void leaveTwoToThemselves(Random dice, Consumer<Node> onOutage, Runnable awaitWork) {
        Node leader = cluster.leader();
        Wait.millis(dice.nextInt(2000));
        Node lost = dice.nextBoolean() ? leader : anyOf(cluster.followersOf(leader), dice);
        switch (dice.nextInt(cluster.network instanceof Namespaces ? 3 : 2)) {
            case 0 -> faults.kill(List.of(lost));
            case 1 -> faults.pause(List.of(lost));
            // It still reaches the workers, the clients and the warehouse.
            default -> {
                faults.cutOneWay(List.of(lost), cluster.followersOf(lost));
                faults.cutOneWay(cluster.followersOf(lost), List.of(lost));
            }
        }
        Wait.millis(dice.nextInt(3000));
        Node second = anyOf(cluster.followersOf(lost), dice);
        boolean oldDisk = dice.nextInt(4) == 0;
        if (oldDisk) {
            faults.rollBack(second);
        } else {
            faults.kill(List.of(second));
        }
        onOutage.accept(leader);
        faults.revive(List.of(second));
        if (oldDisk) {
            Wait.millis(BEYOND_PATIENCE_MILLIS);
        } else {
            awaitWork.run();
        }
        droppedPackets += faults.heal();
        faults.calm();
    }

    SortedMap<Kind, Integer> struck() {
        return struck;
    }

    long droppedPackets() {
        return droppedPackets;
    }

    /** From a shuffled deck, so that a short trial does not meet one kind again and again. */
    private Kind draw() {
        if (deck.isEmpty()) {
            deck.addAll(kinds);
            Collections.shuffle(deck, random);
        }
        return deck.removeLast();
    }

    private void strike(Kind kind, Node leader, Consumer<Node> onOutage) {
        Node worker = anyOf(cluster.workers);
        List<Node> machine = cluster.workers.stream()
                .filter(other -> other.machine == worker.machine)
                .toList();
        List<Node> elsewhere = cluster.workers.stream()
                .filter(other -> !machine.contains(other))
                .toList();
        List<Node> followers = cluster.followersOf(leader);
        switch (kind) {
            case KILL_WORKER -> faults.kill(List.of(worker));
            case DESTROY_MACHINE -> faults.wipe(machine);
            case KILL_ALL_WORKERS -> faults.kill(cluster.workers);
            case PAUSE_WORKER -> faults.pause(List.of(worker));
            case STUTTER_WORKER -> stutter(List.of(worker), () -> {});
            case STUTTER_ALL_WORKERS -> stutter(cluster.workers, () -> {});
            case RESTART_WORKER -> {
                faults.kill(List.of(worker));
                faults.revive(List.of(worker));
            }
            case STUTTER_COORDINATORS -> stutter(cluster.coordinators, () -> onOutage.accept(leader));
            case KILL_STORE -> faults.kill(cluster.store());
            case PAUSE_STORE -> faults.pause(cluster.store());
            case KILL_LEADER -> faults.kill(List.of(leader));
            case PAUSE_LEADER -> faults.pause(List.of(leader));
            case KILL_FOLLOWERS -> faults.kill(followers);
            case PAUSE_FOLLOWERS -> faults.pause(followers);
            case KILL_EVERYTHING -> faults.kill(cluster.nodes());
            case WIPE_COORDINATOR -> faults.wipe(List.of(anyOf(cluster.coordinators)));
            case ROLL_BACK_COORDINATOR -> faults.rollBack(anyOf(cluster.coordinators));
            case ISOLATE_LEADER ->
                faults.isolate(
                        Stream.concat(Stream.of(leader), machine.stream()).toList());
            case ISOLATE_MACHINE -> faults.isolate(machine);
            case PARTITION ->
                faults.isolate(cluster.nodes().stream()
                        .filter(_ -> random.nextBoolean())
                        .toList());
            case CUT_WORKERS_ONE_WAY -> faults.cutOneWay(machine, List.of(anyOf(elsewhere)));
            case CUT_LEADER_ONE_WAY -> {
                boolean outward = random.nextBoolean();
                faults.cutOneWay(outward ? List.of(leader) : followers, outward ? followers : List.of(leader));
            }
            case CUT_LEADER_FROM_WORKERS -> faults.cutOneWay(cluster.workers, List.of(leader));
            case CUT_LEADER_FROM_A_FOLLOWER -> faults.cutOneWay(List.of(leader), List.of(anyOf(followers)));
            case CUT_LEADER_FROM_STORE -> faults.cutOneWay(List.of(leader), cluster.store());
        }
        if (faults.isOutage()) {
            onOutage.accept(leader);
        }
    }

    /** Pauses of about the time after which a node is taken for lost. Those of many nodes raise the time-outs. */
    private void stutter(List<Node> nodes, Runnable inEachPause) {
        for (int round = 0; round < 3; round++) {
            faults.pause(nodes);
            inEachPause.run();
            Wait.millis(400 + random.nextInt(900));
            faults.revive(nodes);
            Wait.millis(random.nextInt(300));
        }
    }

    private Node anyOf(List<Node> nodes) {
        return anyOf(nodes, random);
    }

    private static Node anyOf(List<Node> nodes, Random dice) {
        return nodes.get(dice.nextInt(nodes.size()));
    }
}
