package reckon.exchange;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.protocol.Order.Source;
import reckon.protocol.PeerMessage.Purpose;
import reckon.protocol.RelayTree;
import reckon.protocol.Result;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;

/** The output that a worker holds, which it pushes to homes and serves to whoever asks. */
final class Outputs {
    private final RunContext run;
    private final Inbox inbox;
    private final Outbox outbox;
    private final Map<Long, Output> byAttempt = new LinkedHashMap<>();

    Outputs(RunContext run, Inbox inbox, Outbox outbox) {
        this.run = run;
        this.inbox = inbox;
        this.outbox = outbox;
    }

    void add(long attempt, Output output) {
        byAttempt.put(attempt, output);
    }

    /** The output of an attempt, which is empty if none of it is here yet. */
    Output of(long attempt) {
        return byAttempt.computeIfAbsent(attempt, _ -> new Output(run.shape()));
    }

    /** Pushes what is left of an attempt's output. */
    void push(int stage, long attempt) {
        Output output = byAttempt.get(attempt);
        if (output == null) {
            return;
        }
        for (int id : run.shape().stages().get(stage).outputs()) {
            EdgeShape edge = run.edge(id);
            List<Block> blocks = output.blocks(id);
            if (blocks.isEmpty()
                    || edge.choice()
                    || edge.spread() == Spread.FORWARD
                    || edge.consumers().isEmpty()) {
                continue;
            }
            if (edge.spread() == Spread.BROADCAST) {
                broadcast(edge, blocks.getFirst());
                continue;
            }
            // Each worker starts at another partition, so that they do not all send to the same home at once.
            for (int step = 0; step < blocks.size(); step++) {
                pushHome(edge, output, blocks.get((run.place() + 1 + step) % blocks.size()));
            }
        }
    }

    private void pushHome(EdgeShape edge, Output output, Block block) {
        int consumers = edge.consumers().getFirst();
        String home = run.homes().current(consumers, block.partition);
        // A stand-in is a home only for now, so the consumer may not look there.
        boolean forgets = edge.forgets() && home.equals(run.homes().first(consumers, block.partition));
        deliver(home, block, () -> {
            if (forgets) {
                output.forget(block);
            } else if (!home.equals(run.self)) {
                block.cool();
            }
        });
    }

    private void broadcast(EdgeShape edge, Block block) {
        if (run.shape().reachesEveryone(edge)) {
            inbox.offer(block);
            relayTo(treeOf(block).top(run.avoided), block);
            return;
        }
        edge.consumers().stream()
                .flatMap(stage -> IntStream.range(
                                0, run.shape().stages().get(stage).tasks())
                        .mapToObj(task -> run.homes().current(stage, task)))
                .distinct()
                .forEach(home -> deliver(home, block, () -> {}));
    }

    /** Passes a broadcast block on to this worker's children, once. */
    void relay(Block block) {
        Slot slot = inbox.slot(block.edge, block.partition);
        if (run.place() >= 0 && !slot.relayed.get(block.producer)) {
            slot.relayed.set(block.producer);
            relayTo(treeOf(block).below(run.place(), run.avoided), block);
        }
    }

    private void relayTo(List<String> addresses, Block block) {
        for (String address : addresses) {
            if (address.equals(run.self)) {
                relay(block);
            } else {
                outbox.send(address, block, Purpose.RELAY, () -> {});
            }
        }
    }

    private RelayTree treeOf(Block block) {
        int rotation = Math.floorMod(
                Result.term(block.edge, block.producer), run.shape().roster().size());
        return new RelayTree(run.shape().roster(), rotation);
    }

    private void deliver(String address, Block block, Runnable onDelivery) {
        if (address.equals(run.self)) {
            inbox.offer(block);
            onDelivery.run();
        } else {
            outbox.send(address, block, Purpose.INBOX, onDelivery);
        }
    }

    /** Sends what it has of the wanted blocks, and returns the rest. */
    Source serve(String reader, int edge, int partition, Source wanted) {
        var absent = new BitSet();
        for (int index = 0; index < wanted.producers().length; index++) {
            Block block = find(edge, partition, wanted, index);
            if (block == null || block.isDamaged()) {
                absent.set(wanted.producers()[index]);
            } else {
                deliver(reader, block, () -> {});
            }
        }
        return wanted.only(absent::get);
    }

    private @Nullable Block find(int edge, int partition, Source wanted, int index) {
        Slot slot = inbox.find(edge, partition);
        Block received = slot == null ? null : slot.get(wanted.producers()[index]);
        if (wanted.attempts().length == 0) {
            return received;
        }
        Output output = byAttempt.get(wanted.attempts()[index]);
        Block made = output == null ? null : output.get(edge, partition);
        return made != null ? made : received;
    }

    List<Result> results() {
        return byAttempt.values().stream()
                .filter(output -> output.counts)
                .flatMap(output -> Stream.ofNullable(output.result))
                .toList();
    }

    void drop(long attempt) {
        Output output = byAttempt.remove(attempt);
        if (output != null) {
            output.close();
        }
    }

    void release(int edge) {
        byAttempt.values().forEach(output -> output.release(edge));
    }

    void close() {
        byAttempt.values().forEach(Output::close);
        byAttempt.clear();
    }
}
