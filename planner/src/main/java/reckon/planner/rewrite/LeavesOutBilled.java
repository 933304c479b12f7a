package reckon.planner.rewrite;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/**
 * Proves that published tables decide which rows a pipeline numbers. Every way from a source to a numbering must pass an
 * anti join with such a table, a test that a row has no match in it, or a comparison with what it says was billed. To
 * read it is not enough: a pipeline that carries a balance forward would bill a night twice like any other.
 */
public final class LeavesOutBilled {
    /**
     * @param ways for each way to the numbers, or else to one output, the indexes of the sources that thin it out; empty
     *     without a proof
     * @param thinning for each output, the sources that thin out all of its rows
     * @param compared for each step, the sources whose values are compared with tonight's
     */
    public record Proof(
            List<List<Integer>> ways, Map<String, List<Integer>> thinning, Map<String, Set<Integer>> compared) {}

    /**
     * @param ways for each by which rows get here, the published sources that have thinned them out
     * @param tables the published sources that its rows are made from
     * @param hasInput whether they are made from input files too
     * @param complete whether it still has a row for every row of those tables, or of a period of them
     * @param single whether it is one row of totals
     */
    private record Flow(
            Set<SortedSet<Integer>> ways, Set<Integer> tables, boolean hasInput, boolean complete, boolean single) {
        static final Flow NONE = new Flow(Set.of(), Set.of(), false, true, false);

        Flow with(Flow other) {
            return new Flow(
                    both(ways, other.ways),
                    both(tables, other.tables),
                    hasInput || other.hasInput,
                    complete && other.complete,
                    false);
        }

        Flow by(Set<SortedSet<Integer>> newWays) {
            return new Flow(newWays, tables, hasInput, complete, single);
        }

        Flow thinnedBy(Set<Integer> sources) {
            return by(ways.stream()
                    .<SortedSet<Integer>>map(way -> new TreeSet<>(both(way, sources)))
                    .collect(Collectors.toCollection(LinkedHashSet::new)));
        }

        /** The tables that it can show to have a row, or a value. */
        Set<Integer> evidence() {
            return complete && !hasInput ? tables : Set.of();
        }
    }

    private final Pipeline pipeline;
    private final IntPredicate listsBills;
    private final Balances balances;
    private final Map<String, Flow> steps = new HashMap<>();
    /** The columns that say what was billed, with their sources. */
    private final Map<Column, Set<Integer>> billed = new HashMap<>();
    /** Those that are NULL for a row without a match, and no default has been put in. */
    private final Set<Column> plain = new HashSet<>();

    private final Set<Column> marks = new HashSet<>();
    private final Set<Integer> compared = new HashSet<>();
    private final Set<SortedSet<Integer>> numbered = new LinkedHashSet<>();

    private LeavesOutBilled(Pipeline pipeline, IntPredicate listsBills, Balances balances) {
        this.pipeline = pipeline;
        this.listsBills = listsBills;
        this.balances = balances;
    }

