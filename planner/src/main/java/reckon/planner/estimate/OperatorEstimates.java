package reckon.planner.estimate;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.planner.Statistics;
import reckon.planner.estimate.Estimate.Origin;
import reckon.planner.estimate.Estimate.Part;
import reckon.planner.estimate.Estimate.Rows;
import reckon.planner.estimate.Estimate.Values;

/** Derives an operator's estimate from those of its inputs. The {@link Estimator} then holds it against what a run has counted. */
final class OperatorEstimates {
    /** A union that is so nearly one branch keeps what the sample knows of that branch. */
    private static final double DOMINANT_SHARE = 0.9;

    private static final double UNKNOWN_ROWS = 1000;

    /** Aggregates whose result is one of the values of their first argument. */
    private static final Set<String> PICKING = Set.of("min", "max", "arg_min", "arg_max", "first", "last", "any_value");

    private final Estimator estimator;
    private final List<Source> sources;
    private final Map<String, Rel> steps;
    private final Statistics statistics;
    private final KeyCounts keyCounts;
    private final Selectivity selectivity;
    private final JoinEstimates joins;
    private int readings;

    OperatorEstimates(
            Estimator estimator,
            List<Source> sources,
            Map<String, Rel> steps,
            Statistics statistics,
            KeyCounts keyCounts,
            Selectivity selectivity,
            JoinEstimates joins) {
        this.estimator = estimator;
        this.sources = sources;
        this.steps = steps;
        this.statistics = statistics;
        this.keyCounts = keyCounts;
        this.selectivity = selectivity;
        this.joins = joins;
    }

    Estimate of(Rel rel) {
        return switch (rel) {
            case Rel.Scan scan -> scan(scan);
            case Rel.Read read -> read(read);
            case Rel.Values values -> unknown(values.rows().size());
            // Any share of a night may be claimed already, and room for all of it costs little.
            case Rel.Filter filter when isLookedUp(filter.input()) -> estimate(filter.input());
            case Rel.Filter filter -> selectivity.filter(estimate(filter.input()), filter.predicate());
            case Rel.Project project -> project(estimate(project.input()), project.assignments());
            case Rel.Join join -> joins.of(join, estimate(join.left()), estimate(join.right()));
            case Rel.Aggregate aggregate -> aggregate(aggregate);
            case Rel.Window window -> window(window);
            case Rel.Dedup dedup -> onePerKey(estimate(dedup.input()), dedup.keys());
            case Rel.Union union -> union(union);
            case Rel.Limit limit ->
                estimate(limit.input()).resized(Math.min(rows(limit.input()), (double) limit.count()));
            case Rel.Unnest unnest ->
                new Estimate(
                        Math.max(
                                1,
                                rows(unnest.input())
                                        * new ListLengths(statistics).of(unnest, estimate(unnest.input()))),
                        estimate(unnest.input()).columns());
            case Rel.Numbering numbering -> estimate(numbering.input());
            case Rel.Lookup lookup -> estimate(lookup.input());
            case Rel.AssignRange assign -> estimate(assign.input());
            case Rel.Sample sample -> estimate(sample.input()).resized(rows(sample.input()) * sample.fraction());
            case Rel.Opaque opaque ->
                unknown(opaque.tables().stream().mapToDouble(this::rows).max().orElse(UNKNOWN_ROWS));
            case Rel.SieveBits bits ->
                unknown(1)
                        .with(
                                bits.bits(),
                                Values.unknown(estimator.sieveBytes(bits.input(), bits.keys(), bits.shape())));
            case Rel.Sieve sieve -> sieve(sieve);
            case Rel.Receive _ -> unknown(UNKNOWN_ROWS);
        };
    }

    private Estimate estimate(Rel rel) {
        return estimator.estimate(rel);
    }

    private double rows(Rel rel) {
        return estimator.rows(rel);
    }

    private static boolean isLookedUp(Rel rel) {
        return rel instanceof Rel.Lookup || (rel instanceof Rel.Project project && isLookedUp(project.input()));
    }

    private static Estimate unknown(double rows) {
        return new Estimate(rows, Map.of());
    }

    private Estimate scan(Rel.Scan scan) {
        double count = Math.max(1, (double) sources.get(scan.source()).rows());
        Rows rows = new Rows(readings++, scan.source(), Expr.Literal.TRUE, count, false);
        Map<Column, Values> columns = new LinkedHashMap<>();
        for (Column column : scan.columns()) {
            double bytes = Widths.of(column.type());
            if (column.type().equals(Type.VARCHAR)) {
                bytes = Widths.TEXT_OVERHEAD_BYTES
                        + statistics.textBytes(scan.source(), column.name()).orElse(bytes - Widths.TEXT_OVERHEAD_BYTES);
            }
            Origin origin = new Origin(
                    rows, JoinedFields.Field.of(scan.source(), column).column().ref());
            columns.put(column, new Values(bytes, Double.POSITIVE_INFINITY, origin, List.of()));
        }
        return new Estimate(count, columns);
    }

