package reckon.coordinator.compare;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.api.Differences.ChangedColumn;
import reckon.api.Differences.Shape;
import reckon.coordinator.compare.Side.Field;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.script.Script;

/**
 * A table as two runs have it.
 *
 * @param rows a query for the compared columns of both, and then -1 or 1 for the run. Empty if there are no such columns.
 * @param hidesDraws whether a column is left out for its drawn values, and not on the caller's word
 */
record TablePair(Shape shape, String rows, boolean hidesDraws) {
    /** At least one side is there. */
    static TablePair of(@Nullable Side before, @Nullable Side after, List<String> ignored) {
        if (before != null && after != null) {
            return ofBoth(before, after, ignored);
        }
        return new TablePair(
                new Shape(
                        Objects.requireNonNull(after == null ? before : after).name(),
                        before == null ? null : before.rows(),
                        after == null ? null : after.rows(),
                        List.of(),
                        List.of(),
                        List.of()),
                "",
                false);
    }

    private static TablePair ofBoth(Side before, Side after, List<String> ignored) {
        Shape shape = new Shape(
                after.name(), before.rows(), after.rows(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        List<String> values = new ArrayList<>();
        boolean hidesDraws = false;
        for (String key : Lists.distinct(
                Lists.join(after.fields().keySet(), before.fields().keySet()))) {
            Field old = before.fields().get(key);
            Field now = after.fields().get(key);
            Field field = Objects.requireNonNull(now == null ? old : now);
            if (ignored.stream().anyMatch(text -> after.names(text, field))) {
                shape.leftOut().add(field.name());
                continue;
            }
            if (old == null || now == null || !old.type().equals(now.type())) {
                shape.changedColumns().add(new ChangedColumn(field.name(), typeOf(old), typeOf(now)));
            }
            if (old != null && now != null && old.isDrawnLike(now)) {
                hidesDraws = true;
                shape.leftOut().add(field.name());
                if (old.mayLackDraws() || now.mayLackDraws()) {
                    for (String outline : outlinesOf(field.type())) {
                        shape.columns().add(outline.formatted(field.name()));
                        values.add(outline.formatted(Sql.identifier(field.name())));
                    }
                }
            } else if (old != null && now != null) {
                shape.columns().add(field.name());
                String column = Sql.identifier(field.name());
                values.add(comparable(column, old.type(), now.type()));
            }
        }
        return new TablePair(
                shape,
                values.isEmpty() ? "" : select(values, -1, before) + " UNION ALL " + select(values, 1, after),
                hidesDraws);
    }

    /** What is left of a column without its drawn values: whether a row has any, and how many. */
    private static List<String> outlinesOf(Type type) {
        return type.kind() == Type.Kind.LIST ? List.of("len(%s)", "list_count(%s)") : List.of("%s IS NULL");
    }

    private static @Nullable String typeOf(@Nullable Field field) {
        return field == null ? null : field.type().sql();
    }

    /** A column whose type has changed is compared as text, since a cast could fail or round. A number's last zeros do not count. */
    private static String comparable(String column, Type one, Type other) {
        if (one.equals(other)) {
            return column;
        }
        String text = "CAST(" + column + " AS VARCHAR)";
        return Stream.of(one, other).allMatch(type -> type.isExact() || type.isFloatingPoint())
                ? "regexp_replace(" + text + ", '([.][0-9]*[1-9])0+$|[.]0+$', '\\1')"
                : text;
    }

    private static String select(List<String> values, int sign, Side side) {
        return "SELECT %s, %d FROM read_parquet(%s, hive_partitioning = false)"
                .formatted(String.join(", ", values), sign, Sql.literal(Script.PUBLISHED + side.path()));
    }
}
