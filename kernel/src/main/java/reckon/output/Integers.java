package reckon.output;

/** The first values of an array, at least one, and bounds on them. */
record Integers(long[] array, int count, long lowest, long highest) {
    static Integers of(long[] array, int count) {
        long lowest = array[0];
        long highest = array[0];
        for (int i = 1; i < count; i++) {
            lowest = Math.min(lowest, array[i]);
            highest = Math.max(highest, array[i]);
        }
        return new Integers(array, count, lowest, highest);
    }

    Integers first(int atMost) {
        return count <= atMost ? this : of(array, atMost);
    }
}
