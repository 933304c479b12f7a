package reckon.sql.lower;

import java.time.Instant;
import java.util.List;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.sql.database.Session;

/** What all the statements of one pipeline are read with. */
public record Context(ColumnFactory columns, Constants constants, Clock clock, Steps steps) {
    /** For reading a plan that will not run. */
    public static Context forConstants(Session session) {
        ColumnFactory columns = new ColumnFactory(0);
        return new Context(
                columns,
                new Constants(session),
                new Clock(Instant.ofEpochMilli(System.currentTimeMillis())),
                new Steps(columns));
    }

    public ZonedTimes zonedTimes() {
        return new ZonedTimes(clock, constants);
    }

    /** For expressions that cannot draw numbers. */
    public ExprReader reader(List<Column> slots) {
        return new ExprReader(this, (slot, _) -> Relation.slot(slots, slot).ref(), null, 0);
    }
}
