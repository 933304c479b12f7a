package reckon.columns;

/**
 * The smallest ladder of equal steps on which some numbers lie.
 *
 * @param steps from the lowest to the highest, unsigned
 */
public record Extent(long lowest, Divisor divisor, long steps) {
    public static Extent of(long[] values, int from, int count) {
        long lowest = count == 0 ? 0 : values[from];
        long highest = lowest;
        for (int i = from; i < from + count; i++) {
            lowest = Math.min(lowest, values[i]);
            highest = Math.max(highest, values[i]);
        }
        Divisor divisor = lowest == highest ? Divisor.ONE : Divisor.common(values, from, count, lowest);
        return new Extent(lowest, divisor, divisor.divide(highest - lowest));
    }

    /** That of the numbers of both. */
    Extent with(Extent other) {
        long least = Math.min(lowest, other.lowest);
        long step = Divisor.greatestCommon(
                Divisor.greatestCommon(step(), other.step()), Math.max(lowest, other.lowest) - least);
        Divisor common = step == 0 ? Divisor.ONE : Divisor.of(step);
        return new Extent(least, common, common.divide(Math.max(highest(), other.highest()) - least));
    }

    private long step() {
        return steps == 0 ? 0 : divisor.value();
    }

    private long highest() {
        return lowest + steps * divisor.value();
    }

    public int bits() {
        return Long.SIZE - Long.numberOfLeadingZeros(steps);
    }
}
