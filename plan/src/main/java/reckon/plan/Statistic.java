package reckon.plan;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import reckon.plan.WindowCall.Bound;
import reckon.plan.WindowCall.BoundKind;
import reckon.plan.WindowCall.Frame;
import reckon.plan.WindowCall.Unit;

/**
 * The aggregates of DOUBLE that a task can compute from exact sums of its arguments' powers, or a long product. Those have the same bits in
 * any order and grouping of the rows, and a state of a fixed size. DuckDB's own round at each step.
 */
public enum Statistic {
    SUM("sum", "sum_no_overflow", "fsum", "kahan_sum", "sumkahan"),
    AVG("avg", "mean", "favg"),
    PRODUCT("product"),
    VAR_SAMP("var_samp", "variance"),
    VAR_POP("var_pop"),
    STDDEV_SAMP("stddev_samp", "stddev"),
    STDDEV_POP("stddev_pop"),
    SEM("sem"),
    SKEWNESS("skewness"),
    KURTOSIS("kurtosis"),
    KURTOSIS_POP("kurtosis_pop"),
    COVAR_POP("covar_pop"),
    COVAR_SAMP("covar_samp"),
    CORR("corr"),
    REGR_AVGX("regr_avgx"),
    REGR_AVGY("regr_avgy"),
    REGR_SXX("regr_sxx"),
    REGR_SYY("regr_syy"),
    REGR_SXY("regr_sxy"),
    REGR_SLOPE("regr_slope"),
    REGR_INTERCEPT("regr_intercept"),
    REGR_R2("regr_r2");

    /** The ways to call one. A large group is made in parts, whose states are sent as BLOBs. */
    public enum Step {
        WHOLE,
        /** From the arguments to a state. */
        PART,
        /** From states to the result. */
        MERGED
    }

    /** One of the functions that only a task has. */
    public record Exact(Statistic statistic, Step step) {
        public static final List<Exact> ALL = Arrays.stream(values())
                .flatMap(statistic -> Arrays.stream(Step.values()).map(step -> new Exact(statistic, step)))
                .filter(exact -> exact.step == Step.WHOLE || exact.statistic.splits())
                .toList();

        public static Optional<Exact> of(AggregateCall call) {
            return isExact(call)
                    ? ALL.stream()
                            .filter(exact -> exact.function().equals(call.function()))
                            .findFirst()
                    : Optional.empty();
        }

        public String function() {
            return statistic.function()
                    + (step == Step.WHOLE ? "" : "_" + step.name().toLowerCase(Locale.ROOT));
        }

        public List<Type> parameters() {
            return step == Step.MERGED ? List.of(Type.BLOB) : Collections.nCopies(statistic.arguments(), Type.DOUBLE);
        }

        public Type result() {
            return step == Step.PART ? Type.BLOB : Type.DOUBLE;
        }
    }

    private static final String PREFIX = "exact_";

    @SuppressWarnings("ImmutableEnumChecker") // From List.of.
    private final List<String> names;

    Statistic(String... names) {
        this.names = List.of(names);
    }

    /** Its name in a task's database. No other database has it. */
    public String function() {
        return PREFIX + name().toLowerCase(Locale.ROOT);
    }

    public int arguments() {
        return this == CORR || name().startsWith("COVAR") || name().startsWith("REGR") ? 2 : 1;
    }

    /** The last bits of a product's state follow the order of the rows, so two attempts would send different ones. */
    public boolean splits() {
        return this != PRODUCT;
    }

    static boolean isExact(AggregateCall call) {
        return call.function().startsWith(PREFIX);
    }

    /** The call as one of these, or as it is. A sum or product with an order of its own is made in that order. */
    public static AggregateCall exactly(AggregateCall call) {
        return of(call).map(statistic -> new AggregateCall(
                        call.result(), statistic.function(), call.arguments(), false, call.filter(), List.of()))
                .orElse(call);
    }

    /**
     * The same over a frame. DuckDB may stream one that ends at CURRENT ROW, and then gives a function of its C API a
     * chunk's first row for every row.
     */
    public static WindowCall exactly(WindowCall call) {
        if (of(call.call()).isEmpty()) {
            return call;
        }
        Frame frame = call.frame();
        Bound end = frame.unit() == Unit.ROWS && frame.end().kind() == BoundKind.CURRENT_ROW
                ? new Bound(BoundKind.FOLLOWING, Expr.bigint(0))
                : frame.end();
        return new WindowCall(
                exactly(call.call()),
                new Frame(frame.unit(), frame.start(), end, frame.exclusion()),
                call.ignoreNulls());
    }

    private boolean keepsItsOrder() {
        return this == SUM || this == AVG || this == PRODUCT;
    }

    /** What {@link #exactly} makes of the call. */
    public static Optional<Statistic> of(AggregateCall call) {
        boolean suits = !call.distinct()
                && call.result().type().equals(Type.DOUBLE)
                && call.arguments().stream()
                        .allMatch(argument -> argument.type().isFloatingPoint());
        return Arrays.stream(values())
                .filter(statistic -> suits && statistic.names.contains(call.function()))
                .filter(statistic -> call.orderBy().isEmpty() || !statistic.keepsItsOrder())
                .findFirst();
    }
}
