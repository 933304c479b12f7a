package reckon.planner.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.plan.StableScan;
import reckon.planner.PlanOptions;
import reckon.planner.PlanSize;
import reckon.planner.Rule;
import reckon.planner.Statistics;
import reckon.planner.rewrite.BreakTies;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.DedupFromRowNumber;
import reckon.planner.rewrite.Rewritten;
import reckon.planner.rewrite.Simplify;
import reckon.planner.rewrite.aggregate.AggregateBeforeJoin;
import reckon.planner.rewrite.aggregate.ExactStatistics;
import reckon.planner.rewrite.aggregate.GroupDistinctValues;
import reckon.planner.rewrite.aggregate.JoinTotals;
import reckon.planner.rewrite.aggregate.RankQuantiles;
import reckon.planner.rewrite.aggregate.RollUpGroups;
import reckon.planner.rewrite.column.BlankDeadValues;
import reckon.planner.rewrite.column.FreshIds;
import reckon.planner.rewrite.column.PruneColumns;
import reckon.planner.rewrite.filter.MoveFilters;
import reckon.planner.rewrite.filter.MoveFilters.Thrift;
import reckon.planner.rewrite.filter.ReduceByKey;
import reckon.planner.rewrite.filter.SieveJoins;
import reckon.planner.rewrite.filter.SkipUnwantedValues;
import reckon.planner.rewrite.filter.StableFilters;
import reckon.planner.rewrite.join.LookUpClaims;
import reckon.planner.rewrite.join.NarrowRows;
import reckon.planner.rewrite.join.OrderJoins;
import reckon.planner.rewrite.join.RankBeforeJoin;
import reckon.planner.rewrite.join.SimplifyJoins;
import reckon.planner.rewrite.join.SinkSemiJoins;
import reckon.planner.rewrite.numbering.CheckGaps;
import reckon.planner.rewrite.numbering.CheckRepeats;
import reckon.planner.rewrite.view.DropUnreadViews;
import reckon.planner.rewrite.view.InlineViews;
import reckon.planner.rewrite.view.IsolateChoices;
import reckon.planner.rewrite.view.RescanViews;
import reckon.planner.rewrite.view.ShareEqualSteps;

/**
 * Runs the logical passes and rules in their order.
 *
 * <p>In the result, column ids are unique over the pipeline, every order is total, and whatever makes a choice is the
 * root of a view.
 */
public final class Rewriter {
    /** A moved filter can change a join or make a dedup, which lets other filters move. Later sweeps find little. */
    private static final int FILTER_SWEEPS = 3;

    private final Context context;
    private Pipeline pipeline;

    private Rewriter(Pipeline pipeline, Context context) {
        this.pipeline = pipeline;
        this.context = context;
    }

    public static Rewritten rewrite(Pipeline bound, Statistics statistics, PlanOptions options) {
        Pipeline pipeline = options.enabled(Rule.MOVE_FILTERS) && options.enabled(Rule.PRUNE_COLUMNS)
                ? withStableScans(bound)
                : bound.withSources(Lists.map(
                        bound.sources(), source -> source.withStable(null).withHints(null)));
        Rewriter rewriter = begin(pipeline, statistics, options, Thrift.THROUGHOUT);
        if (!StableFilters.areImplied(rewriter.pipeline)) {
            // Otherwise a stable filter could drop a part of a group, whose other branch of a union it has not reached.
            // That would leave totals on which a later expression could raise.
            rewriter = begin(pipeline, statistics, options, Thrift.AT_THE_END);
        }
        rewriter.reduceCost();
        rewriter.finish();
        return new Rewritten(rewriter.pipeline, rewriter.context.notes());
    }

    private static Rewriter begin(Pipeline pipeline, Statistics statistics, PlanOptions options, Thrift thrift) {
        Rewriter rewriter = new Rewriter(pipeline, new Context(pipeline, statistics, options));
        rewriter.fixMeaning();
        rewriter.spreadLargeGroups();
        rewriter.moveFilters(thrift);
        return rewriter;
    }

    /** A source that has its {@link StableScan} keeps it. The answer depends on no size, sample or option. */
    public static Pipeline withStableScans(Pipeline bound) {
        Predicate<Source> lacksOne = source -> source.stable() == null && StableFilters.suits(source);
        if (bound.sources().stream().noneMatch(lacksOne)) {
            return bound;
        }
        Rewriter rewriter = movingFilters(bound, true);
        rewriter.run(DropUnreadViews::apply);
        rewriter.run(PruneColumns::apply);
        List<Source> sources = new ArrayList<>();
        for (Source source : bound.sources()) {
            sources.add(
                    lacksOne.test(source)
                            ? source.withStable(StableFilters.find(rewriter.pipeline, sources.size()))
                            : source);
        }
        return bound.withSources(List.copyOf(sources));
    }

