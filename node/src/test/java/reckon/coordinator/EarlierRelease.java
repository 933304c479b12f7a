package reckon.coordinator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import reckon.coordinator.member.Changes;
import reckon.coordinator.member.Majority;
import reckon.coordinator.records.AdmittedPlan;
import reckon.ledger.Command;
import reckon.ledger.Execution;
import reckon.ledger.Witness;
import reckon.net.Release;
import reckon.plan.StoredFormat;
import reckon.raft.LedgerListener;
import reckon.raft.Outcome;
import reckon.raft.ReplicatedLedger;
import reckon.raft.WitnessStore;

/** Leaves the ledger of a stopped coordinator as a release with another form of plans would have. */
public final class EarlierRelease implements LedgerListener {
    private volatile long term;

    private EarlierRelease() {}

    /** @param key of a committed run */
    public static void plan(CoordinatorConfig config, String key) {
        EarlierRelease listener = new EarlierRelease();
        try (ReplicatedLedger ledger = ReplicatedLedger.start(config.ledger(), WitnessStore.NONE, listener)) {
            Majority majority = listener.leading(config, ledger);
            String id = majority.read(view -> view.run(key)).orElseThrow().id();
            Execution last = majority.read(view -> view.execution(id)).orElseThrow();
            byte[] plan = new StoredFormat(2)
                    .pack(Map.of("request", AdmittedPlan.decode(last.plan()).request(), "stages", "of another form"));
            majority.require(new Command.MakeAgain(id, listener.term, last.number()));
            majority.require(new Command.Replan(id, listener.term, new Command.Admit(key, "", true, 0, 0, plan)));
            assertThat(majority.read(view -> view.execution(id)).orElseThrow().plan())
                    .isEqualTo(plan);
        }
    }

    /** Adds an open run with the plan that this one has, in the same format, but made by another release. */
    public static void queueLike(CoordinatorConfig config, String key, String newKey) {
        EarlierRelease listener = new EarlierRelease();
        try (ReplicatedLedger ledger = ReplicatedLedger.start(config.ledger(), WitnessStore.NONE, listener)) {
            Majority majority = listener.leading(config, ledger);
            String id = majority.read(view -> view.run(key)).orElseThrow().id();
            byte[] own = majority.read(view -> view.execution(id)).orElseThrow().plan();
            byte[] plan = new String(own, ISO_8859_1)
                    .replace(Release.VERSION, "0.1.0")
                    .getBytes(ISO_8859_1);
            majority.require(new Command.Admit(newKey, newKey, false, System.currentTimeMillis(), 0, plan));
        }
    }

    private Majority leading(CoordinatorConfig config, ReplicatedLedger ledger) {
        Keeper.await(() ->
                ledger.submit(new Command.NoOp(), Majority.TIMEOUT).join() instanceof Outcome.Applied && term > 0);
        return new Majority(config.id(), ledger, true, new Changes());
    }

    @Override
    public void leadershipGained(long newTerm) {
        term = newTerm;
    }

    @Override
    public void leadershipLost() {}

    @Override
    public void changed() {}

    @Override
    public Witness witness() {
        return (_, _, _) -> Witness.Trace.UNKNOWN;
    }
}
