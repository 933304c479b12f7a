package reckon.sql.bind;

import java.util.LinkedHashMap;
import java.util.Map;
import reckon.plan.Rel;
import reckon.sql.Refusal;
import reckon.sql.database.Session;
import reckon.sql.database.SideSessions;

/** Leaves {@link Rebinding} to other threads while the binder goes on, since it nearly always succeeds. */
final class LateRebinding {
    private final SideSessions side;
    private final Map<String, SideSessions.Question<Boolean>> asked = new LinkedHashMap<>();

    LateRebinding(SideSessions side) {
        this.side = side;
    }

    void begin(Rel rel) {
        asked.computeIfAbsent(Rebinding.sql(rel), sql -> side.ask(session -> binds(session, sql)));
    }

    /** For one call. */
    boolean allBind(Session plain, Runnable beforeEach) {
        return asked.entrySet().stream().allMatch(entry -> {
            beforeEach.run();
            Boolean answer = entry.getValue().answer();
            return answer != null ? answer : binds(plain, entry.getKey());
        });
    }

    private static boolean binds(Session session, String sql) {
        try {
            var _ = session.plan(sql, 0);
            return true;
        } catch (Refusal _) {
            return false;
        }
    }
}
