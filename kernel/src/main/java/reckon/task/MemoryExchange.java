package reckon.task;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import reckon.plan.Edge;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.TaskPorts;

/** The blocks of a run that has one process and one attempt a task. Any thread may use it. */
final class MemoryExchange {
    private record Partition(int edge, int index) {}

    record Page(byte[] bytes, int rows) {}

    private final StagePlan plan;
    private final int mostTasks;
    private final Map<Partition, SortedMap<Integer, List<Page>>> blocksByProducer = new HashMap<>();

    /** @param mostTasks an edge with more partitions than this gives each task several */
    MemoryExchange(StagePlan plan, int mostTasks) {
        this.mostTasks = mostTasks;
        this.plan = plan;
    }

    TaskPorts ports(int task, BooleanSupplier cancelled) {
        return new TaskPorts() {
            @Override
            public Iterator<byte[]> receive(int edge) {
                return pages(edge, task).stream().map(Page::bytes).iterator();
            }

            @Override
            public void send(int edge, int partition, byte[] page, int rows) {
                add(new Partition(edge, partition % mostTasks), task, new Page(page, rows));
            }

            @Override
            public boolean isCancelled() {
                return cancelled.getAsBoolean();
            }
        };
    }

    /** Drops the blocks that no later stage reads. */
    synchronized void stageDone(Stage stage) {
        List<Integer> needed = plan.stages().stream()
                .skip(stage.id() + 1L)
                .flatMap(later -> later.receives().stream())
                .toList();
        blocksByProducer.keySet().removeIf(partition -> !needed.contains(partition.edge()));
    }

    private synchronized void add(Partition partition, int producer, Page page) {
        blocksByProducer
                .computeIfAbsent(partition, _ -> new TreeMap<>())
                .computeIfAbsent(producer, _ -> new ArrayList<>())
                .add(page);
    }

    synchronized List<Page> pages(int edge, int task) {
        return blocksByProducer
                .getOrDefault(new Partition(edge, isBroadcast(edge) ? 0 : task), new TreeMap<>())
                .values()
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    boolean isBroadcast(int edge) {
        return plan.edges().get(edge).routing() instanceof Edge.Routing.Broadcast;
    }
}
