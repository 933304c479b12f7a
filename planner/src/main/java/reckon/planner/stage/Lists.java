package reckon.planner.stage;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** Short forms for the lists that plans are made of. */
final class Lists {
    private Lists() {}

    @SafeVarargs
    static <T> List<T> join(List<? extends T>... lists) {
        List<T> all = new ArrayList<>();
        for (List<? extends T> list : lists) {
            all.addAll(list);
        }
        return List.copyOf(all);
    }

    static <T, R> List<R> map(List<T> list, Function<? super T, R> function) {
        return list.stream().map(function).toList();
    }

    static <T> List<T> filter(List<T> list, Predicate<? super T> test) {
        return list.stream().filter(test).toList();
    }

    static <T> List<T> distinct(List<T> list) {
        return list.stream().distinct().toList();
    }

    static <T> List<List<T>> grouped(List<T> list, Function<? super T, ?> key) {
        Map<Object, List<T>> groups = new LinkedHashMap<>();
        list.forEach(item ->
                groups.computeIfAbsent(key.apply(item), _ -> new ArrayList<>()).add(item));
        return List.copyOf(groups.values());
    }
}
