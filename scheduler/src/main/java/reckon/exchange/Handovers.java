package reckon.exchange;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;
import reckon.protocol.Report;
import reckon.protocol.Result;

/** Copies output from a worker that is about to leave to the heir that the leader names, which reports it as its own. */
final class Handovers {
    private static final class Copy {
        final String heir;
        int undelivered;

        Copy(String heir, int blocks) {
            this.heir = heir;
            this.undelivered = blocks;
        }
    }

    private final RunContext run;
    private final Outbox outbox;
    private final Outputs outputs;
    private final Pushes pushes;
    private final Map<Long, Copy> copies = new HashMap<>();

    Handovers(RunContext run, Outbox outbox, Outputs outputs, Pushes pushes) {
        this.run = run;
        this.outbox = outbox;
        this.outputs = outputs;
        this.pushes = pushes;
    }

    /** The leader repeats its order until the heir has reported. */
    void give(Order.HandOver order) {
        Output output = outputs.find(order.attempt());
        // An attempt that is still storing has no files in its result, and its heir must not call it finished.
        if (output == null || output.result == null || !output.counts) {
            return;
        }
        var done = new PeerMessage.HandedOver(run.name, run.self, output.result);
        Copy earlier = copies.get(order.attempt());
        List<Block> blocks = output.blocks();
        Copy copy =
                earlier != null && earlier.heir.equals(order.heir()) ? earlier : new Copy(order.heir(), blocks.size());
        if (copy.undelivered == 0) {
            run.effects.send(copy.heir, done);
        } else if (!copy.equals(earlier)) {
            copies.put(order.attempt(), copy);
            Haste haste =
                    blocks.stream().anyMatch(block -> run.edge(block.edge).choice()) ? Haste.AWAITED : Haste.SPARE;
            blocks.forEach(block -> outbox.send(copy.heir, block, PeerMessage.Errand.REPLICA, haste, () -> {
                if (--copy.undelivered == 0) {
                    run.effects.send(copy.heir, done);
                }
            }));
        }
    }

    /** What was on its way to them has been dropped. */
    void avoid(List<String> addresses) {
        copies.values().removeIf(copy -> addresses.contains(copy.heir));
    }

    void take(Result result) {
        Output output = outputs.of(result.attempt());
        boolean wasOnlyAReplica = output.result != null && !output.result.whole() && result.whole();
        if (!output.counts || wasOnlyAReplica) {
            output.result = result;
            output.counts = true;
            pushes.pushRemade(result.stage(), output);
        }
        run.session.report(new Report.Finished(run.name, result, null));
    }
}
