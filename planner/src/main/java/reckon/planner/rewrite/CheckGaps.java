package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.rewrite.NumberTrail.Path;
import reckon.planner.rewrite.NumberTrail.Tagged;

/**
 * Fails a run in which a number that was drawn shows in no output. Where some output has the numbers by a way that
 * loses no row, that is proof. Otherwise a check looks for numbered rows whose tag arrives nowhere.
 */
final class CheckGaps {
    private final Context context;
    private final Rel.Numbering numbering;
    private final List<Step> steps = new ArrayList<>();
    private final List<Rel> arrivals = new ArrayList<>();
    private Rel.@Nullable Read numbered;
    private int line;

    private CheckGaps(Context context, Rel.Numbering numbering) {
        this.context = context;
        this.numbering = numbering;
    }

    static Pipeline apply(Pipeline pipeline, Context context) {
        List<Rel> numberings = pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .filter(Rel.Numbering.class::isInstance)
                .toList();
        Pipeline checked = pipeline;
        for (Rel numbering : numberings) {
            checked = new CheckGaps(context, (Rel.Numbering) numbering).check(checked);
        }
        return checked;
    }

    private Pipeline check(Pipeline pipeline) {
        NumberTrail trail = new NumberTrail(numbering.id(), context.columns);
        for (Step step : pipeline.steps()) {
            Context.Site site = context.new Site(step, steps);
            Tagged tagged = trail.follow(step.body(), rows -> {
                line = step.line();
                numbered = site.share(rows, "numbered");
                return numbered;
            });
            if (step.role() == Role.VIEW) {
                trail.continueFrom(step.name(), tagged.paths());
                steps.add(step.withBody(tagged.rel()));
            } else if (step.role() == Role.CHECK || tagged.paths().isEmpty()) {
                steps.add(step.withBody(Rels.exactly(tagged.rel(), step.body().columns())));
            } else if (tagged.paths().stream().anyMatch(Path::complete)) {
                return pipeline;
            } else {
                Rel.Read rows = site.share(tagged.rel(), "with numbers");
                tagged.paths().forEach(path -> arrivals.add(read(rows, List.of(path.tag()))));
                steps.add(step.withBody(Rels.exactly(rows, step.body().columns())));
            }
        }
        Rel.Read rows = Objects.requireNonNull(numbered);
        Step check = new Step(context.newStepName(rows.step(), "gap check"), Role.CHECK, complaints(rows), line);
        steps.add(check);
        context.new Site(check, steps)
                .note(
                        "gaps",
                        true,
                        "Rows that are numbered on line " + line
                                + " may be lost before an output, so the run checks that none is");
        return context.withSteps(pipeline, steps);
    }

    private Rel complaints(Rel.Read rows) {
        Rel drawn = read(rows, List.of(numbering.series(), rows.columns().getLast()));
        Column series = drawn.columns().getFirst();
        Column arrived = context.columns.create("number_tag", Type.VARCHAR);
        Rel shown = arrivals.isEmpty()
                ? new Rel.Values(List.of(arrived), List.of())
                : new Rel.Union(arrivals, List.of(arrived));
        Column one = context.columns.copy(arrived);
        Column tag = context.columns.copy(arrived);
        Expr parts = Expr.call("string_split", Type.listOf(Type.VARCHAR), arrived.ref(), NumberTags.SEPARATOR);
        Rel each = new Rel.Project(
                new Rel.Unnest(shown, List.of(new Assignment(one, parts))),
                List.of(new Assignment(tag, NumberTags.bare(one.ref()))));
        Rel.JoinKey tags = new Rel.JoinKey(drawn.columns().getLast(), tag, false);
        Rel lost = new Rel.Join(Rel.JoinKind.ANTI, drawn, each, List.of(tags), Expr.Literal.TRUE, null);
        Column count = context.columns.create("lost", Type.BIGINT);
        Expr message = Expr.call(
                "concat",
                Type.VARCHAR,
                text("Series "),
                series.ref(),
                text(" would have a gap: "),
                count.ref(),
                text(
                        " of the rows numbered on line " + line
                                + " reach no output with their number whole, in a form that can be followed. Filter before numbering, publish the number itself, or pass --allow-gaps"));
        return new Rel.Project(
                new Rel.Aggregate(lost, List.of(series), List.of(AggregateCall.of(count, "count_star"))),
                List.of(new Assignment(
                        context.columns.create("gap", Type.VARCHAR), Expr.call("error", Type.VARCHAR, message))));
    }

    private Rel read(Rel.Read step, List<Column> origins) {
        return new Rel.Read(
                step.step(), origins.stream().map(context.columns::copy).toList(), origins);
    }

    private static Expr text(String text) {
        return new Expr.Literal(Type.VARCHAR, text);
    }
}
