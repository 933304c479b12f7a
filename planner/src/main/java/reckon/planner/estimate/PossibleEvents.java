package reckon.planner.estimate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.night.RowSample;
import reckon.planner.Statistics;

/**
 * Which sources may be the events, with the largest as their reference table. Such a table has one row for each key
 * and version. So a source that repeats those more than its partner in a join does is the events of the two.
 */
public final class PossibleEvents {
    private static final Set<String> PICKING = Set.of("min", "max", "arg_min", "arg_max", "min_by", "max_by");

    private record Link(JoinedFields.Field own, JoinedFields.Field other) {}

    private final List<Rel> operators;
    private final JoinedFields fields;
    private final Statistics statistics;

    private PossibleEvents(Pipeline pipeline, Statistics statistics) {
        Map<String, Rel> steps = new HashMap<>();
        pipeline.steps().forEach(step -> steps.put(step.name(), step.body()));
        operators = pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .toList();
        fields = new JoinedFields(pipeline, steps);
        this.statistics = statistics;
    }

    public static List<Integer> among(List<Integer> others, int largest, Pipeline pipeline, Statistics statistics) {
        return new PossibleEvents(pipeline, statistics).among(others, largest);
    }

    private List<Integer> among(List<Integer> others, int largest) {
        List<Link> links = new ArrayList<>();
        boolean computedKey = false;
        for (Rel operator : operators) {
            if (operator instanceof Rel.Join join) {
                for (Rel.JoinKey key : join.keys()) {
                    Optional<JoinedFields.Field> left = fields.trace(join.left(), key.left());
                    Optional<JoinedFields.Field> right = fields.trace(join.right(), key.right());
                    computedKey |= left.isEmpty() || right.isEmpty();
                    if (left.isPresent() && right.isPresent()) {
                        links.add(new Link(left.get(), right.get()));
                        links.add(new Link(right.get(), left.get()));
                    }
                }
            }
        }
        links.removeIf(link -> link.own.source() != largest || link.other.source() == largest);
        if (links.isEmpty()) {
            return computedKey ? others : List.of();
        }
        return others.stream()
                .filter(other -> mayAsk(links.stream()
                        .filter(link -> link.other.source() == other)
                        .toList()))
                .toList();
    }

    private boolean mayAsk(List<Link> links) {
        if (links.isEmpty()) {
            return false;
        }
        double own = versionsPerRow(links.stream().map(Link::own).toList());
        return own >= 1 || own >= versionsPerRow(links.stream().map(Link::other).toList());
    }

    /** 1 if the key and the fields by which the pipeline could pick a version leave no row of the sample twice. */
    private double versionsPerRow(List<JoinedFields.Field> key) {
        int source = key.getFirst().source();
        List<Expr> version = Stream.concat(key.stream(), pickingFields(source))
                .<Expr>map(field -> field.column().ref())
                .distinct()
                .toList();
        // Times hardly repeat, and the run's own samples judge them.
        if (version.stream().anyMatch(field -> field.type().kind().name().startsWith("TIMESTAMP"))) {
            return 1;
        }
        long distinct = statistics
                .keys(source, key.stream().<Expr>map(f -> f.column().ref()).toList(), Expr.Literal.TRUE)
                .map(Statistics.KeySample::distinct)
                .orElse(0L);
        // A filter for the current version keeps a row of most keys.
        return Stream.concat(Stream.of(Expr.Literal.TRUE), filtersOf(source))
                .distinct()
                .flatMap(filter -> statistics.keys(source, version, filter).stream())
                .filter(sample -> sample.rows() > 0 && 2 * sample.rows() > distinct)
                .mapToDouble(sample -> (double) sample.distinct() / sample.rows())
                .max()
                .orElse(1);
    }

    private Stream<JoinedFields.Field> pickingFields(int source) {
        return operators.stream()
                .flatMap(rel -> pickingColumns(source, rel).flatMap(column -> origin(rel, column).stream()))
                .filter(field -> field.source() == source)
                .filter(field -> !RowSample.isAmount(field.column().type().sql()));
    }

    private Stream<Column> pickingColumns(int source, Rel rel) {
        if (rel instanceof Rel.Window window && !window.keys().isEmpty()) {
            return window.orderBy().stream().map(SortKey::column);
        }
        if (rel instanceof Rel.Dedup dedup) {
            return dedup.orderBy().stream().map(SortKey::column);
        }
        if (rel instanceof Rel.Aggregate aggregate) {
            return aggregate.calls().stream()
                    .flatMap(call -> Stream.concat(
                            call.orderBy().stream().map(SortKey::column),
                            PICKING.contains(call.function())
                                    ? call.arguments().getLast().reads().stream()
                                    : Stream.empty()));
        }
        return conditionOf(rel).conjuncts().stream()
                .filter(term -> !testsOnly(source, rel, term))
                .flatMap(term -> term.reads().stream());
    }

    private Stream<Expr> filtersOf(int source) {
        return operators.stream()
                .map(rel -> Expr.and(conditionOf(rel).conjuncts().stream()
                        .filter(term -> testsOnly(source, rel, term))
                        .map(term -> term.substitute(column ->
                                origin(rel, column).orElseThrow().column().ref()))
                        .toList()));
    }

    private boolean testsOnly(int source, Rel rel, Expr term) {
        return term.reads().stream()
                .allMatch(column -> origin(rel, column)
                        .filter(field -> field.source() == source)
                        .isPresent());
    }

    private static Expr conditionOf(Rel rel) {
        if (rel instanceof Rel.Filter filter) {
            return filter.predicate();
        }
        return rel instanceof Rel.Join join ? join.condition() : Expr.Literal.TRUE;
    }

    private Optional<JoinedFields.Field> origin(Rel reader, Column column) {
        return reader.inputs().stream()
                .filter(input -> input.columns().contains(column))
                .findFirst()
                .flatMap(input -> fields.trace(input, column));
    }
}
