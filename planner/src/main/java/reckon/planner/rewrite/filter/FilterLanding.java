package reckon.planner.rewrite.filter;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Guards;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.ValueSet;

/**
 * Applies the filters that can go no further, leaving out those that would drop nothing or too little.
 */
record FilterLanding(KnownPredicates known, Estimator estimator, Guards guards, MoveFilters.Thrift thrift) {
    /** An optional filter that keeps more than this share costs more to evaluate than it saves. */
    private static final double MAX_KEPT_SHARE = 0.8;

    Rel land(Rel rel, List<MovingFilter> filters) {
        Terms safe = new Terms();
        Set<Expr> raising = new LinkedHashSet<>();
        for (MovingFilter filter : filters) {
            Expr predicate = filter.predicate();
            if (filter.optional() || known.holds(rel, predicate) || raising.contains(predicate)) {
                continue;
            }
            if (Raising.canRaise(predicate)) {
                raising.add(predicate);
            } else {
                safe.add(predicate);
            }
        }
        for (MovingFilter filter : filters) {
            if (filter.optional() && pays(Rels.filter(rel, safe.then(raising)), filter.predicate())) {
                safe.add(filter.predicate());
            }
        }
        return Rels.filter(rel, safe.then(raising));
    }

    /** No estimate decides whether a filter goes ahead of a guard. */
    boolean pays(Rel rel, Expr predicate) {
        return !known.holds(rel, predicate)
                && (thrift == MoveFilters.Thrift.NONE
                        || guards.anyIn(rel)
                        || estimator.isSlight(rel)
                        || estimator.rows(new Rel.Filter(rel, predicate)) <= MAX_KEPT_SHARE * estimator.rows(rel));
    }

    /** Whether a filter goes on into a view or below a grouping. */
    boolean goesOn(Rel rel, Expr predicate) {
        return thrift == MoveFilters.Thrift.THROUGHOUT ? pays(rel, predicate) : !known.holds(rel, predicate);
    }

    /** Whether the join seems to give some row of this side several partners. */
    boolean multiplies(Rel.Join join, Rel side) {
        boolean isLeft = side.equals(join.left());
        Rel other = isLeft ? join.right() : join.left();
        double partners =
                estimator.rows(other) * estimator.hottestShare(other, isLeft ? join.rightKeys() : join.leftKeys());
        return join.kind() == Rel.JoinKind.INNER && partners >= 2;
    }

    /** Predicates in the order added, of which none implies another. */
    private static final class Terms {
        private final Set<Expr> all = new LinkedHashSet<>();
        /** Those that another predicate can imply. Only these are searched, so that a long list is not compared in pairs. */
        private final Set<Expr> wide = new HashSet<>();

        void add(Expr predicate) {
            boolean isWide =
                    predicate instanceof Expr.Or || ValueSet.of(predicate).isPresent();
            if (all.contains(predicate)
                    || (isWide && all.stream().anyMatch(term -> ValueSet.implies(term, predicate)))) {
                return;
            }
            for (Expr implied : Lists.filter(List.copyOf(wide), term -> ValueSet.implies(predicate, term))) {
                all.remove(implied);
                wide.remove(implied);
            }
            all.add(predicate);
            if (isWide) {
                wide.add(predicate);
            }
        }

        List<Expr> then(Set<Expr> more) {
            return Lists.join(List.copyOf(all), List.copyOf(more));
        }
    }
}
