package reckon.sql.cast;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.Untranslatable;
import reckon.sql.builtin.LostDigits;
import reckon.sql.builtin.WholeText;
import reckon.sql.database.Session;
import reckon.sql.lower.Context;
import reckon.sql.lower.MarkedCasts;
import reckon.sql.lower.PlanReader;
import reckon.sql.lower.Relation;
import reckon.sql.write.SqlWriter;
import tools.jackson.databind.JsonNode;

/**
 * For a statement of the reference run with casts of text that cannot be guarded where they are written. It is computed
 * once more as the engine reads it, only to see whether a guard fails. No row of the result comes from here.
 */
public final class CastTrial {
    private static final List<String> COMPLAINTS =
            List.of(MarkedCasts.COMPLAINT, MarkedCasts.BESIDE_A_GUESS, WholeText.COMPLAINT, LostDigits.COMPLAINT);

    private final Map<String, Rel> steps = new HashMap<>();

    private CastTrial() {}

    /** @param tables gives the SQL for a table, from its quoted name in the plan */
    public static void run(Session session, JsonNode plan, UnaryOperator<String> tables) {
        Context context = Context.forConstants(session);
        try {
            Relation rows = new PlanReader(
                            context,
                            "trial",
                            name -> Relation.of(new Rel.Opaque(
                                    "FROM " + tables.apply(Sql.identifier(name)),
                                    List.of(),
                                    List.of(),
                                    PlanReader.columnsOf(plan, name, context.columns()),
                                    false,
                                    "")))
                    .read(plan);
            CastTrial trial = new CastTrial();
            List<Step> parts = context.steps().assemble(new Step("trial", Role.CHECK, rows.rel(), 0));
            parts.forEach(step -> trial.steps.put(step.name(), step.body()));
            session.evaluate("SELECT max(hash(*COLUMNS(*))) FROM ("
                    + trial.sql(parts.getLast().body()) + ")");
        } catch (Untranslatable _) {
            // A run refuses such a statement.
        } catch (Refusal e) {
            if (COMPLAINTS.stream().anyMatch(String.valueOf(e.getMessage())::contains)) {
                throw e;
            }
        }
    }

    private String sql(Rel rel) {
        return new SqlWriter(this::serve, 0).select(rel);
    }

    private Optional<String> serve(Rel rel) {
        return rel instanceof Rel.Read read
                ? Optional.ofNullable(steps.get(read.step()))
                        .map(body -> sql(new Rel.Project(body, read.assignments())))
                : Optional.empty();
    }
}
