package reckon.planner.rewrite;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.Type;

/**
 * Makes a pipeline that leaves out its bills tell whether that has worked. It gets one more output, which is never published. That
 * has a row if its table repeats a row of its earlier ones in every column by which it looks them up, so that a window of dates
 * or a key has missed it. A pipeline that looks up all of them by the one column that it writes keeps its plan.
 */
public final class BilledAgain {
    /** No pipeline can give a table this name. */
    public static final String TABLE = "(billed again)";

    /** The like output for rows that differ only in the date of their bill, on which the window lies. Fees do so by design. */
    public static final String REDATED = "(billed again later)";

    private final Step table;
    private final int source;
    private final Lookups lookups;
    /** Whether the table's rows were compared with earlier amounts: a row that was found may then well be billed again. */
    private final boolean isCompared;
    /** The fields that the lookups test, with their types. */
    private final Map<String, Type> tested = new LinkedHashMap<>();
    /** The table's columns for those. */
    private final Map<String, Column> written = new HashMap<>();

    private BilledAgain(Pipeline pipeline, Step table, int source, LeavesOutBilled.Proof proof) {
        this.table = table;
        this.source = source;
        List<Step> steps = stepsUpTo(table, pipeline);
        lookups = new Lookups(steps, source);
        isCompared = steps.stream()
                .anyMatch(step ->
                        proof.compared().getOrDefault(step.name(), Set.of()).contains(source));
        List<String> numbered = NumberedColumns.of(pipeline).getOrDefault(table.name(), List.of());
        for (var field : pipeline.sources().get(source).fields()) {
            if (lookups.tests(field.name())) {
                tested.put(field.name(), field.type());
                table.body().columns().stream()
                        .filter(own -> own.name().equalsIgnoreCase(field.name()) && !numbered.contains(own.name()))
                        .forEach(own -> written.put(field.name(), own));
            }
        }
    }

    /**
     * @param bound the pipeline that the proof is of
     * @param extended the same, perhaps with more outputs
     * @param hasTable whether a source would show this output to a later run
     */
    public static Pipeline tell(
            Pipeline bound, Pipeline extended, LeavesOutBilled.Proof proof, BiPredicate<Integer, String> hasTable) {
        ColumnFactory columns = new ColumnFactory(extended.nextColumnId());
        List<Rel> repeats = new ArrayList<>();
        List<Rel> redated = new ArrayList<>();
        for (Step table : bound.steps()) {
            for (int source : proof.thinning().getOrDefault(table.name(), List.of())) {
                if (hasTable.test(source, table.name())
                        && bound.sources().get(source).rows() > 0) {
                    BilledAgain check = new BilledAgain(bound, table, source, proof);
                    check.count(Set.of(), columns).ifPresent(repeats::add);
                    if (!check.datesOfBilling().isEmpty()) {
                        check.count(check.datesOfBilling(), columns).ifPresent(redated::add);
                    }
                }
            }
        }
        if (repeats.isEmpty()) {
            return extended;
        }
        int line = bound.steps().getLast().line();
        List<Step> steps = new ArrayList<>(extended.steps());
        steps.add(output(TABLE, repeats, line, columns));
        if (!redated.isEmpty()) {
            steps.add(output(REDATED, redated, line, columns));
        }
        return new Pipeline(extended.sources(), List.copyOf(steps), columns.nextId());
    }

    private static Step output(String name, List<Rel> counts, int line, ColumnFactory columns) {
        Column count = columns.create("repeats", Type.BIGINT);
        Rel some = new Rel.Filter(
                new Rel.Union(counts, List.of(count)),
                new Expr.Compare(Expr.Comparison.GREATER, count.ref(), Expr.bigint(0)));
        return new Step(name, Role.OUTPUT, some, line);
    }

    private static List<Step> stepsUpTo(Step table, Pipeline pipeline) {
        Set<String> read = new HashSet<>(Set.of(table.name()));
        List<Step> steps = new ArrayList<>();
        for (Step step : pipeline.steps().reversed()) {
            if (read.contains(step.name())) {
                steps.add(step);
                Rels.readSteps(step.body()).forEach(read::add);
            }
        }
        return steps.reversed();
    }

    private Set<String> datesOfBilling() {
        return written.entrySet().stream()
                .filter(own -> lookups.onlyBounds(own.getKey()) && lookups.isConstant(own.getValue()))
                .map(Map.Entry::getKey)
                .collect(toSet());
    }

    /** @param ignored the fields in which a repeat may differ */
    private Optional<Rel> count(Set<String> ignored, ColumnFactory columns) {
        if (lookups.keyFields().isEmpty() || written.size() < tested.size()) {
            return Optional.empty();
        }
        Map<String, Column> fields = new LinkedHashMap<>();
        tested.forEach((name, type) -> fields.put(name, columns.create(name, type)));
        List<Expr> missable = missable(fields);
        if (missable.isEmpty()) {
            return Optional.empty();
        }
        List<Column> origins = table.body().columns();
        List<Column> read = Lists.map(origins, columns::copy);
        List<Assignment> cast = new ArrayList<>();
        List<Rel.JoinKey> equal = new ArrayList<>();
        for (Column field : fields.values()) {
            if (ignored.contains(field.name())) {
                continue;
            }
            Column own = read.get(origins.indexOf(written.get(field.name())));
            Column value = columns.copy(field);
            cast.add(new Assignment(
                    value, own.type().equals(field.type()) ? own.ref() : new Expr.Cast(own.ref(), field.type(), true)));
            equal.add(new Rel.JoinKey(value, field, true));
        }
        // Nothing says that two rows without any key are the same.
        Expr hasKey = new Expr.Not(Expr.and(nullTests(fields, lookups.keyFields())));
        Rel both = new Rel.Join(
                Rel.JoinKind.SEMI,
                new Rel.Project(new Rel.Read(table.name(), read, origins), cast),
                new Rel.Filter(
                        new Rel.Scan(source, List.copyOf(fields.values())),
                        missable.contains(Expr.Literal.TRUE) ? hasKey : Expr.and(List.of(hasKey, Expr.or(missable)))),
                equal,
                Expr.Literal.TRUE,
                null);
        return Optional.of(new Rel.Aggregate(
                both, List.of(), List.of(AggregateCall.of(columns.create("repeats", Type.BIGINT), "count_star"))));
    }

    /** Tests for the earlier rows which the table can repeat, but only if a lookup has missed them. */
    private List<Expr> missable(Map<String, Column> fields) {
        if (!isCompared && !lookups.searchesAllFor(written)) {
            return List.of(Expr.Literal.TRUE);
        }
        return Lists.join(
                lookups.hidden(name -> Objects.requireNonNull(fields.get(name))).stream()
                        .toList(),
                nullTests(fields, lookups.partsOfKeys()));
    }

    private static List<Expr> nullTests(Map<String, Column> fields, Set<String> names) {
        return fields.values().stream()
                .filter(field -> names.contains(field.name()))
                .<Expr>map(field -> new Expr.IsNull(field.ref()))
                .toList();
    }
}
