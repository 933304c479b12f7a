package reckon.planner.stage;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Rel;

/**
 * How a node's rows lie over its tasks.
 *
 * @param origin the id of the scan or exchange that put them there
 * @param keys if they are hashed: for each hashed key, in order, the columns that hold its value
 */
record Layout(int origin, int tasks, List<List<Column>> keys) {
    static Layout scattered(int origin, int tasks) {
        return new Layout(origin, tasks, List.of());
    }

    /** Whether rows that are equal on these columns are in one task. */
    boolean keepsTogether(List<Column> columns) {
        return tasks == 1
                || (!keys.isEmpty()
                        && keys.stream().allMatch(key -> key.stream().anyMatch(columns::contains)));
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
            case Rel.Sieve _, Rel.AssignRange _, Rel.Sample _ -> this;
            case Rel.Scan _, Rel.Values _, Rel.Read _, Rel.Receive _ -> this;
        };
    }

    private Layout mapKeys(UnaryOperator<List<Column>> map) {
        List<List<Column>> mapped = Lists.map(keys, map);
        return mapped.stream().anyMatch(List::isEmpty) ? scattered(origin, tasks) : new Layout(origin, tasks, mapped);
    }

    private static List<Column> copies(Rel.Project project, List<Column> key) {
        return project.assignments().stream()
                .filter(assignment -> Build.isRename(assignment)
                        && key.containsAll(assignment.value().reads()))
                .map(Assignment::column)
                .toList();
    }

    private static List<Column> withPartners(Rel.Join join, List<Column> key) {
        return Lists.join(
                key, Lists.map(Lists.filter(join.keys(), pair -> key.contains(pair.left())), Rel.JoinKey::right));
    }

    private Layout united(Rel.Union union, List<Layout> inputs) {
        if (inputs.stream().anyMatch(input -> input.keys().size() != keys.size())) {
            return scattered(origin, tasks);
        }
        List<List<Column>> common = IntStream.range(0, keys.size())
                .mapToObj(key -> IntStream.range(0, union.columns().size())
                        .filter(position -> IntStream.range(0, inputs.size())
                                .allMatch(branch -> inputs.get(branch)
                                        .keys()
                                        .get(key)
                                        .contains(union.branches()
                                                .get(branch)
                                                .columns()
                                                .get(position))))
                        .mapToObj(union.columns()::get)
                        .toList())
                .toList();
        return new Layout(origin, tasks, common).mapKeys(key -> key);
    }
}
