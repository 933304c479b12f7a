package reckon.planner.rewrite.aggregate;

import static reckon.planner.rewrite.aggregate.Formulas.template;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.planner.rewrite.Context;

/**
 * The medians and quantiles of one value, from operators that spread and spill, with DuckDB's result to the last bit.
 * Each distinct value is counted, the counts are added up in order, and the least value whose running count passes a
 * position is the one that stands there.
 */
final class Quantiles {
    private static final Set<String> DISCRETE = Set.of("quantile", "quantile_disc");

    private static final Expr HALF = new Expr.Literal(Type.DOUBLE, "0.5");

    /** DuckDB knows how to halve each type. One value is not halved at all, which could round it. */
    private static final String MEDIAN = "list_aggregate(CASE WHEN ? = 0 THEN [?] ELSE [?, ?] END, 'median')";

    private static final String INTERPOLATED =
            "CASE WHEN ? = 0 THEN CAST(? AS DOUBLE) ELSE CAST(? AS DOUBLE) * (1 - ?) + CAST(? AS DOUBLE) * ? END";

    /** With DuckDB's margin of 2^-50, so that 55 of 100 values reach the DOUBLE nearest to 0.55. */
    private static final String REACHES_DOUBLE = "CAST(? AS DOUBLE) * ? - ? <= CAST(? AS DOUBLE) * power(2, -50)";

    private static final String REACHES_DECIMAL = "? * ? >= ? * ?";

    private static final String SIGNED =
            "CASE WHEN ? = 0 THEN coalesce(?, 0) WHEN isnan(?) THEN coalesce(?, abs(?)) ELSE ? END";

    private final Formulas formulas;
    private final List<Assignment> candidates = new ArrayList<>();
    private final List<AggregateCall> least = new ArrayList<>();
    private final Column value;
    private final Column soFar;
    private final Column total;
    /** The total, once there is one row for each group. */
    private final Expr count;

    private Quantiles(Context context, Type type) {
        formulas = new Formulas(context);
        value = context.columns.create("value", type);
        soFar = context.columns.create("so_far", Type.HUGEINT);
        total = context.columns.create("total", Type.HUGEINT);
        count = formulas.aggregate(least, "min", Type.HUGEINT, total.ref());
    }

    /** Not for values that are equal and yet differ, nor where DuckDB interpolates in another type than DOUBLE. */
    static boolean canMake(AggregateCall call) {
        if (call.distinct() || !call.orderBy().isEmpty() || call.arguments().isEmpty()) {
            return false;
        }
        Type type = call.arguments().getFirst().type();
        if (!type.children().isEmpty() || type.kind() == Type.Kind.INTERVAL) {
            return false;
        }
        boolean interpolatesDoubles = call.function().equals("quantile_cont")
                && each(call.result().type()).equals(Type.DOUBLE);
        return call.function().equals("median")
                || ((interpolatesDoubles || DISCRETE.contains(call.function()))
                        && !fractions(call).isEmpty());
    }

    /** One row for each group: the keys, then the results of the calls, which have one argument and filter. */
    static Rel of(Context context, Rel input, List<Column> keys, List<AggregateCall> calls) {
        Expr argument = Formulas.filtered(calls.getFirst());
        Quantiles quantiles = new Quantiles(context, argument.type());
        List<Assignment> results = Lists.map(calls, call -> new Assignment(call.result(), quantiles.result(call)));
        Rel ranked = Rel.Project.extend(quantiles.rank(input, keys, argument), quantiles.candidates);
        return new Rel.Project(
                new Rel.Aggregate(ranked, keys, quantiles.least),
                Lists.join(Lists.map(keys, Assignment::keep), results));
    }

    /** NULLs count as none but keep their row, so a group that has nothing else is not lost. */
    private Rel rank(Rel input, List<Column> keys, Expr argument) {
        List<AggregateCall> counts = new ArrayList<>();
        Expr times = formulas.aggregate(counts, "count", Type.BIGINT, value.ref());
        Rel counted = new Rel.Aggregate(
                Rel.Project.extend(input, List.of(new Assignment(value, argument))),
                Lists.join(keys, List.of(value)),
                counts);
        List<WindowCall> sums = List.of(
                WindowCall.of(soFar, "sum", times),
                new WindowCall(AggregateCall.of(total, "sum", times), WindowCall.Frame.WHOLE, false));
        return new Rel.Window(counted, keys, List.of(SortKey.ascending(value)), List.of(), sums);
    }

