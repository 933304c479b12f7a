package reckon.sql.fraction;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reckon.plan.Type;

/** Where a DOUBLE comes from, which decides how exact it is. A list or a struct has that of the DOUBLEs in it. */
public enum Origin {
    /** The DOUBLE of an exact number, or a short literal. */
    GIVEN,
    /** The DOUBLE nearest to a rounded fraction. It prints, sorts and groups rightly as it is. */
    ROUNDED,
    /** A sum or a product of given DOUBLEs. Only its fraction is right, but no report is refused for want of that. */
    UNDIVIDED,
    /** One division of integers, or a mean of exact numbers. Unless those are huge, equal fractions give equal DOUBLEs. */
    RATIO,
    /** Any other formula of exact numbers. Only its fraction is right. */
    COMPUTED,
    /** A fraction in some rows, and a true DOUBLE in others. */
    MIXED,
    /** It was computed from exact numbers by means that carry no fraction. */
    LOST,
    /** A true DOUBLE, for which nothing exact is promised: an input's column, a power, and what is computed from them. */
    MEASURED;

    /** Their results are true DOUBLEs, whatever they are given: roots, powers and statistics. */
    private static final Set<String> IRRATIONAL = words("""
            inexact power pow ** ^ sqrt cbrt exp ln log log2 log10 sin cos tan cot asin acos atan atan2 sinh cosh tanh
            asinh acosh atanh gamma lgamma degrees radians nextafter stddev stddev_samp stddev_pop sem corr skewness
            variance var_pop var_samp covar_pop covar_samp regr_slope regr_intercept regr_r2 regr_sxx regr_sxy regr_syy
            kurtosis kurtosis_pop entropy approx_quantile reservoir_quantile list_distance array_distance <-> <=>
            list_cosine_similarity list_cosine_distance array_cosine_similarity array_cosine_distance""");

    /** Of given numbers they make true DOUBLEs. A quotient loses its fraction in them. */
    private static final Set<String> STATISTICS = words("median quantile_cont mad fill equi_width_bins");

    /** They only move values into, out of or among lists, structs and rows. */
    private static final Set<String> MOVING = words("""
            list array_agg list_value list_pack array_value struct_pack row struct_extract struct_extract_at struct_insert
            list_extract list_element array_extract list_concat list_sort list_reverse_sort list_distinct list_slice
            map map_extract map_extract_value map_keys map_values map_entries map_from_entries unnest mode quantile
            quantile_disc min max least greatest coalesce try any_value arbitrary first last first_value last_value
            nth_value lag lead arg_min arg_max argmin argmax min_by max_by arg_min_null arg_max_null arg_min_nulls_last
            arg_max_nulls_last approx_top_k histogram histogram_exact element_at map_concat flatten repeat concat ||
            list_cat list_resize list_select list_where list_zip list_intersect array_cat array_concat array_distinct
            array_intersect array_resize array_reverse_sort array_select array_slice array_sort array_where array_zip
            struct_concat struct_update struct_values remap_struct unpivot_list constant_or_null""");

    /** The DOUBLE of a quotient that does not end has 15 digits or more, of which the last may be zeros. */
    private static final Pattern CUT_OFF = Pattern.compile("[1-9](\\.?\\d){12}");

    /** Whether a number in this text may be the start of one that does not end. */
    public static boolean mayBeCutOff(String text) {
        return CUT_OFF.matcher(text).find();
    }

    static Set<String> words(String text) {
        return Set.of(text.strip().split("\\s+"));
    }

    /** Whether its DOUBLE may lie beside its exact value. */
    public boolean isQuotient() {
        return compareTo(UNDIVIDED) >= 0 && this != MEASURED;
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
        boolean hasDivided = operands.contains(ROUNDED) || operands.contains(RATIO);
        return hasDivided && worst.compareTo(COMPUTED) < 0 ? COMPUTED : worst;
    }

    /** Of a value that is one of these in each row. */
    public static Origin chosen(List<Origin> branches, Type type) {
        Origin exact = worst(branches.stream().filter(each -> each != MEASURED).toList());
        if (exact == LOST || !branches.contains(MEASURED)) {
            return exact == RATIO && branches.size() > 1 ? COMPUTED : exact;
        }
        boolean hasDivided = branches.stream().anyMatch(each -> each != GIVEN && each != UNDIVIDED && each != MEASURED);
        return hasDivided && type.equals(Type.DOUBLE) ? MIXED : MEASURED;
    }

    /** Of the result of a function that carries no fraction. Of exact numbers, only a listed one makes true DOUBLEs. */
    static Origin after(String function, List<Value> arguments) {
        List<Origin> origins = ExactValues.origins(arguments);
        if (MOVING.contains(function)) {
            return moved(arguments);
        }
        if (IRRATIONAL.contains(function)
                || origins.contains(MEASURED)
                || arguments.stream()
                        .noneMatch(argument -> hasNumber(argument.expr().type()))) {
            return MEASURED;
        }
        return worst(origins) == GIVEN && STATISTICS.contains(function) ? MEASURED : LOST;
    }

    /** A true DOUBLE takes no harm from being read by its digits, so it counts as given beside an amount that must be. */
    private static Origin moved(List<Value> arguments) {
        List<Origin> origins = ExactValues.origins(arguments);
        if (origins.stream().anyMatch(Origin::isQuotient)) {
            return LOST;
        }
        boolean hasAmount = arguments.stream()
                .anyMatch(argument -> argument.origin() != MEASURED
                        && appliesTo(argument.expr().type())
                        && !argument.expr().reads().isEmpty());
        return worst(origins) == MEASURED && hasAmount ? GIVEN : worst(origins);
    }

    private static boolean hasNumber(Type type) {
        return type.isFloatingPoint()
                || Formula.isExact(type)
                || type.children().stream().anyMatch(Origin::hasNumber);
    }
}
