package reckon.planner.stage;

import java.util.List;
import java.util.stream.IntStream;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.Type;

/** Plans in which each stage hashes all of its rows to the next. */
final class Chains {
    static final Column KEY = new Column(0, "key", Type.BIGINT);

    private Chains() {}

    static StagePlan of(int stages, int tasks, double taskSeconds, long edgeBytes) {
        List<Column> columns = List.of(KEY);
        List<Stage> chain = IntStream.range(0, stages)
                .mapToObj(id -> {
                    Rel body = id == 0 ? new Rel.Values(columns, List.of()) : new Rel.Receive(id - 1, columns);
                    Stage.Sink sink = id == stages - 1 ? new Stage.Sink.Discard() : new Stage.Sink.Send(id);
                    return new Stage(
                            id,
                            "link",
                            tasks,
                            List.of(),
                            List.of(new Stage.Step("rows", body, List.of(sink))),
                            taskSeconds);
                })
                .toList();
        List<Edge> edges = IntStream.range(0, stages - 1)
                .mapToObj(id -> new Edge(
                        id, id, columns, new Edge.Routing.Hash(columns), tasks, Edge.Mode.STREAM, 1, edgeBytes))
                .toList();
        return new StagePlan(List.of(), chain, edges, List.of(), List.of());
    }
}
