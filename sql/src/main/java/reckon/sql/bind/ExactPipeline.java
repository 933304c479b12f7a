package reckon.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.sql.Refusal;
import reckon.sql.fraction.Origin;
import reckon.sql.fraction.Twins;
import reckon.sql.fraction.UnusedTwins;
import reckon.sql.fraction.Use;
import reckon.sql.lower.Context;
import reckon.sql.lower.WholeQuotients;
import tools.jackson.databind.JsonNode;

/** Carries the fractions through a bound pipeline. One that bills is refused where it would use a quotient without its fraction. */
final class ExactPipeline {
    private final Context context;
    private final boolean bills;
    private final Map<Column, JsonNode> wholePlans;
    private final Twins twins;

    /** Whether the step at hand prints only for people, as a check does. */
    private boolean reports;

    private ExactPipeline(Context context, boolean bills, Map<Column, JsonNode> wholePlans) {
        this.context = context;
        this.bills = bills;
        this.wholePlans = wholePlans;
        this.twins = new Twins(context.columns(), context.constants()::foldWaiting, this::judge, this::audit);
    }

    /** @param wholePlans DuckDB's plans of the statements that run whole, by their operators' last columns */
    static Pipeline of(Pipeline bound, Context context, Map<Column, JsonNode> wholePlans) {
        List<Step> steps = new ExactPipeline(context, bound.bills(), wholePlans).carry(bound.steps());
        return new Pipeline(bound.sources(), steps, context.columns().nextId(), bound.indexes(), bound.claimed());
    }

    private void judge(Use use, Origin origin, boolean isExact) {
        if (!isExact && use.isRefused(bills, reports)) {
            throw new Refusal(use.refusal());
        }
    }

    private List<Origin> audit(Rel.Opaque whole, Function<Column, Origin> origins) {
        JsonNode plan = wholePlans.get(whole.columns().getLast());
        if (plan == null) {
            return List.of();
        }
        Function<String, List<Origin>> tables = name -> {
            int place = Math.max(whole.names().indexOf(name), whole.names().indexOf(name + " unordered"));
            return Lists.map(whole.tables().get(place).columns(), origins);
        };
        return new WholeQuotients(context, bills, tables).audit(plan);
    }

    private List<Step> carry(List<Step> bound) {
        List<Rel> bodies = new ArrayList<>();
        for (Step step : bound) {
            reports = step.role() == Role.CHECK || step.name().startsWith(Pipeline.FINDINGS);
            try {
                bodies.add(twins.carry(step.body()));
            } catch (Refusal refusal) {
                throw new Refusal(step.line(), String.valueOf(refusal.getMessage()));
            }
        }
        UnusedTwins unused = twins.unused();
        for (int i = bodies.size() - 1; i >= 0; i--) {
            bodies.set(i, unused.dropped(bodies.get(i)));
        }
        List<Step> steps = new ArrayList<>();
        Map<String, String> hidden = new HashMap<>();
        for (int i = 0; i < bound.size(); i++) {
            Step step = bound.get(i);
            Rel body = reading(hidden, bodies.get(i));
            List<Column> shown = Lists.map(step.body().columns(), twins::current);
            if (step.role() != Role.VIEW && !body.columns().equals(shown)) {
                // A table has exactly its columns, so its twins need a step before it.
                String name = context.steps().claim(step.name() + ".fractions");
                hidden.put(step.name(), name);
                steps.add(new Step(name, Role.VIEW, body, step.line()));
                List<Column> copies = Lists.map(shown, context.columns()::copy);
                body = Rel.Project.keep(new Rel.Read(name, copies, shown), copies);
            }
            steps.add(step.withBody(body));
        }
        return List.copyOf(steps);
    }

    private static Rel reading(Map<String, String> hidden, Rel rel) {
        return rel instanceof Rel.Read read
                ? new Rel.Read(hidden.getOrDefault(read.step(), read.step()), read.columns(), read.origins())
                : rel.mapInputs(input -> reading(hidden, input));
    }
}
