package reckon.columns;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import reckon.plan.TaskPorts;

/** Keeps the pages that a task sends along one edge. */
public record RecordingPorts(List<List<byte[]>> partitions) implements TaskPorts {
    public RecordingPorts(int partitionCount) {
        this(IntStream.range(0, partitionCount)
                .<List<byte[]>>mapToObj(_ -> new ArrayList<>())
                .toList());
    }

    public List<Batch> batches(int partition) {
        return partitions.get(partition).stream().map(Pages::decode).toList();
    }

    public List<byte[]> pages() {
        return partitions.stream().flatMap(List::stream).toList();
    }

    @Override
    public void send(int edge, int partition, byte[] page, int rows) {
        partitions.get(partition).add(page);
    }

    @Override
    public Iterator<byte[]> receive(int edge) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isCancelled() {
        return false;
    }
}
