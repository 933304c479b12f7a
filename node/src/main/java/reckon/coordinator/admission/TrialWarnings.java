package reckon.coordinator.admission;

import java.util.List;
import java.util.stream.Stream;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.RunProfile;

/** A trial adopts no claims, since after that the pipeline as it is today would be refused. So it says what it leaves out. */
final class TrialWarnings {
    private TrialWarnings() {}

    static List<String> of(RunProfile profile, PublishedRuns published) {
        return profile.use().declared().stream()
                .flatMap(index -> about(index, published.indexes().adoptable(profile, index)))
                .toList();
    }

    private static Stream<String> about(String index, List<Run> earlier) {
        return earlier.isEmpty()
                ? Stream.empty()
                : Stream.of(
                        ("%d earlier run(s), such as '%s', have no claims in the unique index %s yet, so this trial is"
                                        + " not compared with them. A real run needs those: it builds them if it can, and"
                                        + " otherwise asks for `reckon index adopt FILE`.")
                                .formatted(earlier.size(), earlier.getLast().key(), index));
    }
}
