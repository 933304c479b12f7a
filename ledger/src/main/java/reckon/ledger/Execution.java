package reckon.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import reckon.ledger.Reply.Verdict;

/**
 * What the ledger holds for an undecided run besides its record. It is a stored format.
 *
 * @param seen the sorted ids of the runs that {@code published/} showed to the plan
 * @param number from 0; each restart adds one
 * @param series where the series stood when the run's turn came; empty while it is queued
 * @param agreed the accepted items, by name
 */
public record Execution(
        byte[] plan,
        List<String> seen,
        int number,
        SortedMap<String, Long> series,
        SortedMap<String, Item> agreed,
        SortedSet<String> lost) {
    public Execution {
        seen = Objects.requireNonNullElse(seen, List.of());
    }

    record Judged(Execution next, List<Verdict> verdicts) {}

    static Execution fresh(byte[] plan, List<String> seen, int number, SortedMap<String, Long> series) {
        return new Execution(plan, seen, number, series, Collections.emptySortedMap(), Collections.emptySortedSet());
    }

    /** The items share the entry but not the verdict. */
    Judged judge(List<Item> items, List<String> newlyLost) {
        SortedMap<String, Item> accepted = new TreeMap<>(agreed);
        SortedSet<String> allLost = new TreeSet<>(lost);
        allLost.addAll(newlyLost);
        Set<String> stale = new HashSet<>(allLost);
        List<Verdict> verdicts = new ArrayList<>();
        for (Item item : items) {
            Item standing = accepted.get(item.name());
            Verdict verdict;
            if (standing != null) {
                verdict = standing.hasValueOf(item) ? Verdict.ACCEPTED : Verdict.CONFLICT;
            } else {
                verdict = item.restsOn().stream().anyMatch(stale::contains) ? Verdict.STALE : Verdict.ACCEPTED;
            }
            if (verdict == Verdict.ACCEPTED) {
                accepted.putIfAbsent(item.name(), item);
            } else {
                stale.add(item.name());
            }
            verdicts.add(verdict);
        }
        Execution next = new Execution(
                plan,
                seen,
                number,
                series,
                Collections.unmodifiableSortedMap(accepted),
                Collections.unmodifiableSortedSet(allLost));
        return new Judged(next, List.copyOf(verdicts));
    }
}
