package reckon.input.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The bytes that one scan has asked for and not yet passed, over all of its open files. One thread uses it. */
public final class Window {
    private static final long MOST_BYTES = 128 << 20;
    /** A quarter of what a worker leaves for batches in flight. The scans that are fetching share it evenly. */
    private static final long PROCESS_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private static final AtomicInteger FETCHING = new AtomicInteger();

    final Pace pace = new Pace();

    private final long mostBytes;
    private final List<Prefetch> files = new ArrayList<>();
    private long heldBytes;

    public Window() {
        this(MOST_BYTES);
    }

    Window(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    public long bytes() {
        return Math.min(mostBytes, PROCESS_BYTES / scans());
    }

    /** Those of the process that are fetching, with this one. */
    int scans() {
        return Math.max(1, FETCHING.get() + (heldBytes == 0 ? 1 : 0));
    }

    long heldBytes() {
        return heldBytes;
    }

    void add(Prefetch file) {
        files.add(file);
        fill();
    }

    void remove(Prefetch file) {
        files.remove(file);
        fill();
    }

    void fill() {
        if (hasRoom()) {
            files.forEach(Prefetch::startWhatFits);
        }
    }

    /** The last block may reach beyond it, so that a later file never gets room that an earlier one waits for. */
    public boolean hasRoom() {
        return heldBytes < bytes();
    }

    /** @param bytes negative to give them back */
    void hold(long bytes) {
        FETCHING.addAndGet(Long.signum(heldBytes + bytes) - Long.signum(heldBytes));
        heldBytes += bytes;
    }
}
