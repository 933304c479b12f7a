package reckon.schedule;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.Lists;
import reckon.protocol.Order;
import reckon.protocol.RelayTree;

/**
 * A block that has missed its broadcast's tree is lacked by hundreds of workers at once, and its holder would have to shake
 * hands with each. So only the first few get it there, and the others from them. Whoever asks again is given the holder.
 */
final class Referrals {
    private final Run run;
    private final Map<Integer, Readers> askers = new HashMap<>();

    Referrals(Run run) {
        this.run = run;
    }

    /** Where the attempt finds the output of those producers that have a holder. */
    List<Order.Source> sources(Attempt attempt, int edge, List<Task> producers) {
        if (!run.edge(edge).wide() || run.edge(edge).choice()) {
            return Lineage.sources(producers, attempt.member);
        }
        Readers earlier = askers.computeIfAbsent(edge, _ -> new Readers(RelayTree.FAN_OUT, RelayTree.FAN_OUT));
        earlier.add(attempt.member);
        Member parent = earlier.above(attempt.member, run::isUsable);
        BitSet referred = attempt.referred.computeIfAbsent(edge, _ -> new BitSet());
        int[] fresh = producers.stream()
                .filter(producer -> !producer.holders.isEmpty() && !referred.get(producer.index))
                .mapToInt(producer -> producer.index)
                .toArray();
        if (parent == null || fresh.length == 0) {
            return Lineage.sources(producers, attempt.member);
        }
        List<Task> askedAgain = Lists.filter(producers, producer -> referred.get(producer.index));
        for (int producer : fresh) {
            referred.set(producer);
        }
        return Lists.join(
                Lineage.sources(askedAgain, attempt.member),
                List.of(new Order.Source(parent.address, fresh, new long[0])));
    }
}
