package reckon.exchange;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.protocol.Order.Source;
import reckon.protocol.Result;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;

/** The output that a worker holds, which it pushes to homes and serves to whoever asks. */
final class Outputs {
    private final RunContext run;
    private final Inbox inbox;
    private final Routes routes;
    private final Broadcasts broadcasts;
    private final Map<Long, Output> byAttempt = new LinkedHashMap<>();

    Outputs(RunContext run, Inbox inbox, Routes routes, Broadcasts broadcasts) {
        this.run = run;
        this.inbox = inbox;
        this.routes = routes;
        this.broadcasts = broadcasts;
    }

    void add(long attempt, Output output) {
        byAttempt.put(attempt, output);
    }

    /** The output of an attempt, which is empty if none of it is here yet. */
    Output of(long attempt) {
        return byAttempt.computeIfAbsent(attempt, _ -> new Output(run.shape()));
    }

    /** Puts an attempt's forward blocks into the inbox, where they can be folded. */
    void forward(int stage, Output output) {
        for (int id : run.shape().stages().get(stage).outputs()) {
            if (run.edge(id).spread() == Spread.FORWARD && !run.edge(id).choice()) {
                output.blocks(id).forEach(inbox::offer);
            }
        }
    }

    /** Sends collected blocks again whose collector is another than before, since the earlier one may not have passed them on. */
    void collectAnew(IntPredicate hasMoved) {
        for (Output output : byAttempt.values()) {
            Result result = output.result;
            for (int id : result == null
                    ? List.<Integer>of()
                    : run.shape().stages().get(result.stage()).outputs()) {
                if (run.edge(id).collected() && !routes.isRead(id) && hasMoved.test(id)) {
                    output.blocks(id).forEach(block -> broadcast(run.edge(id), block, false));
                }
            }
        }
    }

    /** Pushes what is left of an attempt's output. */
    void push(int stage, long attempt, boolean byRelay) {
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
                broadcast(edge, blocks.getFirst(), byRelay);
                continue;
            }
            // Each worker starts at another partition, so that they do not all send to the same home at once.
            for (int step = 0; step < blocks.size(); step++) {
                pushHome(edge, output, blocks.get((run.place() + 1 + step) % blocks.size()), byRelay);
            }
        }
    }

    private void pushHome(EdgeShape edge, Output output, Block block, boolean byRelay) {
        int consumers = edge.consumers().getFirst();
        String home = run.homes().current(consumers, block.partition);
        // A stand-in is a home only for now, so the consumer may not look there.
        boolean forgets = edge.forgets() && home.equals(run.homes().first(consumers, block.partition));
        routes.deliver(home, block, byRelay, () -> {
            if (forgets) {
                output.forget(block);
            } else if (!home.equals(run.self)) {
                block.cool();
            }
        });
    }

    private void broadcast(EdgeShape edge, Block block, boolean byRelay) {
        if (edge.collected()) {
            String collector = run.collectorOf(block.edge);
            routes.deliver(collector, block, routes.relaysPulls(collector), () -> {});
            return;
        }
        if (run.shape().reachesEveryone(edge)) {
            broadcasts.begin(block);
            return;
        }
        edge.consumers().stream()
                .flatMap(stage -> IntStream.range(
                                0, run.shape().stages().get(stage).tasks())
                        .mapToObj(task -> run.homes().current(stage, task)))
                .distinct()
                .forEach(home -> routes.deliver(home, block, byRelay, () -> {}));
    }

    /** Sends what it has of the wanted blocks, and returns the rest. */
    Source serve(String reader, int edge, int partition, Source wanted, boolean byRelay) {
        var absent = new BitSet();
        for (int index = 0; index < wanted.producers().length; index++) {
            Block block = find(edge, partition, wanted, index);
            if (block == null || block.isDamaged()) {
                absent.set(wanted.producers()[index]);
            } else {
                routes.deliver(reader, block, byRelay, () -> {});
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
