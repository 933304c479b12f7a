package reckon.commit;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.warehouse.Contents;
import reckon.warehouse.Logbook;

/**
 * The commits that a recovery finds in the ledger and not in the warehouse. One may come from a leader that was cut off
 * as it proposed it, and the lost majority may have cancelled its run since. Only the operator can know.
 */
record UnrecordedCommits(Term term, Survey survey) {
    /**
     * Changes nothing unless each has an answer.
     *
     * @param mayHaveBeenSeen whether the warehouse has lost something, and so perhaps their manifests
     */
    Later<Later.Done> settle(Recovery.Choices choices, boolean mayHaveBeenSeen) {
        return term.ask(new Request.ReadLogbook(null))
                .map(entries -> term.read(view -> toDiscard(choices, entries, view)))
                .then(runs -> Later.each(runs, run -> term.require(new Command.Discard(run.runId(), mayHaveBeenSeen))));
    }

    private List<Receipt> toDiscard(Recovery.Choices choices, Logbook.Reading entries, LedgerView view) {
        List<Receipt> commits = among(view, entries, survey.contents());
        List<Receipt> kept = commits.stream()
                .filter(run -> !choices.discard().contains(run.key()))
                .toList();
        for (Receipt run : kept) {
            if (survey.failures().contains(run.runId())) {
                throw refusal(
                        ("This ledger is that of a leader which was cut off as it committed run '%s', and that run has"
                                        + " failed or was cancelled since. Run %s again with --discard '%1$s'.")
                                .formatted(run.key(), Survey.RECOVER));
            }
        }
        if (!kept.isEmpty()) {
            refuseOvertaken(view, entries, survey.contents());
        }
        List<Receipt> open = kept.stream()
                .filter(run -> !choices.publish().contains(run.key()))
                .toList();
        if (!open.isEmpty()) {
            throw refusal(open.stream()
                    .map(run ->
                            "'%s' (submitted %s)".formatted(run.key(), Instant.ofEpochMilli(run.admittedAtMillis())))
                    .collect(joining(
                            ", ",
                            "This ledger has commits that the warehouse lacks: ",
                            ". Such a run may have failed or been cancelled since. Run " + Survey.RECOVER
                                    + " again, with --publish KEY or --discard KEY for each.")));
        }
        // The newest go first, so that no line of corrections is broken if the recovery is cut short.
        List<Receipt> discarded =
                Lists.filter(commits.reversed(), run -> choices.discard().contains(run.key()));
        refuseBrokenLines(Lists.map(discarded, Receipt::key), view);
        return discarded;
    }

    /** A failed run is no link, so the night that it replaced would stand beside its last correction. */
    private static void refuseBrokenLines(List<String> discarded, LedgerView view) {
        for (Publication kept : view.unpublished()) {
            String key = kept.receipt().key();
            String replaced = kept.receipt().profile().replaces();
            if (replaced != null && discarded.contains(replaced) && !discarded.contains(key)) {
                throw refusal(
                        "Run '%s' replaces '%s', so it cannot stand without that run. Run %s again, and publish both or discard both."
                                .formatted(key, replaced, Survey.RECOVER));
            }
        }
    }

    /** Fails if there is such a commit, and another ledger has gone on without it. */
    static void refuseOvertaken(LedgerView view, Logbook.Reading entries, Contents contents) {
        List<Receipt> commits = among(view, entries, contents);
        List<Receipt> receipts = Lists.join(entries.receipts(), contents.receipts());
        if (!commits.isEmpty()
                && (!view.unknownOf(receipts).isEmpty()
                        || Survey.newsIn(contents, List.of(), entries.series(), view)
                                .isPresent())) {
            throw refusal(
                    ("This ledger has committed run '%s', and another has used the warehouse since, perhaps with the"
                                    + " same numbers. Stop these coordinators and use those others. If they are lost, run %s again with%s.")
                            .formatted(
                                    commits.getFirst().key(),
                                    Survey.RECOVER,
                                    commits.stream()
                                            .map(run -> " --discard '" + run.key() + "'")
                                            .collect(joining())));
        }
    }

    private static List<Receipt> among(LedgerView view, Logbook.Reading entries, Contents contents) {
        Set<String> recorded = Lists.join(entries.receipts(), contents.receipts()).stream()
                .map(Receipt::runId)
                .collect(toSet());
        return view.unpublished().stream()
                .map(Publication::receipt)
                .filter(receipt -> !recorded.contains(receipt.runId()))
                .toList();
    }

    private static ReckonException refusal(String message) {
        return new ReckonException(ReckonException.Kind.DATA, message);
    }
}
