package reckon.coordinator.catalog;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.NotLeaderException;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Threads;
import reckon.coordinator.planning.StrayCorrections;
import reckon.iceberg.catalog.Ledger;
import reckon.iceberg.catalog.NamespaceStatus;
import reckon.iceberg.catalog.Namespaces;
import reckon.iceberg.catalog.RestCatalog;
import reckon.ledger.LedgerView;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.PublishedPath;
import reckon.plan.ReckonException;
import reckon.warehouse.Warehouse;

/**
 * The Iceberg catalog for one term. A thread of its own follows the ledger, so that each run gets its snapshot and
 * status knows of refused tables. Nothing waits for that thread: a reader that is sooner makes the snapshot itself.
 */
public final class CatalogHost implements Ledger {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogHost.class);
    private static final Duration RETRY = Duration.ofSeconds(30);

    private final Majority majority;

    private final String warehouseAddress;
    private final Publisher publisher;
    private final long term;
    private final Namespaces namespaces;
    private volatile List<NamespaceStatus> lastKnown = List.of();

    private CatalogHost(
            Majority majority, Warehouse warehouse, String warehouseAddress, Publisher publisher, long term) {
        this.majority = majority;

        this.warehouseAddress = warehouseAddress;
        this.publisher = publisher;
        this.term = term;
        namespaces = new Namespaces(warehouse, warehouseAddress, this);
    }

    public static CatalogHost start(
            Majority majority, Warehouse warehouse, String warehouseAddress, Publisher publisher, long term) {
        CatalogHost host = new CatalogHost(majority, warehouse, warehouseAddress, publisher, term);
        Threads.keepUp("catalog", host::follow);
        return host;
    }

    public Namespaces namespaces() {
        return namespaces;
    }

    /** Fails while the warehouse is away, which would else pass for one without namespaces. */
    RestCatalog rest(String keyPrefix) {
        publisher.requireInStep();
        return new RestCatalog(namespaces, warehouseAddress, keyPrefix);
    }

    /** Never blocks. */
    public List<NamespaceStatus> lastKnown() {
        return lastKnown;
    }

    synchronized List<NamespaceStatus> refresh() {
        publisher.requireInStep();
        lastKnown = namespaces.refresh();
        return lastKnown;
    }

    /** {@code retire} is in the ledger before it deletes a file, so no reader is given a snapshot with that file later. */
    @Override
    public Moment now(PublishedPath path) {
        publisher.requireInStep();
        // A client may hear that its run is published a moment before the ledger has noted it.
        publisher.awaitFirstPass();
        var _ = majority.changes().await(Majority.TIMEOUT, () -> publisher.isClosed() || hasNotedAllVisible());
        majority.requireTerm(term);
        PublishedRuns runs = majority.read(view -> view.published(view.ownerOf(path.text())))
                .only(run -> run.state() == Run.State.PUBLISHED);
        new StrayCorrections(runs).requireNoneUnder(List.of(path), null);
        SequencedMap<String, String> shown = new LinkedHashMap<>();
        runs.all().stream().filter(run -> runs.shows(run, path, null)).forEach(run -> shown.put(run.id(), run.key()));
        return new Moment(shown, keptOf(List.of(runs)));
    }

    private boolean hasNotedAllVisible() {
        return majority.read(LedgerView::unpublished).stream()
                .allMatch(
                        run -> publisher.visibleAtMillis(run.receipt().runId()).isEmpty());
    }

    @Override
    public void requireOwnWarehouse() {
        if (!publisher.verify()) {
            publisher.requireInStep();
        }
        majority.requireTerm(term);
    }

    private List<PublishedRuns> published() {
        return majority.read(view -> view.publishedAnywhere().toList());
    }

    private static Set<String> keptOf(List<PublishedRuns> projects) {
        return projects.stream()
                .flatMap(runs -> runs.all().stream())
                .filter(Run::hasTables)
                .map(Run::id)
                .collect(Collectors.toSet());
    }

    private void follow() {
        Optional<Set<String>> served = Optional.empty();
        while (!publisher.isClosed()) {
            List<PublishedRuns> runs = published();
            boolean isInStep = publisher.isInStep();
            boolean hasNone = served.isPresent() && lastKnown.isEmpty();
            if (isInStep && !hasNone && !served.equals(Optional.of(keptOf(runs)))) {
                served = tryToServe() ? Optional.of(keptOf(runs)) : Optional.empty();
            }
            var _ = majority.changes()
                    .awaitAtLeisure(
                            RETRY,
                            () -> publisher.isClosed()
                                    || isInStep != publisher.isInStep()
                                    || !published().equals(runs));
        }
    }

    private boolean tryToServe() {
        try {
            boolean isWell = refresh().stream().allMatch(namespace -> namespace.problem() == null);
            namespaces.sweep();
            return isWell;
        } catch (NotLeaderException | ReckonException e) {
            LOG.info("The catalog's upkeep will be tried again: {}", e.getMessage());
        } catch (RuntimeException e) {
            LOG.warn("The catalog's upkeep failed", e);
        }
        return false;
    }
}
