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
        public List<Expr> commonValues(int source, Expr value, Expr predicate, double share) {
            return List.of();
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

    /** The values, as literals, that each hold at least this share of the passing rows. The commonest is first. */
    List<Expr> commonValues(int source, Expr value, Expr predicate, double share);

    /** The mean length of a VARCHAR field, with NULL counted as empty. */
    OptionalDouble textBytes(int source, String field);

    /** The mean of a number over the sampled rows that pass the predicate. NULL and negative values count as zero. */
    default OptionalDouble mean(int source, Expr value, Expr predicate) {
        return OptionalDouble.empty();
    }

    /** The share of the first rows whose value is among those of the others, where the sample has all of their source. */
    default OptionalDouble matchingShare(Values rows, Values others) {
        return OptionalDouble.empty();
    }

    /** How many values lie between a field's bounds, if each part of the source seems to have a range of its own. */
    default OptionalDouble clusteredSpan(int source, Expr value) {
        return OptionalDouble.empty();
    }

    /** An expression's values on those of a source's rows that pass a predicate. */
    record Values(int source, Expr value, Expr predicate) {}

    /** What a run of the pipeline has shown so far. */
    default Counts counts() {
        return Counts.NONE;
    }

    /**
     * The factor by which to miss each first estimate above a source, which shows how well a run mends its plan. It is 1,
     * since any other only makes plans worse. Set it to measure a change to revisions: see journal/revised-plans.md.
     */
    default double error() {
        return Double.parseDouble(System.getProperty("reckon.estimateError", "1"));
    }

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
