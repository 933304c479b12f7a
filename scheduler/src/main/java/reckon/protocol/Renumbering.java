package reckon.protocol;

import java.util.List;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.plan.TaskReport;
import reckon.plan.revise.Inheritance;
import reckon.protocol.RunShape.StageShape;

/** Restates what an earlier execution made in the ids of the one that inherits it. */
public record Renumbering(RunShape earlier, RunShape next, Inheritance inheritance) {
    public int edge(int earlierEdge) {
        return inheritance.edges().get(earlierEdge);
    }

    public Result of(Result result) {
        int stage = inheritance.stages().get(result.stage());
        StageShape before = earlier.stages().get(result.stage());
        StageShape after = next.stages().get(stage);
        TaskReport report = result.report();
        return new Result(
                result.attempt(),
                stage,
                result.task(),
                result.millis(),
                report.withSent(Lists.map(report.sent(), sent -> sent.on(edge(sent.edge())))),
                reordered(result.made(), before.outputs(), after.outputs()),
                reordered(result.seen(), before.inputs(), after.inputs()),
                Lists.map(result.peaks(), peak -> new Result.Peak(edge(peak.edge()), peak.partition(), peak.rows())),
                result.remoteBytes(),
                result.whole(),
                result.reused());
    }

    private long[] reordered(long[] digests, List<Integer> before, List<Integer> after) {
        long[] moved = new long[digests.length];
        IntStream.range(0, digests.length).forEach(i -> moved[after.indexOf(edge(before.get(i)))] = digests[i]);
        return moved;
    }
}
