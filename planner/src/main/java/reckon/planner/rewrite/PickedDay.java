package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
import reckon.plan.WindowCall;
import reckon.planner.PlanOptions;
import reckon.planner.Statistics;
import reckon.planner.estimate.Lookup;

/**
 * Makes a pipeline that picks its night by the data, as with {@code day = (SELECT max(day) FROM events)}, tell which day it
 * picked. It gets one more output, which has that day if all rows that pass are of one, and is never published. Two runs
 * that picked other days have numbered other rows, however much of their input is the same.
 */
public final class PickedDay {
    /** No pipeline can give a table this name. */
    public static final String TABLE = "(picked day)";

    private static final Type DATE = Type.of(Type.Kind.DATE);

    /** @param time of the source's rows, which the operator compares with the latest */
    private record Pick(Rel operator, Expr time) {}

    private final int source;
    private final Set<Column> fromSource = new HashSet<>();
    private final Set<Column> latest = new HashSet<>();
    private final Map<Column, Expr> timesByMark = new HashMap<>();
    private final Set<String> stepsWithEveryDay = new HashSet<>();
    private final List<Pick> picks = new ArrayList<>();
    private boolean numbers;
    private boolean numbersEveryDay;

    private PickedDay(int source) {
        this.source = source;
    }

    /** The same pipeline unless all that it numbers of the source has passed one such comparison. */
    public static Pipeline tell(Pipeline pipeline, int source, Statistics statistics, PlanOptions options) {
        if (pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .allMatch(rel -> latestOf(rel).isEmpty())) {
            return pipeline;
        }
        PickedDay walk = new PickedDay(source);
        for (Step step : DropUnreadViews.keptSteps(pipeline)) {
            if (walk.visit(step.body())) {
                walk.stepsWithEveryDay.add(step.name());
            }
        }
        // The latest version of the customers makes no other night.
        return !walk.numbers
                        || walk.numbersEveryDay
                        || walk.picks.size() != 1
                        || Lookup.isAskedOften(source, pipeline, statistics)
                ? pipeline
                : withOutput(pipeline, walk.picks.getFirst(), new Context(pipeline, statistics, options));
    }

    private static Pipeline withOutput(Pipeline pipeline, Pick pick, Context context) {
        List<Rel.Read> shared = new ArrayList<>();
        Pipeline sharing = context.mapOperators(pipeline, (rel, site) -> {
            if (!rel.equals(pick.operator())) {
                return rel;
            }
            shared.add(site.share(rel, "picked"));
            return shared.getLast();
        });
        Column day = context.columns.create("day", DATE);
        Column first = context.columns.copy(day);
        Column last = context.columns.copy(day);
        Rel range = new Rel.Aggregate(
                new Rel.Project(
                        shared.getFirst(), List.of(new Assignment(day, new Expr.Cast(pick.time(), DATE, true)))),
                List.of(),
                List.of(AggregateCall.of(first, "min", day.ref()), AggregateCall.of(last, "max", day.ref())));
        Rel only = new Rel.Filter(range, new Expr.Compare(Expr.Comparison.EQUAL, first.ref(), last.ref()));
        Step output = new Step(
                TABLE,
                Role.OUTPUT,
                Rel.Project.keep(only, List.of(last)),
                pipeline.steps().getLast().line());
        return context.withSteps(pipeline, Lists.join(sharing.steps(), List.of(output)));
    }

    /** Returns whether the operator has the source's rows of every day. */
    private boolean visit(Rel rel) {
        boolean everyDay = rel.inputs().stream().map(this::visit).toList().contains(true);
        List<Column> greatest = latestOf(rel);
        latest.addAll(greatest);
        Optional<Expr> time = Optional.empty();
        switch (rel) {
            case Rel.Scan scan -> {
                everyDay = scan.source() == source;
                fromSource.addAll(everyDay ? scan.columns() : List.of());
            }
            case Rel.Read read -> {
                everyDay = stepsWithEveryDay.contains(read.step());
                follow(read.assignments());
            }
            case Rel.Project project -> follow(project.assignments());
            case Rel.Filter filter -> time = timeIn(filter.predicate().conjuncts());
            case Rel.Join join -> time = timeIn(join);
            case Rel.Numbering _ -> {
                numbers = true;
                numbersEveryDay |= everyDay;
            }
            case Rel.Aggregate aggregate -> {
                everyDay &= greatest.isEmpty();
                latest.addAll(latest.containsAll(aggregate.input().columns()) ? aggregate.columns() : List.of());
            }
            case Rel.Limit _ -> everyDay &= greatest.isEmpty();
            case Rel.Values _, Rel.Window _, Rel.Dedup _, Rel.Union _, Rel.Unnest _, Rel.Opaque _ -> {}
            case Rel.SieveBits _, Rel.Sieve _, Rel.Receive _, Rel.AssignRange _, Rel.Sample _ -> {}
        }
        time = time.filter(value -> Rels.covers(rel, value));
        time.ifPresent(value -> picks.add(new Pick(rel, value)));
        return everyDay && time.isEmpty();
    }

    /** The columns that have one value for all rows, which the rows themselves decide. */
    private static List<Column> latestOf(Rel rel) {
        Stream<AggregateCall> calls =
                rel instanceof Rel.Aggregate all && all.keys().isEmpty()
                        ? all.calls().stream()
                        : rel instanceof Rel.Window window && window.keys().isEmpty()
                                ? window.calls().stream().map(WindowCall::call)
                                : Stream.empty();
        return rel instanceof Rel.Limit limit && limit.count() == 1
                ? limit.columns()
                : calls.filter(call -> call.function().equals("max"))
                        .map(AggregateCall::result)
                        .toList();
    }

    private Optional<Expr> timeIn(Rel.Join join) {
        Optional<Expr> time = timeIn(Lists.join(
                Lists.<Rel.JoinKey, Expr>map(join.keys(), Rel.JoinKey::equality),
                join.condition().conjuncts()));
        if (join.mark() != null) {
            time.ifPresent(value -> timesByMark.put(join.mark(), value));
        }
        return time.filter(_ -> join.kind() == Rel.JoinKind.INNER || join.kind() == Rel.JoinKind.SEMI);
    }

    private Optional<Expr> timeIn(List<Expr> terms) {
        return terms.stream()
                .flatMap(term -> term instanceof Expr.Compare compare
                        ? Stream.concat(
                                timeIf(compare.left(), compare.right()), timeIf(compare.right(), compare.left()))
                        : Stream.ofNullable(term instanceof Expr.Ref ref ? timesByMark.get(ref.column()) : null))
                .findFirst();
    }

    /** A greatest number may be a version, under which a night was sent again. */
    private Stream<Expr> timeIf(Expr own, Expr other) {
        return Stream.of(own)
                .filter(_ -> own.type().equals(DATE) || own.type().sql().startsWith("TIMESTAMP"))
                .filter(_ -> readsOnly(fromSource, own) && !readsOnly(latest, own) && readsOnly(latest, other));
    }

    private void follow(List<Assignment> assignments) {
        for (Set<Column> kind : List.of(fromSource, latest)) {
            assignments.stream()
                    .filter(assignment -> readsOnly(kind, assignment.value()))
                    .forEach(assignment -> kind.add(assignment.column()));
        }
    }

    private static boolean readsOnly(Set<Column> columns, Expr value) {
        return !value.reads().isEmpty() && columns.containsAll(value.reads());
    }
}
