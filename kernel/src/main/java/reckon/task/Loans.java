package reckon.task;

/**
 * Lends a hot task memory that the other slots are not using, so that it need not spill. A loan cannot be called back, and
 * no other task loses its own share to one. So loans are small enough for the heap's spare part. Safe for any thread.
 */
final class Loans {
    static final Loans NONE = new Loans(0, 0);

    /** A smaller heap has too little to spare. */
    private static final long LEAST_HEAP_BYTES = 2L << 30;

    private final long mostLentBytes;
    private final long mostUsedBytes;
    private long lentBytes;
    private long usedBytes;

    private Loans(long mostLentBytes, long mostUsedBytes) {
        this.mostLentBytes = mostLentBytes;
        this.mostUsedBytes = mostUsedBytes;
    }

    /** Up to a quarter of the operators' memory, while half of it is free. Where every task is large, none gets any. */
    static Loans of(MemorySplit memory, int slots) {
        long allBytes = memory.operatorBytesPerSlot() * slots;
        return memory.heapBytes() < LEAST_HEAP_BYTES ? NONE : new Loans(allBytes / 4, allBytes / 2);
    }

    /** Running tasks now use so many bytes more, or fewer, whether their own or lent. */
    synchronized void charge(long bytes) {
        usedBytes += bytes;
    }

    /** @param bytes negative to give them back, which always succeeds */
    synchronized boolean lend(long bytes) {
        boolean has = bytes <= 0 || (lentBytes + bytes <= mostLentBytes && usedBytes + bytes <= mostUsedBytes);
        lentBytes += has ? bytes : 0;
        return has;
    }
}
