package reckon.planner;

import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import reckon.plan.Expr;

/**
 * What a sample of each source can tell. The columns of an expression stand for the source's fields of the same name.
 * An answer is empty when the sample has none, as when the expression raises on it. Answers steer cost alone: no result
 * may rest on them.
 */
public interface Statistics {
    /** Knows nothing, so that every estimate is a default. */
    Statistics NONE = new Statistics() {
        @Override
        public OptionalDouble selectivity(int source, Expr predicate) {
            return OptionalDouble.empty();
        }

        @Override
        public Optional<KeySample> keys(int source, List<Expr> keys, Expr predicate) {
            return Optional.empty();
        }

        @Override
        public OptionalDouble textBytes(int source, String field) {
            return OptionalDouble.empty();
        }
    };

    /** The share of the source's rows that pass. It is never 0, since rows outside the sample may pass. */
    OptionalDouble selectivity(int source, Expr predicate);

    /** The keys of the sampled rows that pass the predicate. */
    Optional<KeySample> keys(int source, List<Expr> keys, Expr predicate);

    /** The mean length of a VARCHAR field, with NULL counted as empty. */
    OptionalDouble textBytes(int source, String field);

    /**
     * How often keys repeat in a sample. Samples are stretches of files, and files often keep the rows of a key
     * together however rare it is. So rows with one key that lie near each other count as one sighting.
     *
     * @param seenOnce the keys with one sighting
     * @param hottestRows the rows of the most frequent key
     * @param span how many values lie between the least and the greatest key; infinite unless they can be counted
     */
    record KeySample(
            long rows, long sightings, long distinct, long seenOnce, long seenTwice, long hottestRows, double span) {}
}
