package reckon.planner.rewrite.filter;

import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.SieveShape;
import reckon.plan.Type;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Prices;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.column.Renaming;

/** Builds a summary of keys, and places sieves on it as near to the scans as they may go. */
public record Sieves(Context context, Context.Site site, Prices prices) {
    /** @param reader each call gives another reader of the one summary */
    record Summary(Supplier<Rel> reader, SieveShape shape) {}

    Rel.Read share(Rel rel, String purpose) {
        Rel.Read read = site.share(rel, purpose);
        prices.estimator().define(read.step(), rel);
        return read;
    }

    Summary summarise(Rel rows, List<Column> keys, SieveShape shape) {
        Rel.Read summary = share(bits(rows, keys, shape), "sieve");
        return new Summary(() -> copy(summary), shape);
    }

    Rel bits(Rel rows, List<Column> keys, SieveShape shape) {
        return shape.listsKeys()
                ? new Rel.Project(rows, Assignment.pairs(Lists.map(keys, context.columns::copy), keys))
                : new Rel.SieveBits(rows, keys, context.columns.create("bits", Type.BLOB), shape);
    }

    /** The same rows again under other column ids, in the same positions. */
    Rel copy(Rel rel) {
        return Renaming.remembering(context.columns::copy).tree(rel);
    }

    /** The columns of a copy that stand for the given ones of the original. */
    static UnaryOperator<Column> counterparts(Rel original, Rel copy) {
        return column -> copy.columns().get(original.columns().indexOf(column));
    }

    /** A sieve gives equal keys one verdict, so it may go wherever a filter on its keys may, but not ahead of a guard. */
    static Rel place(Rel rel, List<Column> keys, Summary summary) {
        Expr onKeys = Expr.and(
                keys.stream().<Expr>map(key -> new Expr.IsNull(key.ref())).toList());
        if (rel instanceof Rel.Union union) {
            return union.mapInputs(branch ->
                    place(branch, keys.stream().map(counterparts(union, branch)).toList(), summary));
        }
        // A scan's own filter is cheaper than the sieve, and goes first.
        boolean atScan =
                rel instanceof Rel.Filter filter && filter.input().inputs().isEmpty();
        for (Rel input : atScan || Raising.callsError(rel) ? List.<Rel>of() : rel.inputs()) {
            List<Expr> below = keys.stream()
                    .map(Column::ref)
                    .map(
                            rel instanceof Rel.Project project
                                    ? Rels.inlining(project.assignments())
                                    : UnaryOperator.identity())
                    .toList();
            boolean passes = below.stream().allMatch(key -> key instanceof Expr.Ref && Rels.covers(input, key))
                    && FilterLegality.obstacle(rel, input, onKeys).isEmpty();
            if (passes) {
                List<Column> columns =
                        below.stream().map(key -> key.reads().getFirst()).toList();
                return rel.mapInputs(each -> each.equals(input) ? place(each, columns, summary) : each);
            }
        }
        return new Rel.Sieve(rel, keys, summary.reader().get(), summary.shape());
    }

    /** Whether computing the operator twice costs no more than a second scan. */
    public static boolean isRescannable(Rel rel) {
        return rel.operators()
                .allMatch(each -> each instanceof Rel.Scan
                        || each instanceof Rel.Filter
                        || each instanceof Rel.Union
                        || (each instanceof Rel.Project && !Rels.makesChoice(each)));
    }
}
