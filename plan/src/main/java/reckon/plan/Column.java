package reckon.plan;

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
    public String toString() {
        return name + "#" + id;
    }
}
