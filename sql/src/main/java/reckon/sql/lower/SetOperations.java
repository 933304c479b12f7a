package reckon.sql.lower;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import tools.jackson.databind.JsonNode;

/** Reads UNION, INTERSECT and EXCEPT. */
record SetOperations(Context context) {
    Relation union(JsonNode node, List<Relation> branches) {
        return distinctUnlessAll(node, unionAll(branches));
    }

    Relation unionAll(List<Relation> branches) {
        List<Column> columns = branches.getFirst().slots().stream()
                .map(context.columns()::copy)
                .toList();
        return Relation.of(new Rel.Union(Lists.map(branches, branch -> exactly(branch, columns)), columns));
    }

    /** With ALL, the n-th copy of a row on the left can match only the n-th copy on the right. */
    Relation match(JsonNode node, Rel.JoinKind kind, List<Relation> sides) {
        boolean all = isAll(node);
        Rel left = exactly(sides.getFirst(), sides.getFirst().slots());
        List<Column> slots = left.columns();
        left = all ? numberCopies(left) : left;
        for (Relation side : sides.subList(1, sides.size())) {
            Rel right = all ? numberCopies(exactly(side, slots)) : exactly(side, slots);
            List<Column> leftColumns = left.columns();
            List<Column> rightColumns = right.columns();
            List<Rel.JoinKey> keys = Rel.JoinKey.pairs(leftColumns, rightColumns, true);
            left = new Rel.Join(kind, left, right, keys, Expr.Literal.TRUE, null);
        }
        return distinctUnlessAll(node, new Relation(left, slots, List.of()));
    }

    private static boolean isAll(JsonNode node) {
        return node.path("setop_all").asBoolean(true);
    }

    private static Relation distinctUnlessAll(JsonNode node, Relation rows) {
        return isAll(node) ? rows : Relation.of(new Rel.Aggregate(rows.rel(), rows.slots(), List.of()));
    }

    private Rel numberCopies(Rel rows) {
        WindowCall copy = WindowCall.of(context.columns().create("copy", Type.BIGINT), "row_number");
        return new Rel.Window(rows, rows.columns(), List.of(), List.of(), List.of(copy));
    }

    /**
     * One column for each slot, and no others.
     *
     * @param model has the wanted types. DuckDB casts no struct whose fields differ only in the case of their names.
     */
    private Rel exactly(Relation rows, List<Column> model) {
        Set<Column> seen = new HashSet<>();
        List<Assignment> assignments = new ArrayList<>();
        for (Column slot : rows.slots()) {
            Type type = model.get(assignments.size()).type();
            assignments.add(
                    slot.type().equals(type)
                            ? new Assignment(
                                    seen.add(slot) ? slot : context.columns().copy(slot), slot.ref())
                            : new Assignment(
                                    context.columns().create(slot.name(), type),
                                    new Expr.Cast(slot.ref(), type, false)));
        }
        Rel project = new Rel.Project(rows.rel(), List.copyOf(assignments));
        return project.columns().equals(rows.rel().columns()) ? rows.rel() : project;
    }
}
