package reckon.sql.index;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;

/** The columns of a pipeline that are computed from values of one kind. */
final class Derived {
    /** They keep the digits of an instant. Any other function may cut it down to a period, which is a sound key. */
    private static final Set<String> KEEPING_INSTANTS = Set.of(
            "||",
            "+",
            "-",
            "concat",
            "coalesce",
            "ifnull",
            "nullif",
            "greatest",
            "least",
            "format",
            "printf",
            "replace",
            "lower",
            "upper",
            "concat_ws",
            "timezone",
            "epoch",
            "epoch_ms",
            "epoch_us",
            "epoch_ns",
            "hash",
            "md5",
            "sha1",
            "sha256");

    private enum From {
        DRAWS,
        CHANCE,
        INSTANT
    }

    private final Set<Column> columns = new HashSet<>();
    private final From from;
    private final BiPredicate<Expr, Set<Column>> test;

    private Derived(List<Step> steps, From from, BiPredicate<Expr, Set<Column>> test) {
        this.from = from;
        this.test = test;
        steps.forEach(step -> step.body().operators().toList().reversed().forEach(this::follow));
    }

    /** From next_number, random or uuid. */
    static Set<Column> fromDraws(List<Step> steps) {
        return new Derived(steps, From.DRAWS, Derived::readsAChoice).columns;
    }

    /** From a random value, or from a row's place in a random order. */
    static Set<Column> fromChance(List<Step> steps) {
        return new Derived(steps, From.CHANCE, Derived::readsAChoice).columns;
    }

    /** @param folded what each constant formula has become, with operands first */
    static Set<Column> fromInstant(List<Step> steps, List<Expr> instant, Map<Expr, Expr> folded) {
        Set<Expr> forms = new HashSet<>(instant);
        folded.forEach((formula, value) -> {
            if (keeps(formula, forms, Set.of())) {
                forms.add(value);
            }
        });
        return new Derived(steps, From.INSTANT, (value, known) -> keeps(value, forms, known)).columns;
    }

    static boolean readsAChoice(Expr value, Set<Column> known) {
        return value.makesChoice() || value.reads().stream().anyMatch(known::contains);
    }

    private static boolean keeps(Expr value, Set<Expr> instant, Set<Column> known) {
        boolean passesOn = value instanceof Expr.Case
                || (value instanceof Expr.Cast cast && cast.to().kind() != Type.Kind.DATE)
                || (value instanceof Expr.Call call && KEEPING_INSTANTS.contains(call.function()));
        return instant.contains(value)
                || (value instanceof Expr.Ref(Column column) && known.contains(column))
                || (passesOn && value.operands().stream().anyMatch(operand -> keeps(operand, instant, known)));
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
            case Rel.Aggregate aggregate ->
                aggregate
                        .calls()
                        .forEach(call -> follow(
                                Lists.join(call.arguments(), asOrder(SortKey.columnsOf(call.orderBy()))),
                                call.result()));
            case Rel.Window window -> {
                List<Expr> order = asOrder(Lists.join(window.keys(), SortKey.columnsOf(window.orderBy())));
                window.calls().forEach(call -> follow(Lists.join(call.call().arguments(), order), call.result()));
            }
            case Rel.Values values ->
                values.columns()
                        .forEach(column -> follow(
                                Lists.map(
                                        values.rows(),
                                        row -> row.get(values.columns().indexOf(column))),
                                column));
            case Rel.Opaque opaque -> {
                if (from == From.DRAWS
                        && (opaque.makesChoice()
                                || opaque.tables().stream()
                                        .flatMap(table -> table.columns().stream())
                                        .anyMatch(columns::contains))) {
                    columns.addAll(opaque.columns());
                }
            }
            case Rel.Scan _, Rel.Filter _, Rel.Join _, Rel.Dedup _, Rel.Limit _ -> {}
            case Rel.SieveBits _, Rel.Sieve _, Rel.Receive _, Rel.Lookup _, Rel.AssignRange _, Rel.Sample _ -> {}
        }
    }

    private List<Expr> asOrder(List<Column> order) {
        return from == From.CHANCE ? Lists.map(order, Column::ref) : List.of();
    }

    private void follow(List<Assignment> assignments) {
        assignments.forEach(assignment -> follow(List.of(assignment.value()), assignment.column()));
    }

    private void follow(List<Expr> values, Column result) {
        if (values.stream().anyMatch(value -> test.test(value, columns))) {
            columns.add(result);
        }
    }
}
