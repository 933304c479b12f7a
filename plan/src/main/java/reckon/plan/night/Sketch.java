package reckon.plan.night;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The smallest hashes of a set. Two sets that share a member either both sample it or both do not, however they are
 * ordered or cut into files. It is a stored format.
 *
 * @param limit every hash of the set up to this one is in the sample
 * @param hashes ascending, distinct and not negative
 */
public record Sketch(long limit, List<Long> hashes) {
    /** The sketch of both sets together, with at most so many hashes. */
    public Sketch union(Sketch other, int size) {
        long common = Math.min(limit, other.limit);
        List<Long> both = Stream.concat(upTo(common).stream(), other.upTo(common).stream())
                .distinct()
                .sorted()
                .toList();
        return both.size() <= size
                ? new Sketch(common, both)
                : new Sketch(both.get(size - 1), List.copyOf(both.subList(0, size)));
    }

    /** About how many members the set has. */
    double estimate() {
        return hashes.size() * (Long.MAX_VALUE / (double) limit);
    }

    Overlap overlap(Sketch other) {
        long common = Math.min(limit, other.limit);
        Set<Long> own = Set.copyOf(upTo(common));
        List<Long> others = other.upTo(common);
        return new Overlap(
                (int) others.stream().filter(own::contains).count(),
                Math.min(own.size(), others.size()),
                common == Long.MAX_VALUE);
    }

    private List<Long> upTo(long highest) {
        return hashes.stream().takeWhile(hash -> hash <= highest).toList();
    }
}
