package reckon.sql.index;

import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Spelling;
import reckon.plan.WindowCall;
import reckon.sql.lower.Clock;

/** The columns of a pipeline that are computed from values of one kind. */
final class Derived {
    private enum From {
        DRAWS,
        CHANCE,
        MARKS
    }

    private final Set<Column> columns = new HashSet<>();
    private final From from;

    /** The operators and steps in which chance decides which rows there are. */
    private final Set<Rel> picked = Collections.newSetFromMap(new IdentityHashMap<>());

    private final Set<String> pickedSteps = new TreeSet<>(Spelling.ORDER);

    private Derived(List<Step> steps, From from) {
        this.from = from;
        for (Step step : steps) {
            for (Rel rel : step.body().operators().toList().reversed()) {
                follow(rel);
                if (from == From.CHANCE) {
                    followRows(rel);
                }
            }
            if (picked.contains(step.body())) {
                pickedSteps.add(step.name());
            }
        }
    }

    /** From next_number, random or uuid. */
    static Set<Column> fromDraws(List<Step> steps) {
        return new Derived(steps, From.DRAWS).columns;
    }

    /** From a random value, from a row's place in a random order, or from several rows that chance has picked. */
    static Set<Column> fromChance(List<Step> steps) {
        return new Derived(steps, From.CHANCE).columns;
    }

    /** From what a marked {@link Clock} gives, or from a row's place in an order by that. */
    static Set<Column> fromMarks(List<Step> steps) {
        return new Derived(steps, From.MARKS).columns;
    }

    /** Whether a random value decides which rows the step has. */
    static boolean picksByChance(List<Step> steps, String name) {
        return new Derived(steps, From.CHANCE).pickedSteps.contains(name);
    }

    private void followRows(Rel rel) {
        if (picks(rel) || rel.inputs().stream().anyMatch(picked::contains)) {
            picked.add(rel);
            switch (rel) {
                case Rel.Aggregate aggregate -> aggregate.calls().forEach(call -> columns.add(call.result()));
                case Rel.Window window -> window.calls().forEach(call -> columns.add(call.result()));
                default -> {}
            }
        }
    }

    private boolean picks(Rel rel) {
        return switch (rel) {
            case Rel.Read read -> pickedSteps.contains(read.step());
            case Rel.Filter filter -> readsAChoice(filter.predicate(), columns);
            case Rel.Join join ->
                readsAChoice(join.condition(), columns)
                        || join.keys().stream()
                                .anyMatch(key -> columns.contains(key.left()) || columns.contains(key.right()));
            case Rel.Limit limit -> SortKey.columnsOf(limit.orderBy()).stream().anyMatch(columns::contains);
            case Rel.Dedup dedup -> SortKey.columnsOf(dedup.orderBy()).stream().anyMatch(columns::contains);
            case Rel.Opaque opaque -> opaque.makesChoice();
            default -> false;
        };
    }

    private static boolean readsAChoice(Expr value, Set<Column> known) {
        return value.makesChoice() || value.reads().stream().anyMatch(known::contains);
    }

    private void follow(Rel rel) {
        switch (rel) {
            case Rel.Numbering numbering -> {
                if (from == From.DRAWS) {
                    columns.add(numbering.result());
                }
            }
            case Rel.Read read -> follow(read.assignments());
            case Rel.Project project -> follow(project.assignments());
            case Rel.Unnest unnest -> follow(unnest.lists());
            case Rel.Union union ->
                union.branches().forEach(branch -> follow(Assignment.pairs(union.columns(), branch.columns())));
            case Rel.Aggregate aggregate -> aggregate.calls().forEach(call -> follow(operandsOf(call), call.result()));
            case Rel.Window window -> {
                List<Expr> order = asOrder(Lists.join(window.keys(), SortKey.columnsOf(window.orderBy())));
                for (WindowCall call : window.calls()) {
                    List<Expr> bounds = Stream.of(
                                    call.frame().start(), call.frame().end())
                            .flatMap(bound -> Stream.ofNullable(bound.offset()))
                            .toList();
                    follow(Lists.join(operandsOf(call.call()), Lists.join(order, bounds)), call.result());
                }
            }
            case Rel.Values values ->
                values.columns()
                        .forEach(column -> follow(
                                Lists.map(
                                        values.rows(),
                                        row -> row.get(values.columns().indexOf(column))),
                                column));
            case Rel.Opaque opaque -> {
                if (from != From.CHANCE
                        && (opaque.makesChoice()
                                || Clock.hasMark(opaque.sql())
                                || opaque.tables().stream()
                                        .flatMap(table -> table.columns().stream())
                                        .anyMatch(columns::contains))) {
                    columns.addAll(opaque.columns());
                }
            }
            case Rel.Join join -> {
                if (join.mark() != null) {
                    follow(
                            Lists.join(List.of(join.condition()), Lists.map(join.keys(), Rel.JoinKey::equality)),
                            join.mark());
                }
            }
            case Rel.Scan _, Rel.Filter _, Rel.Dedup _, Rel.Limit _ -> {}
            case Rel.SieveBits _, Rel.Sieve _, Rel.Receive _, Rel.Lookup _, Rel.AssignRange _, Rel.Sample _ -> {}
        }
    }

    private List<Expr> operandsOf(AggregateCall call) {
        return Lists.join(
                Lists.join(call.arguments(), List.of(call.filter())), asOrder(SortKey.columnsOf(call.orderBy())));
    }

    private static boolean isMarked(Expr value) {
        return (value instanceof Expr.Literal literal && Clock.hasMark(String.valueOf(literal.text())))
                || (value instanceof Expr.Template template
                        && template.parts().stream().anyMatch(Clock::hasMark))
                || value.operands().stream().anyMatch(Derived::isMarked);
    }

    private List<Expr> asOrder(List<Column> order) {
        return from != From.DRAWS ? Lists.map(order, Column::ref) : List.of();
    }

    private void follow(List<Assignment> assignments) {
        assignments.forEach(assignment -> follow(List.of(assignment.value()), assignment.column()));
    }

    private void follow(List<Expr> values, Column result) {
        if (values.stream()
                .anyMatch(value -> readsAChoice(value, columns) || (from == From.MARKS && isMarked(value)))) {
            columns.add(result);
        }
    }
}
