package reckon.sql.fraction;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Average;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.sql.exact.Program;

/**
 * Carries fractions through one group or window. Each call stays, and gets others beside it that spread and spill as it does:
 * sums of integers for a sum, and itself on the twin for an extreme or a pick. A key that is a quotient gives way to its twin.
 */
public final class TwinCalls {
    /** These give the value that their first argument has in some row. */
    private static final Set<String> PICKS = Origin.words("""
            min max any_value arbitrary first last first_value last_value nth_value lag lead
            arg_min arg_max argmin argmax min_by max_by arg_min_null arg_max_null""");

    /** The sum of a DECIMAL with more decimals may not fit its type, though its mean does. */
    private static final int MOST_SUMMED_DECIMALS = 18;

    private final TwinColumns columns;
    private final TwinColumns.Computed before;
    private final TwinColumns.Computed after;
    private Rel input;

    TwinCalls(TwinColumns columns, Rel input) {
        this.columns = columns;
        this.input = input;
        this.before = columns.computed();
        this.after = columns.computed();
    }

    /** Of the result of an aggregate or a window function. */
    public static Origin originOf(String function, List<Value> arguments, Type result, ExactValues values) {
        if (isOrderedByLast(function, arguments)) {
            values.comparesKeys(arguments.subList(1, 2));
        }
        List<Value> taken =
                PICKS.contains(function) || function.contains("quantile") ? picked(function, arguments) : arguments;
        List<Origin> origins = ExactValues.origins(taken);
        if (!result.equals(Type.DOUBLE) || taken.isEmpty()) {
            return values.others().resultOf(function, taken, result);
        }
        if (PICKS.contains(function)) {
            return Origin.chosen(origins, result);
        }
        if (function.equals("median") && taken.getFirst().expr().type().isExact()) {
            // That of integers is whole or a half, so its DOUBLE is exact.
            return Origin.GIVEN;
        }
        if (!isTotal(function)) {
            return values.others().resultOf(function, taken, result);
        }
        Origin origin = Origin.computed(origins);
        if (origin.compareTo(Origin.UNDIVIDED) > 0) {
            return origin;
        }
        return isSum(function) ? Origin.UNDIVIDED : taken.getFirst().hasFraction() ? Origin.COMPUTED : Origin.RATIO;
    }

    private static boolean isTotal(String function) {
        return isSum(function) || function.matches("avg|favg|mean");
    }

    private static boolean isSum(String function) {
        return function.matches("sum|fsum|kahan_sum|sumkahan");
    }

    private static boolean isOrderedByLast(String function, List<Value> arguments) {
        return PICKS.contains(function) && function.matches("arg.*|.*_by") && arguments.size() > 1;
    }

    /** The first argument, and the default of {@code lag}. */
    private static List<Value> picked(String function, List<Value> arguments) {
        return function.matches("lag|lead") && arguments.size() == 3
                ? List.of(arguments.getFirst(), arguments.getLast())
                : arguments.subList(0, 1);
    }

