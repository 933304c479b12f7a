package reckon.plan.night;

import java.util.Collections;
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
    /** One or two members of a much smaller set say nothing of the rest. */
    private static final int LEAST_EVIDENCE = 3;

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

    /** Whether more than half of the smaller set is in the larger. */
    public boolean mostlyShares(Sketch other) {
        long common = Math.min(limit, other.limit);
        Set<Long> own = Set.copyOf(upTo(common));
        List<Long> others = other.upTo(common);
        long shared = others.stream().filter(own::contains).count();
        return 2 * shared > Math.min(own.size(), others.size())
                && (shared >= LEAST_EVIDENCE || common == Long.MAX_VALUE);
    }

    /** Whether both have members, as far as they can be compared, and none in common. */
    boolean avoids(Sketch other) {
        long common = Math.min(limit, other.limit);
        int smaller = Math.min(upTo(common).size(), other.upTo(common).size());
        return smaller >= (common == Long.MAX_VALUE ? 1 : LEAST_EVIDENCE) && Collections.disjoint(hashes, other.hashes);
    }

    private List<Long> upTo(long highest) {
        return hashes.stream().takeWhile(hash -> hash <= highest).toList();
    }
}
