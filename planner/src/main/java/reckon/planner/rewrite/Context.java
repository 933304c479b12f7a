package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import reckon.plan.ColumnFactory;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.Statistics;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Rewritten.Note;

/** What the passes over one pipeline share: the source of new names, the options, and the notes so far. */
public final class Context {
    public final ColumnFactory columns;
    public final PlanOptions options;
    private final Statistics statistics;
    private final Set<String> stepNames = new HashSet<>();
    private final Map<String, Note> notesByText = new LinkedHashMap<>();

    public Context(Pipeline pipeline, Statistics statistics, PlanOptions options) {
        this.columns = new ColumnFactory(pipeline.nextColumnId());
        this.statistics = statistics;
        this.options = options;
        pipeline.steps().forEach(step -> stepNames.add(step.name().toLowerCase(Locale.ROOT)));
    }

    /** One step while it is rewritten. The views that are split from it are placed before it. */
    public final class Site {
        private final Step step;
        private final List<Step> placed;

        public Site(Step step, List<Step> placed) {
            this.step = step;
            this.placed = placed;
        }

        /** Makes the operator a view. Its reader has the same column ids, until {@code FreshIds} has run. */
        public Rel.Read share(Rel rel, String purpose) {
            String name = newStepName(step.name(), purpose);
            placed.add(new Step(name, Role.VIEW, rel, step.line()));
            return new Rel.Read(name, rel.columns(), rel.columns());
        }

        public void applied(Rule rule, String text) {
            note(rule.label(), true, text);
        }

        /** Rules run repeatedly and views are merged, so the first step that a text is said of keeps it. */
        public void note(String rule, boolean applied, String text) {
            notesByText.putIfAbsent(text, new Note(rule, step.name(), applied, text));
        }
    }

    /** Replaces each step's body, first step first. */
    public Pipeline mapSteps(Pipeline pipeline, BiFunction<Rel, Site, Rel> map) {
        List<Step> steps = new ArrayList<>();
        for (Step step : pipeline.steps()) {
            Rel body = map.apply(step.body(), new Site(step, steps));
            steps.add(step.withBody(body));
        }
        return withSteps(pipeline, steps);
    }

    /** Replaces each operator, inputs first. */
    public Pipeline mapOperators(Pipeline pipeline, BiFunction<Rel, Site, Rel> map) {
        return mapSteps(pipeline, (body, site) -> Rels.bottomUp(body, rel -> map.apply(rel, site)));
    }

    public Pipeline withSteps(Pipeline pipeline, List<Step> steps) {
        return new Pipeline(pipeline.sources(), List.copyOf(steps), columns.nextId());
    }

    public Estimator estimator(Pipeline pipeline) {
        return new Estimator(pipeline, statistics);
    }

    public Prices prices(Pipeline pipeline) {
        return new Prices(pipeline.sources(), estimator(pipeline), options.cluster());
    }

    public String newStepName(String parent, String purpose) {
        String name = parent + " (" + purpose + ")";
        for (int i = 2; !stepNames.add(name.toLowerCase(Locale.ROOT)); i++) {
            name = parent + " (" + purpose + " " + i + ")";
        }
        return name;
    }

    public List<Note> notes() {
        return List.copyOf(notesByText.values());
    }
}
