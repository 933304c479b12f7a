package reckon.planner.rewrite.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.planner.SplitCall;
import reckon.planner.rewrite.Context;

/** Calls as partial results of finer groups, which a second aggregate merges. */
record TwoSteps(Context context, List<AggregateCall> calls, List<SplitCall> split) {
    /** Empty unless every call splits. */
    static Optional<TwoSteps> of(Context context, List<AggregateCall> calls) {
        List<SplitCall> split = calls.stream()
                .flatMap(call -> SplitCall.of(call, context.columns::create).stream())
                .toList();
        return split.size() == calls.size() ? Optional.of(new TwoSteps(context, calls, split)) : Optional.empty();
    }

    List<AggregateCall> partials() {
        return split.stream()
                .flatMap(call -> call.partials().stream())
                .map(SplitCall.Partial::call)
                .toList();
    }

    /**
     * The keys, the results of the further calls, and then those of its own.
     *
     * @param partials has the results of {@link #partials}. A NULL count stands for no rows.
     */
    Rel merge(Rel partials, List<Column> keys, List<AggregateCall> more) {
        List<AggregateCall> merges = new ArrayList<>(more);
        List<Assignment> results =
                new ArrayList<>(Lists.map(Lists.join(keys, Lists.map(more, AggregateCall::result)), Assignment::keep));
        for (int i = 0; i < calls.size(); i++) {
            List<Expr> merged = new ArrayList<>();
            for (SplitCall.Partial partial : split.get(i).partials()) {
                merges.add(partial.merging(partial.call().result(), context.columns::create));
                Expr value = merges.getLast().result().ref().castTo(partial.mergedType());
                merged.add(
                        partial.call().function().matches("count|count_star")
                                ? Expr.call("coalesce", value.type(), value, new Expr.Literal(value.type(), "0"))
                                : value);
            }
            results.add(
                    new Assignment(calls.get(i).result(), split.get(i).finish().apply(merged)));
        }
        return new Rel.Project(new Rel.Aggregate(partials, keys, merges), results);
    }
}
