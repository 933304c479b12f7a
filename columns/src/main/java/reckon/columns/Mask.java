package reckon.columns;

/** A test with two outcomes, on all rows at once. */
interface Mask {
    /** A new array with exactly one byte a row: 1 where the test holds, else 0. */
    byte[] of(Batch batch);
}
