package reckon.planner.rewrite.aggregate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.ExprText;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.column.FreshIds;

/**
 * Where all readers of a view make the same calls by different keys, as grouping sets do, the view is grouped once by all
 * of their keys.
 *
 * <pre>
 * Aggregate(V, (a, b), sum(x)), Aggregate(V, a, sum(x))  =>  F := Aggregate(V, (a, b), s := sum(x));
 *                                                            Aggregate(F, (a, b), sum(s)), Aggregate(F, a, sum(s))
 * </pre>
 *
 * DISTINCT calls get finest groups of their own, which have their values as further keys, and are joined to the others.
 */
public final class RollUpGroups {
    private static final double LEAST_ROWS_PER_GROUP = 3;

    /** An aggregate with its keys and calls in terms of {@link #values}. The calls have no results of their own. */
    private record Reader(Rel.Aggregate aggregate, List<Column> keys, List<AggregateCall> calls) {}

    private final Context context;
    private final Pipeline.Step view;
    /** What the readers compute from the view's rows. */
    private final Map<Expr, Column> values = new LinkedHashMap<>();

    private RollUpGroups(Context context, Pipeline.Step view) {
        this.context = context;
        this.view = view;
    }

    public static Pipeline apply(Pipeline pipeline, Context context) {
        Map<String, List<Rel.Aggregate>> aggregates = new HashMap<>();
        Map<String, Integer> reads = new HashMap<>();
        pipeline.steps().stream().flatMap(step -> step.body().operators()).forEach(rel -> {
            if (rel instanceof Rel.Read read) {
                reads.merge(read.step(), 1, Integer::sum);
            } else if (rel instanceof Rel.Aggregate aggregate
                    && belowProjections(aggregate.input()) instanceof Rel.Read read) {
                aggregates.computeIfAbsent(read.step(), _ -> new ArrayList<>()).add(aggregate);
            }
        });
        Estimator estimator = context.estimator(pipeline);
        Map<Rel, Rel> replacements = new HashMap<>();
        List<Pipeline.Step> steps = new ArrayList<>();
        for (Pipeline.Step step : pipeline.steps()) {
            Rel body = Rels.bottomUp(
                    step.body(), rel -> rel instanceof Rel.Aggregate ? replacements.getOrDefault(rel, rel) : rel);
            steps.add(step.withBody(body));
            List<Rel.Aggregate> readers = aggregates.getOrDefault(step.name(), List.of());
            if (readers.size() > 1 && readers.size() == reads.getOrDefault(step.name(), 0)) {
                replacements.putAll(
                        new RollUpGroups(context, step).share(readers, estimator, context.new Site(step, steps)));
            }
        }
        return replacements.isEmpty() ? pipeline : FreshIds.apply(context.withSteps(pipeline, steps), context);
    }

    private static Rel belowProjections(Rel rel) {
        return rel instanceof Rel.Project project && !Rels.makesChoice(rel) ? belowProjections(project.input()) : rel;
    }

    private Reader reader(Rel.Aggregate aggregate) {
        UnaryOperator<Column> shared = column ->
                values.computeIfAbsent(inView(aggregate.input(), column.ref()), _ -> context.columns.copy(column));
        return new Reader(
                aggregate,
                Lists.map(aggregate.keys(), shared),
                Lists.map(
                        aggregate.calls(),
                        call -> call.over(
                                shared, new Column(-1, "", call.result().type()))));
    }

    private static Expr inView(Rel rel, Expr value) {
        return rel instanceof Rel.Project project
                ? inView(project.input(), Rels.inlining(project.assignments()).apply(value))
                : Rels.inlining(((Rel.Read) rel).assignments()).apply(value);
    }

