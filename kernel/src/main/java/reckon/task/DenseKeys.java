package reckon.task;

import java.util.Arrays;
import java.util.Optional;
import reckon.columns.Batch;
import reckon.columns.KeyTable;

/** Finds keys by their {@link Places} in a bitmap. A key that is present is numbered by the set bits before its own. */
final class DenseKeys implements KeyIndex {
    /** Then the bitmap and its counts take about as much as a hash table. */
    private static final long PLACES_PER_ROW = 128;

    /** While it is built, and without the bitmap. */
    static final long BYTES_PER_ROW = 16;

    private static final long PLACES_PER_BYTE = 5;
    private static final long FREE_PLACES = 1 << 22;

    private final Places places;
    private final long[] present;
    private final int[] keysBefore;
    /** By the key's number, from 1. Number 0 is every absent key. */
    private final int[] firstRows;

    /** Empty if no key repeats. */
    private final int[] following;

    DenseKeys(Batch keys, Places places) {
        this.places = places;
        int[] own = places.find(keys);
        present = new long[Math.ceilDiv(places.count(), Long.SIZE)];
        for (int place : own) {
            present[place >>> 6] |= 1L << place;
        }
        keysBefore = new int[present.length + 1];
        for (int word = 0; word < present.length; word++) {
            keysBefore[word + 1] = keysBefore[word] + Long.bitCount(present[word]);
        }
        firstRows = new int[keysBefore[present.length] + 1];
        Arrays.fill(firstRows, KeyTable.NONE);
        following = new int[firstRows.length - 1 == own.length ? 0 : own.length];
        // Loops of their own, short enough for many accesses to memory to overlap.
        for (int row = 0; row < own.length; row++) {
            own[row] = numberOf(own[row]);
        }
        for (int row = own.length - 1; row >= 0; row--) {
            if (following.length > 0) {
                following[row] = firstRows[own[row]];
            }
            firstRows[own[row]] = row;
        }
    }

    /** Without a branch, since whether a key is present cannot be predicted. */
    private int numberOf(int place) {
        long upToPlace = present[place >>> 6] << ~place;
        return (keysBefore[place >>> 6] + Long.bitCount(upToPlace)) & (int) (upToPlace >> 63);
    }

    /**
     * Empty unless the keys are dense enough, and none is NULL.
     *
     * @param roomBytes the most that building an index may take
     */
    static Optional<Places> placesOf(Batch keys, long roomBytes) {
        long placesThatFit = Math.max(0, roomBytes - BYTES_PER_ROW * keys.rows()) * PLACES_PER_BYTE;
        long mostPlaces = Math.min(Math.min(1 << 30, placesThatFit), FREE_PLACES + PLACES_PER_ROW * keys.rows());
        return keys.rows() > 0 && keys.vectors().stream().allMatch(column -> column.nulls() == null)
                ? Places.of(keys, mostPlaces)
                : Optional.empty();
    }

    /** About what one would take, without chains of repeated keys. */
    static long sizeInBytes(Places places, int rows) {
        return places.count() / PLACES_PER_BYTE + (long) Integer.BYTES * rows;
    }

    @Override
    public int[] find(Batch keys) {
        int[] found = places.find(keys);
        for (int row = 0; row < found.length; row++) {
            found[row] = numberOf(found[row]);
        }
        for (int row = 0; row < found.length; row++) {
            found[row] = firstRows[found[row]];
        }
        return found;
    }

    @Override
    public int next(int row) {
        return isUnique() ? KeyTable.NONE : following[row];
    }

    @Override
    public boolean isUnique() {
        return following.length == 0;
    }

    @Override
    public long sizeInBytes() {
        return Integer.BYTES * (3L * present.length + firstRows.length + following.length);
    }
}
