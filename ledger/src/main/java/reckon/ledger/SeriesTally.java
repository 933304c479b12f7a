package reckon.ledger;

import java.util.Collection;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.Drawn;

/** Checks that a run's numbers have no gap and no repeat, without seeing the numbers. */
public final class SeriesTally {
    private SeriesTally() {}

    /**
     * How many numbers a run used of each series. It takes a second or two for each billion numbers.
     *
     * @param drawn from one accepted attempt of each task
     * @throws ReckonException unless each series' ordinals are exactly 1 to n, from one call of next_number
     */
    public static SortedMap<String, Long> count(Collection<Drawn> drawn) {
        SortedMap<String, Drawn> merged = new TreeMap<>();
        for (Drawn part : drawn) {
            if (part.count() > 0) {
                merged.merge(part.series(), part, SeriesTally::merge);
            }
        }
        SortedMap<String, Long> counts = new TreeMap<>();
        merged.forEach((series, all) -> counts.put(series, checkedCount(all)));
        return counts;
    }

    private static Drawn merge(Drawn one, Drawn other) {
        if (one.numbering() != other.numbering()) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "Series '" + one.series() + "' is numbered by more than one call of next_number");
        }
        return new Drawn(
                one.numbering(),
                one.series(),
                one.count() + other.count(),
                Math.min(one.lowest(), other.lowest()),
                Math.max(one.highest(), other.highest()),
                one.digest() + other.digest());
    }

    private static long checkedCount(Drawn all) {
        if (all.lowest() != 1 || all.highest() != all.count()) {
            throw notOneToN(all, "they run from " + all.lowest() + " to " + all.highest());
        }
        long expected = 0;
        for (long ordinal = 1; ordinal <= all.count(); ordinal++) {
            expected += Drawn.digestOf(ordinal);
        }
        if (expected != all.digest()) {
            throw notOneToN(all, "some repeat and others are missing");
        }
        return all.count();
    }

    private static ReckonException notOneToN(Drawn all, String how) {
        return new ReckonException(
                ReckonException.Kind.DATA,
                "The row numbers of series '%s' must be exactly 1 to %d, but %s"
                        .formatted(all.series(), all.count(), how));
    }
}
