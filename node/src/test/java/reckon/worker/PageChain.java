package reckon.worker;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import reckon.plan.Edge;
import reckon.plan.Format;
import reckon.plan.Pinning;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Split;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.protocol.Work;
import reckon.task.Computed;

/**
 * A chain of all-to-all stages whose pages hold a hash of everything that led to them, in order. Each task reports its
 * hash as its input rows, so the reports show any page that was lost, repeated, damaged or out of order.
 */
record PageChain(int stages, int tasks, int pagesPerBlock, int pageBytes) implements TaskRunner {
    StagePlan plan(Edge.Mode mode) {
        List<Stage> all = new ArrayList<>();
        List<Edge> edges = new ArrayList<>();
        for (int id = 0; id < stages; id++) {
            Rel body = id == 0 ? new Rel.Values(List.of(), List.of()) : new Rel.Receive(id - 1, List.of());
            all.add(new Stage(id, "s" + id, tasks, List.of(), List.of(new Stage.Step("s", body, List.of())), 0.01));
            if (id + 1 < stages) {
                edges.add(new Edge(id, id, List.of(), new Edge.Routing.Hash(List.of()), tasks, mode, 0, 0));
            }
        }
        var round = new StagePlan.Round(0, List.of(new StagePlan.Agreement("first", 0, false)));
        return new StagePlan(List.of(), all, edges, List.of(round), List.of());
    }

    /** Its first stage is a long scan, of files that nothing opens. */
    StagePlan scanning() {
        StagePlan plan = plan(Edge.Mode.KEEP);
        var file = new Source.PinnedFile("f", 1, "", 1, 1, List.of());
        var spec = new SourceSpec.Files(Format.PARQUET, List.of(), new TreeMap<>());
        var scan = new Stage.Step("s", new Rel.Scan(0, List.of()), List.of());
        List<Stage> all = new ArrayList<>(plan.stages());
        all.set(
                0,
                new Stage(0, "s0", tasks, Collections.nCopies(tasks, List.of(new Split(0, 0, 1))), List.of(scan), 1));
        return new StagePlan(
                List.of(new Source(spec, List.of(), List.of(file), Pinning.NONE)),
                all,
                plan.edges(),
                plan.rounds(),
                List.of());
    }

    @Override
    public Computed run(Work work, int stage, int task, String attempt, TaskPorts ports) {
        long[] hash = {task};
        if (stage > 0) {
            ports.receive(stage - 1)
                    .forEachRemaining(
                            page -> hash[0] = mix(hash[0], ByteBuffer.wrap(page).getLong(pageBytes - 8)));
        }
        if (stage + 1 == stages) {
            return new Computed(new TaskReport(hash[0], List.of(), List.of(), List.of()), List.of());
        }
        for (int page = 0; page < pagesPerBlock; page++) {
            for (int partition = 0; partition < tasks; partition++) {
                ByteBuffer bytes = ByteBuffer.allocate(pageBytes);
                ports.send(
                        stage,
                        partition,
                        bytes.putLong(pageBytes - 8, value(hash[0], partition, page))
                                .array(),
                        1);
            }
        }
        long pages = (long) tasks * pagesPerBlock;
        return new Computed(
                new TaskReport(
                        hash[0],
                        List.of(new TaskReport.Sent(stage, pages, pages * pageBytes, hash[0])),
                        List.of(),
                        List.of()),
                List.of());
    }

    /** The hash of every task, by stage and task. */
    List<Long> expected() {
        List<Long> hashes = new ArrayList<>();
        for (int stage = 0; stage < stages; stage++) {
            for (int task = 0; task < tasks; task++) {
                long hash = task;
                for (int producer = 0; stage > 0 && producer < tasks; producer++) {
                    for (int page = 0; page < pagesPerBlock; page++) {
                        hash = mix(hash, value(hashes.get((stage - 1) * tasks + producer), task, page));
                    }
                }
                hashes.add(hash);
            }
        }
        return hashes;
    }

    private static long value(long hash, int partition, int page) {
        return mix(mix(hash, partition), page);
    }

    private static long mix(long hash, long value) {
        return TaskReport.Drawn.digestOf(31 * hash + value + 1);
    }

    @Override
    public void forget(String runId) {}

    @Override
    public void close() {}
}
