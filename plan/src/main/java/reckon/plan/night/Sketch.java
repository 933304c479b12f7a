package reckon.plan.night;

import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The smallest hashes of a set. Two sets that share a member either both sample it or both do not, however they are
 * ordered or cut into files. It is a stored format.
 *
 * @param limit every hash of the set up to this one is in the sample
 * @param hashes ascending, distinct and not negative
 */
public record Sketch(long limit, List<Long> hashes) {
    /** Of a set that could not be read. So is any union with it. */
    public static final Sketch UNKNOWN = new Sketch(-1, List.of());

    /** The sketch of all the sets together, with at most so many hashes. */
    static Sketch union(List<Sketch> sketches, int size) {
        long limit = sketches.stream().mapToLong(Sketch::limit).reduce(Long.MAX_VALUE, Math::min);
        // The limit falls as hashes come, so most of each later sketch is never looked at.
        NavigableSet<Long> smallest = new TreeSet<>();
        for (Sketch sketch : sketches) {
            for (long hash : sketch.upTo(limit)) {
                if (smallest.add(hash) && smallest.size() > size) {
                    smallest.removeLast();
                    limit = smallest.last();
                }
            }
        }
        return new Sketch(limit, List.copyOf(smallest));
    }

    Sketch cutTo(int size) {
        return hashes.size() <= size ? this : new Sketch(hashes.get(size - 1), List.copyOf(hashes.subList(0, size)));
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