    Rel aggregate(Rel.Aggregate group) {
        List<Column> keys = Lists.map(group.keys(), before::key);
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : group.calls()) {
            calls.addAll(withTwins(call.distinct() && isTotal(call.function()) ? ofFirstRows(call, keys) : call));
        }
        for (int i = 0; i < keys.size(); i++) {
            calls.addAll(ofKey(group.keys().get(i), keys.get(i)));
        }
        return after.above(new Rel.Aggregate(before.above(input), Lists.distinct(keys), List.copyOf(calls)));
    }

    /** Equal fractions may have different DOUBLEs, of which a group shows the least. */
    private List<AggregateCall> ofKey(Column written, Column key) {
        Value value = columns.of(written);
        if (!value.hasFraction()) {
            return List.of();
        }
        Column shown = columns.current(written);
        List<AggregateCall> calls = new ArrayList<>();
        if (!shown.equals(key)) {
            shown = columns.copy(shown);
            calls.add(AggregateCall.of(shown, "min", value.expr()));
        }
        Expr fraction = before.argument(value.twin());
        Column twin = columns.declareTwin(written, shown, value.origin());
        if (fraction.equals(key.ref())) {
            after.addAll(List.of(new Assignment(twin, fraction)));
        } else {
            calls.add(AggregateCall.of(twin, "min", fraction));
        }
        return calls;
    }

    /** The parts of a sum cannot each be DISTINCT, so a filter passes the first row of each fraction. */
    private AggregateCall ofFirstRows(AggregateCall call, List<Column> keys) {
        if (!(call.arguments().getFirst() instanceof Expr.Ref(Column column))
                || !columns.of(column).hasFraction()
                || columns.of(column).origin() == Origin.GIVEN) {
            return call;
        }
        Column place = columns.add("occurrence", Type.BIGINT);
        List<Column> alike =
                Lists.join(keys, List.of(before.key(column)), call.filter().reads());
        input = new Rel.Window(
                before.take(input),
                Lists.distinct(alike),
                List.of(SortKey.ascending(columns.current(column))),
                List.of(),
                List.of(WindowCall.of(place, "row_number")));
        Expr isFirst = new Expr.Compare(Expr.Comparison.EQUAL, place.ref(), Expr.bigint(1));
        Expr filter = before.argument(Expr.and(Lists.join(call.filter().conjuncts(), List.of(isFirst))));
        return new AggregateCall(call.result(), call.function(), call.arguments(), false, filter, List.of());
    }

    Rel window(Rel.Window window) {
        List<Column> keys = Lists.distinct(Lists.map(window.keys(), before::key));
        List<SortKey> order = window.calls().stream().anyMatch(TwinCalls::computesWithItsOrder)
                ? columns.inexactOrder(window.orderBy())
                : before.order(window.orderBy());
        List<WindowCall> calls = new ArrayList<>();
        for (WindowCall call : window.calls()) {
            WindowCall.Frame frame = call.frame();
            WindowCall.Frame folded =
                    new WindowCall.Frame(frame.unit(), bound(frame.start()), bound(frame.end()), frame.exclusion());
            withTwins(call.call()).forEach(each -> calls.add(new WindowCall(each, folded, call.ignoreNulls())));
        }
        return after.above(new Rel.Window(before.above(input), keys, order, window.ties(), List.copyOf(calls)));
    }

    private static boolean computesWithItsOrder(WindowCall call) {
        WindowCall.Frame frame = call.frame();
        return call.function().equals("fill")
                || (frame.unit() == WindowCall.Unit.RANGE
                        && (frame.start().offset() != null || frame.end().offset() != null));
    }

    private WindowCall.Bound bound(WindowCall.Bound bound) {
        Expr offset = bound.offset();
        return offset == null
                ? bound
                : new WindowCall.Bound(bound.kind(), columns.of(offset).expr());
    }

    /** The call as it will run, and then those for its fraction. */
    private List<AggregateCall> withTwins(AggregateCall written) {
        String function = written.function();
        List<Value> values = Lists.map(written.arguments(), columns::of);
        List<Expr> arguments = new ArrayList<>(Lists.map(values, Value::expr));
        Origin origin = originOf(function, values, written.result().type(), columns.values());
        int compared = isOrderedByLast(function, values) ? 1 : function.equals("count") && written.distinct() ? 0 : -1;
        if (compared >= 0 && arguments.get(compared) instanceof Expr.Ref) {
            Column column = ((Expr.Ref) written.arguments().get(compared)).column();
            arguments.set(compared, (compared == 0 ? before.key(column) : before.sortKey(column)).ref());
        }
        if (written.distinct() && origin == Origin.LOST) {
            columns.values().others().comparesInexactly(List.of(origin));
        }
        // DISTINCT allows no sort key but its arguments.
        List<SortKey> order = written.distinct() || function.equals("fill")
                ? TwinColumns.sorted(written.orderBy(), columns::current)
                : before.order(written.orderBy());
        AggregateCall call = new AggregateCall(
                written.result(), function, List.copyOf(arguments), written.distinct(), written.filter(), order);
        if (!call.result().type().equals(Type.DOUBLE)
                || !origin.hasFraction()
                || !(isTotal(function) || PICKS.contains(function))) {
            columns.declare(call.result(), origin);
            if (function.matches("count|count_star")) {
                columns.declareNarrow(call.result());
            }
            return List.of(call);
        }
        List<AggregateCall> calls = new ArrayList<>(List.of(call));
        Formula fraction = isTotal(function) ? total(call, values.getFirst(), calls) : pick(call, values, calls);
        after.addAll(columns.define(call.result(), new Value(call.result().ref(), origin, fraction)));
        return calls;
    }

    private Formula pick(AggregateCall call, List<Value> values, List<AggregateCall> calls) {
        List<Expr> arguments = new ArrayList<>(call.arguments());
        Value first = values.getFirst();
        arguments.set(0, before.argument(call.function().matches("min|max") ? first.key() : first.twin()));
        if (picked(call.function(), values).size() > 1) {
            arguments.set(2, before.argument(values.getLast().twin()));
        }
        Column twin = columns.add("fraction", Type.VARCHAR);
        calls.add(
                new AggregateCall(twin, call.function(), List.copyOf(arguments), false, call.filter(), call.orderBy()));
        return Formula.of(twin.ref());
    }

    private Formula total(AggregateCall call, Value value, List<AggregateCall> calls) {
        Type type = value.expr().type();
        String word = isSum(call.function()) ? "sum" : "avg";
        if (!value.hasFraction() && (type.scale() <= MOST_SUMMED_DECIMALS || call.distinct())) {
            return beside(call, "sum", Average.sumOf(type), value.expr(), calls)
                    .then("/", beside(call, "count", Type.BIGINT, value.expr(), calls));
        }
        if (call.distinct()) {
            // Only DuckDB computes this over a frame, and holds its values anyway.
            Column all = columns.add("fractions", Type.VARCHAR);
            List<Expr> arguments = List.of(before.argument(value.key()), new Expr.Literal(Type.VARCHAR, " "));
            calls.add(new AggregateCall(all, "string_agg", arguments, true, call.filter(), List.of()));
            Formula count = beside(call, "count", Type.BIGINT, value.key(), calls);
            return word.equals("sum")
                    ? Formula.of(all.ref()).then("+", Formula.of(0))
                    : Formula.of(all.ref()).then("/", count);
        }
        List<Formula> sums = new ArrayList<>();
        for (String part : Program.PARTS) {
            sums.add(
                    beside(call, "sum", Type.HUGEINT, value.formula().then(part).whole(false), calls));
        }
        sums.add(Formula.of(call.result().ref()));
        return Formula.step(word, sums);
    }

    /** An exact total does not depend on the order of its rows. */
    private Formula beside(AggregateCall call, String function, Type type, Expr value, List<AggregateCall> calls) {
        Column result = columns.add("part of " + call.result().name(), type);
        calls.add(new AggregateCall(
                result, function, List.of(before.argument(value)), call.distinct(), call.filter(), List.of()));
        return Formula.of(result.ref());
    }
}
