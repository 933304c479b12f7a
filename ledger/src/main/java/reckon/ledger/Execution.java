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
 * @param number from 0; each restart adds one, and a run that loses its turn goes on at the next thousand.
 *     An era begins at its million.
 * @param series where the series stood when the run's turn came; empty while it is queued
 * @param agreed the accepted items, by name
 * @param stillSinceMillis since when nothing of the run has moved, or 0 unless a leader has noted that
 */
public record Execution(
        byte[] plan,
        List<String> seen,
        int number,
        SortedMap<String, Long> series,
        SortedMap<String, Item> agreed,
        SortedSet<String> lost,
        long stillSinceMillis) {
    private static final int NUMBERS_A_TURN = 1000;
    private static final int NUMBERS_AN_ERA = 1000 * NUMBERS_A_TURN;

    public Execution {
        seen = Objects.requireNonNullElse(seen, List.of());
    }

    /** @param accepted the items that are new */
    record Judged(List<Item> accepted, List<Verdict> verdicts) {}

    static Execution queued(byte[] plan, List<String> seen) {
        return new Execution(
                plan,
                seen,
                0,
                Collections.emptySortedMap(),
                Collections.emptySortedMap(),
                Collections.emptySortedSet(),
                0);
    }

    /** How often the run has started again since it last got its turn. */
    public int restarts() {
        return number % NUMBERS_A_TURN;
    }

    /** Never the next number, whose execution may inherit the work of this one. */
    int nextTurn() {
        return ((number + 1) / NUMBERS_A_TURN + 1) * NUMBERS_A_TURN;
    }

    int firstIn(int era) {
        return Math.max(era * NUMBERS_AN_ERA, nextTurn());
    }

    Execution begun(int newNumber, SortedMap<String, Long> seriesSeen) {
        return new Execution(
                plan, seen, newNumber, seriesSeen, Collections.emptySortedMap(), Collections.emptySortedSet(), 0);
    }

    Execution stillSince(long millis) {
        return new Execution(plan, seen, number, series, agreed, lost, millis);
    }

    Execution with(List<Item> accepted, List<String> newlyLost) {
        SortedMap<String, Item> all = new TreeMap<>(agreed);
        accepted.forEach(item -> all.put(item.name(), item));
        SortedSet<String> allLost = new TreeSet<>(lost);
        allLost.addAll(newlyLost);
        return new Execution(
                plan,
                seen,
                number,
                series,
                Collections.unmodifiableSortedMap(all),
                Collections.unmodifiableSortedSet(allLost),
                stillSinceMillis);
    }

    /** The items share the entry but not the verdict. */
    Judged judge(List<Item> items, List<String> newlyLost) {
        SortedMap<String, Item> accepted = new TreeMap<>();
        Set<String> stale = new HashSet<>(lost);
        stale.addAll(newlyLost);
        List<Verdict> verdicts = new ArrayList<>();
        for (Item item : items) {
            Item standing = agreed.getOrDefault(item.name(), accepted.get(item.name()));
            Verdict verdict;
            if (standing != null) {
                verdict = standing.hasValueOf(item) ? Verdict.ACCEPTED : Verdict.CONFLICT;
            } else {
                verdict = item.restsOn().stream().anyMatch(stale::contains) ? Verdict.STALE : Verdict.ACCEPTED;
            }
            if (verdict != Verdict.ACCEPTED) {
                stale.add(item.name());
            } else if (standing == null) {
                accepted.put(item.name(), item);
            }
            verdicts.add(verdict);
        }
        return new Judged(List.copyOf(accepted.values()), List.copyOf(verdicts));
    }
}
