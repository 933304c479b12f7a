package reckon.planner.rewrite.numbering;

import static reckon.planner.rewrite.numbering.NumberTags.text;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.numbering.NumberTrail.Tagged;

/**
 * Fails a run in which a number that was drawn shows in no output. Where some output has the plain numbers by a way
 * that loses no row, that is proof. Otherwise a check judges the published values, as {@link NumberTags} says, and looks
 * for numbers that none of them shows.
 */
public final class CheckGaps {
    private final Context context;
    private final Rel.Numbering numbering;
    private final List<Step> steps = new ArrayList<>();
    private final List<Rel> shownTags = new ArrayList<>();
    private final List<Rel> collected = new ArrayList<>();
    /** Those of columns that every numbered row reaches. */
    private final List<Sightings> complete = new ArrayList<>();

    private Rel.@Nullable Read numbered;
    private int line;

    private CheckGaps(Context context, Rel.Numbering numbering) {
        this.context = context;
        this.numbering = numbering;
    }

    public static Pipeline apply(Pipeline pipeline, Context context) {
        Pipeline checked = pipeline;
        for (Rel.Numbering numbering : NumberTrail.numberingsOf(pipeline)) {
            checked = new CheckGaps(context, numbering).check(checked);
        }
        return checked;
    }

    private Pipeline check(Pipeline pipeline) {
        NumberTrail trail = new NumberTrail(new NumberedRows(pipeline, numbering), context.columns, false);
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
            } else if (tagged.paths().stream().anyMatch(path -> path.complete() && path.hasPlainNumber())) {
                return pipeline;
            } else {
                Rel.Read rows = site.share(tagged.rel(), "with numbers");
                arrive(tagged.paths(), rows, site);
                steps.add(step.withBody(Rels.exactly(rows, step.body().columns())));
            }
        }
        Rel.Read rows = Objects.requireNonNull(numbered);
        Step check = new Step(context.newStepName(rows.step(), "gap check"), Role.CHECK, rows, line);
        Context.Site site = context.new Site(check, steps);
        if (!collected.isEmpty()) {
            add(Sightings.inTexts(collected, site, context.columns), false);
        }
        steps.add(check.withBody(complaints(rows)));
        site.note(
                "gaps",
                true,
                "Rows that are numbered on line " + line
                        + " may be lost before an output, so the run checks that none is");
        return context.withSteps(pipeline, steps);
    }

    private void arrive(List<NumberPath> paths, Rel.Read output, Context.Site site) {
        Map<Column, List<NumberPath>> byColumn = new LinkedHashMap<>();
        for (NumberPath path : paths) {
            if (path.hasPlainNumber()) {
                shownTags.add(read(output, List.of(path.tag())));
            } else if (path.collected()) {
                path.places()
                        .forEach(place -> collected.add(new Rel.Project(
                                output,
                                List.of(new Assignment(
                                        textColumn("sightings"), path.sightingsIn(place, value -> value))))));
            } else {
                path.places()
                        .forEach(place -> byColumn.computeIfAbsent(place.column(), _ -> new ArrayList<>())
                                .add(path));
            }
        }
        byColumn.forEach((column, own) -> add(
                Sightings.inColumn(output, column, own, site, context.columns),
                own.stream().anyMatch(NumberPath::complete)));
    }

    private void add(Sightings sightings, boolean ofAllNumbers) {
        shownTags.add(sightings.tagsIfInDoubt());
        if (ofAllNumbers) {
            complete.add(sightings);
        } else {
            shownTags.add(sightings.tagsIfEvident());
        }
    }

    private Rel complaints(Rel.Read rows) {
        Rel drawn = read(rows, List.of(numbering.series(), numbering.result()));
        Column series = drawn.columns().getFirst();
        Column tag = textColumn("number_tag");
        for (Sightings sightings : complete) {
            drawn = sightings.ifInDoubt(drawn);
        }
        Expr ownTag = NumberTags.of(drawn.columns().getLast(), series);
        drawn = Rel.Project.extend(drawn, List.of(new Assignment(textColumn("number_tag"), ownTag)));
        Rel shown =
                shownTags.isEmpty() ? new Rel.Values(List.of(tag), List.of()) : new Rel.Union(shownTags, List.of(tag));
        Rel.JoinKey tags = new Rel.JoinKey(drawn.columns().getLast(), tag, false);
        Rel lost = new Rel.Join(Rel.JoinKind.ANTI, drawn, shown, List.of(tags), Expr.Literal.TRUE, null);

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
                                + " reach no output with their number whole and no digit after it."
                                + " Filter before numbering, publish the plain number too, in any table, or pass --allow-gaps"));
        return new Rel.Project(
                new Rel.Aggregate(lost, List.of(series), List.of(AggregateCall.of(count, "count_star"))),
                List.of(new Assignment(
                        context.columns.create("gap", Type.VARCHAR), Expr.call("error", Type.VARCHAR, message))));
    }

    private Rel read(Rel.Read step, List<Column> origins) {
        return new Rel.Read(
                step.step(), origins.stream().map(context.columns::copy).toList(), origins);
    }

    private Column textColumn(String name) {
        return context.columns.create(name, Type.VARCHAR);
    }
}
