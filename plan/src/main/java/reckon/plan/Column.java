package reckon.plan;

import org.jspecify.annotations.Nullable;

/**
 * A column of a plan. Within one step an id is defined by exactly one operator and always means the same values.
 *
 * @param name for people, and for matching the columns of input files; not unique
 */
public record Column(int id, String name, Type type) {
    public Expr ref() {
        return new Expr.Ref(this);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Column column
                && id == column.id
                && name.equals(column.name)
                && type.equals(column.type);
    }

    /** Planning is mostly sets of columns, and a record's own would walk the whole type. */
    @Override
    public int hashCode() {
        return id;
    }

    @Override
    public String toString() {
        return name + "#" + id;
    }
}
