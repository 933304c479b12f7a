package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Spellings;
import reckon.plan.Type;
import reckon.planner.rewrite.column.FreshIds;

/**
 * Fails a run in which a column with a field of {@link Spellings} writes one number in two ways. It runs after filters have
 * moved, since only the rows that pass a scan's filter count.
 */
final class CheckSpellings {
    private record Checked(int source, String name, Type type) {}

    private final Context context;
    private final List<Source> sources;
    /** The spellings from each of its scans. */
    private final Map<Checked, List<Rel>> byColumn = new LinkedHashMap<>();

    private CheckSpellings(Context context, List<Source> sources) {
        this.context = context;
        this.sources = sources;
    }

    static Pipeline apply(Pipeline pipeline, Context context) {
        CheckSpellings checks = new CheckSpellings(context, pipeline.sources());
        List<Step> steps =
                new ArrayList<>(context.mapSteps(pipeline, checks::tap).steps());
        checks.byColumn.forEach((column, scans) -> {
            String first = Rels.readSteps(scans.getFirst()).findFirst().orElseThrow();
            int line = Lists.filter(steps, step -> step.name().equals(first))
                    .getFirst()
                    .line();
            steps.add(
                    new Step(context.newStepName(first, "check"), Role.CHECK, checks.complaints(column, scans), line));
        });
        return checks.byColumn.isEmpty() ? pipeline : FreshIds.apply(context.withSteps(pipeline, steps), context);
    }

    private Rel tap(Rel rel, Context.Site site) {
        Rel below = rel;
        while (below instanceof Rel.Filter filter) {
            below = filter.input();
        }
        if (!(below instanceof Rel.Scan(int source, List<Column> columns))) {
            return rel.mapInputs(input -> tap(input, site));
        }
        Map<Checked, Column> added = new LinkedHashMap<>();
        for (Source.Field field : sources.get(source).fields()) {
            Spellings.columnOf(field.name())
                    .flatMap(name -> columns.stream()
                            .filter(column -> column.name().equals(name))
                            .findFirst())
                    .ifPresent(column -> added.put(
                            new Checked(source, column.name(), column.type()),
                            context.columns.create(field.name(), field.type())));
        }
        if (added.isEmpty()) {
            return rel;
        }
        Rel wider = new Rel.Scan(source, Lists.join(columns, added.values()));
        String step = site.share(Rels.bottomUp(rel, each -> each instanceof Rel.Scan ? wider : each), "with spellings")
                .step();
        added.forEach((column, spellings) -> byColumn.computeIfAbsent(column, _ -> new ArrayList<>())
                .add(new Rel.Read(step, List.of(textColumn("spelling")), List.of(spellings))));
        return new Rel.Read(step, columns, columns);
    }

    private Rel complaints(Checked column, List<Rel> scans) {
        Column spelling = textColumn("spelling");
        Column number = textColumn("number");
        Column least = textColumn("least");
        Column greatest = textColumn("greatest");
        Rel byNumber = new Rel.Aggregate(
                Rel.Project.extend(
                        new Rel.Union(scans, List.of(spelling)),
                        List.of(new Assignment(number, Spellings.numberIn(spelling.ref())))),
                List.of(number),
                List.of(
                        AggregateCall.of(least, "min", spelling.ref()),
                        AggregateCall.of(greatest, "max", spelling.ref())));
        Expr message = Spellings.refusal(column.name(), column.type(), least.ref(), greatest.ref());
        return new Rel.Project(
                new Rel.Filter(byNumber, Spellings.differ(least.ref(), greatest.ref())),
                List.of(new Assignment(textColumn("refusal"), Expr.call("error", Type.VARCHAR, message))));
    }

    private Column textColumn(String name) {
        return context.columns.create(name, Type.VARCHAR);
    }
}
