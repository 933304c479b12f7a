package reckon.parquet;

import java.util.Arrays;

/** Ascending places in a page: each of {@code rows} between the two indexes, plus the shift. */
record Picks(int[] rows, int from, int to, int shift) {
    int count() {
        return to - from;
    }

    int first() {
        return rows[from] + shift;
    }

    int last() {
        return rows[to - 1] + shift;
    }

    /** Whether there are some, and no place between them is left out. */
    boolean areDense() {
        return from < to && last() - first() == count() - 1;
    }

    /** Those that lie before a place. */
    Picks before(long place) {
        if (from == to || last() < place) {
            return this;
        }
        int found = Arrays.binarySearch(rows, from, to, (int) (place - shift));
        return new Picks(rows, from, found < 0 ? ~found : found, shift);
    }
}
