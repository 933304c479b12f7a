package reckon.planner.estimate;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Rel;

/** The doubt of each estimate, as the most rows that would be no surprise. */
final class Doubts {
    /** Of the count of sampled rows that pass a filter. */
    private static final double DEVIATIONS = 3;

    private static final double SAMPLED_ROWS = 16_384;

    /** Distinct keys are extrapolated from a sample, and the lengths of lists are uneven. */
    private static final double EXTRAPOLATION = 4;

    private final Estimator estimator;
    private final Map<String, Rel> steps;
    private final IdentityHashMap<Rel, Double> known = new IdentityHashMap<>();

    Doubts(Estimator estimator, Map<String, Rel> steps) {
        this.estimator = estimator;
        this.steps = steps;
    }

    double most(Rel rel) {
        Double most = known.get(rel);
        if (most == null) {
            double rows = estimator.rows(rel);
            most = estimator.isCounted(rel) ? rows : Math.max(rows, derive(rel, rows));
            known.put(rel, most);
        }
        return most;
    }

    private double derive(Rel rel, double rows) {
        if (rel instanceof Rel.Read read) {
            return most(Objects.requireNonNull(steps.get(read.step())));
        }
        List<Rel> inputs = rel.inputs();
        if (inputs.isEmpty()) {
            return rows;
        }
        Rel input = inputs.getFirst();
        double inProportion = rows * doubt(input);
        return switch (rel) {
            case Rel.Filter filter -> Math.min(most(input), inProportion * doubt(filter));
            case Rel.Join join -> join(join, rows);
            case Rel.Aggregate aggregate when aggregate.keys().isEmpty() -> 1;
            case Rel.Aggregate _, Rel.Dedup _, Rel.Sieve _ -> Math.min(most(input), inProportion * EXTRAPOLATION);
            case Rel.Limit limit -> Math.min(most(input), (double) limit.count());
            case Rel.Union _ -> inputs.stream().mapToDouble(this::most).sum();
            case Rel.Unnest _, Rel.Opaque _ -> inProportion * EXTRAPOLATION;
            default -> inProportion;
        };
    }

    private double doubt(Rel rel) {
        return most(rel) / estimator.rows(rel);
    }

    /** A filter that was guessed, or that no sampled row has passed, may keep anything. */
    private double doubt(Rel.Filter filter) {
        Estimate input = estimator.estimate(filter.input());
        double sourceRows = 0;
        for (Expr term : filter.predicate().conjuncts()) {
            sourceRows = Math.max(
                    sourceRows,
                    Selectivity.trace(input, term)
                            .map(origin -> estimator.sourceRows(origin.rows().source()))
                            .orElse(Double.POSITIVE_INFINITY));
        }
        if (sourceRows <= SAMPLED_ROWS) {
            return 1;
        }
        double passed = SAMPLED_ROWS * estimator.rows(filter) / Math.max(sourceRows, input.rows());
        return passed < 1 ? Double.POSITIVE_INFINITY : 1 + DEVIATIONS / Math.sqrt(passed);
    }

    /** Each row of one side may meet the hottest key of the other. */
    private double join(Rel.Join join, double rows) {
        double pairs = Math.min(
                most(join.left()) * rowsOfAKey(join.right(), join.rightKeys()),
                most(join.right()) * rowsOfAKey(join.left(), join.leftKeys()));
        return switch (join.kind()) {
            case INNER -> pairs;
            case SEMI -> Math.min(most(join.left()), pairs);
            case ANTI, MARK, SINGLE -> most(join.left());
            case LEFT, FULL -> Math.max(pairs, rows * doubt(join.left()));
        };
    }

    private double rowsOfAKey(Rel side, List<Column> keys) {
        return keys.isEmpty() ? most(side) : Math.max(1, estimator.rows(side) * estimator.hottestShare(side, keys));
    }
}
