package reckon.simulator;

import reckon.exchange.Page;
import reckon.exchange.WorkerCore;

/** A page that has a size and knows where it came from, but holds no rows. */
final class SimulatedPage implements Page {
    /** @param value stands for the rows: a hash of everything that they were computed from */
    record Content(int edge, int producer, int partition, int index, long value, int bytes) {}

    /** One worker's memory and disk, as far as pages go. */
    static final class Store {
        private final long budgetBytes;
        long pages;
        long writtenBytes;
        /** Pages that were stored before this many are damaged. */
        private long rottenBefore;
        /** The same, once a read has shown it. */
        private long condemnedBefore;

        private long stored;
        private long heldBytes;
        private long coldBytes;
        private long owedBytes;

        Store(long budgetBytes) {
            this.budgetBytes = budgetBytes;
        }

        SimulatedPage put(Content content) {
            pages++;
            var page = new SimulatedPage(this, content, stored++);
            long evicted = Math.clamp(heldBytes + content.bytes() - budgetBytes, 0, coldBytes);
            coldBytes -= evicted;
            heldBytes -= evicted;
            page.spilled = heldBytes + content.bytes() > budgetBytes;
            heldBytes += page.spilled ? 0 : content.bytes();
            long written = evicted + (page.spilled ? content.bytes() : 0);
            owedBytes += written;
            writtenBytes += written;
            return page;
        }

        boolean isShortOfRoom() {
            return heldBytes > WorkerCore.ROOMY_SHARE * budgetBytes;
        }

        void rot() {
            rottenBefore = stored;
        }

        /** What has gone to or come from the disk since the last call. */
        long takeDiskBytes() {
            long bytes = owedBytes;
            owedBytes = 0;
            return bytes;
        }
    }

    private final Store store;
    private final Content content;
    private final long number;
    private boolean spilled;
    private boolean cold;
    private boolean freed;

    private SimulatedPage(Store store, Content content, long number) {
        this.store = store;
        this.content = content;
        this.number = number;
    }

    /** Returns whether it could be read. */
    boolean read() {
        if (freed) {
            throw new BrokenPromise("A page was read after it was freed: " + content);
        }
        store.owedBytes += spilled ? content.bytes() : 0;
        if (number < store.rottenBefore) {
            store.condemnedBefore = store.rottenBefore;
        }
        return !isDamaged();
    }

    Content content() {
        return content;
    }

    @Override
    public int bytes() {
        return content.bytes();
    }

    @Override
    public int checksum() {
        return Long.hashCode(content.value()) + content.index();
    }

    @Override
    public boolean isDamaged() {
        return number < store.condemnedBefore;
    }

    @Override
    public void cool() {
        if (!cold && !spilled && !freed) {
            cold = true;
            store.coldBytes += content.bytes();
        }
    }

    @Override
    public void free() {
        if (freed) {
            throw new BrokenPromise("A page was freed twice: " + content);
        }
        freed = true;
        store.pages--;
        long inMemory = spilled ? 0 : cold ? Math.min(content.bytes(), store.coldBytes) : content.bytes();
        store.coldBytes -= cold ? inMemory : 0;
        store.heldBytes -= inMemory;
    }
}
