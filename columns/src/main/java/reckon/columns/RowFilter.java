package reckon.columns;

import java.util.List;
import java.util.Optional;
import reckon.plan.Column;
import reckon.plan.Expr;

/** A test that cannot raise, which a scan applies before it decodes the other columns. Used by one thread. */
public interface RowFilter {
    List<Column> columns();

    /**
     * Writes the positions of the passing rows to {@code selected}, ascending, and returns their count.
     *
     * @param batch has exactly {@link #columns}
     */
    int select(Batch batch, int[] selected);

    /** The term that it tests, if it is known to be just that. */
    default Optional<Expr> predicate() {
        return Optional.empty();
    }

    /** Whether the plan alone says what it passes. One that is made from the rows of a join does not. */
    default boolean isFixed() {
        return false;
    }

    /**
     * Whether it only tells a scan what a later step will drop. Such a one is slow and can raise, so the scan applies it to
     * no row, and asks it only about one that it would otherwise refuse.
     */
    default boolean comesLater() {
        return false;
    }

    /**
     * False only if no row can pass whose values are NULL or within the bounds.
     *
     * @param bounds two rows of {@link #columns}: the least value of each, then the greatest
     */
    default boolean mayPass(Batch bounds) {
        return true;
    }
}
