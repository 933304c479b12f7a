package reckon.planner.stage;

import java.util.List;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.plan.index.Claims;

/** Places what writes or looks up claims. Each task gets a range of the keys, and so meets few files and blocks of them. */
record ClaimRanges(Context context) {
    private static final double LEAST_KEYS_A_RANGE = 1_000_000;
    private static final double LEAST_READ_A_RANGE = 250_000;

    /** Whole blocks are read. This is a guess, for keys that meet 3% of a night. */
    private static final double CLAIMS_READ_A_KEY = 32;

    Placed lookup(Rel.Lookup lookup, Rows input) {
        List<Column> keys = Lists.distinct(lookup.leftKeys());
        Rows ranged =
                isInRanges(input, keys) ? input : move(input, keys, Math.max(rangesFor(input), rangesToRead(lookup)));
        Rows found = context.graph().map(ranged, rows -> lookup.mapInputs(_ -> rows));
        return new Placed(
                found,
                ranged.tasks() == 1
                        ? "in one task: its input is small"
                        : (ranged.equals(input) ? "already in ranges" : "in ranges") + " of the keys");
    }

    /** Equal keys lie in one task. */
    Rows of(Rows input, List<Column> columns) {
        List<Column> keys = Lists.distinct(columns);
        return isInRanges(input, keys) ? input : move(input, keys, rangesFor(input));
    }

    private Rows move(Rows input, List<Column> keys, int ranges) {
        if (ranges == 1) {
            return context.exchanges().gather(input);
        }
        Graph graph = context.graph();
        List<SortKey> order = SortKey.allAscending(keys);
        Rows cuts = Cuts.ofSample(context, UpstreamSample.of(context, input, keys, ranges), order, ranges);
        Column range = graph.column("range", Type.INTEGER);
        Rows routed = Cuts.assign(context, input, order, cuts, range);
        Rows received = Rows.of(
                graph.exchangeByRange(routed, range, ranges, keys, new Ranges(cuts, Ranges.CutKeys.WHOLE, null)));
        return graph.map(received, rows -> Rel.Project.keep(rows, input.columns()));
    }

    /** Cuts cost a wait, and each range is a file that later nights must open. So none is small. */
    private int rangesFor(Rows rows) {
        int most = context.exchanges().partitions(rows);
        return context.options().rowsPerTask() > 0
                ? most
                : Math.clamp((long) (context.sizing().hedged(rows) / LEAST_KEYS_A_RANGE), 1, most);
    }

    /** Few keys can have many claims read, but only those that are not beyond all of them. */
    private int rangesToRead(Rel.Lookup lookup) {
        Source claims = context.sources().get(lookup.source());
        Rel candidates = Claims.couldMatch(lookup, claims)
                .<Rel>map(test -> new Rel.Filter(lookup.input(), test))
                .orElse(lookup.input());
        double read = Math.min(
                (double) claims.rows(), CLAIMS_READ_A_KEY * context.estimator().rows(candidates));
        return Math.clamp(
                (long) (read / LEAST_READ_A_RANGE),
                1,
                context.options().cluster().slots());
    }

    private static boolean isInRanges(Rows rows, List<Column> keys) {
        return rows.ranged().isPresent()
                && rows.only().layout().keepsTogether(keys)
                && rows.only().layout().keys().getFirst().contains(keys.getFirst());
    }
}
