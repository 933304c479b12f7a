package reckon.planner.stage;

import java.util.List;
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
}
