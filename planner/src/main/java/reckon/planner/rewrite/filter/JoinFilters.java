package reckon.planner.rewrite.filter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Lists;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;
import reckon.planner.ExprText;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.join.JoinGraph;

/**
 * Moves filters through one join. Those that read both sides of an inner join become its keys or its condition, and
 * what is known of one side's keys is tried on the other's.
 */
record JoinFilters(MoveFilters mover, Context context, FilterLanding landing) {
    Rel push(Rel.Join join, List<MovingFilter> filters) {
        return join.kind() == JoinKind.INNER ? inner(join, filters) : other(join, filters);
    }

    private Rel inner(Rel.Join join, List<MovingFilter> filters) {
        List<MovingFilter> own = MovingFilter.required(join.condition());
        MoveFilters.Routes routes = mover.route(join, join.inputs(), Lists.join(own, filters));
        List<Expr> condition = new ArrayList<>();
        List<MovingFilter> above = new ArrayList<>();
        for (MovingFilter filter : routes.staying()) {
            Expr predicate = filter.predicate();
            boolean readsBoth = !Rels.covers(join.left(), predicate) && !Rels.covers(join.right(), predicate);
            boolean mayMeetAllPairs = !Raising.canRaise(predicate)
                    || Rels.isCrossProduct(join)
                    || (join.keys().isEmpty() && own.contains(filter));
            if (readsBoth && mayMeetAllPairs && !filter.optional()) {
                condition.add(predicate);
            } else {
                above.add(filter);
            }
        }
        Keys keys = new Keys(join, condition);
        Rel left = mover.push(
                join.left(),
                Lists.join(routes.first(), inferred(join.right(), join.left(), routes.last(), keys.rightToLeft())));
        Rel right = mover.push(
                join.right(),
                Lists.join(routes.last(), inferred(join.left(), join.right(), routes.first(), keys.leftToRight())));
        return landing.land(keys.join(left, right, context), above);
    }

    /**
     * A right row that matches nothing can go, except from a FULL join, which shows it, and from a MARK join, where a
     * NULL in it makes marks NULL.
     */
    private Rel other(Rel.Join join, List<MovingFilter> filters) {
        MoveFilters.Routes routes = mover.route(join, join.inputs(), filters);
        boolean dropsUnmatched = join.kind() != JoinKind.FULL && join.kind() != JoinKind.MARK && mover.enabled();
        List<MovingFilter> forLeft = new ArrayList<>(routes.first());
        List<MovingFilter> forRight = new ArrayList<>();
        List<Expr> condition = new ArrayList<>();
        for (Expr term : join.condition().conjuncts()) {
            if (dropsUnmatched && !Raising.canRaise(term) && Rels.covers(join.right(), term)) {
                forRight.addAll(MovingFilter.required(term));
            } else if (join.kind() == JoinKind.SEMI && !Raising.canRaise(term) && Rels.covers(join.left(), term)) {
                forLeft.addAll(MovingFilter.required(term));
            } else {
                condition.add(term);
            }
        }
        Keys keys = new Keys(join, List.of());
        if (join.kind() == JoinKind.SEMI) {
            forLeft.addAll(inferred(join.right(), join.left(), forRight, keys.rightToLeft()));
        }
        Rel left = mover.push(join.left(), forLeft);
        if (dropsUnmatched) {
            // Only from what was applied: a left row that an optional filter would have dropped must keep its match.
            forRight.addAll(inferred(left, join.right(), List.of(), keys.leftToRight()));
        }
        Rel right = mover.push(join.right(), forRight);
        return landing.land(
                new Rel.Join(join.kind(), left, right, join.keys(), Expr.and(condition), join.mark()),
                routes.staying());
    }

    private List<MovingFilter> inferred(
            Rel side, Rel target, List<MovingFilter> coming, Map<Column, Column> otherSide) {
        if (!mover.enabled() || landing.guards().anyIn(target)) {
            return List.of();
        }
        List<Expr> facts =
                Lists.join(
                                landing.known().of(side),
                                coming.stream().map(MovingFilter::predicate).toList())
                        .stream()
                        .filter(fact -> !fact.reads().isEmpty()
                                && !Raising.canRaise(fact)
                                && FilterLegality.treatsEqualsAlike(fact))
                        .toList();
        return MovingFilter.optional(Expr.and(KnownPredicates.renamed(facts, otherSide)));
    }

