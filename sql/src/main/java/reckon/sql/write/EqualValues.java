package reckon.sql.write;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.OrderSensitivity;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Types;

/**
 * Chooses among values that are equal and yet look different, such as 0.0 and -0.0, or 1 day and 24 hours. DuckDB takes
 * whichever comes first, so two attempts of a task could differ. Each choice here is one of the values that occur, and
 * is the same when it is made in parts.
 */
public final class EqualValues {
    private EqualValues() {}

    /** The rows, sorted if one of the calls would otherwise let their arrival choose. */
    public static String inOrderFor(List<AggregateCall> calls, List<Column> columns, String rows) {
        return calls.stream().anyMatch(EqualValues::takesFirstToArrive)
                ? "SELECT * FROM (" + rows + ")" + ExprWriter.totalOrderBy(SortKey.allAscending(columns))
                : rows;
    }

    /** These accept no further sort key, and give values that {@link #signed} and {@link #extreme} cannot mend. */
    private static boolean takesFirstToArrive(AggregateCall call) {
        Type result = call.result().type();
        boolean isMended = result.isFloatingPoint()
                || (Set.of("min", "max").contains(call.function())
                        && call.arguments().size() == 1);
        boolean showsForms = !isMended
                && (result.hidesDifferences() || result.kind() == Type.Kind.VARCHAR)
                && call.arguments().stream()
                        .anyMatch(argument -> argument.type().hidesDifferences());
        return call.function().equals("fill")
                || (showsForms
                        && (call.distinct() || call.function().equals("mode") || !OrderSensitivity.dependsOnOrder(call))
                        && !OrderSensitivity.onlyRounds(call));
    }

    /** The key that stands for a group. */
    public static String ofGroup(String key, Type type) {
        if (!type.hidesDifferences()) {
            return key;
        }
        return type.isFloatingPoint()
                ? signed(key, key, UnaryOperator.identity())
                : "arg_min(" + key + ", " + row(forms(key, type)) + ")";
    }

    /**
     * A result that was picked from floating-point values. A zero or NaN is negative only if all that occur are.
     *
     * @param overRows completes an aggregate call so that it sees those values
     */
    public static String signed(String result, String value, UnaryOperator<String> overRows) {
        String seen = overRows.apply(
                "bit_or(CASE WHEN %1$s = 0 THEN 1 WHEN isnan(%1$s) THEN 4 END << CAST(signbit(%1$s) AS INTEGER))"
                        .formatted(value));
        return ("CASE WHEN %1$s <> 0 AND NOT isnan(%1$s) THEN %1$s"
                        + " WHEN (%2$s >> CASE WHEN %1$s = 0 THEN 0 ELSE 2 END) & 3 = 2 THEN -abs(%1$s)"
                        + " ELSE abs(%1$s) END")
                .formatted(result, seen);
    }

    /** Stands for {@code min} or {@code max} of an interval or a nested value. */
    public static String extreme(String function, String value, Type type) {
        return "arg_" + function + "(" + value + ", row(" + value + ", " + String.join(", ", forms(value, type)) + "))";
    }

    /** The same choice within a row. DuckDB's {@code least} and {@code greatest} take 72 hours for less than a day. */
    public static String extremeOf(String function, List<String> values, Type type) {
        String ranked = Sql.commas(
                values,
                value -> "CASE WHEN " + value + " IS NOT NULL THEN "
                        + row(Lists.join(List.of(value), forms(value, type))) + " END");
        return "struct_extract_at(list_" + function + "(list_value(" + ranked + ")), 1)";
    }

    /** Sort keys that part equal values. They get the order of their bits, as in the Java operators. */
    public static List<String> forms(String value, Type type) {
        if (!type.hidesDifferences()) {
            return List.of();
        }
        return switch (type.kind()) {
            case INTERVAL -> List.of("hour(" + value + ")", "day(" + value + ") & 4294967295");
            case LIST, ARRAY -> formsOfElements(value, type.children().getFirst());
            case MAP -> formsOfElements("map_entries(" + value + ")", Types.tuple(type.children()));
            case STRUCT ->
                IntStream.range(0, type.children().size())
                        .boxed()
                        .flatMap(i ->
                                forms(
                                        "struct_extract_at(" + value + ", " + (i + 1) + ")",
                                        type.children().get(i))
                                        .stream())
                        .toList();
            default -> List.of("NOT signbit(" + value + ")");
        };
    }

    private static List<String> formsOfElements(String list, Type element) {
        return List.of("list_transform(" + list + ", lambda element: " + row(forms("element", element)) + ")");
    }

    private static String row(List<String> values) {
        return "row(" + String.join(", ", values) + ")";
    }
}
