package reckon.ledger;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import reckon.plan.Span;
import reckon.plan.index.Claims;
import reckon.plan.published.RunProfile;

/**
 * Claims are forgotten once no sender can bring their keys again. But a correction reads an old input, and is compared
 * with an old night, so it must be told that it goes without them.
 */
final class ForgottenClaims {
    private ForgottenClaims() {}

    /** @param correction with the claims that it has written */
    static Optional<String> objection(PublishedRuns published, RunProfile correction) {
        return published
                .find(correction.replaces())
                .filter(_ -> !correction.use().waivers().again())
                .flatMap(replaced -> correction.use().claims().stream()
                        .flatMap(own -> objection(published, replaced, own).stream())
                        .findFirst());
    }

    private static Optional<String> objection(PublishedRuns published, Run replaced, Claims own) {
        Indexes indexes = published.indexes();
        List<Run> forgotten = indexes.entriesOf(own.index()).stream()
                .filter(entry -> entry.origin() == Indexes.Origin.FORGOTTEN)
                .map(Indexes.Entry::run)
                .toList();
        if (forgotten.stream().anyMatch(run -> run.key().equals(replaced.key()))) {
            return Optional.of(("The claims of '%s' in the unique index %s are forgotten, so this correction cannot be"
                            + " compared with it. Check --replaces and the input, and give --again.")
                    .formatted(replaced.key(), own.index()));
        } else if (forgotten.isEmpty() || !replaced.profile().use().claimed().contains(own.index())) {
            return Optional.empty();
        }
        Set<String> earlier = Set.copyOf(indexes.amendedBefore(replaced));
        return forgotten.stream()
                .filter(run -> earlier.contains(run.key()) || correctsOneBefore(run, replaced, published))
                .filter(run -> mayShareKeys(run, own))
                .findFirst()
                .map(run -> ("The claims of '%s' in the unique index %s are forgotten, so this correction may bill keys"
                                + " that '%s' left out for them. Compare a --dry-run with that night by `reckon diff`,"
                                + " and give --again if it adds no row that is billed already.")
                        .formatted(run.key(), own.index(), replaced.key()));
    }

    /** It has taken over the claims for which the night left keys out. */
    private static boolean correctsOneBefore(Run run, Run night, PublishedRuns published) {
        return Lineage.comesBefore(night, run) && Lineage.comesBefore(Lineage.placeOf(run, published), night);
    }

    /** A run's record keeps the ends of the keys that it declared. Rising ids soon leave those behind. */
    private static boolean mayShareKeys(Run run, Claims own) {
        return own.count() > 0
                && run.profile().use().claims().stream()
                        .filter(former -> former.index().equals(own.index()))
                        .noneMatch(former -> former.count() == 0 || areApart(former, own));
    }

    private static boolean areApart(Claims some, Claims others) {
        return some.spans().stream()
                .anyMatch(span -> Span.of(span.column(), others.spans())
                        .filter(span::isApartFrom)
                        .isPresent());
    }
}
