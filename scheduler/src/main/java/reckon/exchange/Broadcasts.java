package reckon.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import reckon.plan.Lists;
import reckon.protocol.Grid;
import reckon.protocol.PeerMessage.Errand;
import reckon.protocol.PeerMessage.Purpose;
import reckon.protocol.RelayTree;
import reckon.protocol.Result;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Peer;
import reckon.protocol.Topology;

/**
 * Brings a block to every worker, down a tree over the roster. In a grid there is one tree over the producer's column
 * and then one over each row, so that the block goes only between neighbours, and enters each row once. A row's tree has
 * one worker of each machine, which passes the block to the others there.
 */
final class Broadcasts {
    private record Early(Block block, Errand errand) {}

    /** This worker's part in one tree, and those that it has sent to so far. */
    private record Duty(Block block, Errand errand, Supplier<List<String>> children, List<String> served) {}

    private final RunContext run;
    private final Inbox inbox;
    private final Outbox outbox;

    /** Their senders have heard of a new worker a moment before this one. */
    private final List<Early> early = new ArrayList<>();

    /** Their blocks are held by the inbox. */
    private final List<Duty> duties = new ArrayList<>();

    Broadcasts(RunContext run, Inbox inbox, Outbox outbox) {
        this.run = run;
        this.inbox = inbox;
        this.outbox = outbox;
    }

    void begin(Block block) {
        inbox.offer(block);
        int workers = run.shape().roster().size();
        if (run.shape().topology() == Topology.FLAT) {
            List<Peer> roster = run.shape().roster();
            beginTree(() -> roster, block, new Errand(Purpose.RELAY, 0, workers));
        } else {
            int column = run.place() < 0 ? 0 : run.grid().cellOf(run.self).column();
            Grid grid = run.grid();
            beginTree(
                    () -> grid.column(column, run.avoided::contains),
                    block,
                    new Errand(Purpose.COLUMN, column, workers));
        }
    }

    /** Passes a block on to this worker's children, once for each tree. */
    void relay(Block block, Errand errand) {
        inbox.offer(block);
        Slot slot = inbox.slot(block.edge, block.partition);
        int mark = 2 * block.producer + (errand.purpose() == Purpose.COLUMN ? 1 : 0);
        int workers = errand.workers();
        if (workers > run.shape().roster().size()) {
            early.add(new Early(block.retain(), errand));
            return;
        }
        if (run.place() < 0 || run.place() >= workers || slot.relayed.get(mark)) {
            return;
        }
        slot.relayed.set(mark);
        if (errand.purpose() == Purpose.RELAY) {
            List<Peer> roster = run.shape().roster().subList(0, workers);
            continueTree(() -> roster, run.place(), block, errand);
            return;
        }
        Grid grid = run.gridOf(workers);
        Grid.Cell cell = grid.cellOf(run.self);
        if (errand.purpose() == Purpose.COLUMN) {
            continueTree(() -> grid.column(errand.target(), run.avoided::contains), cell.row(), block, errand);
            beginTree(
                    () -> Lists.map(machinesOf(grid, cell), this::headOf), block, new Errand(Purpose.ROW, 0, workers));
        } else {
            continueRow(machinesOf(grid, cell), grid.row(cell.row()).get(cell.column()), block, errand);
        }
    }

    private static List<List<Peer>> machinesOf(Grid grid, Grid.Cell cell) {
        return Lists.grouped(grid.row(cell.row()), Peer::machine);
    }

    private Peer headOf(List<Peer> machine) {
        return machine.stream()
                .filter(peer -> !run.avoided.contains(peer.address()))
                .findFirst()
                .orElse(machine.getFirst());
    }

    private void continueRow(List<List<Peer>> machines, Peer self, Block block, Errand errand) {
        int place = Lists.map(machines, machine -> machine.getFirst().machine()).indexOf(self.machine());
        List<Peer> here = machines.get(place);
        Peer head = headOf(here);
        List<Peer> others = Lists.filter(here, peer -> !peer.equals(head));
        if (!head.equals(self)) {
            continueTree(() -> others, others.indexOf(self), block, errand);
            return;
        }
        continueTree(() -> Lists.map(machines, this::headOf), place, block, errand);
        if (!others.isEmpty()) {
            beginTree(() -> others, block, errand);
        }
    }

    /** Workers have left, perhaps with blocks that they had not passed on. Those who stand in for them get these now. */
    void mendTrees() {
        List<Duty> before = List.copyOf(duties);
        duties.clear();
        for (Duty duty : before) {
            Block block = duty.block();
            Slot slot = inbox.find(block.edge, block.partition);
            if (slot != null && block.equals(slot.get(block.producer))) {
                fulfil(duty);
            }
        }
    }

    void reshaped() {
        List<Early> held = List.copyOf(early);
        early.clear();
        for (Early each : held) {
            relay(each.block(), each.errand());
            each.block().release();
        }
    }

    void close() {
        early.forEach(each -> each.block().release());
        early.clear();
    }

    private void beginTree(Supplier<List<Peer>> members, Block block, Errand errand) {
        fulfil(new Duty(block, errand, () -> treeOf(members.get(), block).top(run.avoided), List.of()));
    }

    private void continueTree(Supplier<List<Peer>> members, int place, Block block, Errand errand) {
        fulfil(new Duty(block, errand, () -> treeOf(members.get(), block).below(place, run.avoided), List.of()));
    }

    private void fulfil(Duty duty) {
        Block block = duty.block();
        Errand errand = duty.errand();
        List<String> addresses =
                Lists.filter(duty.children().get(), child -> !duty.served().contains(child));
        List<String> served = Lists.join(duty.served(), addresses);
        if (!served.isEmpty()) {
            duties.add(new Duty(block, errand, duty.children(), served));
        }
        for (String address : addresses) {
            if (address.equals(run.self)) {
                relay(block, errand);
            } else {
                outbox.send(address, block, errand, Haste.AHEAD, () -> {});
            }
        }
    }

    /** Large blocks have a tree each, which spreads the sending. Collected ones share theirs, and so their messages. */
    private RelayTree treeOf(List<Peer> members, Block block) {
        EdgeShape edge = run.edge(block.edge);
        long tree = edge.collected() ? Result.term(edge.producer(), 0) : Result.term(block.edge, block.producer);
        return new RelayTree(members, Math.floorMod(tree, members.size()));
    }
}
