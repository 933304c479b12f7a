package reckon.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import reckon.protocol.Homes;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Peer;
import reckon.protocol.RunShape.Phase;
import reckon.protocol.RunShape.Spread;

/** Sends output to where its readers are expected, and once more when they are expected somewhere else. */
final class Pushes {
    private final RunContext run;
    private final Outputs outputs;
    private final Routes routes;
    private final Broadcasts broadcasts;

    /** The outputs that follow their homes. */
    private final List<Output> pushed = new ArrayList<>();

    Pushes(RunContext run, Outputs outputs, Routes routes, Broadcasts broadcasts) {
        this.run = run;
        this.outputs = outputs;
        this.routes = routes;
        this.broadcasts = broadcasts;
    }

    /** Pushes what is left of an attempt's output. */
    void push(int stage, long attempt, boolean byRelay) {
        Output output = outputs.find(attempt);
        if (output == null) {
            return;
        }
        pushed.add(output);
        for (int id : run.shape().stages().get(stage).outputs()) {
            EdgeShape edge = run.edge(id);
            if (edge.collected()) {
                output.blocks(id).forEach(this::toCollector);
            } else if (edge.goesToHomes()) {
                toHomes(id, List.of(output), (_, _) -> true, byRelay);
            } else if (!edge.choice() && edge.wide()) {
                output.blocks(id).forEach(broadcasts::begin);
            }
        }
    }

    /** Another worker has pushed the same blocks before, and the homes that have not moved are likely to have them. */
    void pushRemade(int stage, Output output) {
        pushed.add(output);
        for (int id : run.shape().stages().get(stage).outputs()) {
            toHomesAgain(id, List.of(output), (reader, task) -> {
                Homes homes = run.shape().homes().get(reader);
                return homes.current(task) != homes.first(task)
                        || run.shape().home(reader, task).life() != 0;
            });
        }
    }

    /** The run has a new shape. A collector that was replaced may not have passed its blocks on. */
    void follow(RunShape before) {
        if (run.avoided.contains(run.self)) {
            // Others have made its output again meanwhile, and sending that too would only hold up theirs.
            pushed.clear();
        }
        Set<String> avoided = Set.copyOf(before.avoided());
        BiPredicate<Integer, Integer> isNew = (stage, task) -> {
            Peer home = before.home(stage, task);
            return avoided.contains(home.address()) || !home.equals(run.shape().home(stage, task));
        };

        for (int id = 0; id < before.edges().size(); id++) {
            if (!run.edge(id).collected()) {
                toHomesAgain(id, pushed, isNew);
            } else if (!routes.isRead(id)
                    && (!before.edges().get(id).collected()
                            || !before.collectorOf(id).equals(run.shape().collectorOf(id)))) {
                for (Output output : pushed) {
                    output.blocks(id).forEach(this::toCollector);
                }
            }
        }
    }

    /** The tasks of a stage that has opened pull what they lack. */
    private void toHomesAgain(int id, List<Output> held, BiPredicate<Integer, Integer> isWanted) {
        EdgeShape edge = run.edge(id);
        if (edge.goesToHomes()
                && edge.consumers().stream()
                        .anyMatch(stage -> run.shape().phases().get(stage) == Phase.CLOSED)) {
            toHomes(id, held, isWanted, routes.relaysAll());
        }
    }

    /** @param isWanted of a reader's stage and task */
    private void toHomes(int id, List<Output> held, BiPredicate<Integer, Integer> isWanted, boolean byRelay) {
        EdgeShape edge = run.edge(id);
        for (Output output : held) {
            List<Block> blocks = output.withheld.get(id) ? List.of() : output.blocks(id);
            // Each worker starts at another partition, so that they do not all send to the same home at once.
            for (int step = 0; step < blocks.size(); step++) {
                Block block = blocks.get((run.place() + 1 + step) % blocks.size());
                if (edge.spread() == Spread.BROADCAST) {
                    homesOf(edge, isWanted).forEach(home -> deliver(home, block, byRelay, () -> {}));
                } else if (isWanted.test(edge.consumers().getFirst(), block.partition)) {
                    toHome(edge, output, block, byRelay);
                }
            }
        }
    }

    private List<Peer> homesOf(EdgeShape edge, BiPredicate<Integer, Integer> isWanted) {
        return edge.consumers().stream()
                .flatMap(stage -> IntStream.range(
                                0, run.shape().stages().get(stage).tasks())
                        .filter(task -> isWanted.test(stage, task))
                        .mapToObj(task -> run.shape().home(stage, task)))
                .distinct()
                .toList();
    }

    private void toHome(EdgeShape edge, Output output, Block block, boolean byRelay) {
        Peer home = run.shape().home(edge.consumers().getFirst(), block.partition);
        boolean forgets = output.forgetsOnceAt(home.address(), block, run.shape());
        deliver(home, block, byRelay, () -> {
            block.firstTaker = block.firstTaker == null ? home : block.firstTaker;
            if (forgets) {
                output.forget(block);
            } else if (!home.address().equals(run.self)) {
                block.cool();
            }
        });
    }

    private void deliver(Peer home, Block block, boolean byRelay, Runnable onArrival) {
        if (!run.avoided.contains(home.address()) && !home.equals(block.firstTaker)) {
            routes.push(home.address(), block, byRelay, onArrival);
        }
    }

    private void toCollector(Block block) {
        String collector = run.shape().collectorOf(block.edge).address();
        routes.push(collector, block, routes.relaysPulls(collector), () -> {});
    }
}
