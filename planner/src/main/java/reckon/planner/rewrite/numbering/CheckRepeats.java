package reckon.planner.rewrite.numbering;

import static reckon.planner.rewrite.numbering.NumberTags.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.numbering.NumberTrail.Tagged;

/**
 * Fails a run in which a join after the numbering has made two invoices of one. A join with the rows that were summed into
 * the invoices gives their lines, until those are grouped by invoice again. After a join with other input, a number must stand
 * alone in each table that has its invoice's total, and in one table at least. Each branch of a union counts for itself.
 */
public final class CheckRepeats {
    private final Context context;
    private final Rel.Numbering numbering;
    private final List<Step> steps = new ArrayList<>();

    private CheckRepeats(Context context, Rel.Numbering numbering) {
        this.context = context;
        this.numbering = numbering;
    }

    public static Pipeline apply(Pipeline pipeline, Context context) {
        Pipeline checked = pipeline;
        for (Rel.Numbering numbering : NumberTrail.numberingsOf(pipeline)) {
            checked = new CheckRepeats(context, numbering).check(checked);
        }
        return checked;
    }

    private Pipeline check(Pipeline written) {
        Pipeline pipeline = withViewsOfTables(written);
        NumberedRows origin = new NumberedRows(pipeline, numbering);
        NumberTrail trail = new NumberTrail(origin, context.columns, true);
        List<Tagged> tagged = new ArrayList<>();
        for (Step step : pipeline.steps()) {
            tagged.add(trail.follow(step.body(), rows -> rows));
            if (step.role() == Role.VIEW) {
                trail.continueFrom(step.name(), tagged.getLast().paths());
            }
        }
        List<List<NumberPath>> shown = new ArrayList<>();
        for (Step step : pipeline.steps()) {
            shown.add(Lists.filter(
                    tagged.get(shown.size()).paths(), path -> step.role() == Role.OUTPUT && !path.collected()));
        }
        boolean standsAlone = shown.stream()
                .flatMap(List::stream)
                .anyMatch(path -> path.copies().areNone() && path.complete());
        List<Rel> everywhere = new ArrayList<>();
        List<Rel> withTotals = new ArrayList<>();
        boolean isInDoubt = shown.stream()
                .flatMap(List::stream)
                .anyMatch(path -> path.copies().areMatches());
        boolean seeksInvoices = !standsAlone
                && IntStream.range(0, shown.size())
                        .noneMatch(i -> shown.get(i).stream()
                                .anyMatch(path ->
                                        joinsTotal(path, pipeline.steps().get(i))));
        for (int i = 0; i < tagged.size() && isInDoubt; i++) {
            Step step = pipeline.steps().get(i);
            List<NumberPath> counted = Lists.filter(
                    shown.get(i),
                    path -> joinsTotal(path, step)
                            || (seeksInvoices
                                    && (path.copies().areNone() || path.copies().areMatches())));
            // What may be lines is an invoice where its number stands once, and it has a sum or heads the joined rows.
            boolean hasSum = !origin.sumsIn(step.body()).isEmpty();
            List<NumberPath> vouching = Lists.filter(
                    shown.get(i),
                    path -> seeksInvoices
                            && !counted.contains(path)
                            && (hasSum || (!counted.isEmpty() && !path.copies().lines())));
            Rel rows = tagged.get(i).rel();
            if (!counted.isEmpty() || !vouching.isEmpty()) {
                Rel.Read shared = context.new Site(step, steps).share(rows, "counted");
                for (NumberPath path : counted) {
                    (joinsTotal(path, step) ? withTotals : everywhere).add(counts(shared, path, true));
                }
                vouching.forEach(path -> everywhere.add(singles(counts(shared, path, false))));
                rows = shared;
            }
            steps.add(step.withBody(
                    step.role() == Role.VIEW
                            ? rows
                            : Rels.exactly(rows, step.body().columns())));
        }
        if (everywhere.isEmpty() && withTotals.isEmpty()) {
            return written;
        }
        // Where a table has the totals, that is the table of invoices.
        Rel complaints = withTotals.isEmpty()
                ? complaints(everywhere, "min", origin.line())
                : complaints(withTotals, "max", origin.line());
        steps.add(new Step(context.newStepName("numbers", "repeat check"), Role.CHECK, complaints, origin.line()));
        return context.withSteps(pipeline, steps);
    }

