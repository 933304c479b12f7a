package reckon.sql.index.clock;

import java.util.function.Supplier;
import reckon.sql.Refusal;
import reckon.sql.Session;
import reckon.sql.bind.Context;
import reckon.sql.index.IndexStatement;
import reckon.sql.index.KeyOrigins;
import reckon.sql.script.Definition;
import tools.jackson.databind.JsonNode;

/**
 * Refuses keys that may change with the instant of the run. The clock may reach a key as a period, such as {@code
 * strftime(now(), '%Y-%m')}, or as a bound, as in {@code due < now()}. Any other way is refused.
 */
public final class InstantKeys {
    private final MarkedPlans plans;
    private final Pace pace;
    private final Lineage lineage;

    /** @param session where the statements are bound */
    public InstantKeys(Context context, Session session, Session plain) {
        plans = new MarkedPlans(session, context.clock());
        pace = new Pace(plain, context.clock().admitted());
        lineage = new Lineage(new Calls(context, pace));
    }

    /** Takes the statements that the keys rest on, in order, each before it is bound. */
    public void follow(Definition statement, Supplier<JsonNode> planner) {
        lineage.add(statement.name(), plans.of(planner));
    }

    public void refuseIfChanging(Definition index) {
        for (String key : index.columns()) {
            if (!lineage.valueOf(IndexStatement.tableOf(index), key).whole().stream()
                    .allMatch(pace::isSteady)) {
                throw new Refusal(KeyOrigins.unsteady(key, "the instant of the run")
                        + ", and take its period from current_date or a variable");
            }
        }
    }
}
