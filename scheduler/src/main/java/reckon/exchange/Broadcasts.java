package reckon.exchange;

import java.util.ArrayList;
import java.util.List;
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
 * and then one over each row, so that the block goes only between neighbours, and enters each row once.
 */
final class Broadcasts {
    private record Early(Block block, Errand errand) {}

    private final RunContext run;
    private final Inbox inbox;
    private final Outbox outbox;

    /** Their senders have heard of a new worker a moment before this one. */
    private final List<Early> early = new ArrayList<>();

    Broadcasts(RunContext run, Inbox inbox, Outbox outbox) {
        this.run = run;
        this.inbox = inbox;
        this.outbox = outbox;
    }

    void begin(Block block) {
        inbox.offer(block);
        int workers = run.shape().roster().size();
        if (run.shape().topology() == Topology.FLAT) {
            beginTree(run.shape().roster(), block, new Errand(Purpose.RELAY, 0, workers));
        } else {
            int column = run.place() < 0 ? 0 : run.grid().cellOf(run.self).column();
            beginTree(
                    run.grid().column(column, run.avoided::contains),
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
            continueTree(run.shape().roster().subList(0, workers), run.place(), block, errand);
            return;
        }
        Grid grid = run.gridOf(workers);
        Grid.Cell cell = grid.cellOf(run.self);
        if (errand.purpose() == Purpose.COLUMN) {
            continueTree(grid.column(errand.target(), run.avoided::contains), cell.row(), block, errand);
            beginTree(grid.row(cell.row()), block, new Errand(Purpose.ROW, 0, workers));
        } else {
            continueTree(grid.row(cell.row()), cell.column(), block, errand);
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

    private void beginTree(List<Peer> members, Block block, Errand errand) {
        send(treeOf(members, block).top(run.avoided), block, errand);
    }

    private void continueTree(List<Peer> members, int place, Block block, Errand errand) {
        send(treeOf(members, block).below(place, run.avoided), block, errand);
    }

    private void send(List<String> addresses, Block block, Errand errand) {
        for (String address : addresses) {
            if (address.equals(run.self)) {
                relay(block, errand);
            } else {
                outbox.send(address, block, errand, () -> {});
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
