package reckon.worker;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import reckon.exchange.Job;
import reckon.plan.TaskPorts;

/** A job's blocks as the kernel sees them. */
record JobPorts(Job job, PageStore store, Map<Integer, String> groups) implements TaskPorts {
    JobPorts(Job job, PageStore store) {
        this(job, store, new HashMap<>());
    }

    /** An edge's pages are freed together. Each keeps the name, and a copy for each would double what the collector visits. */
    static String groupOf(String run, int edge) {
        return (run + "/" + edge).intern();
    }

    @Override
    public Iterator<byte[]> receive(int edge) {
        return job.pages(edge).stream().map(store::read).iterator();
    }

    @Override
    public Map<Integer, Ahead> folded() {
        Map<Integer, Ahead> ahead = new TreeMap<>();
        job.folded()
                .forEach((fold, state) -> ahead.put(
                        fold,
                        new Ahead(
                                state,
                                edge -> job.unfolded(fold, edge).stream()
                                        .map(store::read)
                                        .iterator())));
        return ahead;
    }

    @Override
    public void send(int edge, int partition, byte[] page, int rows) {
        String group = groups.computeIfAbsent(edge, id -> groupOf(job.run(), id));
        job.add(edge, partition, store.put(group, page), rows);
    }

    @Override
    public void multiplied() {
        job.noteMultiplied();
    }

    @Override
    public boolean isCancelled() {
        return job.isCancelled();
    }
}
