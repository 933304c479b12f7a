package reckon.worker;

import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import reckon.exchange.Job;
import reckon.plan.TaskPorts;

/** A job's blocks as the kernel sees them. */
record JobPorts(Job job, PageStore store) implements TaskPorts {
    /** An edge's pages are freed together. */
    static String groupOf(String run, int edge) {
        return run + "/" + edge;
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
    public long receivedBytes(int edge) {
        return job.bytes(edge);
    }

    @Override
    public void send(int edge, int partition, byte[] page, int rows) {
        job.add(edge, partition, store.put(groupOf(job.run(), edge), page), rows);
    }

    @Override
    public boolean isCancelled() {
        return job.isCancelled();
    }
}
