package reckon.coordinator.custody;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.coordinator.Chores;
import reckon.coordinator.Services;
import reckon.coordinator.planning.PublishedView;
import reckon.input.catalog.PublishedFile;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.warehouse.LateChecksums;
import reckon.warehouse.Warehouse;

/** Takes the {@link LateChecksums} of the runs of release 0.1.0, one run at a time. */
public final class SummingOldRuns implements Chores.Chore {
    private static final Logger LOG = LoggerFactory.getLogger(SummingOldRuns.class);

    private final Services services;
    private final Set<String> done = ConcurrentHashMap.newKeySet();

    public SummingOldRuns(Services services) {
        this.services = services;
    }

    @Override
    public List<Run> due(LedgerView view) {
        return view.published().all().stream()
                .filter(run -> !run.profile().recorded() && !done.contains(run.id()))
                .filter(run -> run.state() == Run.State.PUBLISHED && run.retention() == Retention.KEPT)
                .limit(1)
                .toList();
    }

    @Override
    public void perform(Run run) {
        Warehouse warehouse = services.warehouse();
        try {
            warehouse
                    .find(run.key())
                    .filter(LateChecksums::areLacking)
                    .ifPresent(found -> new LateChecksums(warehouse.records())
                            .keep(
                                    found,
                                    PublishedFile.summed(
                                            services.warehouseAddress(), PublishedView.filesIn(warehouse, run))));
        } catch (ReckonException e) {
            if (e.kind().isTransient()) {
                throw e;
            }
            LOG.warn("Run {} gets no checksums under this leader: {}", run.key(), e.getMessage());
        }
        done.add(run.id());
    }
}
