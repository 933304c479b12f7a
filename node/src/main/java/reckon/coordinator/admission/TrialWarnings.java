package reckon.coordinator.admission;

import java.util.List;
import java.util.stream.Stream;
import reckon.ledger.Gaps;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.published.RunProfile;

/** A trial is not refused for earlier runs that lack claims, so it says what it leaves out. */
final class TrialWarnings {
    private TrialWarnings() {}

    static List<String> of(RunProfile profile, PublishedRuns published) {
        return profile.use().declared().stream()
                .flatMap(index -> about(index, new Gaps(published, index).before(profile)))
                .toList();
    }

    private static Stream<String> about(String index, List<Run> earlier) {
        return earlier.isEmpty()
                ? Stream.empty()
                : Stream.of(
                        ("%d earlier run(s), such as '%s', have no claims in the unique index %s yet, so this trial is"
                                        + " not compared with them. A real run is refused until `reckon index adopt` has named them.")
                                .formatted(earlier.size(), earlier.getLast().key(), index));
    }
}
