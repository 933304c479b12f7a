package reckon.raft;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The members that did not answer when a recovery was forced. One that was only frozen or cut off still has its gate
 * open and a log of the old ledger, whose terms and indexes the new one uses again. So Raft's traffic with it stays cut
 * until it has been seen behind a closed gate, where its ledger is compared. Safe for any thread.
 */
final class Absentees {
    private final String self;
    private final Set<String> ids = ConcurrentHashMap.newKeySet();

    Absentees(String self) {
        this.self = self;
    }

    void add(Collection<String> absent) {
        absent.stream().filter(id -> !id.equals(self)).forEach(ids::add);
    }

    /**
     * A member that starts has forgotten them. It takes them from those that have joined, and knows one by a ledger that
     * the majority has left. Returns the reports of all others.
     */
    List<Report> learnFrom(List<Report> reports) {
        for (Report report : reports) {
            if (report.joined()) {
                add(
                        RestartRule.isSuperseded(report, reports)
                                ? List.of(report.member().id())
                                : report.absentees());
            }
        }
        reports.forEach(this::saw);
        return reports.stream()
                .filter(report -> !contains(report.member().id()))
                .toList();
    }

    void saw(Report report) {
        if (!report.joined()) {
            ids.remove(report.member().id());
        }
    }

    boolean contains(String id) {
        return ids.contains(id);
    }

    List<String> ids() {
        return List.copyOf(ids);
    }
}
