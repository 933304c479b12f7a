package reckon.plan;

/** A column and the expression that defines it. {@link #keep} passes an input column on under its own id. */
public record Assignment(Column column, Expr value) {
    public static Assignment keep(Column column) {
        return new Assignment(column, column.ref());
    }

    public boolean isKept() {
        return value instanceof Expr.Ref ref && ref.column().equals(column);
    }
}
