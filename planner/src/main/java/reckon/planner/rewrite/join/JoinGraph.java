package reckon.planner.rewrite.join;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.planner.rewrite.MergeProjections;
import reckon.planner.rewrite.Rels;

/**
 * A tree of inner joins taken apart, so that it can be put together in another order. Anything that can raise stays
 * within a leaf or above the whole, and so meets the same rows in any order.
 */
public final class JoinGraph {
    /** Columns that are all equal in the result. {@code a = b AND b = c} also joins a with c. */
    private record EqualColumns(List<Column> columns, boolean nullsEqual) {
        Optional<Column> firstIn(Rel rel) {
            return columns.stream().filter(rel.columns()::contains).findFirst();
        }
    }

    private final List<Rel> leaves = new ArrayList<>();
    private final List<EqualColumns> classes = new ArrayList<>();
    private final List<Expr> conditions = new ArrayList<>();
    private final List<Assignment> outputs;
    private boolean hasKeylessJoin;

    public JoinGraph(Rel root) {
        UnaryOperator<Expr> toLeaves = add(root);
        outputs = root.columns().stream()
                .map(column -> new Assignment(column, toLeaves.apply(column.ref())))
                .toList();
    }

    public static boolean isReorderable(Rel rel) {
        if (rel instanceof Rel.Project project) {
            return Rels.onlyRenames(project) && isReorderable(project.input());
        }
        return rel instanceof Rel.Join join && join.kind() == Rel.JoinKind.INNER && !Raising.canRaise(join.condition());
    }

    /** Returns how to say the operator's columns in those of the leaves. */
    private UnaryOperator<Expr> add(Rel rel) {
        if (!isReorderable(rel)) {
            leaves.add(rel);
            return UnaryOperator.identity();
        }
        if (rel instanceof Rel.Project project) {
            UnaryOperator<Expr> inline = Rels.inlining(project.assignments());
            UnaryOperator<Expr> below = add(project.input());
            return expr -> below.apply(inline.apply(expr));
        }
        Rel.Join join = (Rel.Join) rel;
        UnaryOperator<Expr> left = add(join.left());
        UnaryOperator<Expr> right = add(join.right());
        UnaryOperator<Expr> both = expr -> left.apply(right.apply(expr));
        hasKeylessJoin |= join.keys().isEmpty();
        for (Rel.JoinKey key : join.keys()) {
            equate(
                    both.apply(key.left().ref()).reads().getFirst(),
                    both.apply(key.right().ref()).reads().getFirst(),
                    key.nullsEqual());
        }
        conditions.addAll(both.apply(join.condition()).conjuncts());
        return both;
    }

    private void equate(Column left, Column right, boolean nullsEqual) {
        List<Column> pair = List.of(left, right);
        List<EqualColumns> touching = classes.stream()
                .filter(other -> other.nullsEqual() == nullsEqual && !Collections.disjoint(other.columns(), pair))
                .toList();
        classes.removeAll(touching);
        List<Column> known =
                touching.stream().flatMap(other -> other.columns().stream()).toList();
        classes.add(new EqualColumns(Lists.join(known, pair).stream().distinct().toList(), nullsEqual));
    }

    public boolean hasKeylessJoin() {
        return hasKeylessJoin;
    }

    /** The leaves in the order written, each with the tests that need no other. */
    List<Rel> leaves(UnaryOperator<Rel> rewrite) {
        return leaves.stream()
                .map(leaf -> Rels.filter(rewrite.apply(leaf), ownTests(leaf)))
                .toList();
    }

    private List<Expr> ownTests(Rel leaf) {
        List<Expr> tests = new ArrayList<>(
                conditions.stream().filter(term -> Rels.covers(leaf, term)).toList());
        for (EqualColumns equal : classes) {
            List<Column> members =
                    equal.columns().stream().filter(leaf.columns()::contains).toList();
            Expr.Comparison comparison = equal.nullsEqual() ? Expr.Comparison.NOT_DISTINCT : Expr.Comparison.EQUAL;
            members.stream()
                    .skip(1)
                    .forEach(member -> tests.add(
                            new Expr.Compare(comparison, members.getFirst().ref(), member.ref())));
        }
        return tests;
    }

    /** Two parts joined by every key and condition that needs both. */
    Rel.Join join(Rel left, Rel right) {
        List<Rel.JoinKey> keys = new ArrayList<>();
        for (EqualColumns equal : classes) {
            equal.firstIn(left)
                    .ifPresent(first -> equal.firstIn(right)
                            .ifPresent(second -> keys.add(new Rel.JoinKey(first, second, equal.nullsEqual()))));
        }
        List<Column> columns = Lists.join(left.columns(), right.columns());
        List<Expr> terms = conditions.stream()
                .filter(term ->
                        columns.containsAll(term.reads()) && !Rels.covers(left, term) && !Rels.covers(right, term))
                .toList();
        return new Rel.Join(Rel.JoinKind.INNER, left, right, keys, Expr.and(terms), null);
    }

    /** The join of all leaves, with the columns of the tree that was taken apart. */
    Rel finish(Rel joined) {
        return outputs.isEmpty() ? joined : MergeProjections.merge(new Rel.Project(joined, outputs));
    }
}
