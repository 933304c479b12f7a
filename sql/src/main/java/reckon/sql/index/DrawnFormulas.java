package reckon.sql.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.Zones;
import reckon.plan.night.Drawing;
import reckon.plan.night.RunAccount;

/**
 * Finds the columns that follow from drawn values and the rest of their own row. If two runs compute one by the same
 * formula, and agree in the other columns, then it can differ only by what they drew. Whatever is in doubt has no formula.
 */
public final class DrawnFormulas {
    /** Each gives some of its first argument's values, and computes nothing from them. */
    private static final Set<String> PICKING = Set.of(
            "min",
            "max",
            "any_value",
            "arbitrary",
            "first",
            "last",
            "arg_min",
            "arg_max",
            "min_by",
            "max_by",
            "first_value",
            "last_value",
            "nth_value");

    /** As those, unless a third argument stands in for a value that is not there. */
    private static final Set<String> SHIFTING = Set.of("lag", "lead");

    private static final Set<String> LISTING = Set.of("list", "array_agg");

    /** Each gives NULL for a scalar that is NULL, so its result still shows whether a row has a drawn value. */
    private static final Set<String> SPELLING =
            Set.of("||", "lpad", "rpad", "printf", "format", "upper", "lower", "+", "-", "*");

    private static final Formula PLAIN = new Formula(Drawing.PLAIN, List.of(), false);

    /** @param needs the other columns of the row that it reads, which the digest knows by their places here */
    private record Formula(String digest, List<Column> needs, boolean mayLack) {
        Formula lacking() {
            return new Formula(digest, needs, true);
        }
    }

    private final Map<Column, Formula> formulas = new HashMap<>();

    private final String timeZone;

    private DrawnFormulas(String timeZone) {
        this.timeZone = timeZone;
    }

    /** As {@link RunAccount} keeps them. */
    public static SortedMap<String, SortedMap<String, String>> ofOutputs(List<Step> steps, String timeZone) {
        DrawnFormulas found = new DrawnFormulas(timeZone);
        SortedMap<String, SortedMap<String, String>> byTable = new TreeMap<>();
        for (Step step : steps) {
            step.body().operators().toList().reversed().forEach(found::follow);
            if (step.role() == Pipeline.Role.OUTPUT) {
                byTable.put(step.name(), found.byName(step.body().columns()));
            }
        }
        return byTable;
    }

    private SortedMap<String, String> byName(List<Column> columns) {
        SortedMap<String, String> byName = new TreeMap<>();
        for (Column column : columns) {
            Formula own = formulas.get(column);
            if (own != null && columns.containsAll(own.needs)) {
                String digest =
                        own.needs.isEmpty() ? own.digest : digestOf(own.digest + Lists.map(own.needs, Column::name));
                byName.put(column.name(), new Drawing(digest, own.mayLack).text());
            }
        }
        return byName;
    }

    private void follow(Rel rel) {
        switch (rel) {
            case Rel.Numbering numbering -> formulas.put(numbering.result(), PLAIN);
            case Rel.Read read -> assign(read.assignments());
            case Rel.Project project -> assign(project.assignments());
            case Rel.Unnest unnest ->
                unnest.lists()
                        .forEach(list -> note(list.column(), of(list.value()).map(whole -> around("unnest", whole))));
            case Rel.Join join ->
                paddedBy(join).forEach(column -> formulas.computeIfPresent(column, (_, own) -> own.lacking()));
            case Rel.Union union -> unite(union);
            case Rel.Aggregate aggregate -> aggregate.calls().forEach(call -> gather(call, aggregate.keys()));
            case Rel.Window window -> window.calls().forEach(call -> gather(call.call(), window.keys()));
            default -> {}
        }
    }

    private static List<Column> paddedBy(Rel.Join join) {
        return switch (join.kind()) {
            case LEFT, SINGLE -> join.right().columns();
            case FULL -> join.columns();
            case INNER, SEMI, ANTI, MARK -> List.of();
        };
    }

    private void note(Column column, Optional<Formula> formula) {
        formula.ifPresent(found -> formulas.put(column, found));
    }

    private void assign(List<Assignment> row) {
        row.forEach(each -> note(each.column(), in(row, each.value())));
    }

