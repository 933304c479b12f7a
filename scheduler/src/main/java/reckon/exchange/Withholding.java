package reckon.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import reckon.protocol.PeerMessage;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.Peer;

/**
 * Keeps the blocks of an edge that outgrows memory with their producer until their reader is about to run. Pushed at once,
 * they would be written to disk here and again at their homes.
 *
 * <pre>
 * producer --Withheld--> every worker
 * reader   --Call------> each worker that said so --blocks--> reader
 * </pre>
 *
 * Like a push, this is only a prefetch. The leader knows nothing of it, and names the holders of whatever does not come.
 */
final class Withholding {
    private final RunContext run;
    private final Routes routes;
    private final Consumer<PeerMessage> toSelf;
    private final Map<Integer, List<Output>> byEdge = new HashMap<>();

    Withholding(RunContext run, Routes routes, Consumer<PeerMessage> toSelf) {
        this.run = run;
        this.routes = routes;
        this.toSelf = toSelf;
    }

    /** Each output is announced, so that a notice which was lost costs little. */
    void add(Output output) {
        output.withheld.stream().forEach(edge -> {
            byEdge.computeIfAbsent(edge, _ -> new ArrayList<>()).add(output);
            output.blocks(edge).forEach(Block::cool);
            announce(edge, run.shape().roster());
        });
    }

    void follow(RunShape before) {
        List<Peer> joined = new ArrayList<>(run.shape().roster());
        joined.removeAll(before.roster());
        byEdge.keySet().stream().sorted().forEach(edge -> announce(edge, joined));
    }

    private void announce(int edge, List<Peer> peers) {
        var notice = new PeerMessage.Withheld(run.name, run.self, edge);
        peers.forEach(peer -> send(peer.address(), notice));
    }

    void call(String holder, int edge, int partition) {
        send(holder, new PeerMessage.Call(run.name, run.self, edge, partition));
    }

    private void send(String address, PeerMessage message) {
        if (address.equals(run.self)) {
            toSelf.accept(message);
        } else if (!run.avoided.contains(address)) {
            run.effects.send(address, message);
        }
    }

    void answer(PeerMessage.Call call) {
        for (Output output : byEdge.getOrDefault(call.edge(), List.of())) {
            Block block = output.get(call.edge(), call.partition());
            if (block != null && !block.isDamaged()) {
                routes.answer(call.from(), block, false, () -> {
                    if (output.forgetsOnceAt(call.from(), block, run.shape())) {
                        output.forget(block);
                    }
                });
            }
        }
    }
}
