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
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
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
import reckon.plan.night.Night;

/**
 * Makes a pipeline that leaves out its bills tell whether that has worked. It gets one more output, which is never published. That
 * has a row if its table repeats a row of its earlier ones in every column by which it looks them up, so that a window of dates
 * or a key has missed it. If it looks them up in a table of all rows seen, its numbered tables are compared with that one.
 */
public final class BilledAgain {
    /** No pipeline can give a table this name. */
    public static final String TABLE = "(billed again)";

    private final Step table;
    private final int source;
    private final Lookups lookups;
    /** Whether the source has the table's own earlier rows, and not those of a table of all rows seen. */
    private final boolean isOwn;
    /** Whether a column that an earlier table lacks can be read as NULL. */
    private final boolean fillsColumns;
    /** Whether the table's rows were compared with earlier amounts: a row that was found may then well be billed again. */
    private final boolean isCompared;
    /** The source's fields, with their types. */
    private final Map<String, Type> types = new LinkedHashMap<>();
    /** The table's columns for those, but for its numbers. */
    private final Map<String, Column> written = new HashMap<>();

    private BilledAgain(Pipeline pipeline, Step table, int source, boolean isOwn, LeavesOutBilled.Proof proof) {
        this.table = table;
        this.isOwn = isOwn;
        fillsColumns = pipeline.sources().get(source).spec().options().containsKey("union_by_name");
        this.source = source;
        List<Step> steps = stepsUpTo(table, pipeline);
        lookups = new Lookups(steps, source);
        isCompared = steps.stream()
                .anyMatch(step ->
                        proof.compared().getOrDefault(step.name(), Set.of()).contains(source));
        List<String> numbered = NumberedColumns.of(pipeline).getOrDefault(table.name(), List.of());
        for (var field : pipeline.sources().get(source).fields()) {
            types.put(field.name(), field.type());
            table.body().columns().stream()
                    .filter(own -> own.name().equalsIgnoreCase(field.name()) && !numbered.contains(own.name()))
                    .forEach(own -> written.put(field.name(), own));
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
        Map<String, List<Rel>> counts = new LinkedHashMap<>();
        BiConsumer<String, Optional<Rel>> add = (output, count) -> count.ifPresent(
                rel -> counts.computeIfAbsent(output, _ -> new ArrayList<>()).add(rel));
        for (BilledAgain check : checksOf(bound, proof, hasTable)) {
            add.accept(TABLE, check.missed(Set.of(), columns));
            add.accept(tableOf(Night.Repeat.WITH_NULL), check.unmatchable(columns));
            check.lookups.keyFields().stream()
                    .sorted()
                    .forEach(name -> add.accept(tableOf(Night.Repeat.WITH_NULL), check.billedWithout(name, columns)));
            if (!check.datesThatMayMove().isEmpty()) {
                add.accept(tableOf(Night.Repeat.REDATED), check.missed(check.datesThatMayMove(), columns));
            }
        }
        if (counts.isEmpty()) {
            return extended;
        }
        int line = bound.steps().getLast().line();
        List<Step> steps = new ArrayList<>(extended.steps());
        counts.forEach((name, rels) -> steps.add(output(name, rels, line, columns)));
        return new Pipeline(extended.sources(), List.copyOf(steps), columns.nextId());
    }

    private static List<BilledAgain> checksOf(
            Pipeline bound, LeavesOutBilled.Proof proof, BiPredicate<Integer, String> hasTable) {
        Map<String, List<String>> numbered = NumberedColumns.of(bound);
        BiPredicate<Integer, String> thins = (source, table) ->
                proof.thinning().getOrDefault(table, List.of()).contains(source);
        List<BilledAgain> checks = new ArrayList<>();
        for (Step table : bound.steps()) {
            for (int source : proof.thinning().getOrDefault(table.name(), List.of())) {
                List<String> shown = numbered.keySet().stream()
                        .filter(output -> hasTable.test(source, output))
                        .toList();
                boolean isOwn = shown.contains(table.name());
                boolean isOfSeenRows = !shown.isEmpty()
                        && shown.stream().noneMatch(output -> thins.test(source, output))
                        && !numbered.getOrDefault(table.name(), List.of()).isEmpty();
                if ((isOwn || isOfSeenRows) && bound.sources().get(source).rows() > 0) {
                    BilledAgain check = new BilledAgain(bound, table, source, isOwn, proof);
                    if (isOwn || check.lookups.searchesFor(check.written)) {
                        checks.add(check);
                    }
                }
            }
        }
        return checks;
    }

    /** The like output for repeats that need not be second bills. */
    public static String tableOf(Night.Repeat kind) {
        return switch (kind) {
            case REDATED -> "(billed again later)";
            case WITH_NULL -> "(billed again with NULL)";
        };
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

    /** The bounds of windows that are dates of billing, or that the table does not show. */
    private Set<String> datesThatMayMove() {
        return types.keySet().stream()
                .filter(lookups::onlyBounds)
                .filter(name -> Optional.ofNullable(written.get(name))
                        .map(lookups::isConstant)
                        .orElse(!isOwn))
                .collect(toSet());
    }

    /**
     * Counts the repeats of rows with a whole key, which a lookup should have found.
     *
     * @param ignored the fields in which a repeat may differ
     */
    private Optional<Rel> missed(Set<String> ignored, ColumnFactory columns) {
        Map<String, Column> fields = scanOf(lookups::tests, columns);
        if (lookups.keyFields().isEmpty()
                || !fields.keySet().stream().allMatch(name -> ignored.contains(name) || written.containsKey(name))) {
            return Optional.empty();
        }
        Expr hasKey = new Expr.Not(Expr.or(nullTests(fields, lookups.keyFields())));
        Optional<Expr> missable = isCompared || !isOwn || lookups.searchesAllFor(written)
                ? lookups.hidden(name -> Objects.requireNonNull(fields.get(name)))
                        .map(hidden -> Expr.and(List.of(hasKey, hidden)))
                : Optional.of(hasKey);
        return missable.map(test -> count(fields, test, ignored, columns));
    }

    /** Counts the repeats of keys with a NULL in them. Other columns could tell more, but those that nothing reads may have any type. */
    private Optional<Rel> unmatchable(ColumnFactory columns) {
        boolean isLookedUp = lookups.searchesFor(written);
        if (lookups.strictFields().isEmpty()
                || (!isLookedUp && lookups.keyFields().size() == 1)
                || !written.keySet().containsAll(lookups.keyFields())) {
            return Optional.empty();
        }
        Map<String, Column> fields = scanOf(lookups.keyFields()::contains, columns);
        Expr hasNull = Expr.or(nullTests(fields, lookups.strictFields()));
        // A row without any key may be a total, which no lookup has met.
        Expr test = isLookedUp
                ? hasNull
                : Expr.and(List.of(hasNull, new Expr.Not(Expr.and(nullTests(fields, lookups.keyFields())))));
        return Optional.of(count(fields, test, Set.of(), columns));
    }

    /** Counts the rows whose other key fields were only ever billed without this one, as before a key gained it. */
    private Optional<Rel> billedWithout(String name, ColumnFactory columns) {
        Set<String> key = lookups.keyFields();
        if (!fillsColumns || key.size() == 1 || !written.keySet().containsAll(key)) {
            return Optional.empty();
        }
        Map<String, Column> without = scanOf(key::contains, columns);
        Map<String, Column> with = scanOf(key::contains, columns);
        Rel rows = rowsOf(scanOf(other -> key.contains(other) && !other.equals(name), columns), columns);
        Rel met = joined(Rel.JoinKind.SEMI, rows, without, Expr.or(nullTests(without, Set.of(name))));
        return Optional.of(countOf(
                joined(Rel.JoinKind.ANTI, met, with, new Expr.Not(Expr.or(nullTests(with, Set.of(name))))), columns));
    }

    private Map<String, Column> scanOf(Predicate<String> wanted, ColumnFactory columns) {
        Map<String, Column> fields = new LinkedHashMap<>();
        types.keySet().stream()
                .filter(wanted)
                .forEach(name -> fields.put(name, columns.create(name, Objects.requireNonNull(types.get(name)))));
        return fields;
    }

    /** The table's values for these fields. */
    private Rel rowsOf(Map<String, Column> fields, ColumnFactory columns) {
        List<Column> origins = table.body().columns();
        List<Column> read = Lists.map(origins, columns::copy);
        List<Assignment> cast = new ArrayList<>();
        for (Column field : fields.values()) {
            Column own = read.get(origins.indexOf(written.get(field.name())));
            cast.add(new Assignment(
                    field, own.type().equals(field.type()) ? own.ref() : new Expr.Cast(own.ref(), field.type(), true)));
        }
        return new Rel.Project(new Rel.Read(table.name(), read, origins), cast);
    }

    /** Counts the table's rows that equal an earlier one which passes the test. */
    private Rel count(Map<String, Column> fields, Expr test, Set<String> ignored, ColumnFactory columns) {
        Rel rows = rowsOf(scanOf(name -> fields.containsKey(name) && !ignored.contains(name), columns), columns);
        return countOf(joined(Rel.JoinKind.SEMI, rows, fields, test), columns);
    }

    /** With the earlier rows that pass the test, by all columns of the left side. */
    private Rel joined(Rel.JoinKind kind, Rel rows, Map<String, Column> fields, Expr test) {
        return new Rel.Join(
                kind,
                rows,
                new Rel.Filter(new Rel.Scan(source, List.copyOf(fields.values())), test),
                Lists.map(
                        rows.columns(),
                        own -> new Rel.JoinKey(own, Objects.requireNonNull(fields.get(own.name())), true)),
                Expr.Literal.TRUE,
                null);
    }

    private static Rel countOf(Rel rows, ColumnFactory columns) {
        return new Rel.Aggregate(
                rows, List.of(), List.of(AggregateCall.of(columns.create("repeats", Type.BIGINT), "count_star")));
    }

    private static List<Expr> nullTests(Map<String, Column> fields, Set<String> names) {
        return fields.values().stream()
                .filter(field -> names.contains(field.name()))
                .<Expr>map(field -> new Expr.IsNull(field.ref()))
                .toList();
    }
}