    /** @param hasTable whether a source would show this output of the pipeline to a later run */
    public static Proof in(Pipeline pipeline, BiPredicate<Integer, String> hasTable) {
        if (pipeline.sources().stream().noneMatch(source -> source.spec().published())) {
            return new Proof(List.of(), Map.of(), Map.of());
        }
        List<Pipeline.Step> kept = DropUnreadViews.keptSteps(pipeline);
        Set<String> listing = new BilledTables(kept).names();
        List<String> outputs = kept.stream()
                .filter(step -> step.role() == Pipeline.Role.OUTPUT)
                .map(Pipeline.Step::name)
                .toList();
        LeavesOutBilled walk = new LeavesOutBilled(
                pipeline,
                source -> outputs.stream().noneMatch(table -> hasTable.test(source, table))
                        || listing.stream().anyMatch(table -> hasTable.test(source, table)),
                new Balances(kept));
        Map<String, Set<Integer>> compared = new HashMap<>();
        for (Pipeline.Step step : kept) {
            walk.steps.put(step.name(), walk.visit(step.body()));
            compared.put(step.name(), Set.copyOf(walk.compared));
            walk.compared.clear();
        }
        Stream<Set<SortedSet<Integer>>> ends = walk.numbered.isEmpty()
                ? outputs.stream().map(table -> Objects.requireNonNull(walk.steps.get(table)).ways)
                : Stream.of(walk.numbered);
        List<List<Integer>> proven = ends.filter(ways -> ways.stream().noneMatch(Set::isEmpty))
                .flatMap(Set::stream)
                .distinct()
                .map(List::copyOf)
                .toList();
        Map<String, List<Integer>> thinning = new HashMap<>();
        for (String table : outputs) {
            Set<SortedSet<Integer>> ways = Objects.requireNonNull(walk.steps.get(table)).ways;
            thinning.put(
                    table,
                    proven.stream()
                            .flatMap(List::stream)
                            .distinct()
                            .filter(source -> !ways.isEmpty() && ways.stream().allMatch(way -> way.contains(source)))
                            .toList());
        }
        return new Proof(proven, thinning, compared);
    }

    private Flow visit(Rel rel) {
        List<Flow> inputs = rel.inputs().stream().map(this::visit).toList();
        Flow flow = inputs.size() == 1 ? inputs.getFirst() : inputs.stream().reduce(Flow.NONE, Flow::with);
        switch (rel) {
            case Rel.Scan scan -> {
                boolean published = pipeline.sources().get(scan.source()).spec().published();
                flow = new Flow(
                        Set.of(new TreeSet<>()),
                        published ? Set.of(scan.source()) : Set.of(),
                        !published,
                        listsBills.test(scan.source()),
                        false);
                plain.addAll(scan.columns());
            }
            case Rel.Read read -> {
                flow = Objects.requireNonNull(steps.get(read.step()));
                follow(read.assignments());
            }
            case Rel.Project project -> follow(project.assignments());
            case Rel.Aggregate aggregate -> {
                aggregate.calls().forEach(call -> note(call.result(), sourcesOf(call.arguments())));
                flow = new Flow(
                        flow.ways,
                        flow.tables,
                        flow.hasInput,
                        flow.complete,
                        aggregate.keys().isEmpty());
            }
            case Rel.Filter filter -> flow = filtered(flow, filter.predicate());
            case Rel.Join join -> flow = joined(join, inputs.getFirst(), inputs.getLast());
            case Rel.Numbering _ -> numbered.addAll(flow.ways);
            case Rel.Opaque _ -> flow = new Flow(flow.ways, flow.tables, flow.hasInput, false, false);
            case Rel.Values _, Rel.Window _, Rel.Dedup _, Rel.Union _, Rel.Limit _, Rel.Unnest _ -> {}
            case Rel.SieveBits _, Rel.Sieve _, Rel.Receive _, Rel.AssignRange _, Rel.Sample _ -> {}
        }
        return flow;
    }

    private Flow filtered(Flow flow, Expr predicate) {
        boolean byPeriod = predicate.conjuncts().stream().allMatch(LeavesOutBilled::keepsAPeriod);
        Flow thinned = flow.thinnedBy(leftOutBy(predicate));
        return new Flow(thinned.ways, flow.tables, flow.hasInput, flow.complete && byPeriod, flow.single);
    }

    private Flow joined(Rel.Join join, Flow left, Flow right) {
        // Once a table's columns stand beside tonight's rows, they say what was billed of those.
        for (Column column : join.right().columns()) {
            note(column, right.evidence());
        }
        if (join.kind() == Rel.JoinKind.INNER || join.kind() == Rel.JoinKind.FULL) {
            join.left().columns().forEach(column -> note(column, right.hasInput ? left.evidence() : Set.of()));
        }
        if (join.kind() == Rel.JoinKind.INNER) {
            join.columns().stream().filter(billed::containsKey).forEach(plain::remove);
        }
        Flow flow = left.with(right);
        return switch (join.kind()) {
            case ANTI -> flow.by(left.ways).thinnedBy(right.evidence());
            case MARK -> {
                Column mark = Objects.requireNonNull(join.mark());
                note(mark, right.evidence());
                marks.add(mark);
                yield flow.by(left.ways);
            }
            case LEFT, SINGLE -> flow.by(left.ways);
            case SEMI -> flow.by(left.ways).thinnedBy(leftOutBy(join.condition()));
            case INNER -> flow.by(matched(left, right)).thinnedBy(leftOutBy(join.condition()));
            case FULL -> flow;
        };
    }