    /** Only so far that each filter is as near to its scan as it can be. */
    public static Pipeline withFiltersMoved(Pipeline pipeline, boolean atAnyCost) {
        return movingFilters(pipeline, atAnyCost).pipeline;
    }

    private static Rewriter movingFilters(Pipeline pipeline, boolean atAnyCost) {
        PlanOptions options =
                PlanOptions.defaults(new PlanOptions.Cluster(1, 1, 1, 1L << 30)).allowingGaps();
        Rewriter rewriter = new Rewriter(pipeline, new Context(pipeline, Statistics.NONE, options));
        rewriter.fixMeaning();
        rewriter.moveFilters(atAnyCost ? Thrift.NONE : Thrift.THROUGHOUT);
        return rewriter;
    }

    /** Settles all that SQL leaves open, from the pipeline as written, so that no rule can change a result. */
    private void fixMeaning() {
        run(DropUnreadViews::apply);
        PlanSize.checkWritten(pipeline);
        run(FreshIds::apply);
        run(BlankDeadValues::apply);
        run(IsolateChoices::apply);
        run(DedupFromRowNumber::apply);
        if (!context.options.allowGaps()) {
            run(CheckRepeats::apply);
            run(CheckGaps::apply);
        }
        run(ExactStatistics::apply);
        run(BreakTies::onLiveColumns);
        run(FreshIds::apply);
    }

    private void spreadLargeGroups() {
        run(Rule.RANK_QUANTILES, RankQuantiles::apply);
        run(Rule.RANK_QUANTILES, FreshIds::apply);
    }

    /** The first sweep comes before views are merged, so that its notes name the analyst's own statements. */
    private void moveFilters(Thrift thrift) {
        run(Rule.PRUNE_COLUMNS, PruneColumns::apply);
        for (int sweep = 0; sweep < FILTER_SWEEPS; sweep++) {
            run((steps, _) -> MoveFilters.apply(steps, context, thrift));
            run(Rule.INLINE_VIEWS, InlineViews::apply);
            if (sweep == 0) {
                run(Rule.ROLL_UP_GROUPS, RollUpGroups::apply);
                run(Rule.JOIN_TOTALS, JoinTotals::apply);
                run(Rule.INLINE_VIEWS, RescanViews::apply);
            }
            run(Rule.SIMPLIFY_JOINS, SimplifyJoins::apply);
            run(DedupFromRowNumber::apply);
            run(Rule.SIMPLIFY, Simplify::apply);
        }
    }

    private void reduceCost() {
        run(Rule.PRUNE_COLUMNS, PruneColumns::apply);
        run(SkipUnwantedValues::apply);
        run(Rule.LOOK_UP_CLAIMS, LookUpClaims::apply);
        run(Rule.RANK_BEFORE_JOIN, RankBeforeJoin::apply);
        run(Rule.ORDER_JOINS, SinkSemiJoins::apply);
        run(OrderJoins::apply);
        run(Rule.PRUNE_COLUMNS, PruneColumns::apply);
        run(Rule.ROLL_UP_GROUPS, GroupDistinctValues::apply);
        run(Rule.AGGREGATE_BEFORE_JOIN, AggregateBeforeJoin::apply);
        run(Rule.NARROW_ROWS, NarrowRows::apply);
        run(Rule.SHARE_EQUAL_STEPS, ShareEqualSteps::apply);
        run(FreshIds::apply);
        run(Rule.REDUCE_BY_KEY, ReduceByKey::apply);
        run(Rule.SIEVE_JOINS, SieveJoins::apply);
    }

    private void finish() {
        run(DropUnreadViews::apply);
        boolean prunes = context.options.enabled(Rule.PRUNE_COLUMNS) || BreakTies.ordersEqualForms(pipeline);
        run(prunes ? PruneColumns::apply : BreakTies::onRemainingColumns);
        run(StableFilters::putFirst);
        run(FreshIds::apply);
    }

    private void run(Rule rule, BiFunction<Pipeline, Context, Pipeline> pass) {
        if (context.options.enabled(rule)) {
            run(pass);
        }
    }

    private void run(BiFunction<Pipeline, Context, Pipeline> pass) {
        pipeline = pass.apply(pipeline, context);
    }
}
