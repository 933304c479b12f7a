package reckon.input.store;

/** How long a reader was held up by some bytes. Those that were fetched ahead of it cost only their copying. */
public record ReadPace(long bytes, long nanos) {
    public static final ReadPace NONE = new ReadPace(0, 0);

    /** That is 250 MB/s. The page cache gives ten times as much, and a crowded processor must not pass for a slow disk. */
    private static final int WAITING_NANOS_A_BYTE = 4;

    public ReadPace and(ReadPace other) {
        return new ReadPace(bytes + other.bytes, nanos + other.nanos);
    }

    public boolean hasWaited() {
        return nanos > WAITING_NANOS_A_BYTE * bytes;
    }
}