    private static boolean joinsTotal(NumberPath path, Step table) {
        return path.copies().areMatches() && path.copies().hasTotalIn(table.body());
    }

    private static Rel singles(Rel counts) {
        Expr rows = counts.columns().getLast().ref();
        return new Rel.Filter(counts, new Expr.Compare(Expr.Comparison.EQUAL, rows, Expr.bigint(1)));
    }

    /** A table cannot hand tags on to the steps that read it, so those read a view of its rows. */
    private Pipeline withViewsOfTables(Pipeline pipeline) {
        Set<String> read = pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .flatMap(rel -> rel instanceof Rel.Read rows ? Stream.of(rows.step()) : Stream.of())
                .collect(Collectors.toSet());
        Map<String, String> views = new HashMap<>();
        List<Step> split = new ArrayList<>();
        for (Step step : pipeline.steps()) {
            Rel body = reading(step.body(), views);
            if (step.role() == Role.OUTPUT && read.contains(step.name())) {
                Rel.Read view = context.new Site(step, split).share(body, "rows");
                views.put(step.name(), view.step());
                body = view;
            }
            split.add(step.withBody(body));
        }
        return context.withSteps(pipeline, split);
    }

    private static Rel reading(Rel rel, Map<String, String> views) {
        return rel instanceof Rel.Read read
                ? new Rel.Read(views.getOrDefault(read.step(), read.step()), read.columns(), read.origins())
                : rel.mapInputs(input -> reading(input, views));
    }

    /** Each number with how many rows have it: in all, or in the branch of a union that has the most. */
    private Rel counts(Rel.Read output, NumberPath path, boolean byBranch) {
        Column tag = context.columns.copy(path.tag());
        Rel rows = new Rel.Filter(
                new Rel.Read(output.step(), List.of(tag), List.of(path.tag())),
                new Expr.Not(new Expr.IsNull(tag.ref())));
        AggregateCall count = AggregateCall.of(count(), "count_star");
        if (!path.copies().united()) {
            return new Rel.Aggregate(rows, List.of(tag), List.of(count));
        }
        if (byBranch) {
            rows = new Rel.Aggregate(rows, List.of(tag), List.of(count));
            count = AggregateCall.of(count(), "max", count.result().ref());
        }
        Assignment number = new Assignment(context.columns.copy(tag), NumberTags.withoutBranches(tag.ref()));
        return new Rel.Aggregate(Rel.Project.extend(rows, List.of(number)), List.of(number.column()), List.of(count));
    }

    /** @param deciding the function that picks one of a number's counts */
    private Rel complaints(List<Rel> counts, String deciding, int line) {
        Column tag = context.columns.create("number_tag", Type.VARCHAR);
        Column each = count();
        Column rows = count();
        Rel byNumber = new Rel.Aggregate(
                new Rel.Union(counts, List.of(tag, each)),
                List.of(tag),
                List.of(AggregateCall.of(rows, deciding, each.ref())));
        Expr message = Expr.call(
                "concat",
                Type.VARCHAR,
                text("A number would repeat: a join after the numbering on line " + line + " gives "),
                rows.ref(),
                text(" rows the number "),
                NumberTags.describe(tag.ref()),
                text(
                        ". Mend the joined rows, or join before numbering. If these are lines of one invoice, publish the"
                                + " invoices in a table of their own and leave their totals out of the lines, or pass --allow-gaps"));
        return new Rel.Project(
                new Rel.Filter(byNumber, new Expr.Compare(Expr.Comparison.GREATER, rows.ref(), Expr.bigint(1))),
                List.of(new Assignment(
                        context.columns.create("repeat", Type.VARCHAR), Expr.call("error", Type.VARCHAR, message))));
    }

    private Column count() {
        return context.columns.create("rows", Type.BIGINT);
    }
}