    /** What takes the place of each aggregate, or nothing. */
    private Map<Rel, Rel> share(List<Rel.Aggregate> aggregates, Estimator estimator, Context.Site site) {
        if (aggregates.stream().anyMatch(RollUpGroups::computesInLevels)) {
            return Map.of();
        }
        List<Reader> readers = Lists.map(aggregates, this::reader);
        Reader first = readers.getFirst();
        if (first.calls().isEmpty()
                || values.isEmpty()
                || !readers.stream().allMatch(reader -> reader.calls().equals(first.calls()))) {
            return Map.of();
        }
        List<AggregateCall> calls = IntStream.range(0, first.calls().size())
                .mapToObj(i -> first.calls()
                        .get(i)
                        .over(
                                column -> column,
                                context.columns.copy(
                                        first.aggregate().calls().get(i).result())))
                .toList();
        List<Column> keys = readers.stream()
                .flatMap(reader -> reader.keys().stream())
                .distinct()
                .toList();
        List<Column> columns = view.body().columns();
        Rel rows = new Rel.Project(
                new Rel.Read(view.name(), columns, columns),
                values.entrySet().stream()
                        .map(value -> new Assignment(value.getValue(), value.getKey()))
                        .toList());
        Optional<TwoSteps> plain = TwoSteps.of(
                context, Lists.filter(calls, call -> call.distinctOn().isEmpty()));
        boolean suits = plain.isPresent()
                && Stream.concat(keys.stream(), calls.stream().flatMap(call -> call.distinctOn().stream()))
                        .noneMatch(key -> key.type().hidesDifferences())
                && (readers.stream().anyMatch(reader -> reader.keys().containsAll(keys))
                        || estimator.distinct(rows, keys) * LEAST_ROWS_PER_GROUP <= estimator.rows(rows));
        if (!suits) {
            return Map.of();
        }
        site.applied(
                Rule.ROLL_UP_GROUPS, readers.size() + " groupings are made from the groups by " + ExprText.names(keys));
        List<Function<List<Column>, Rel>> parts = Lists.map(
                Lists.grouped(calls, AggregateCall::distinctOn), some -> part(rows, keys, some, plain.get(), site));
        Map<Rel, Rel> replacements = new HashMap<>();
        for (Reader reader : readers) {
            List<Column> own = Lists.distinct(reader.keys());
            Rel joined = parts.stream()
                    .map(part -> part.apply(own))
                    .reduce((left, right) -> new Formulas(context).beside(left, right, own))
                    .orElseThrow();
            replacements.put(
                    reader.aggregate(),
                    new Rel.Project(
                            joined,
                            Assignment.pairs(
                                    reader.aggregate().columns(),
                                    Lists.join(reader.keys(), Lists.map(calls, AggregateCall::result)))));
        }
        return replacements;
    }

    /** Inlining one computation into another could move it inside a TRY, or copy it many times. */
    private static boolean computesInLevels(Rel.Aggregate aggregate) {
        return aggregate
                        .operators()
                        .filter(rel -> rel instanceof Rel.Project project && !Rels.onlyRenames(project))
                        .count()
                > 1;
    }

    /** Shares the finest groups of calls that take the same distinct values, or none. Gives their results by some of the keys. */
    private static Function<List<Column>, Rel> part(
            Rel rows, List<Column> keys, List<AggregateCall> calls, TwoSteps plain, Context.Site site) {
        List<Column> distinct = calls.getFirst().distinctOn();
        if (distinct.isEmpty()) {
            Rel finest = site.share(new Rel.Aggregate(rows, keys, plain.partials()), "finest groups");
            return own -> plain.merge(finest, own, List.of());
        }
        Rel finest = site.share(
                new Rel.Aggregate(rows, Lists.distinct(Lists.join(keys, distinct)), List.of()), "distinct values");
        return own -> new Rel.Aggregate(
                own.containsAll(keys)
                        ? finest
                        : new Rel.Aggregate(finest, Lists.distinct(Lists.join(own, distinct)), List.of()),
                own,
                Lists.map(calls, AggregateCall::withoutDistinct));
    }
}
