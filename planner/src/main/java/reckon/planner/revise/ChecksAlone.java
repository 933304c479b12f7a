package reckon.planner.revise;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.planner.driver.Planner;

/** Plans a pipeline's first checks and what they read, without its tables, its indexes and its other statements. */
public final class ChecksAlone {
    private ChecksAlone() {}

    /** @param sources those of the run's first plan */
    public static Revisable.Plan plan(Revisable run, List<Source> sources, int checks) {
        return plan(run, sources, whole -> only(whole, checks));
    }

    /**
     * Writes the rows of these named checks and of the failed bare ones as tables, and fails on none.
     *
     * @param isDrawn whether a random value chooses the rows of a step. This plan would draw others, so it gets no table.
     */
    public static Revisable.Plan planRowsOf(
            List<String> names,
            BareChecks bare,
            BiPredicate<List<Step>, String> isDrawn,
            Revisable run,
            List<Source> sources) {
        return plan(run, sources, whole -> {
            Pipeline all = bare.addTo(withTables(whole, step -> names.contains(step.name())));
            return withTables(all, step -> step.role() == Role.OUTPUT && !isDrawn.test(all.steps(), step.name()));
        });
    }

    private static Pipeline withTables(Pipeline whole, Predicate<Step> isTable) {
        List<Step> steps = Lists.map(
                whole.steps(),
                step -> new Step(step.name(), isTable.test(step) ? Role.OUTPUT : Role.VIEW, step.body(), step.line()));
        return new Pipeline(whole.sources(), steps, whole.nextColumnId(), List.of(), whole.claimed());
    }

    private static Revisable.Plan plan(Revisable run, List<Source> sources, UnaryOperator<Pipeline> part) {
        Basis basis = Basis.unpack(run.basis(), sources);
        Basis.Premises premises = basis.placing();
        return new Revisable.Plan(
                Planner.plan(
                        part.apply(basis.pipeline()),
                        basis.knowing(premises.counts()),
                        premises.options().allowingGaps()),
                new Revisable(run.basis(), true, run.checks(), run.cluster(), run.revisions()));
    }

    /** In the order of the file. */
    static List<String> findingsOf(Pipeline pipeline) {
        List<String> names = Lists.map(pipeline.steps(), Step::name);
        return IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> Pipeline.FINDINGS + number)
                .takeWhile(names::contains)
                .toList();
    }

    private static Pipeline only(Pipeline whole, int checks) {
        List<String> findings = findingsOf(whole);
        List<String> later = findings.subList(checks, findings.size());
        List<Step> steps = new ArrayList<>();
        for (Step step : whole.steps().subList(0, whole.steps().size() - 1)) {
            Rel body = later.contains(step.name()) ? new Rel.Values(step.body().columns(), List.of()) : step.body();
            steps.add(new Step(step.name(), Role.VIEW, body, step.line()));
        }
        steps.add(whole.steps().getLast());
        return new Pipeline(whole.sources(), steps, whole.nextColumnId(), List.of(), whole.claimed());
    }
}
