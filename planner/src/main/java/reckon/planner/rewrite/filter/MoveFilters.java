package reckon.planner.rewrite.filter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Step;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.planner.ExprText;
import reckon.planner.Growth;
import reckon.planner.Rule;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Guards;
import reckon.planner.rewrite.Rels;

/**
 * Moves each filter as far down as {@link FilterLegality} allows. Where it must stay, what it implies may still go on.
 * A view gets the OR of what its readers let through, so steps are visited last to first.
 *
 * <p>With the rule off, filters move only as far as it takes to turn cross products into joins.
 */
public final class MoveFilters {
    private static final int MAX_WEIGHT_FROM_READERS = 64;

    private final Context context;
    private final Context.Site site;
    private final FilterLanding landing;
    private final Map<String, List<Expr>> wantedByReaders;

    private MoveFilters(
            Context context, Context.Site site, FilterLanding landing, Map<String, List<Expr>> wantedByReaders) {
        this.context = context;
        this.site = site;
        this.landing = landing;
        this.wantedByReaders = wantedByReaders;
    }

    /** What estimates decide about a filter that another makes redundant. */
    public enum Thrift {
        /** Whether it goes on into a view or below a grouping, and whether it is applied where it lands. */
        THROUGHOUT,
        /** Only whether it is applied where it lands. */
        AT_THE_END,
        NONE
    }

    public static Pipeline apply(Pipeline pipeline, Context context, Thrift thrift) {
        FilterLanding landing = new FilterLanding(
                new KnownPredicates(pipeline), context.estimator(pipeline), new Guards(pipeline), thrift);
        Map<String, List<Expr>> wantedByReaders = new HashMap<>();
        List<Step> steps = new ArrayList<>();
        for (Step step : pipeline.steps().reversed()) {
            MoveFilters mover = new MoveFilters(context, context.new Site(step, steps), landing, wantedByReaders);
            steps.add(step.withBody(mover.push(step.body(), mover.fromReaders(step))));
        }
        return context.withSteps(pipeline, steps.reversed());
    }

    private List<MovingFilter> fromReaders(Step step) {
        boolean onlyForJoins = !enabled() && !leadsToCrossProduct(step.body());
        if (step.role() != Pipeline.Role.VIEW || Rels.makesChoice(step.body()) || onlyForJoins) {
            return List.of();
        }
        List<Expr> wanted = wantedByReaders.getOrDefault(step.name(), List.of(Expr.Literal.TRUE));
        List<MovingFilter> filters = new ArrayList<>();
        for (MovingFilter filter : affordable(MovingFilter.optional(Expr.or(wanted)))) {
            // A join condition is worth having whatever the sample says.
            if (leadsToCrossProduct(step.body())) {
                filters.add(new MovingFilter(filter.predicate(), false));
            } else if (landing.goesOn(step.body(), filter.predicate())) {
                filters.add(filter);
                if (wanted.size() > 1) {
                    site.applied(
                            Rule.MOVE_FILTERS,
                            "All " + wanted.size() + " readers of " + step.name() + " need only rows where "
                                    + ExprText.of(filter.predicate()));
                }
            }
        }
        return filters;
    }

    /** Readers pass on what their own readers want, so without a limit this would double at each view that is read twice. */
    private static List<MovingFilter> affordable(List<MovingFilter> filters) {
        List<MovingFilter> kept = new ArrayList<>();
        int weight = 0;
        for (MovingFilter filter : filters) {
            int more = Growth.weight(filter.predicate());
            if (weight + more <= MAX_WEIGHT_FROM_READERS) {
                kept.add(filter);
                weight += more;
            }
        }
        return kept;
    }

    Rel push(Rel rel, List<MovingFilter> arriving) {
        // Past a guard they all apply, so that no estimate decides which rows it meets.
        List<MovingFilter> filters = Raising.callsError(rel)
                ? Lists.map(arriving, each -> new MovingFilter(each.predicate(), false))
                : arriving;
        if (rel instanceof Rel.Filter filter) {
            return push(filter.input(), Lists.join(MovingFilter.required(filter.predicate()), filters));
        }
        if (rel instanceof Rel.Read read) {
            Expr wanted = MovingFilter.weakened(
                    Expr.and(filters.stream().map(MovingFilter::predicate).toList()), _ -> true);
            wantedByReaders
                    .computeIfAbsent(read.step(), _ -> new ArrayList<>())
                    .add(Rels.inlining(read.assignments()).apply(wanted));
            return landing.land(read, filters);
        }
        if (rel.inputs().isEmpty() || !(enabled() || leadsToCrossProduct(rel))) {
            return landing.land(rel.mapInputs(input -> push(input, List.of())), filters);
        }
        if (rel instanceof Rel.Union union) {
            return union.mapInputs(branch ->
                    push(branch, MovingFilter.translated(filters, Rels.inlining(Rels.assignments(union, branch)))));
        }
        if (rel instanceof Rel.Join join) {
            return new JoinFilters(this, context, landing).push(join, filters);
        }
        Rel input = rel.inputs().getFirst();
        Routes routes = route(rel, List.of(input), filters);
        List<MovingFilter> below = rel instanceof Rel.Project project
                ? MovingFilter.translated(routes.first(), Rels.inlining(project.assignments()))
                : routes.first();
        return landing.land(
                rel.mapInputs(each -> push(each, each.equals(input) ? below : List.of())), routes.staying());
    }

