package reckon.planner.estimate;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.planner.Growth;
import reckon.planner.Statistics;
import reckon.planner.estimate.Estimate.Origin;
import reckon.planner.estimate.Estimate.Rows;

/** What a predicate leaves of an operator's rows: measured on the sample where it reads one source, else guessed. */
final class Selectivity {
    private static final double EQUALITY = 0.1;
    private static final double RANGE = 1.0 / 3;
    private static final double UNKNOWN = 0.5;

    /** Past these the sample is not asked: definitions can double at every view, and each question repeats all filters. */
    private static final int MAX_INLINED_WEIGHT = 100;

    private static final int MAX_PASSED_TERMS = 50;

    private final Statistics statistics;
    private final KeyCounts keyCounts;

    Selectivity(Statistics statistics, KeyCounts keyCounts) {
        this.statistics = statistics;
        this.keyCounts = keyCounts;
    }

    /** The expression in terms of a source's fields, if it reads just one source and does not grow large. */
    static Optional<Origin> trace(Estimate input, Expr expression) {
        List<Origin> origins = new ArrayList<>();
        for (Column column : expression.reads()) {
            Origin origin = input.of(column).origin();
            if (origin == null
                    || (!origins.isEmpty()
                            && !origin.rows().equals(origins.getFirst().rows()))) {
                return Optional.empty();
            }
            origins.add(origin);
        }
        if (origins.isEmpty() || expression.makesChoice()) {
            return Optional.empty();
        }
        UnaryOperator<Expr> inline = expr -> expr.substitute(
                column -> Objects.requireNonNull(input.of(column).origin()).value());
        Expr value = inline.apply(expression);
        boolean bounded = Growth.weight(value) <= Growth.weight(expression) + MAX_INLINED_WEIGHT
                && Growth.staysShallow(expression, inline);
        return bounded ? Optional.of(new Origin(origins.getFirst().rows(), value)) : Optional.empty();
    }

    Estimate filter(Estimate input, Expr predicate) {
        Map<Rows, List<Expr>> sampled = new LinkedHashMap<>();
        double guessed = 1;
        for (Expr term : predicate.conjuncts()) {
            Optional<Origin> origin = trace(input, term);
            if (origin.isPresent()) {
                sampled.computeIfAbsent(origin.get().rows(), _ -> new ArrayList<>())
                        .add(origin.get().value());
            } else {
                guessed *= byBranches(input, term).orElseGet(() -> guess(input, term));
            }
        }
        Estimate result = input;
        for (Map.Entry<Rows, List<Expr>> entry : sampled.entrySet()) {
            result = filterSource(result, entry.getKey(), entry.getValue());
        }
        return result.resized(result.rows() * guessed);
    }

    /** The share is taken among rows that passed earlier filters: of billable events, most are deliveries. */
    private Estimate filterSource(Estimate input, Rows rows, List<Expr> terms) {
        Expr both = Expr.and(Stream.concat(rows.passed().conjuncts().stream(), terms.stream())
                .distinct()
                .toList());
        OptionalDouble after = both.conjuncts().size() > MAX_PASSED_TERMS
                ? OptionalDouble.empty()
                : statistics.selectivity(rows.source(), both);
        if (after.isEmpty()) {
            return input.resized(input.rows() * guess(new Estimate(1, Map.of()), Expr.and(terms)));
        }
        double before = rows.passed().equals(Expr.Literal.TRUE)
                ? 1
                : statistics.selectivity(rows.source(), rows.passed()).orElse(1);
        double share = Math.min(1, after.getAsDouble() / before);
        Rows passed = new Rows(rows.reading(), rows.source(), both, Math.max(1, rows.count() * share), rows.grouped());
        return input.resized(input.rows() * share)
                .mapSources(other -> other.reading() == rows.reading() ? passed : other);
    }

    /** A test of one column of a union, if the sample can answer it for every branch. */
    private OptionalDouble byBranches(Estimate input, Expr term) {
        List<Estimate.Part> parts =
                term.reads().size() == 1 ? input.of(term.reads().getFirst()).parts() : List.of();
        double rows = 0;
        double passing = 0;
        for (Estimate.Part part : parts) {
            Expr own = term.substitute(_ -> part.value());
            if (trace(part.branch(), own).isEmpty()) {
                return OptionalDouble.empty();
            }
            rows += part.branch().rows();
            passing += filter(part.branch(), own).rows();
        }
        return parts.size() > 1 ? OptionalDouble.of(passing / rows) : OptionalDouble.empty();
    }

    private double share(Estimate input, Expr predicate) {
        return trace(input, predicate).isPresent()
                ? filter(input, predicate).rows() / input.rows()
                : guess(input, predicate);
    }

    private double guess(Estimate input, Expr predicate) {
        if (predicate instanceof Expr.And and) {
            return and.terms().stream().mapToDouble(term -> share(input, term)).reduce(1, (a, b) -> a * b);
        }
        if (predicate instanceof Expr.Or or) {
            return or.terms().stream().mapToDouble(term -> share(input, term)).reduce(0, (a, b) -> a + b - a * b);
        }
        if (predicate instanceof Expr.Not not) {
            return 1 - share(input, not.input());
        }
        if (predicate instanceof Expr.Compare compare) {
            return switch (compare.comparison()) {
                case EQUAL, NOT_DISTINCT -> equality(input, compare);
                case NOT_EQUAL, DISTINCT -> 1 - Math.min(UNKNOWN, equality(input, compare));
                case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> RANGE;
            };
        }
        if (predicate instanceof Expr.In in) {
            return Math.min(UNKNOWN, EQUALITY * in.candidates().size());
        }
        if (predicate instanceof Expr.Literal) {
            return predicate.equals(Expr.Literal.TRUE) ? 1 : 0;
        }
        return predicate instanceof Expr.IsNull ? EQUALITY : UNKNOWN;
    }

    private double equality(Estimate input, Expr.Compare compare) {
        if (compare.left() instanceof Expr.Ref left
                && compare.right() instanceof Expr.Ref right
                && input.of(left.column()).origin() != null
                && input.of(right.column()).origin() != null) {
            return 1
                    / Math.max(
                            keyCounts.distinct(input, List.of(left.column())),
                            keyCounts.distinct(input, List.of(right.column())));
        }
        // The labels of a union's branches are few and uneven, and a reader may well ask for the commonest.
        return compare.left() instanceof Expr.Ref ref
                        && input.of(ref.column()).parts().size() > 1
                ? keyCounts.hottestShare(input, List.of(ref.column()))
                : EQUALITY;
    }
}
