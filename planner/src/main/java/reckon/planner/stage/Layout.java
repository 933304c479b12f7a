package reckon.planner.stage;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.planner.stage.Ranges.CutKeys;

/**
 * How a node's rows lie over its tasks.
 *
 * @param origin the id of the scan or exchange that put them there, or of the cuts of their ranges
 * @param keys for each key that they are partitioned by, in order, the columns that hold its value
 * @param ranges null if they are hashed
 */
record Layout(
        int origin,
        int tasks,
        List<List<Column>> keys,
        @Nullable Ranges ranges) {
    static Layout scattered(int origin, int tasks) {
        return new Layout(origin, tasks, List.of(), null);
    }

    /** Whether rows that are equal on these columns are in one task. */
    boolean keepsTogether(List<Column> columns) {
        return tasks == 1 || (!has(CutKeys.SPLIT) && isKeyedWithin(columns));
    }

    /** Whether it has keys, and all are among these columns. */
    boolean isKeyedWithin(List<Column> columns) {
        return !keys.isEmpty() && keys.stream().allMatch(key -> key.stream().anyMatch(columns::contains));
    }

    boolean has(CutKeys place) {
        return ranges != null && ranges.cutKeys() == place;
    }

    /** One column for each key. */
    List<Column> keyColumns() {
        return Lists.map(keys, List::getFirst);
    }

    Rows cuts() {
        return Objects.requireNonNull(ranges).cuts();
    }

    Layout with(CutKeys place) {
        return new Layout(origin, tasks, keys, Objects.requireNonNull(ranges).with(place));
    }

    /** For each of its keys in order, a key of a join that has it on the given side. */
    Optional<List<Rel.JoinKey>> matching(List<Rel.JoinKey> joinKeys, Function<Rel.JoinKey, Column> side) {
        List<Rel.JoinKey> found = keys.stream()
                .flatMap(key -> joinKeys.stream()
                        .filter(pair -> key.contains(side.apply(pair)))
                        .limit(1))
                .toList();
        return !keys.isEmpty() && found.size() == keys.size() ? Optional.of(found) : Optional.empty();
    }

    /** The layout after an operator whose first input has this one. */
    Layout after(Rel operator, List<Layout> inputs) {
        return switch (operator) {
            case Rel.Project project -> mapKeys(key -> copies(project, key));
            case Rel.Aggregate aggregate -> mapKeys(key -> Lists.filter(key, aggregate.keys()::contains));
            case Rel.Join join when join.kind() == Rel.JoinKind.INNER -> mapKeys(key -> withPartners(join, key));
            case Rel.Join join when join.kind() == Rel.JoinKind.FULL -> scattered(origin, tasks);
            case Rel.Union union -> united(union, inputs);
            case Rel.SieveBits _, Rel.Opaque _ -> scattered(origin, tasks);
            case Rel.Join _, Rel.Filter _, Rel.Window _, Rel.Dedup _, Rel.Limit _, Rel.Unnest _, Rel.Numbering _ ->
                this;
            case Rel.Sieve _, Rel.Lookup _, Rel.AssignRange _, Rel.Sample _ -> this;
            case Rel.Scan _, Rel.Values _, Rel.Read _, Rel.Receive _ -> this;
        };
    }

    private Layout mapKeys(UnaryOperator<List<Column>> map) {
        List<List<Column>> mapped = Lists.map(keys, map);
        return mapped.isEmpty() || mapped.stream().anyMatch(List::isEmpty)
                ? scattered(origin, tasks)
                : new Layout(origin, tasks, mapped, ranges == null ? null : ranges.mapTail(map));
    }

    private static List<Column> copies(Rel.Project project, List<Column> key) {
        return project.assignments().stream()
                .filter(assignment -> assignment.isRename()
                        && key.containsAll(assignment.value().reads()))
                .map(Assignment::column)
                .toList();
    }

    private static List<Column> withPartners(Rel.Join join, List<Column> key) {
        return Lists.join(
                key, Lists.map(Lists.filter(join.keys(), pair -> key.contains(pair.left())), Rel.JoinKey::right));
    }

    /** A column of the union holds a key if it does in every branch. */
    private Layout united(Rel.Union union, List<Layout> inputs) {
        List<Layout> branches = IntStream.range(0, inputs.size())
                .mapToObj(branch -> {
                    Rel rows = union.branches().get(branch);
                    return inputs.get(branch).after(Build.rename(rows, rows.columns(), union.columns()), List.of());
                })
                .toList();
        return branches.stream().reduce(Layout::commonWith).orElseThrow();
    }

    private Layout commonWith(Layout other) {
        if (other.origin != origin || other.keys.size() != keys.size() || (ranges == null) != (other.ranges == null)) {
            return scattered(origin, tasks);
        }
        List<List<Column>> common = IntStream.range(0, keys.size())
                .mapToObj(key -> Lists.filter(keys.get(key), other.keys.get(key)::contains))
                .toList();
        return new Layout(origin, tasks, common, commonRanges(other)).mapKeys(key -> key);
    }

    private @Nullable Ranges commonRanges(Layout other) {
        if (ranges == null || other.ranges == null || ranges.equals(other.ranges)) {
            return ranges;
        }
        return ranges.with(has(CutKeys.SPLIT) || other.has(CutKeys.SPLIT) ? CutKeys.SPLIT : CutKeys.WHOLE);
    }
}
