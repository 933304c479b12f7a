package reckon.planner.rewrite.numbering;

import static reckon.planner.rewrite.numbering.NumberTags.text;

import java.util.ArrayList;
import java.util.Collections;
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
import reckon.planner.rewrite.numbering.NumberPath.Copies;
import reckon.planner.rewrite.numbering.NumberTrail.Tagged;

/**
 * Fails a run in which a join after the numbering has made two invoices of one. A join with the rows from which the invoices
 * were computed gives their lines. After a join with other input, a number must stand alone in each table that has its
 * invoice's total, and in one table at least.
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
        NumberTrail trail = new NumberTrail(numbering.id(), context.columns, origin::hasLines);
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
                    tagged.get(shown.size()).paths(),
                    path -> step.role() == Role.OUTPUT && !path.collected() && path.copies() != Copies.LINES));
        }
        boolean standsAlone =
                shown.stream().flatMap(List::stream).anyMatch(path -> path.copies() == Copies.NONE && path.complete());
        Set<Column> totals = origin.totals();
        List<Rel> everywhere = new ArrayList<>();
        List<Rel> withTotals = new ArrayList<>();
        boolean isInDoubt = shown.stream().flatMap(List::stream).anyMatch(path -> path.copies() == Copies.MATCHES);
        boolean seeksInvoices = !standsAlone && !joinsTotals(pipeline, shown, totals);
        Set<Column> sums = origin.sums();
        for (int i = 0; i < tagged.size() && isInDoubt; i++) {
            Step step = pipeline.steps().get(i);
            boolean hasTotal = !Collections.disjoint(step.body().columns(), totals);
            List<NumberPath> counted =
                    Lists.filter(shown.get(i), path -> !standsAlone || (hasTotal && path.copies() == Copies.MATCHES));
            // What may be lines is an invoice where it has a sum and its number stands once.
            List<NumberPath> vouching = seeksInvoices
                            && step.role() == Role.OUTPUT
                            && !Collections.disjoint(step.body().columns(), sums)
                    ? Lists.filter(tagged.get(i).paths(), path -> !path.collected() && path.copies() == Copies.LINES)
                    : List.of();
            Rel rows = tagged.get(i).rel();
            if (!counted.isEmpty() || !vouching.isEmpty()) {
                Rel.Read shared = context.new Site(step, steps).share(rows, "counted");
                for (NumberPath path : counted) {
                    (hasTotal && path.copies() == Copies.MATCHES ? withTotals : everywhere).add(counts(shared, path));
                }
                vouching.forEach(path -> everywhere.add(singles(counts(shared, path))));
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

    private static boolean joinsTotals(Pipeline pipeline, List<List<NumberPath>> shown, Set<Column> totals) {
        return IntStream.range(0, shown.size())
                .filter(i -> shown.get(i).stream().anyMatch(path -> path.copies() == Copies.MATCHES))
                .anyMatch(i ->
                        !Collections.disjoint(pipeline.steps().get(i).body().columns(), totals));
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

    /** Each number with how many rows have it. */
    private Rel counts(Rel.Read output, NumberPath path) {
        Column tag = context.columns.copy(path.tag());
        Rel tags = new Rel.Filter(
                new Rel.Read(output.step(), List.of(tag), List.of(path.tag())),
                new Expr.Not(new Expr.IsNull(tag.ref())));
        return new Rel.Aggregate(tags, List.of(tag), List.of(AggregateCall.of(count(), "count_star")));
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
