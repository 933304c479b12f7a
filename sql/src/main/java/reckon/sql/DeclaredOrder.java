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

    /** A declaration that picks columns from the middle of the table tells nothing of their places, and moves none. */
    public static <T> List<T> of(List<T> stored, Function<T, String> nameOf, List<String> declared) {
        List<String> keys = Lists.map(declared, name -> name.toLowerCase(Locale.ROOT));
        ToIntFunction<T> place = column -> keys.indexOf(nameOf.apply(column).toLowerCase(Locale.ROOT));
        List<T> leading = stored.stream()
                .takeWhile(column -> place.applyAsInt(column) >= 0)
                .sorted(Comparator.comparingInt(place))
                .toList();
        List<T> rest = stored.subList(leading.size(), stored.size());
        return rest.stream().anyMatch(column -> place.applyAsInt(column) >= 0) ? stored : Lists.join(leading, rest);
    }
}
