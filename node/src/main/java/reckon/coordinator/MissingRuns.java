package reckon.coordinator;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import reckon.ledger.Run;
import reckon.plan.Receipt;
import reckon.plan.Retention;
import reckon.warehouse.Contents;

/** The runs that the ledger has published and the warehouse does not have. Safe for any thread. */
final class MissingRuns {
    private volatile List<String> keys = List.of();

    /** @param runs the ledger's, from before the contents were read */
    List<String> compare(List<Run> runs, Contents contents) {
        Set<String> present = contents.receipts().stream().map(Receipt::runId).collect(toSet());
        List<String> missing = runs.stream()
                .filter(run -> hasFiles(run) && !present.contains(run.id()))
                .map(Run::key)
                .toList();
        keys = missing;
        return missing;
    }

    /** As of the last comparison. */
    boolean contains(Run run) {
        return hasFiles(run) && keys.contains(run.key());
    }

    private static boolean hasFiles(Run run) {
        return run.state() == Run.State.PUBLISHED && run.retention() == Retention.KEPT;
    }
}
