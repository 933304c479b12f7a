package reckon.operators;

import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Vector;

/** What an {@link Ordering} compares of some rows. A column is made when it is first needed, and the later ones seldom are. */
final class Keys {
    private final Ordering ordering;
    private final Batch rows;
    private final Vector[] made;

    Keys(Ordering ordering, Batch rows) {
        this.ordering = ordering;
        this.rows = rows;
        made = new Vector[ordering.size()];
    }

    Keys(Ordering ordering, Vector[] made, int rows) {
        this.ordering = ordering;
        this.rows = new Batch(rows, List.of());
        this.made = made;
    }

    Vector get(int column) {
        if (made[column] == null) {
            made[column] = ordering.keyOf(rows, column);
        }
        return made[column];
    }

    int compare(int row, Keys other, int otherRow, int fromColumn, int toColumn) {
        int order = 0;
        for (int column = fromColumn; order == 0 && column < toColumn; column++) {
            order = ordering.compare(column, get(column), row, other.get(column), otherRow);
        }
        return order;
    }
}
