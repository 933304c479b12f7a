package reckon.plan;

/** Makes the columns of one pipeline, each with a new id. Not safe for use by several threads. */
public final class ColumnFactory {
    private int nextId;

    public ColumnFactory(int firstId) {
        nextId = firstId;
    }

    public Column create(String name, Type type) {
        return new Column(nextId++, name, type);
    }

    public Column copy(Column column) {
        return create(column.name(), column.type());
    }

    public int nextId() {
        return nextId;
    }
}
