package reckon.plan;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A column and the expression that defines it. {@link #keep} passes an input column on under its own id. */
public record Assignment(Column column, Expr value) {
    public static Assignment keep(Column column) {
        return new Assignment(column, column.ref());
    }

    /** Each column as a new name for the origin in the same position. */
    public static List<Assignment> pairs(List<Column> columns, List<Column> origins) {
        return IntStream.range(0, columns.size())
                .mapToObj(i -> new Assignment(columns.get(i), origins.get(i).ref()))
                .toList();
    }

    /** For each input column that is passed on unchanged, the first column that carries it. */
    public static Map<Column, Column> renames(List<Assignment> assignments) {
        Map<Column, Column> names = new LinkedHashMap<>();
        for (Assignment assignment : assignments) {
            if (assignment.isRename()) {
                names.putIfAbsent(assignment.value.reads().getFirst(), assignment.column);
            }
        }
        return names;
    }

    /** Whether it passes a column on as it is. Under another type it is a cast, and would hash differently. */
    public boolean isRename() {
        return value instanceof Expr.Ref ref && ref.type().equals(column.type());
    }

    public boolean isKept() {
        return value instanceof Expr.Ref ref && ref.column().equals(column);
    }
}
