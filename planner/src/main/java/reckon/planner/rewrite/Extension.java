package reckon.planner.rewrite;

import java.util.List;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Rel;

/** Adds columns to an operator one by one, so that each formula can use the earlier ones without computing them again. */
public final class Extension {
    private final ColumnFactory columns;
    private Rel rel;

    public Extension(Rel rel, ColumnFactory columns) {
        this.rel = rel;
        this.columns = columns;
    }

    public Expr add(Expr value) {
        Column column = columns.create("part", value.type());
        rel = Rel.Project.extend(rel, List.of(new Assignment(column, value)));
        return column.ref();
    }

    public Rel rel() {
        return rel;
    }
}
