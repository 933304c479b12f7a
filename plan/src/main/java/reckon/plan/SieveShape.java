package reckon.plan;

import java.util.List;
import java.util.Optional;

/**
 * How a Bloom filter trades its size against the rows that it passes in vain. A summary and its sieves have the same one.
 *
 * @param sparedKey the position of a key column
 * @param sparedValues rows with one of these in that column pass untested, so the summary need not hold their keys
 */
public record SieveShape(int bitsPerKey, int sparedKey, List<Expr> sparedValues) {
    /** About one other key in a hundred passes. */
    public static final SieveShape USUAL = new SieveShape(12, 0, List.of());

    /** No summary: a sieve gets the values of its one {@link Type#isCounted counted} key as they are. */
    public static final SieveShape LISTED = new SieveShape(Long.SIZE, 0, List.of());

    public static final int MOST_BITS_SET = 5;

    public boolean listsKeys() {
        return equals(LISTED);
    }

    /** How many bits of its word a key sets. */
    public int bitsSet() {
        return Math.clamp(bitsPerKey / 2, 1, MOST_BITS_SET);
    }

    /** The share of other keys that pass. The number of keys in a word has a Poisson distribution. */
    public double falseShare() {
        double mean = (double) Long.SIZE / bitsPerKey;
        double chance = Math.exp(-mean);
        double share = 0;
        for (int keys = 1; keys < 4 * mean + 16; keys++) {
            chance *= mean / keys;
            share += chance * Math.pow(1 - Math.pow(1 - 1.0 / Long.SIZE, (double) keys * bitsSet()), bitsSet());
        }
        return share;
    }

    /** True of the rows that pass untested. */
    public Optional<Expr> spared(List<Column> keys) {
        return sparedValues.isEmpty()
                ? Optional.empty()
                : Optional.of(new Expr.In(keys.get(sparedKey).ref(), sparedValues));
    }

    /** The other rows. */
    public Rel tested(Rel rows, List<Column> keys) {
        return spared(keys)
                .<Rel>map(spared -> new Rel.Filter(
                        rows,
                        Expr.or(List.of(new Expr.IsNull(keys.get(sparedKey).ref()), new Expr.Not(spared)))))
                .orElse(rows);
    }
}
