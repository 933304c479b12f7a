package reckon.protocol;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.plan.TaskReport;

/**
 * A stage whose tasks may be stored. Every stage of that name computes the same, in any plan, though under other ids. So what is
 * stored has no ids: it counts edges by their places in these lists.
 *
 * @param inputs the edges that it reads, in the order in which its name has them
 * @param outputs likewise
 * @param source the one that it scans, if it does
 */
public record NamedStage(int id, String name, List<Integer> inputs, List<Integer> outputs, int source) {
    /** As it is stored. */
    public Result withoutIds(Result result) {
        return restated(result, 0, 0, outputs::indexOf, byName(result.made(), outputs), byName(result.seen(), inputs));
    }

    /** A stored result as one of this plan. */
    public Result withIds(Result stored) {
        return restated(stored, id, source, outputs::get, byId(stored.made(), outputs), byId(stored.seen(), inputs));
    }

    private static Result restated(
            Result result, int stage, int source, IntUnaryOperator edges, long[] made, long[] seen) {
        TaskReport report = result.report();
        return new Result(
                result.attempt(),
                stage,
                result.task(),
                result.millis(),
                report.withSent(Lists.map(report.sent(), sent -> sent.on(edges.applyAsInt(sent.edge()))))
                        .withScans(Lists.map(report.scans(), scan -> scan.storedFor(source))),
                made,
                seen,
                Lists.map(
                        result.peaks(),
                        peak -> new Result.Peak(edges.applyAsInt(peak.edge()), peak.partition(), peak.rows())),
                0,
                true,
                result.reused());
    }

    private static long[] byName(long[] digests, List<Integer> edges) {
        return reordered(digests, edges.stream().sorted().toList(), edges);
    }

    private static long[] byId(long[] digests, List<Integer> edges) {
        return reordered(digests, edges, edges.stream().sorted().toList());
    }

    private static long[] reordered(long[] digests, List<Integer> from, List<Integer> to) {
        return IntStream.range(0, digests.length)
                .mapToLong(place -> digests[from.indexOf(to.get(place))])
                .toArray();
    }
}