    private Expr result(AggregateCall call) {
        Type type = each(call.result().type());
        if (call.function().equals("median")) {
            Expr low = at("floor", HALF);
            return signed(template(MEDIAN, type, weight(HALF), low, low, at("ceil", HALF)));
        }
        List<Expr> values = Lists.map(
                fractions(call),
                fraction -> DISCRETE.contains(call.function()) ? discrete(fraction) : continuous(fraction));
        if (type.equals(call.result().type())) {
            return values.getFirst();
        }
        Expr list = new Expr.Call("list_value", values, call.result().type(), false);
        return template("CASE WHEN ? > 0 THEN ? END", list.type(), count, list);
    }

    private Expr discrete(Expr fraction) {
        Expr all = total.ref();
        if (fraction instanceof Expr.Literal(Type type, String text) && type.kind() == Type.Kind.DECIMAL) {
            Expr denominator = hugeint(BigDecimal.ONE, type.scale());
            Expr numerator = hugeint(new BigDecimal(text), type.scale());
            return first(template(REACHES_DECIMAL, Type.BOOLEAN, soFar.ref(), denominator, all, numerator));
        }
        return first(template(REACHES_DOUBLE, Type.BOOLEAN, all, fraction, soFar.ref(), all));
    }

    private static Expr hugeint(BigDecimal number, int zeros) {
        return new Expr.Literal(Type.HUGEINT, number.movePointRight(zeros).toPlainString());
    }

    private Expr continuous(Expr fraction) {
        Expr low = at("floor", fraction);
        Expr weight = weight(fraction);
        return signed(template(INTERPOLATED, Type.DOUBLE, weight, low, low, weight, at("ceil", fraction), weight));
    }

    /** As in a group that is not ranked, a zero or NaN is negative only if all that occur are. */
    private Expr signed(Expr result) {
        if (!value.type().isFloatingPoint()) {
            return result;
        }
        Expr zero = first(template("? = 0", Type.BOOLEAN, value.ref()));
        Expr nan = first(Expr.call("isnan", Type.BOOLEAN, value.ref()));
        return template(SIGNED, result.type(), result, zero, result, nan, result, result);
    }

    /** The value on one side of the fraction's position. SQL's floor and ceil would overlook the position's last bits. */
    private Expr at(String side, Expr fraction) {
        Expr position = position(total.ref(), fraction);
        Expr index = side.equals("floor")
                ? template("? - ? % 1", Type.DOUBLE, position, position)
                : template("? - ? % 1 + sign(? % 1)", Type.DOUBLE, position, position, position);
        return first(template("CAST(? AS DOUBLE) > ?", Type.BOOLEAN, soFar.ref(), index));
    }

    /** How far the position lies from the lower value to the higher. */
    private Expr weight(Expr fraction) {
        return template("? % 1", Type.DOUBLE, position(count, fraction));
    }

    private static Expr position(Expr count, Expr fraction) {
        return template("CAST(? - 1 AS DOUBLE) * ?", Type.DOUBLE, count, fraction);
    }

    private Expr first(Expr isReached) {
        Expr candidate = formulas.assign(candidates, "candidate", Formulas.onlyIf(isReached, value.ref()));
        return formulas.aggregate(least, "min", value.type(), candidate);
    }

    /** Empty unless each is a constant without a sign, which would turn the order round. */
    private static List<Expr> fractions(AggregateCall call) {
        Expr given = call.arguments().getLast();
        Expr uncast = given instanceof Expr.Cast cast && cast.to().kind() == Type.Kind.LIST ? cast.input() : given;
        List<Expr> fractions =
                uncast instanceof Expr.Call list && list.function().equals("list_value")
                        ? list.arguments()
                        : List.of(uncast);
        boolean arePlain = call.arguments().size() == 2
                && fractions.stream()
                        .allMatch(fraction -> fraction instanceof Expr.Literal(Type type, String text)
                                && type.kind() != Type.Kind.VARCHAR
                                && text != null
                                && !text.startsWith("-"));
        if (!arePlain) {
            return List.of();
        }
        return uncast.equals(given)
                ? fractions
                : Lists.map(fractions, fraction -> new Expr.Cast(fraction, each(given.type()), false));
    }

    /** A list of fractions gives a list of results. */
    private static Type each(Type type) {
        return type.kind() == Type.Kind.LIST ? type.children().getFirst() : type;
    }
}
