package reckon.planner.stage;

import java.util.List;
import java.util.Optional;
import reckon.plan.Column;
import reckon.plan.Rel;

/**
 * The rows of one operator of the pipeline: the union of some nodes with the same columns. The branches of a union
 * stay on their own tasks until something must move them anyway.
 */
record Rows(List<Node> parts) {
    static Rows of(Node node) {
        return new Rows(List.of(node));
    }

    /** The one part, as after an exchange. */
    Node only() {
        if (parts.size() != 1) {
            throw new IllegalStateException("The rows are in " + parts.size() + " parts");
        }
        return parts.getFirst();
    }

    Rel handle() {
        return only().handle();
    }

    List<Column> columns() {
        return parts.getFirst().columns();
    }

    double count() {
        return parts.stream().mapToDouble(Node::rows).sum();
    }

    int tasks() {
        return parts.stream().mapToInt(Node::tasks).sum();
    }

    /** Whether rows that are equal on these columns are in one task. */
    boolean keepsTogether(List<Column> keys) {
        return parts.size() == 1 && only().layout().keepsTogether(keys);
    }

    int waits() {
        return parts.stream().mapToInt(Node::waits).max().orElse(0);
    }

    /** The layout of the first part, if the rows lie in ranges: all of them, or all but a second part with the cut keys. */
    Optional<Layout> ranged() {
        Layout first = parts.getFirst().layout();
        Layout last = parts.getLast().layout();
        boolean isRanged = parts.size() == 1
                ? first.ranges() != null && !first.has(Ranges.CutKeys.ALONE)
                : parts.size() == 2
                        && first.has(Ranges.CutKeys.ABSENT)
                        && last.has(Ranges.CutKeys.ALONE)
                        && first.cuts().equals(last.cuts())
                        && first.keys().equals(last.keys());
        return isRanged ? Optional.of(first) : Optional.empty();
    }
}
