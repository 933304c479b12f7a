package reckon.worker;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import reckon.exchange.Page;
import reckon.exchange.WorkerCore;
import reckon.plan.ReckonException;
import reckon.task.PagePacker;

/**
 * Holds pages in memory within a budget, and the rest on disk. Nobody ever waits for room: a page that does not fit is
 * written by the thread that brings it. Safe for any thread.
 */
final class PageStore {
    /** The array's header, the page and its place in a block. */
    private static final int OVERHEAD_BYTES = 96;

    private final class StoredPage implements Page {
        final String group;
        final int size;
        final int checksum;
        // Guarded by the store's lock. A page is in memory, on disk or freed.
        byte @Nullable [] bytes;
        SpillFiles.@Nullable Extent extent;
        // Its neighbours in the ring of cold pages, or itself. A set would cost each of many small pages a hash and a
        // node.
        StoredPage older = this;
        StoredPage newer = this;

        StoredPage(String group, byte[] bytes) {
            this.group = group;
            this.size = bytes.length;
            this.checksum = checksumOf(bytes);
            this.bytes = bytes;
        }

        @Override
        public int bytes() {
            return size;
        }

        @Override
        public int checksum() {
            return checksum;
        }

        @Override
        public boolean isDamaged() {
            synchronized (PageStore.this) {
                return extent != null && extent.segment().isDamaged();
            }
        }

        @Override
        public void cool() {
            synchronized (PageStore.this) {
                if (bytes != null && !isCold()) {
                    older = cold.older;
                    newer = cold;
                    older.newer = this;
                    cold.older = this;
                }
            }
        }

        boolean isCold() {
            return !equals(newer);
        }

        StoredPage leaveRing() {
            older.newer = newer;
            newer.older = older;
            older = this;
            newer = this;
            return this;
        }

        @Override
        public void free() {
            synchronized (PageStore.this) {
                leaveMemory(this);
                if (extent != null) {
                    files.free(extent);
                    extent = null;
                }
            }
        }
    }

    private final long budgetBytes;
    private final SpillFiles files;
    /** It stands between the newest cold page and the oldest. */
    private final StoredPage cold = new StoredPage("", new byte[0]);

    private long heldBytes;

    PageStore(long budgetBytes, SpillFiles files) {
        this.budgetBytes = budgetBytes;
        this.files = files;
    }

    /** @param group pages that are likely to be freed together */
    Page put(String group, byte[] bytes) {
        var page = new StoredPage(group, bytes);
        synchronized (this) {
            heldBytes += page.size + OVERHEAD_BYTES;
        }
        try {
            for (StoredPage victim = victim(page); victim != null; victim = victim(page)) {
                spill(victim);
            }
            return page;
        } catch (IOException e) {
            page.free();
            throw failure(e);
        }
    }

