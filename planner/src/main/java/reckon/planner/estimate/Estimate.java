package reckon.planner.estimate;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;

/**
 * What is expected of one operator's rows.
 *
 * @param uniqueKeys sets of columns on which no two rows are equal
 */
record Estimate(double rows, Map<Column, Values> columns, List<List<Column>> uniqueKeys) {
    /** Nothing is ever estimated to be empty. */
    Estimate {
        rows = Math.max(1, rows);
    }

    Estimate(double rows, Map<Column, Values> columns) {
        this(rows, columns, List.of());
    }

    /**
     * The values of one column.
     *
     * @param origin where they can be sampled, if they are a function of one source's rows
     * @param parts the columns that a union or an expression over several sources made them from
     */
    record Values(
            double bytes, double maxDistinct, @Nullable Origin origin, List<Part> parts) {
        static Values unknown(double bytes) {
            return atMost(bytes, Double.POSITIVE_INFINITY);
        }

        static Values atMost(double bytes, double distinct) {
            return new Values(bytes, distinct, null, List.of());
        }

        Values cappedAt(double distinct) {
            return new Values(bytes, Math.min(maxDistinct, distinct), origin, parts);
        }
    }

    /** Where some of the values come from, such as a column of a union's branch. */
    record Part(Estimate branch, Expr value) {
        List<Column> columns() {
            return List.copyOf(value.reads());
        }
    }

    /** An expression over the fields of a source. */
    record Origin(Rows rows, Expr value) {}

    /**
     * The rows of a source that are still represented.
     *
     * @param reading tells apart the two sides of a self-join
     * @param passed the filters that they are known to have passed
     * @param count how many are left, after losses that the sample cannot show too
     * @param grouped whether an aggregate has evened out the frequencies of their keys
     */
    record Rows(int reading, int source, Expr passed, double count, boolean grouped) {
        Rows withCount(double newCount) {
            return new Rows(reading, source, passed, Math.max(1, newCount), grouped);
        }
    }

    Values of(Column column) {
        Values values = columns.get(column);
        return values != null ? values : Values.unknown(Widths.of(column.type()));
    }

    /** After rows were lost at random, or repeated. */
    Estimate resized(double newRows) {
        double kept = Math.min(1, newRows / rows);
        Estimate thinned = mapSources(source -> source.withCount(source.count() * survival(kept, source.count())));
        return new Estimate(newRows, thinned.columns, uniqueKeys);
    }

    /**
     * With the rows that a run has counted. If they are more, so are those of the sources that gave one for each of them.
     *
     * @param sourceRows all rows of a source
     */
    Estimate counted(double newRows, IntToDoubleFunction sourceRows) {
        if (newRows <= rows) {
            return resized(newRows);
        }
        Estimate grown = mapSources(source -> 2 * source.count() < rows
                ? source
                : source.withCount(
                        Math.min(sourceRows.applyAsDouble(source.source()), source.count() * newRows / rows)));
        return new Estimate(newRows, grown.columns, uniqueKeys);
    }

    /** With the columns of no fixed size so wide that a row takes at least these bytes. */
    Estimate widened(List<Column> row, double bytes) {
        double missing =
                bytes - row.stream().mapToDouble(column -> of(column).bytes()).sum();
        List<Column> elastic = missing > 0 ? Lists.filter(row, column -> Widths.varies(column.type())) : List.of();
        Estimate wider = this;
        for (Column column : elastic) {
            Values old = of(column);
            wider = wider.with(
                    column,
                    new Values(old.bytes() + missing / elastic.size(), old.maxDistinct(), old.origin(), old.parts()));
        }
        return wider;
    }

    /** The chance that one of {@code values} evenly repeated values is left when a share of the rows is. */
    private double survival(double kept, double values) {
        return 1 - Math.pow(1 - kept, Math.max(1, rows / values));
    }

    Estimate mapSources(UnaryOperator<Rows> map) {
        Map<Column, Values> mapped = new LinkedHashMap<>();
        columns.forEach((column, values) -> {
            Origin origin = values.origin();
            Origin moved = origin == null ? null : new Origin(map.apply(origin.rows()), origin.value());
            mapped.put(column, new Values(values.bytes(), values.maxDistinct(), moved, values.parts()));
        });
        return new Estimate(rows, mapped, uniqueKeys);
    }

    Estimate with(Column column, Values values) {
        Map<Column, Values> more = new LinkedHashMap<>(columns);
        more.put(column, values);
        return new Estimate(rows, more, uniqueKeys);
    }

    Estimate withUniqueKeys(List<List<Column>> keys) {
        return new Estimate(rows, columns, keys);
    }

    boolean isUniqueOn(List<Column> keys) {
        return uniqueKeys.stream().anyMatch(keys::containsAll);
    }
}
