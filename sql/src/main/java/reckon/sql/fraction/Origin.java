package reckon.sql.fraction;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import reckon.plan.Type;

/** Where a DOUBLE comes from, which decides how exact it is. A list or a struct has that of the DOUBLEs in it. */
public enum Origin {
    /** An exact number, a short literal, or arithmetic on their DOUBLEs that neither divides nor rounds. */
    GIVEN,
    /** The DOUBLE nearest to a rounded fraction. It prints, sorts and groups rightly as it is. */
    ROUNDED,
    /** One division of integers, or a mean of exact numbers. Equal fractions give equal DOUBLEs, so it sorts as it is. */
    RATIO,
    /** Any other formula of exact numbers. Only its fraction is right. */
    COMPUTED,
    /** A fraction in some rows, and a true DOUBLE in others. */
    MIXED,
    /** It was computed from a quotient by means that carry no fraction. */
    LOST,
    /** A true DOUBLE, for which nothing exact is promised: an input's column, a power, and what is computed from them. */
    MEASURED;

    /** Their results are true DOUBLEs, whatever they are given: roots, powers and statistics. */
    private static final Set<String> IRRATIONAL = words("""
            inexact power pow ** ^ sqrt cbrt exp ln log log2 log10 sin cos tan cot asin acos atan atan2 sinh cosh tanh
            asinh acosh atanh gamma lgamma degrees radians nextafter stddev stddev_samp stddev_pop sem corr skewness
            variance var_pop var_samp covar_pop covar_samp regr_slope regr_intercept regr_r2 regr_sxx regr_sxy regr_syy
            kurtosis kurtosis_pop entropy approx_quantile reservoir_quantile""");

    /** They only move values into, out of or among lists, structs and rows. */
    private static final Set<String> MOVING = words("""
            list array_agg list_value list_pack array_value struct_pack row struct_extract struct_extract_at struct_insert
            list_extract list_element array_extract list_concat list_sort list_reverse_sort list_distinct list_slice
            map map_extract map_extract_value map_keys map_values map_entries map_from_entries unnest mode quantile
            quantile_disc min max least greatest coalesce try any_value arbitrary first last first_value last_value
            nth_value lag lead arg_min arg_max argmin argmax min_by max_by arg_min_null arg_max_null""");

    /** They may divide the exact numbers that they are given. */
    private static final Set<String> AVERAGING =
            words("list_aggr list_aggregate array_aggr array_aggregate aggregate favg regr_avgx regr_avgy");

    static Set<String> words(String text) {
        return Set.of(text.strip().split("\\s+"));
    }

    /** Whether its DOUBLE may lie beside its exact value. */
    public boolean isQuotient() {
        return compareTo(RATIO) >= 0 && this != MEASURED;
    }

    boolean hasFraction() {
        return compareTo(MIXED) <= 0;
    }

    public static boolean appliesTo(Type type) {
        return type.isFloatingPoint() || type.children().stream().anyMatch(Origin::appliesTo);
    }

    private static Origin worst(List<Origin> origins) {
        return origins.stream().max(Comparator.naturalOrder()).orElse(GIVEN);
    }

    /** Of arithmetic on these. */
    static Origin computed(List<Origin> operands) {
        Origin worst = worst(operands);
        return worst == ROUNDED || worst == RATIO ? COMPUTED : worst;
    }

    /** Of a value that is one of these in each row. */
    public static Origin chosen(List<Origin> branches, Type type) {
        Origin exact = worst(branches.stream().filter(each -> each != MEASURED).toList());
        if (exact == LOST || !branches.contains(MEASURED)) {
            return exact == RATIO && branches.size() > 1 ? COMPUTED : exact;
        }
        return exact == GIVEN || !type.equals(Type.DOUBLE) ? MEASURED : MIXED;
    }

    /** Of the result of a function that carries no fraction. */
    static Origin after(String function, List<Origin> arguments) {
        boolean hasQuotient = arguments.stream().anyMatch(Origin::isQuotient);
        if (MOVING.contains(function)) {
            return hasQuotient ? LOST : worst(arguments) == ROUNDED ? ROUNDED : MEASURED;
        }
        if (IRRATIONAL.contains(function) || arguments.contains(MEASURED)) {
            return MEASURED;
        }
        return worst(arguments) != GIVEN || AVERAGING.contains(function) ? LOST : MEASURED;
    }
}