    private Estimate read(Rel.Read read) {
        Map<Integer, Integer> renumbered = new HashMap<>();
        Estimate step = estimate(Objects.requireNonNull(steps.get(read.step()), read.step()))
                .mapSources(rows -> new Rows(
                        renumbered.computeIfAbsent(rows.reading(), _ -> readings++),
                        rows.source(),
                        rows.passed(),
                        rows.count(),
                        rows.grouped()));
        return project(step, read.assignments());
    }

    private Estimate project(Estimate input, List<Assignment> assignments) {
        Map<Column, Values> columns = new LinkedHashMap<>();
        for (Assignment assignment : assignments) {
            if (assignment.value() instanceof Expr.Ref ref) {
                columns.put(assignment.column(), input.of(ref.column()));
            } else {
                columns.put(assignment.column(), computed(input, assignment.value()));
            }
        }
        return new Estimate(input.rows(), columns);
    }

    private static Values computed(Estimate input, Expr value) {
        double bytes =
                value instanceof Expr.Literal(Type type, String text) && text != null && type.equals(Type.VARCHAR)
                        ? Widths.TEXT_OVERHEAD_BYTES + text.length()
                        : Widths.of(value.type());
        Origin origin = Selectivity.trace(input, value).orElse(null);
        return new Values(bytes, maxDistinct(value), origin, origin == null ? partsOf(input, value) : List.of());
    }

    /** A function has no more values than its arguments have combinations, and coalesce has those of one or another. */
    private static List<Part> partsOf(Estimate input, Expr value) {
        List<Expr> choices = value instanceof Expr.Call call && call.function().equals("coalesce")
                ? call.arguments()
                : List.of(value);
        return value.makesChoice() || Double.isFinite(maxDistinct(value))
                ? List.of()
                : Lists.map(choices, choice -> new Part(input, choice));
    }

    private static double maxDistinct(Expr value) {
        if (value.reads().isEmpty() && !value.makesChoice()) {
            return 1;
        }

        if (value instanceof Expr.Case choice) {
            return choice.results().stream()
                            .mapToDouble(OperatorEstimates::maxDistinct)
                            .sum()
                    + maxDistinct(choice.otherwise());
        }
        return value.type().equals(Type.BOOLEAN) ? 3 : Double.POSITIVE_INFINITY;
    }

    private Estimate onePerKey(Estimate input, List<Column> keys) {
        return new Estimate(keyCounts.distinct(input, keys), input.columns());
    }

    private Estimate aggregate(Rel.Aggregate aggregate) {
        Estimate groups = onePerKey(estimate(aggregate.input()), aggregate.keys())
                .mapSources(rows -> new Rows(rows.reading(), rows.source(), rows.passed(), rows.count(), true));
        for (AggregateCall call : aggregate.calls()) {
            Type type = call.result().type();
            boolean collects = type.kind() == Type.Kind.LIST || call.function().equals("string_agg");
            double elements = collects ? Math.max(1, rows(aggregate.input()) / groups.rows() / ListLengths.USUAL) : 1;
            List<Part> picked = PICKING.contains(call.function()) && !collects
                    ? partsOf(estimate(aggregate.input()), call.arguments().getFirst())
                    : List.of();
            groups = groups.with(
                    call.result(), new Values(Widths.of(type) * elements, Double.POSITIVE_INFINITY, null, picked));
        }
        return groups;
    }

    private Estimate window(Rel.Window window) {
        Estimate result = estimate(window.input());
        for (WindowCall call : window.calls()) {
            if (call.function().equals("ntile")
                    && call.call().arguments().getFirst() instanceof Expr.Literal(Type _, String tiles)
                    && tiles != null) {
                result = result.with(call.result(), Values.atMost(Long.BYTES, Math.max(1, Double.parseDouble(tiles))));
            }
        }
        return result;
    }

    private Estimate union(Rel.Union union) {
        double rows = union.branches().stream().mapToDouble(this::rows).sum();
        for (Rel branch : union.branches()) {
            if (rows(branch) >= DOMINANT_SHARE * rows) {
                return project(estimate(branch), Assignment.pairs(union.columns(), branch.columns()))
                        .resized(rows);
            }
        }
        Map<Column, Values> columns = new LinkedHashMap<>();
        for (int i = 0; i < union.columns().size(); i++) {
            int position = i;
            List<Part> parts = union.branches().stream()
                    .map(branch -> new Part(
                            estimate(branch), branch.columns().get(position).ref()))
                    .toList();
            double bytes = parts.stream()
                    .mapToDouble(part -> part.branch().rows()
                            * part.branch().of(part.columns().getFirst()).bytes())
                    .sum();
            columns.put(union.columns().get(i), new Values(bytes / rows, Double.POSITIVE_INFINITY, null, parts));
        }
        return new Estimate(rows, columns);
    }

    private Estimate sieve(Rel.Sieve sieve) {
        if (sieve.shape().listsKeys()) {
            return joins.sieve(
                    estimate(sieve.input()),
                    sieve.keys(),
                    estimate(sieve.bits()),
                    sieve.bits().columns());
        }
        Rel bits = sieve.bits() instanceof Rel.Read read ? steps.get(read.step()) : sieve.bits();
        return bits instanceof Rel.SieveBits summary
                ? joins.sieve(estimate(sieve.input()), sieve.keys(), estimate(summary.input()), summary.keys())
                : estimate(sieve.input());
    }
}
