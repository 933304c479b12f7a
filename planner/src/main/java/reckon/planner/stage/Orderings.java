package reckon.planner.stage;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.OrderSensitivity;
import reckon.plan.Rel;
import reckon.plan.TopRanks;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.planner.Rule;

/** Places the operators that pick or rank rows by an order: dedups, windows and limits. */
final class Orderings {
    /**
     * With so few partitions, even all the rows are within three times a task's share. With more, only a sample of the
     * rows themselves can rule out a hot key: a filter or a join may have made one that no input file shows.
     */
    static final int MOST_HASHED_WINDOW_PARTITIONS = 3;

    private static final double MOST_SHARES_OF_A_HASHED_KEY = 0.25;

    private static final double LEAST_ROWS_FOR_EACH_KEPT = 4;
    private static final String SMALL = "its input is small";

    private final Context context;
    private final Graph graph;
    private final Exchanges exchanges;

    Orderings(Context context) {
        this.context = context;
        graph = context.graph();
        exchanges = context.exchanges();
    }

    Placed dedup(Rel.Dedup dedup, Rows input) {
        double groups = context.estimator().rows(dedup);
        UnaryOperator<Rel> first = rows -> dedup.mapInputs(_ -> rows);
        Rows grouped = input;
        boolean early = false;
        if (context.hasBarriers() || !context.grouping().isGrouped(input, dedup.keys())) {
            double left = Context.rowsAfterCombining(input, groups);
            early = context.allows(Rule.COMBINE_EARLY)
                    && input.tasks() > 1
                    && (left * 2 <= input.count()
                            || context.grouping().isHot(dedup.input(), dedup.keys(), exchanges.partitions(input)));
            grouped = context.grouping().regroup(early ? graph.map(input, left, first) : input, dedup.keys(), dedup);
        }
        if (context.hasBarriers()) {
            graph.agree("dedup", grouped, false);
        }
        Placed placed = Placed.after(input, grouped, graph.map(grouped, groups, first), SMALL);
        return early ? placed.preceded("in part where the rows are") : placed;
    }

    /** The window's input, of which each task keeps its own first ranks, where that leaves far fewer rows to send. */
    Rows firstRanks(TopRanks top, Rows input) {
        Rel.Window window = top.window();
        if (!context.options().enabled(Rule.COMBINE_EARLY) || context.grouping().isGrouped(input, window.keys())) {
            return input;
        }
        double kept =
                context.estimator().distinct(window.input(), window.keys()) * (double) top.count() * input.tasks();
        if (kept * LEAST_ROWS_FOR_EACH_KEPT > input.count()) {
            return input;
        }
        WindowCall rank =
                WindowCall.of(graph.column("rank", Type.BIGINT), top.call().function());
        Rows ranked = graph.map(
                input, rows -> new Rel.Window(rows, window.keys(), window.orderBy(), window.ties(), List.of(rank)));
        Expr isFirst = Build.atMost(rank.result().ref(), Expr.bigint(top.count()));
        return graph.map(ranked, kept, rows -> Rel.Project.keep(new Rel.Filter(rows, isFirst), input.columns()));
    }