    /** A row does not tell its branch, so all branches that have a value must agree. */
    private void unite(Rel.Union union) {
        for (Column column : union.columns()) {
            List<Optional<Formula>> found = union.branches().stream()
                    .filter(branch -> !isNull(branch, union.columns().indexOf(column)))
                    .map(branch -> Assignment.pairs(union.columns(), branch.columns()))
                    .map(row -> in(row, row.get(union.columns().indexOf(column)).value()))
                    .toList();
            List<Optional<Formula>> lacking = Lists.distinct(Lists.map(found, each -> each.map(Formula::lacking)));
            if (lacking.size() == 1) {
                boolean areAllAlike = Collections.frequency(found, found.getFirst())
                        == union.branches().size();
                note(column, (areAllAlike ? found : lacking).getFirst());
            }
        }
    }

    private static boolean isNull(Rel branch, int place) {
        return branch instanceof Rel.Project project
                && switch (uncast(project.assignments().get(place).value())) {
                    case Expr.Literal literal -> literal.text() == null;
                    case Expr.Ref(Column column) ->
                        isNull(project.input(), project.input().columns().indexOf(column));
                    default -> false;
                };
    }

    /** The values come from other rows, which have only the keys in common with the result's. */
    private void gather(AggregateCall call, List<Column> keys) {
        String function = call.function();
        boolean picks = PICKING.contains(function)
                || (SHIFTING.contains(function) && call.arguments().size() < 3);
        if (!picks && !LISTING.contains(function)) {
            return;
        }
        Expr value = call.arguments().getFirst();
        note(
                call.result(),
                of(value)
                        .filter(formula -> keys.containsAll(formula.needs)
                                && (picks || value.type().kind() != Type.Kind.LIST))
                        .map(formula -> picks ? formula.lacking() : around("list", formula)));
    }

    private static Formula around(String function, Formula inner) {
        return new Formula(digestOf(function + inner.digest), inner.needs, true);
    }

    /** With the row's copies of what it needs. */
    private Optional<Formula> in(List<Assignment> row, Expr value) {
        return of(value).flatMap(formula -> {
            List<Column> copies = formula.needs.stream()
                    .flatMap(need -> row.stream()
                            .filter(each -> each.value().equals(need.ref()))
                            .limit(1))
                    .map(Assignment::column)
                    .toList();
            return Optional.of(new Formula(formula.digest, copies, formula.mayLack))
                    .filter(_ -> copies.size() == formula.needs.size());
        });
    }

    private Optional<Formula> of(Expr value) {
        if (value instanceof Expr.Cast cast) {
            Optional<Formula> plain = of(cast.input()).filter(formula -> formula.digest.equals(Drawing.PLAIN));
            if (plain.isPresent()) {
                return plain;
            }
        }
        if (value instanceof Expr.Ref(Column column)) {
            return Optional.ofNullable(formulas.get(column));
        }
        if (!isDrawn(value) || testsADraw(value) || hidesALack(value)) {
            return Optional.empty();
        }
        if (value.operands().isEmpty()) {
            return Optional.of(PLAIN);
        }
        List<Column> needs = new ArrayList<>();
        Expr nameless = value.substitute(column -> {
            Formula part = Objects.requireNonNullElse(formulas.get(column), new Formula("", List.of(column), false));
            needs.addAll(Lists.filter(part.needs, need -> !needs.contains(need)));
            return new Expr.Template(
                    List.of(part.digest + Lists.map(part.needs, needs::indexOf)), List.of(), column.type());
        });
        return Optional.of(
                new Formula(digestOf(nameless + (Zones.bearOn(value) ? timeZone : "")), needs, mayLack(value)));
    }

    private boolean isDrawn(Expr value) {
        return value.makesChoice() || value.reads().stream().anyMatch(formulas::containsKey);
    }

    /** A condition can tell whether a row has a number at all, which is more than which one it has. */
    private boolean testsADraw(Expr value) {
        return value.type().equals(Type.BOOLEAN)
                ? isDrawn(value)
                : value.operands().stream().anyMatch(this::testsADraw);
    }

    private boolean mayLack(Expr value) {
        return value.reads().stream().map(formulas::get).anyMatch(formula -> formula != null && formula.mayLack);
    }

    /** Whether a row that has no drawn value, or fewer than before, could pass for one that has drawn others. */
    private boolean hidesALack(Expr value) {
        if (value instanceof Expr.Ref || !mayLack(value)) {
            return false;
        }
        boolean spells =
                value instanceof Expr.Cast || (value instanceof Expr.Call call && SPELLING.contains(call.function()));
        return !spells
                || value.operands().stream()
                        .anyMatch(part -> !part.type().children().isEmpty() || hidesALack(part));
    }

    private static Expr uncast(Expr value) {
        return value instanceof Expr.Cast cast ? uncast(cast.input()) : value;
    }

    private static String digestOf(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
    }
}
