package reckon.planner;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import reckon.plan.AggregateCall;
import reckon.plan.Average;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Statistic;
import reckon.plan.Type;

/**
 * An aggregate as partial results that can be merged in any order and give exactly DuckDB's value.
 *
 * @param finish from the merged partials, each of its partial's type
 */
public record SplitCall(List<Partial> partials, Function<List<Expr>, Expr> finish) {
    /** @param merge the aggregate that merges several of them */
    public record Partial(AggregateCall call, Merge merge) {
        /** What {@link SplitCall#finish} takes. */
        public Type mergedType() {
            return Statistic.Exact.of(call).isPresent()
                    ? Type.DOUBLE
                    : call.result().type();
        }

        /** The call that merges the values of a column of such partials. */
        public AggregateCall merging(Column partials, BiFunction<String, Type, Column> columns) {
            Optional<Statistic.Exact> exact = Statistic.Exact.of(call);
            if (exact.isPresent()) {
                String function = new Statistic.Exact(exact.get().statistic(), Statistic.Step.MERGED).function();
                return AggregateCall.of(columns.apply(partials.name(), Type.DOUBLE), function, partials.ref());
            }
            Type type =
                    merge == Merge.ADD && partials.type().kind() != Type.Kind.DECIMAL ? Type.HUGEINT : partials.type();
            return AggregateCall.of(columns.apply(partials.name(), type), merge.aggregate(), partials.ref());
        }

        /** Two partials as one. Either may be NULL, for no rows. */
        public Expr plus(Expr one, Expr another) {
            Expr other = another.castTo(one.type());
            return merge == Merge.LEAST || merge == Merge.GREATEST
                    ? Expr.call(merge.operator(), one.type(), one, other)
                    : Expr.call(
                            "coalesce", one.type(), Expr.call(merge.operator(), one.type(), one, other), one, other);
        }
    }

    /** Empty for a call whose value depends on the order or on all of its rows at once. */
    public static Optional<SplitCall> of(AggregateCall call, BiFunction<String, Type, Column> columns) {
        if (!call.orderBy().isEmpty()) {
            return Optional.empty();
        }
        if (Average.is(call)) {
            return call.distinct() ? Optional.empty() : Optional.of(average(call, columns));
        }
        return Merge.of(call)
                .map(merge -> new SplitCall(
                        List.of(partial(call, call.function(), call.result().type(), merge, columns)), List::getFirst));
    }

    /** The same, or the states of a statistic. Those cannot be finished or added without an aggregate that merges them. */
    public static Optional<SplitCall> withStates(AggregateCall call, BiFunction<String, Type, Column> columns) {
        return Statistic.Exact.of(call)
                .filter(exact -> exact.statistic().splits())
                .map(exact -> new Statistic.Exact(exact.statistic(), Statistic.Step.PART).function())
                .map(function ->
                        new SplitCall(List.of(partial(call, function, Type.BLOB, Merge.ADD, columns)), List::getFirst))
                .or(() -> of(call, columns));
    }

    public boolean hasStates() {
        return partials.stream()
                .anyMatch(partial -> Statistic.Exact.of(partial.call).isPresent());
    }

    private static SplitCall average(AggregateCall call, BiFunction<String, Type, Column> columns) {
        Type type = call.arguments().getFirst().type();
        List<Partial> partials = List.of(
                partial(call, "sum", Average.sumOf(type), Merge.ADD, columns),
                partial(call, "count", Type.BIGINT, Merge.ADD, columns));
        return new SplitCall(partials, merged -> new Average(merged.getFirst(), merged.getLast(), type).toExpr());
    }

    private static Partial partial(
            AggregateCall call, String function, Type type, Merge merge, BiFunction<String, Type, Column> columns) {
        Column result = columns.apply(call.result().name(), type);
        return new Partial(
                new AggregateCall(result, function, call.arguments(), false, call.filter(), List.of()), merge);
    }
}
