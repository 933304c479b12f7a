package reckon.sql;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import reckon.plan.Lists;

/** A reader of earlier runs has its columns as it declares them on the first night, and keeps their places once there are files. */
public final class DeclaredOrder {
    private DeclaredOrder() {}

    /**
     * The stored columns, and the declared ones that no file has. A declaration that picks columns from the middle of the table
     * tells nothing of their places, and moves none.
     */
    public static <T> List<T> of(List<T> stored, Function<T, String> nameOf, List<T> declared) {
        Function<T, String> keyOf = column -> nameOf.apply(column).toLowerCase(Locale.ROOT);
        List<String> keys = Lists.map(declared, keyOf);
        List<String> storedKeys = Lists.map(stored, keyOf);
        List<T> missing = Lists.filter(declared, column -> !storedKeys.contains(keyOf.apply(column)));
        ToIntFunction<T> place = column -> keys.indexOf(keyOf.apply(column));
        List<T> leading = stored.stream()
                .takeWhile(column -> place.applyAsInt(column) >= 0)
                .toList();
        List<T> rest = stored.subList(leading.size(), stored.size());
        if (leading.isEmpty() || rest.stream().anyMatch(column -> place.applyAsInt(column) >= 0)) {
            return Lists.join(stored, missing);
        }
        return Lists.join(
                Lists.<T>join(leading, missing).stream()
                        .sorted(Comparator.comparingInt(place))
                        .toList(),
                rest);
    }
}
