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
        return with(new Constants(session));
    }

    /** The same, but with DuckDB's own quotients. */
    static Context inDoubles(Session session) {
        return with(new Constants(session, false));
    }

    private static Context with(Constants constants) {
        ColumnFactory columns = new ColumnFactory(0);
        return new Context(
                columns, constants, new Clock(Instant.ofEpochMilli(System.currentTimeMillis())), new Steps(columns));
    }

    public ZonedTimes zonedTimes() {
        return new ZonedTimes(clock, constants);
    }

    /** For expressions that cannot draw numbers. */
    public ExprReader reader(List<Column> slots) {
        return new ExprReader(this, (slot, _) -> Relation.slot(slots, slot).ref(), null, 0);
    }
}
