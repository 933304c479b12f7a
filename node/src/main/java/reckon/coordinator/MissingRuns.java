package reckon.coordinator;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import reckon.ledger.Run;
import reckon.plan.Receipt;
import reckon.plan.Retention;

/** The runs that the ledger has published and the warehouse does not have. Safe for any thread. */
final class MissingRuns {
    private final Services services;
    private volatile List<String> keys = List.of();

    MissingRuns(Services services) {
        this.services = services;
    }

    /** Compares the two, and returns the warehouse's receipts. Blocks. */
    List<Receipt> audit() {
        List<Run> published = services.majority().read(view -> view.published().all()).stream()
                .filter(MissingRuns::hasFiles)
                .toList();
        List<Receipt> receipts = services.warehouse().receipts();
        Set<String> present = receipts.stream().map(Receipt::runId).collect(toSet());
        keys = published.stream()
                .filter(run -> !present.contains(run.id()))
                .map(Run::key)
                .toList();
        return receipts;
    }

    /** As of the last audit, oldest first. */
    List<String> keys() {
        return keys;
    }

    boolean contains(Run run) {
        return hasFiles(run) && keys.contains(run.key());
    }

    private static boolean hasFiles(Run run) {
        return run.state() == Run.State.PUBLISHED && run.retention() == Retention.KEPT;
    }
}
