package reckon.worker;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import reckon.exchange.Job;
import reckon.exchange.Page;
import reckon.plan.TaskPorts;
import reckon.task.PagePacker;

/** A job's blocks as the kernel sees them. */
record JobPorts(Job job, PageStore store, Turn turn, Map<Integer, String> groups, Map<Integer, PagePacker> packers)
        implements TaskPorts {
    /** A large edge has files of its own for so many runs of partitions, which go as their readers end if it is streamed. */
    private static final int BANDS = 8;

    JobPorts(Job job, PageStore store, Turn turn) {
        this(job, store, turn, new HashMap<>(), new HashMap<>());
    }

    /** An edge's pages are freed together. Each keeps the name, and a copy for each would double what the collector visits. */
    static String groupOf(String run, int edge) {
        return (run + "/" + edge).intern();
    }

    @Override
    public Iterator<byte[]> receive(int edge) {
        turn.await();
        return store.unpacked(job.pages(edge));
    }

    @Override
    public Iterator<byte[]> receive(int edge, IntFunction<byte[]> arrays) {
        turn.await();
        return store.unpacked(job.pages(edge), arrays);
    }

    @Override
    public Iterator<byte[]> preview(int edge) {
        return store.unpacked(job.pages(edge));
    }

    @Override
    public Map<Integer, Ahead> folded() {
        if (isEarly() || !turn.comes()) {
            return Map.of();
        }
        Map<Integer, Ahead> ahead = new TreeMap<>();
        job.folded()
                .forEach((fold, state) ->
                        ahead.put(fold, new Ahead(state, edge -> store.unpacked(job.unfolded(fold, edge)))));
        return ahead;
    }

    @Override
    public void send(int edge, int partition, byte[] page, int rows) {
        turn.await();
        byte[] kept = job.outgrowsMemory(edge)
                ? packers.computeIfAbsent(edge, _ -> new PagePacker()).pack(page)
                : page;
        job.add(edge, partition, keep(edge, partition, kept), rows);
    }

    /** Stores a page as it is. */
    Page keep(int edge, int partition, byte[] page) {
        String group = groups.computeIfAbsent(edge, id -> groupOf(job.run(), id));
        return job.outgrowsMemory(edge)
                ? store.putOnDisk((group + "." + (long) partition * BANDS / job.partitions(edge)).intern(), page)
                : store.put(group, page);
    }

    @Override
    public void spilled(long bytes) {
        store.meter().add(job.run(), bytes);
    }

    @Override
    public void multiplied() {
        job.noteMultiplied();
    }

    @Override
    public boolean mayPass() {
        return job.mayPass();
    }

    @Override
    public boolean passes() {
        return job.passes();
    }

    @Override
    public boolean reuses() {
        return job.reuses();
    }

    @Override
    public boolean isEarly() {
        return turn.isAwaited();
    }

    @Override
    public void awaitTurn() {
        turn.await();
    }

    @Override
    public boolean isCancelled() {
        return job.isCancelled();
    }
}
