package reckon.coordinator.index;

import java.util.List;
import java.util.Set;
import reckon.coordinator.commit.Chores;
import reckon.coordinator.member.Majority;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.index.Amendment;

/**
 * Retires a run that has built claims for a request which was cancelled, or whose leader is gone.
 *
 * @param awaited the keys of those that this leader's requests still wait for
 */
public record AbandonedAdoptions(Majority majority, Set<String> awaited) implements Chores.Chore {
    @Override
    public List<Run> due(LedgerView view) {
        return view.publishedAnywhere()
                .flatMap(runs ->
                        runs
                                .matching(AbandonedAdoptions.class, (_, run) -> run.buildsClaims() && run.hasTables())
                                .stream())
                .filter(run -> !awaited.contains(run.key()) && !isUsed(run, view))
                .toList();
    }

    private static boolean isUsed(Run run, LedgerView view) {
        return view.amendments().stream()
                .anyMatch(batch -> batch.amendments().getFirst() instanceof Amendment.Adopted first
                        && ClaimBuilder.folderOf(first.index(), run.key(), 0)
                                .equals(first.claims().folder()));
    }

    @Override
    public void perform(Run run) {
        majority.require(new Command.Retire(run.key(), true));
    }
}
