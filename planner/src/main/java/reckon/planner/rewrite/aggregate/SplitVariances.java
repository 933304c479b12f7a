package reckon.planner.rewrite.aggregate;

import static reckon.planner.rewrite.aggregate.Formulas.template;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;

/**
 * Computes variances and standard deviations from sums of integers, which have the same bits in any order and so can be
 * made in parts. Each value is measured from its group's least, in a unit that makes the greatest at most 2^26. A measure
 * is cut into a whole part and 27 bits of fraction, so that the products fit a BIGINT.
 *
 * <pre>
 * Aggregate(X, k, var_pop(x))  =>  Aggregate(X JOIN Aggregate(X, k, least, unit), k, (n * sum(m²) - sum(m)²) / n² * unit²)
 *                                  where m = (x - least) / unit
 * </pre>
 *
 * That subtraction is exact, so nothing cancels. It can overflow, and then raises, from 2^37 rows in a group.
 */
public final class SplitVariances {
    private static final Set<String> VARIANCES =
            Set.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop");

    /** Of the unit, which is a power of two so that dividing by it rounds nothing. NULL beside NaN or an infinity. */
    private static final String EXPONENT =
            "CAST(CASE WHEN isfinite(?) THEN ceil(log2(greatest(?, 1e-290))) - 26 END AS INTEGER)";

    private static final String UNIT = "pow(2, ?)";
    private static final String MEASURE = "CASE WHEN ? IS NOT NULL THEN (? - ?) / ? WHEN ? IS NOT NULL THEN 0 END";
    private static final String STEPS_IN_A_UNIT = Long.toString(1L << 27);
    private static final String FRACTION = "CAST((? - ?) * " + STEPS_IN_A_UNIT + " AS BIGINT)";

    /** Times the square of the count. */
    private static final String COVARIANCE = "CAST(? * ? - ? * ? AS DOUBLE)";

    private static final String VARIANCE =
            "(? + (2 * ? + ? / %1$s) / %1$s) / (CAST(? AS DOUBLE) * ?) * ? * ?".formatted(STEPS_IN_A_UNIT);

    /** DuckDB raises too, except on a single value. */
    private static final String CHECKED =
            "CASE WHEN ? = 1 THEN ? WHEN isfinite(?) THEN ? WHEN ? > 1 THEN error('a variance is out of range') END";

    /** A term of the measures, and its sum. */
    private record Part(Expr value, Expr sum) {}

    private final Formulas formulas;
    private final List<Assignment> values = new ArrayList<>();
    private final List<AggregateCall> extremes = new ArrayList<>();
    private final List<Assignment> exponents = new ArrayList<>();
    private final List<Assignment> units = new ArrayList<>();
    private final List<Assignment> measures = new ArrayList<>();
    private final List<Assignment> wholes = new ArrayList<>();
    private final List<Assignment> fractions = new ArrayList<>();
    private final List<Assignment> products = new ArrayList<>();
    private final List<AggregateCall> totals = new ArrayList<>();
    private final List<Assignment> variances = new ArrayList<>();
    private final List<Assignment> results = new ArrayList<>();

    private SplitVariances(Context context) {
        this.formulas = new Formulas(context);
    }

    public static Pipeline apply(Pipeline pipeline, Context context) {
        if (!BinFloatSums.appliesTo(pipeline)) {
            return pipeline;
        }
        return context.mapOperators(
                pipeline,
                (rel, site) -> rel instanceof Rel.Aggregate aggregate
                                && aggregate.calls().stream().anyMatch(SplitVariances::isVariance)
                        ? new SplitVariances(context).split(aggregate, site)
                        : rel);
    }

    static boolean isVariance(AggregateCall call) {
        return VARIANCES.contains(call.function())
                && !call.distinct()
                && call.orderBy().isEmpty();
    }

    private Rel split(Rel.Aggregate aggregate, Context.Site site) {
        aggregate.calls().forEach(this::add);
        List<Column> keys = aggregate.keys();
        Rel input = Rel.Project.extend(site.share(aggregate.input(), "measured"), values);
        Rel ranges = Formulas.extend(new Rel.Aggregate(input, keys, extremes), List.of(exponents, units));
        Rel placed = formulas.beside(input, site.share(ranges, "ranges"), keys);
        Rel summed = new Rel.Aggregate(
                Formulas.extend(placed, List.of(measures, wholes, fractions, products)), keys, totals);
        return Rels.exactly(Formulas.extend(summed, List.of(variances, results)), aggregate.columns());
    }

    private void add(AggregateCall call) {
        if (!isVariance(call)) {
            totals.add(call);
            return;
        }
        Expr value = formulas.assign(values, "value", Formulas.filteredDouble(call));
        Expr least = formulas.aggregate(extremes, "min", Type.DOUBLE, value);
        Expr range = template("? - ?", Type.DOUBLE, formulas.aggregate(extremes, "max", Type.DOUBLE, value), least);
        Expr exponent = formulas.assign(exponents, "exponent", template(EXPONENT, Type.INTEGER, range, range));
        Expr unit = formulas.assign(units, "unit", template(UNIT, Type.DOUBLE, exponent));

        Expr measure =
                formulas.assign(measures, "measure", template(MEASURE, Type.DOUBLE, unit, value, least, unit, value));
        Part whole = part(wholes, "whole", new Expr.Cast(measure, Type.BIGINT, false));
        Part fraction = part(fractions, "fraction", template(FRACTION, Type.BIGINT, measure, whole.value()));
        Expr count = formulas.aggregate(totals, "count", Type.BIGINT, whole.value());
        Expr unitOfGroup = template(UNIT, Type.DOUBLE, formulas.aggregate(totals, "max", Type.INTEGER, exponent));

        boolean ofPopulation = call.function().endsWith("_pop");
        Expr variance = formulas.assign(
                variances,
                "variance",
                template(
                        VARIANCE,
                        Type.DOUBLE,
                        covariance(count, whole, whole),
                        covariance(count, whole, fraction),
                        covariance(count, fraction, fraction),
                        count,
                        ofPopulation ? count : template("? - 1", Type.BIGINT, count),
                        unitOfGroup,
                        unitOfGroup));
        Expr ofOneValue = new Expr.Literal(Type.DOUBLE, ofPopulation ? "0" : null);
        Expr result = template(CHECKED, Type.DOUBLE, count, ofOneValue, variance, variance, count);
        results.add(new Assignment(
                call.result(), call.function().startsWith("stddev") ? Expr.call("sqrt", Type.DOUBLE, result) : result));
    }

    private Part part(List<Assignment> level, String name, Expr formula) {
        Expr value = formulas.assign(level, name, formula);
        return new Part(value, formulas.aggregate(totals, "sum", Type.HUGEINT, value));
    }

    private Expr covariance(Expr count, Part one, Part other) {
        Part product = part(products, "product", Expr.call("*", Type.BIGINT, one.value(), other.value()));
        return template(COVARIANCE, Type.DOUBLE, count, product.sum(), one.sum(), other.sum());
    }
}
