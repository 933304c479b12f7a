package reckon.planner.stage;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.planner.estimate.Estimator;

/** For each operator's rows, the later windows and aggregates that could run on them in place, if they lay in ranges. */
final class RangeWants {
    /** Shared steps can multiply them; forgetting some only loses an optimisation. */
    private static final int MOST_WANTS = 16;

    /** A join on other keys is expected to leave its left side in place if that is so many times the larger. */
    private static final double LEAST_PROBE_TO_BUILD = 1000;

    /** @param order as much of a window's order as the rows have */
    record Want(Rel operator, List<Column> keys, List<SortKey> order) {
        boolean isBy(List<Column> columns) {
            return Set.copyOf(keys).equals(Set.copyOf(columns));
        }

        /** @param earlier the column that a column comes from, or null */
        private Stream<Want> before(Function<Column, @Nullable Column> earlier) {
            if (keys.stream().anyMatch(key -> earlier.apply(key) == null)) {
                return Stream.of();
            }
            Function<Column, Column> known = column -> Objects.requireNonNull(earlier.apply(column));
            return Stream.of(new Want(
                    operator,
                    Lists.distinct(Lists.map(keys, known)),
                    order.stream()
                            .takeWhile(key -> earlier.apply(key.column()) != null)
                            .map(key -> new SortKey(known.apply(key.column()), key.descending(), key.nullsFirst()))
                            .toList()));
        }
    }

    private final Estimator estimator;
    private final IdentityHashMap<Rel, List<Want>> wants = new IdentityHashMap<>();
    private final Map<String, List<Want>> ofSteps = new HashMap<>();

    RangeWants(List<Pipeline.Step> steps, Estimator estimator) {
        this.estimator = estimator;
        steps.reversed().forEach(step -> visit(step.body(), ofSteps.getOrDefault(step.name(), List.of())));
    }

    /** In terms of the operator's own columns. */
    List<Want> after(Rel operator) {
        return wants.getOrDefault(operator, List.of());
    }

    /** What one reader of a step wants, in terms of the step's columns. */
    List<Want> ofStepBy(Rel.Read read) {
        return through(read.assignments(), after(read));
    }

    private void visit(Rel operator, List<Want> later) {
        wants.put(operator, later);
        switch (operator) {
            case Rel.Read read ->
                ofSteps.merge(
                        read.step(),
                        ofStepBy(read),
                        (some, more) -> Stream.concat(some.stream(), more.stream())
                                .limit(MOST_WANTS)
                                .toList());
            case Rel.Project project -> visit(project.input(), through(project.assignments(), later));
            case Rel.Filter filter -> visit(filter.input(), later.isEmpty() || keepsMost(filter) ? later : List.of());
            case Rel.Union union ->
                union.branches()
                        .forEach(branch ->
                                visit(branch, through(Assignment.pairs(union.columns(), branch.columns()), later)));
            case Rel.Join join -> {
                visit(join.left(), throughLeft(join, later));
                visit(join.right(), List.of());
            }
            case Rel.Aggregate aggregate -> visit(aggregate.input(), only(aggregate, aggregate.keys(), List.of()));
            case Rel.Window window -> visit(window.input(), only(window, window.keys(), window.orderBy()));
            case Rel.Lookup _,
                    Rel.Dedup _,
                    Rel.Limit _,
                    Rel.Unnest _,
                    Rel.Numbering _,
                    Rel.Opaque _,
                    Rel.Sieve _,
                    Rel.SieveBits _ -> operator.inputs().forEach(input -> visit(input, List.of()));
            case Rel.Scan _, Rel.Values _, Rel.Receive _, Rel.AssignRange _, Rel.Sample _ -> {}
        }
    }

    private boolean keepsMost(Rel.Filter filter) {
        return 2 * estimator.rows(filter) >= estimator.rows(filter.input());
    }

    private static List<Want> only(Rel operator, List<Column> keys, List<SortKey> order) {
        return keys.isEmpty() ? List.of() : List.of(new Want(operator, Lists.distinct(keys), order));
    }

    private List<Want> throughLeft(Rel.Join join, List<Want> later) {
        if (later.isEmpty() || join.kind() == Rel.JoinKind.FULL) {
            return List.of();
        }
        List<Column> columns = join.left().columns();
        boolean isLookUp = estimator.bytes(join.right()) * LEAST_PROBE_TO_BUILD <= estimator.bytes(join.left());
        return later.stream()
                .flatMap(want -> want.before(column -> columns.contains(column) ? column : null))
                .filter(want -> isLookUp || join.leftKeys().containsAll(want.keys()))
                .toList();
    }

    private static List<Want> through(List<Assignment> assignments, List<Want> later) {
        Map<Column, Column> sources = Build.sources(assignments);
        return later.stream().flatMap(want -> want.before(sources::get)).toList();
    }
}
