package reckon.planner.estimate;

import reckon.planner.Statistics.KeySample;

/** Extrapolates the number of distinct keys from a sample that may be a millionth of the rows. */
final class DistinctValues {
    /** Sightings beyond this multiple of what even frequencies explain show that the keys are skewed. */
    private static final double SKEW_THRESHOLD = 1.25;

    private static final double MOSTLY_NEW = 0.9;

    private static final double TELLING_REPEATS = 10;

    private DistinctValues() {}

    /** @param rows all rows of the kind that was sampled */
    static double estimate(KeySample sample, double rows) {
        if (sample.seenOnce() == 0 || rows <= sample.rows()) {
            return sample.distinct();
        }
        double once = sample.seenOnce();
        double ceiling = ceiling(sample, rows);
        // A few repeats are no evidence: two sampled stretches that happen to cover the same keys make hundreds.
        if (once > MOSTLY_NEW * sample.distinct()) {
            return ceiling;
        }
        // Chao's estimator is right for even frequencies, and a lower bound otherwise.
        double even = sample.distinct() + once * (once - 1) / (2.0 * (sample.seenTwice() + 1));
        double explained = once * Math.exp(2.0 * sample.seenTwice() / once);
        if (sample.sightings() <= SKEW_THRESHOLD * explained) {
            return Math.min(ceiling, even);
        }
        // A power law keeps growing at the rate seen so far. Real keys run out at some point before that.
        double unending = sample.distinct() * Math.pow(rows / sample.rows(), once / sample.distinct());
        return Math.min(ceiling, Math.sqrt(even * Math.max(even, unending)));
    }

    /** The count if every key that was seen once stands for keys that never repeat. */
    static double ceiling(KeySample sample, double rows) {
        double scaled = sample.distinct() + sample.seenOnce() * Math.max(0, rows / sample.rows() - 1);
        // Keys drawn from so small a span would have repeated. So the file is sorted, and the sample saw only part of
        // it.
        double expectedRepeats = (double) sample.sightings() * sample.sightings() / (2 * sample.span());
        if (sample.sightings() == sample.distinct() && expectedRepeats > TELLING_REPEATS) {
            return scaled;
        }
        // The extremes of few sightings fall short of the true ones.
        double span = sample.span() * (1 + 2.0 / Math.max(1, sample.sightings() - 1));
        return Math.max((double) sample.distinct(), Math.min(scaled, span));
    }

    /** How many of the keys are left when only a share of their rows is kept, at random. */
    static double thinned(double distinct, double rows, double keptRows) {
        if (keptRows >= rows) {
            return distinct;
        }
        return Math.max(1, distinct * -Math.expm1(Math.max(1, rows / distinct) * Math.log1p(-keptRows / rows)));
    }
}