    /**
     * For a page that would only push others out of memory. As many bytes of cold pages follow it: they save little beside so
     * large an edge, and the heap that they fill would be collected in full again and again.
     */
    Page putOnDisk(String group, byte[] bytes) {
        var page = new StoredPage(group, bytes);
        try {
            for (int left = page.size; left > 0; ) {
                StoredPage oldest = takeCold();
                if (oldest == null) {
                    break;
                }
                spill(oldest);
                left -= oldest.size;
            }
            SpillFiles.Extent extent = files.write(group, bytes);
            synchronized (this) {
                page.extent = extent;
                page.bytes = null;
            }
            return page;
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** The pages as their producers' tasks made them. Each is read when it is asked for. */
    Iterator<byte[]> unpacked(List<Page> pages) {
        return pages.stream().map(this::read).map(PagePacker::unpack).iterator();
    }

    /** As {@link reckon.plan.TaskPorts#receive(int, IntFunction)} gives them. */
    Iterator<byte[]> unpacked(List<Page> pages, IntFunction<byte[]> arrays) {
        return pages.stream().map(page -> PagePacker.unpack(read(page), arrays)).iterator();
    }

    long budgetBytes() {
        return budgetBytes;
    }

    ScratchMeter meter() {
        return files.meter();
    }

    synchronized boolean isShortOfRoom() {
        return heldBytes > WorkerCore.ROOMY_SHARE * budgetBytes;
    }

    /** Counts pages as held if they fit in memory, so that they need only be named by {@link #adopt}. */
    synchronized boolean reserve(List<byte[]> pages) {
        long bytes = 0;
        for (byte[] page : pages) {
            bytes += page.length + OVERHEAD_BYTES;
        }
        boolean fits = heldBytes + bytes <= budgetBytes;
        heldBytes += fits ? bytes : 0;
        return fits;
    }

    /** As {@link #put} for a page that was reserved. It never touches the disk. */
    Page adopt(String group, byte[] bytes) {
        return new StoredPage(group, bytes);
    }

    /** Their bytes, or null unless all are in memory. */
    synchronized @Nullable List<byte[]> inMemory(List<Page> pages) {
        List<byte[]> all = new ArrayList<>(pages.size());
        for (Page page : pages) {
            byte[] bytes = ((StoredPage) page).bytes;
            if (bytes == null) {
                return null;
            }
            all.add(bytes);
        }
        return all;
    }

    /** The oldest cold page, or else the newcomer: the pages in memory will be read before it. */
    private synchronized @Nullable StoredPage victim(StoredPage newcomer) {
        if (heldBytes <= budgetBytes || newcomer.bytes == null) {
            return null;
        }
        return Objects.requireNonNullElse(takeCold(), newcomer);
    }

    private synchronized @Nullable StoredPage takeCold() {
        return cold.isCold() ? cold.newer.leaveRing() : null;
    }

    private void spill(StoredPage page) throws IOException {
        byte[] bytes;
        synchronized (this) {
            bytes = page.bytes;
        }
        if (bytes == null) {
            return;
        }
        SpillFiles.Extent extent = files.write(page.group, bytes);
        synchronized (this) {
            if (page.bytes == null) {
                files.free(extent);
            } else {
                page.extent = extent;
                leaveMemory(page);
            }
        }
    }

    private void leaveMemory(StoredPage page) {
        if (page.bytes != null) {
            page.bytes = null;
            heldBytes -= page.size + OVERHEAD_BYTES;
            page.leaveRing();
        }
    }

    /** Fails with a transient error if the page has been freed or is damaged. */
    byte[] read(Page handle) {
        var page = (StoredPage) handle;
        SpillFiles.Extent extent;
        synchronized (this) {
            if (page.bytes != null) {
                return page.bytes;
            }
            extent = page.extent;
        }
        try {
            if (extent == null) {
                throw new IOException("it has been freed");
            }
            byte[] bytes = files.read(extent);
            if (checksumOf(bytes) != page.checksum) {
                throw new IOException("its checksum does not match");
            }
            return bytes;
        } catch (IOException e) {
            synchronized (this) {
                // A page that was freed during the read says nothing about its file.
                if (page.extent != null) {
                    files.condemn(page.extent.segment());
                }
            }
            throw new ReckonException(
                    ReckonException.Kind.TRANSIENT,
                    "Cannot read a block from " + files.folder() + ": " + e.getMessage(),
                    e);
        }
    }

    /** Moves the pages to the disk, and waits until they are on it. */
    void sync(List<Page> pages) {
        Set<SpillFiles.Segment> segments = new LinkedHashSet<>();
        try {
            for (Page handle : pages) {
                var page = (StoredPage) handle;
                spill(page);
                synchronized (this) {
                    if (page.extent != null) {
                        segments.add(page.extent.segment());
                    }
                }
            }
            for (SpillFiles.Segment segment : segments) {
                segment.sync();
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private ReckonException failure(IOException cause) {
        return ReckonException.of("write blocks to " + files.folder(), cause);
    }

    private static int checksumOf(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