    /** The equalities of a join, with the left side's expression on the left, and the rest of its condition. */
    private static final class Keys {
        private final Rel.Join join;
        private final List<Expr.Compare> equalities = new ArrayList<>();
        private final List<Expr> rest = new ArrayList<>();

        Keys(Rel.Join join, List<Expr> condition) {
            this.join = join;
            join.keys().forEach(key -> equalities.add(key.equality()));
            condition.forEach(this::add);
        }

        private void add(Expr term) {
            if (term instanceof Expr.Compare(Comparison comparison, Expr first, Expr second)
                    && (comparison == Comparison.EQUAL || comparison == Comparison.NOT_DISTINCT)
                    && first.type().equals(second.type())) {
                if (Rels.covers(join.left(), first) && Rels.covers(join.right(), second)) {
                    equalities.add(new Expr.Compare(comparison, first, second));
                    return;
                }
                if (Rels.covers(join.left(), second) && Rels.covers(join.right(), first)) {
                    equalities.add(new Expr.Compare(comparison, second, first));
                    return;
                }
            }
            rest.add(term);
        }

        Map<Column, Column> leftToRight() {
            Map<Column, Column> partners = new LinkedHashMap<>();
            for (Expr.Compare equality : equalities) {
                if (equality.left() instanceof Expr.Ref left && equality.right() instanceof Expr.Ref right) {
                    partners.putIfAbsent(left.column(), right.column());
                }
            }
            return partners;
        }

        Map<Column, Column> rightToLeft() {
            Map<Column, Column> partners = new HashMap<>();
            leftToRight().forEach((left, right) -> partners.putIfAbsent(right, left));
            return partners;
        }

        Rel join(Rel left, Rel right, Context context) {
            List<Assignment> onLeft = new ArrayList<>();
            List<Assignment> onRight = new ArrayList<>();
            List<Rel.JoinKey> keys = equalities.stream()
                    .distinct()
                    .map(equality -> new Rel.JoinKey(
                            column(equality.left(), onLeft, context),
                            column(equality.right(), onRight, context),
                            equality.comparison() == Comparison.NOT_DISTINCT))
                    .toList();
            Rel joined = new Rel.Join(
                    JoinKind.INNER,
                    withValues(left, onLeft),
                    withValues(right, onRight),
                    keys,
                    Expr.and(rest.stream().distinct().toList()),
                    null);
            return Rels.exactly(joined, join.columns());
        }

        private static Rel withValues(Rel rel, List<Assignment> keys) {
            Rel result = rel;
            for (Assignment key : keys) {
                result = withValue(result, key);
            }
            return result;
        }

        /** Computed above a cross product of the same FROM list, a key would keep join order from undoing that product. */
        private static Rel withValue(Rel rel, Assignment key) {
            boolean sinks = JoinGraph.isReorderable(rel)
                    && (!Raising.canRaise(key.value()) || new JoinGraph(rel).hasKeylessJoin());
            if (sinks && rel instanceof Rel.Project project) {
                Assignment below = new Assignment(
                        key.column(), Rels.inlining(project.assignments()).apply(key.value()));
                return new Rel.Project(
                        withValue(project.input(), below),
                        Lists.join(project.assignments(), List.of(Assignment.keep(key.column()))));
            }
            return sinks && rel.inputs().stream().anyMatch(input -> Rels.covers(input, key.value()))
                    ? rel.mapInputs(input -> Rels.covers(input, key.value()) ? withValue(input, key) : input)
                    : Rel.Project.extend(rel, List.of(key));
        }

        private static Column column(Expr value, List<Assignment> computed, Context context) {
            if (value instanceof Expr.Ref ref) {
                return ref.column();
            }
            computed.add(new Assignment(context.columns.create(ExprText.of(value), value.type()), value));
            return computed.getLast().column();
        }
    }
}
