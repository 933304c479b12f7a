package reckon.sql;

import java.util.List;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;

/** What all the statements of one pipeline are read with. */
record Context(ColumnFactory columns, Constants constants, Clock clock, Steps steps) {
    /** For expressions that cannot draw numbers. */
    ExprReader reader(List<Column> slots) {
        return new ExprReader(this, (slot, _) -> Relation.slot(slots, slot).ref(), null, 0);
    }
}