    /** A pair is gone if either of its rows is, unless that one is only a total. */
    private static Set<SortedSet<Integer>> matched(Flow left, Flow right) {
        if (left.ways.isEmpty() || (left.single && !right.single && !right.ways.isEmpty())) {
            return right.ways;
        }
        if (right.ways.isEmpty() || (right.single && !left.single)) {
            return left.ways;
        }
        return right.ways.stream()
                .flatMap(way -> left.thinnedBy(way).ways.stream())
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** The sources whose rows a predicate drops. */
    private Set<Integer> leftOutBy(Expr predicate) {
        List<Set<Integer>> terms = predicate instanceof Expr.And || predicate instanceof Expr.Or
                ? predicate.operands().stream().map(this::leftOutBy).toList()
                : List.of();
        if (predicate instanceof Expr.Or && terms.stream().anyMatch(Set::isEmpty)) {
            return Set.of();
        }
        boolean drops = switch (predicate) {
            case Expr.Not(Expr.Ref(Column mark)) -> marks.contains(mark);
            case Expr.IsNull(Expr.Ref(Column column)) -> plain.contains(column) || balances.isTotal(column);
            case Expr.Compare test ->
                balances.showsUnbilled(test, value -> !sourcesOf(List.of(value)).isEmpty());
            default -> false;
        };
        if (drops && predicate instanceof Expr.Compare test && !balances.testsACount(test)) {
            compared.addAll(sourcesOf(List.of(predicate)));
        }
        return drops ? sourcesOf(List.of(predicate)) : terms.stream().reduce(Set.of(), LeavesOutBilled::both);
    }

    /** Old bills may be dropped by their dates. Any other test may drop the very rows that were just billed. */
    static boolean keepsAPeriod(Expr test) {
        if (!(test instanceof Expr.Compare(Expr.Comparison comparison, Expr left, Expr right))) {
            return test instanceof Expr.Not(Expr.IsNull _);
        }
        boolean fromADate = switch (comparison) {
            case GREATER, GREATER_OR_EQUAL -> right.reads().isEmpty();
            case LESS, LESS_OR_EQUAL -> left.reads().isEmpty();
            case EQUAL -> left.reads().isEmpty() || right.reads().isEmpty();
            case NOT_EQUAL, DISTINCT, NOT_DISTINCT -> false;
        };
        return fromADate
                && test.reads().stream().allMatch(column -> column.type().sql().matches("DATE|TIMESTAMP.*"));
    }

    private void follow(List<Assignment> assignments) {
        for (Assignment assignment : assignments) {
            note(assignment.column(), sourcesOf(List.of(assignment.value())));
            Expr value = assignment.value() instanceof Expr.Cast cast ? cast.input() : assignment.value();
            if (value.reads().isEmpty() || (value instanceof Expr.Ref ref && plain.contains(ref.column()))) {
                plain.add(assignment.column());
            }
            if (value instanceof Expr.Ref ref && marks.contains(ref.column())) {
                marks.add(assignment.column());
            }
        }
    }

    private void note(Column column, Set<Integer> sources) {
        if (!sources.isEmpty()) {
            billed.put(column, sources);
        }
    }

    private Set<Integer> sourcesOf(List<Expr> values) {
        return values.stream()
                .flatMap(value -> value.reads().stream())
                .flatMap(column -> billed.getOrDefault(column, Set.of()).stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static <T> Set<T> both(Set<T> one, Set<T> other) {
        return Stream.concat(one.stream(), other.stream()).collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