    /** @param numbers whether a series is drawn from its result */
    Placed window(Rel.Window window, Rows input, boolean numbers) {
        int partitions = exchanges.partitionsToSort(input, window);
        boolean small = partitions <= MOST_HASHED_WINDOW_PARTITIONS;
        boolean stays = !context.hasBarriers()
                && context.grouping().isGrouped(input, window.keys())
                && (small || input.tasks() > 1);
        boolean followsRanges = !stays
                && !context.hasBarriers()
                && context.options().enabled(Rule.REUSE_PARTITIONING)
                && WindowInRanges.suits(context, window, input);
        Optional<WindowFormulas> formulas =
                stays || (!followsRanges && (small || (!numbers && isEven(window, partitions))))
                        ? Optional.empty()
                        : WindowFormulas.of(window, graph);
        if (formulas.isPresent() && followsRanges) {
            return new Placed(
                    WindowInRanges.place(context, window, formulas.get(), input, itemName(numbers)),
                    "already in ranges of its order; only counts and offsets are sent");
        }
        if (formulas.isPresent()) {
            return new Placed(
                    new SpreadWindow(context, window, formulas.get(), partitions).place(input, itemName(numbers)),
                    "cut into ranges of its order from a sample, so that no key is bound to one task");
        }
        // Guests cost a sample and perhaps a sort, so without a hot key it is cheaper to hash.
        Optional<List<Reach>> reaches = Reach.of(window)
                .filter(_ -> !OrderSensitivity.needsPartitionsAlone(window))
                .filter(_ -> !stays && !small && !context.hasBarriers() && isLopsided(window, partitions));
        if (reaches.isPresent()) {
            Rows result = new SlidingWindow(context, window, partitions).place(input, reaches.get());
            agreeOnResult(window, result, numbers);
            return new Placed(result, "cut into overlapping ranges of its order, since one key has many of the rows");
        }
        Rows grouped = stays ? input : exchanges.hash(input, window.keys(), partitions);
        Rows result = graph.map(grouped, rows -> window.mapInputs(_ -> rows));
        if (context.hasBarriers()) {
            graph.agree(itemName(numbers), grouped, false);
        } else {
            agreeOnResult(window, result, numbers);
        }
        return Placed.after(input, grouped, result, small ? SMALL : "its functions or frames need all rows at once");
    }

    /**
     * Ranges cost a sample of the rows and one or two more passes over them. If the input's sample is wrong about a key,
     * the run sees one partition grow to three times its share, and plans again.
     */
    private boolean isEven(Rel.Window window, int partitions) {
        return context.options().enabled(Rule.REVISE_PLANS)
                && !context.hasBarriers()
                && context.estimator()
                        .showsNoKeyAbove(window.input(), window.keys(), MOST_SHARES_OF_A_HASHED_KEY / partitions);
    }

    private boolean isLopsided(Rel.Window window, int partitions) {
        return !window.orderBy().isEmpty()
                && (window.keys().isEmpty()
                        || context.estimator().hottestShare(window.input(), window.keys()) * partitions > 1);
    }

    private void agreeOnResult(Rel.Window window, Rows result, boolean numbers) {
        if (numbers || OperatorClass.of(window) == OperatorClass.AGREED) {
            graph.agree(itemName(numbers), result, false);
        }
    }

    private static String itemName(boolean numbers) {
        return numbers ? "number" : "rank";
    }

    Placed limit(Rel.Limit limit, Rows input) {
        double kept = Math.min(input.count(), (double) limit.count() + (double) limit.offset());
        double rows = context.estimator().rows(limit);
        if (input.tasks() > 1
                && context.sizing().partitions(kept, kept * graph.rowBytes(input.columns()))
                        > MOST_HASHED_WINDOW_PARTITIONS) {
            return byRowNumber(limit, input, rows);
        }
        long end = saturatedEnd(limit);
        boolean early = context.allows(Rule.COMBINE_EARLY) && input.tasks() > 1 && end < Long.MAX_VALUE;
        Rows sent = early
                ? graph.map(
                        input,
                        Math.min(input.count(), kept * input.tasks()),
                        part -> new Rel.Limit(part, limit.orderBy(), limit.ties(), end, 0))
                : input;
        Placed placed = new Placed(
                graph.map(exchanges.gather(sent), rows, all -> limit.mapInputs(_ -> all)),
                "in one task: it keeps few rows");
        return early ? placed.preceded("in part where the rows are") : placed;
    }

    private Placed byRowNumber(Rel.Limit limit, Rows input, double rows) {
        Column position = graph.column("position", Type.BIGINT);
        Rel.Window numbering = new Rel.Window(
                limit.input(),
                List.of(),
                limit.orderBy(),
                limit.ties(),
                List.of(WindowCall.of(position, "row_number")));
        Expr wanted = Expr.and(List.of(
                new Expr.Not(Build.atMost(position.ref(), Expr.bigint(limit.offset()))),
                Build.atMost(position.ref(), Expr.bigint(saturatedEnd(limit)))));
        Placed numbered = window(numbering, input, false);
        return new Placed(
                graph.map(numbered.rows(), rows, all -> Rel.Project.keep(new Rel.Filter(all, wanted), input.columns())),
                numbered.how());
    }

    private static long saturatedEnd(Rel.Limit limit) {
        return limit.count() + Math.min(limit.offset(), Long.MAX_VALUE - limit.count());
    }
}
