package reckon.coordinator.custody;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import reckon.input.store.StoreRefusal;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.published.Receipt;
import reckon.warehouse.Contents;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;

/** The runs that the ledger has published and the warehouse does not have. Safe for any thread. */
public final class MissingRuns {
    private static final int LOOKS_AT_ONCE = 32;

    private volatile List<String> keys = List.of();

    /** By id, those whose manifest names a file that is not there. */
    private final Set<String> incomplete = ConcurrentHashMap.newKeySet();

    /** Blocks. A store that does not sync can forget a file, and keep the manifest that was written after it. */
    public void lookForFiles(List<Run> runs, Warehouse warehouse) {
        for (Run run : runs) {
            if (!run.hasTables() || !lacksAFile(run, warehouse)) {
                incomplete.remove(run.id());
            } else if (new Logbook(warehouse).isThere()) {
                incomplete.add(run.id());
            }
        }
    }

    /** A look that is refused shows nothing. A manifest whose list is damaged names no file for certain. */
    private static boolean lacksAFile(Run run, Warehouse warehouse) {
        try {
            return !warehouse.shows(receiptOf(run));
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
            return !StoreRefusal.caused(e);
        }
    }

    /**
     * Returns the keys of those without a manifest. Blocks, to see whether lost files are back.
     *
     * @param runs the ledger's, from before the contents were read
     */
    public List<String> compare(List<Run> runs, Contents contents, Warehouse warehouse) {
        lookForFiles(runs.stream().filter(run -> incomplete.contains(run.id())).toList(), warehouse);
        Map<String, List<Receipt>> present = contents.receipts().stream().collect(groupingBy(Receipt::runId));
        // The manifests of earlier releases have no checksums, so only this shows some of their damage.
        List<String> missing = runs.stream()
                .filter(run -> run.hasTables()
                        && present.getOrDefault(run.id(), List.of()).stream().noneMatch(receiptOf(run)::billsAs))
                .filter(run -> !contents.isRefused(run.key()) || keys.contains(run.key()))
                .map(Run::key)
                .toList();
        if (missing.isEmpty() || new Logbook(warehouse).isThere()) {
            keys = missing;
        }
        return missing;
    }

    /** Blocks. It looks only at missing runs, so a restored one need not wait for the next look at a long history. */
    public void lookAgain(List<Run> runs, Warehouse warehouse) {
        for (Run run : runs.reversed().stream()
                .filter(this::contains)
                .limit(LOOKS_AT_ONCE)
                .toList()) {
            if (isBack(run, warehouse)) {
                incomplete.remove(run.id());
                keys = Lists.filter(keys, key -> !key.equals(run.key()));
            }
        }
    }

    private static boolean isBack(Run run, Warehouse warehouse) {
        try {
            return warehouse
                            .find(run.key())
                            .filter(found -> found.receipt().billsAs(receiptOf(run)))
                            .isPresent()
                    && warehouse.shows(receiptOf(run));
        } catch (ReckonException unreadable) {
            return false;
        }
    }

    private static Receipt receiptOf(Run run) {
        return run.receipt("", 0, Collections.emptySortedMap());
    }

    /** As of the last comparison. */
    public boolean contains(Run run) {
        return run.hasTables() && (keys.contains(run.key()) || incomplete.contains(run.id()));
    }
}
