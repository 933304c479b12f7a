package reckon.planner.rewrite.view;

import java.util.ArrayList;
import java.util.List;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.ExprText;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;

/**
 * Makes each operator that makes a choice the root of a view, whose rows can then be agreed before anything reads them.
 * A choice in a join's condition or in VALUES arrives from the front end as an opaque query.
 *
 *
 * <pre>Filter(random() &lt; 0.1, X)  =>  Filter(chosen, Read(v)),  v = Project(X, chosen := random() &lt; 0.1)</pre>
 */
public record IsolateChoices(Context context, Context.Site site) {
    public static Pipeline apply(Pipeline pipeline, Context context) {
        return context.mapOperators(pipeline, (rel, site) -> new IsolateChoices(context, site).isolate(rel));
    }

    private Rel isolate(Rel rel) {
        if (rel instanceof Rel.Project project
                && project.assignments().stream().anyMatch(each -> mixesChoiceAndColumns(each.value()))) {
            return drawnFirst(project);
        }
        if (Rels.makesChoice(rel)) {
            site.note(
                    "choices",
                    true,
                    "Values such as random() are fixed in a step of their own before anything reads "
                            + ExprText.names(rel.columns()));
            return site.share(rel, "choice");
        }
        if (rel instanceof Rel.Filter filter && filter.predicate().makesChoice()) {
            return filter(filter.input(), filter.predicate());
        }
        if (rel instanceof Rel.Unnest unnest
                && unnest.lists().stream().anyMatch(list -> list.value().makesChoice())) {
            return unnest(unnest);
        }
        return rel;
    }

    private static boolean mixesChoiceAndColumns(Expr value) {
        return value.makesChoice() && !value.reads().isEmpty() && !value.type().equals(Type.BOOLEAN);
    }

    /** The check for gaps may compute a formula a second time, so its random values must be columns. */
    private Rel drawnFirst(Rel.Project project) {
        List<Assignment> draws = new ArrayList<>();
        List<Assignment> assignments =
                Lists.map(project.assignments(), each -> new Assignment(each.column(), drawn(each.value(), draws)));
        return new Rel.Project(isolate(Rel.Project.extend(project.input(), draws)), assignments);
    }

    private Expr drawn(Expr value, List<Assignment> draws) {
        if (value instanceof Expr.Call call && call.isVolatile()) {
            draws.add(new Assignment(context.columns.create(call.function(), call.type()), call));
            return draws.getLast().column().ref();
        }
        return value.mapOperands(operand -> drawn(operand, draws));
    }

    /** The terms without a choice stay below it, where they can still move. Those after it that can raise do not. */
    private Rel filter(Rel input, Expr predicate) {
        List<Expr> below = new ArrayList<>();
        List<Expr> choosing = new ArrayList<>();
        for (Expr term : predicate.conjuncts()) {
            boolean fixed = !term.makesChoice() && (choosing.isEmpty() || !Raising.canRaise(term));
            (fixed ? below : choosing).add(term);
        }
        Column chosen = context.columns.create("chosen", Type.BOOLEAN);
        Rel decided = isolate(
                Rel.Project.extend(Rels.filter(input, below), List.of(new Assignment(chosen, Expr.and(choosing)))));
        return Rels.exactly(new Rel.Filter(decided, chosen.ref()), input.columns());
    }

    private Rel unnest(Rel.Unnest unnest) {
        List<Assignment> computed = new ArrayList<>();
        List<Assignment> lists = new ArrayList<>();
        for (Assignment list : unnest.lists()) {
            Column whole =
                    context.columns.create(list.column().name(), list.value().type());
            computed.add(new Assignment(whole, list.value()));
            lists.add(new Assignment(list.column(), whole.ref()));
        }
        return Rels.exactly(
                new Rel.Unnest(isolate(Rel.Project.extend(unnest.input(), computed)), lists), unnest.columns());
    }
}