    /** The filters for the first and the last input, and those that stay above the operator. */
    record Routes(List<MovingFilter> first, List<MovingFilter> last, List<MovingFilter> staying) {}

    Routes route(Rel operator, List<Rel> inputs, List<MovingFilter> filters) {
        Routes routes = new Routes(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (MovingFilter filter : filters) {
            Expr predicate = filter.predicate();
            Rel input = Rels.covers(inputs.getFirst(), predicate) ? inputs.getFirst() : inputs.getLast();
            List<MovingFilter> destination = input.equals(inputs.getFirst()) ? routes.first() : routes.last();
            Optional<String> obstacle = FilterLegality.obstacle(operator, input, predicate);
            if (obstacle.isEmpty() && outrunsGuard(predicate, input, routes.staying())) {
                obstacle = Optional.of("it can raise an error, and must follow a filter that stays");
            }
            if (obstacle.isEmpty()) {
                send(operator, input, filter, destination);
                continue;
            }
            routes.staying().add(filter);
            explainStay(operator, filter, obstacle.get());
            for (Rel each : inputs) {
                Expr implied = MovingFilter.weakened(
                        predicate,
                        part -> FilterLegality.obstacle(operator, each, part).isEmpty());
                // What a filter keeps of the rows says nothing of the pairs: it may drop just the key that has nearly
                // all.
                boolean sparesPairs = !filter.optional()
                        && operator instanceof Rel.Join join
                        && Raising.canRaise(predicate)
                        && Rels.covers(each, predicate)
                        && landing.multiplies(join, each);
                for (MovingFilter part : MovingFilter.optional(implied)) {
                    send(
                            operator,
                            each,
                            new MovingFilter(part.predicate(), !sparesPairs),
                            each.equals(inputs.getFirst()) ? routes.first() : routes.last());
                }
            }
        }
        return routes;
    }

    private static boolean outrunsGuard(Expr predicate, Rel input, List<MovingFilter> staying) {
        return Raising.canRaise(predicate)
                && staying.stream().anyMatch(earlier -> !earlier.optional())
                && !FilterLegality.joinsCrossProduct(input, predicate);
    }

    /**
     * Below a grouping operator a filter is applied in full or not at all. Applied to one branch of a union only, it
     * would leave parts of groups, on whose wrong totals a later expression could raise.
     */
    private void send(Rel operator, Rel input, MovingFilter filter, List<MovingFilter> destination) {
        boolean groups =
                operator instanceof Rel.Aggregate || operator instanceof Rel.Dedup || operator instanceof Rel.Window;
        if (!groups) {
            destination.add(filter);
        } else if (!filter.optional() || landing.goesOn(input, filter.predicate())) {
            destination.add(new MovingFilter(filter.predicate(), false));
            site.applied(
                    Rule.MOVE_FILTERS,
                    ExprText.of(filter.predicate()) + " runs before " + Rels.describe(operator)
                            + ": it reads only the key, so it drops whole groups");
        }
        if (operator instanceof Rel.Join join && !join.keys().isEmpty() && !filter.optional() && enabled()) {
            site.applied(
                    Rule.MOVE_FILTERS, ExprText.of(filter.predicate()) + " runs before " + Rels.describe(operator));
        }
    }

    private void explainStay(Rel operator, MovingFilter filter, String obstacle) {
        Expr predicate = filter.predicate();
        boolean couldBeEvaluated = operator.inputs().stream().anyMatch(input -> Rels.covers(input, predicate));
        if (enabled() && couldBeEvaluated && (!filter.optional() || landing.pays(operator, predicate))) {
            site.note(
                    Rule.MOVE_FILTERS.label(),
                    false,
                    ExprText.of(predicate) + " stays after " + Rels.describe(operator) + ": " + obstacle);
        }
    }

    boolean enabled() {
        return context.options.enabled(Rule.MOVE_FILTERS);
    }

    private static boolean leadsToCrossProduct(Rel rel) {
        boolean passable = rel instanceof Rel.Join || rel instanceof Rel.Project || rel instanceof Rel.Filter;
        return Rels.isCrossProduct(rel)
                || (passable && rel.inputs().stream().anyMatch(MoveFilters::leadsToCrossProduct));
    }
}
