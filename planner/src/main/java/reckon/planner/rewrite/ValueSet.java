package reckon.planner.rewrite;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import reckon.plan.Expr;
import reckon.planner.ExprText;

/** A predicate of the form {@code x = 1} or {@code x IN (1, 2)}, with literals that are not NULL. */
public record ValueSet(Expr subject, List<Expr> values) {
    public static Optional<ValueSet> of(Expr predicate) {
        Optional<ValueSet> set = Optional.empty();
        if (predicate instanceof Expr.In in) {
            set = Optional.of(new ValueSet(in.input(), in.candidates()));
        } else if (predicate instanceof Expr.Compare compare && compare.comparison() == Expr.Comparison.EQUAL) {
            set = Optional.of(new ValueSet(compare.left(), List.of(compare.right())));
        }
        return set.filter(found -> !found.subject.makesChoice()
                && found.values.stream()
                        .allMatch(value -> value instanceof Expr.Literal literal && literal.text() != null));
    }

    /** Whether the second predicate is sure to hold wherever the first does. */
    public static boolean implies(Expr first, Expr second) {
        if (first.equals(second)
                || (second instanceof Expr.Or or && or.terms().stream().anyMatch(term -> implies(first, term)))) {
            return true;
        }
        return of(first)
                .flatMap(narrow -> of(second).filter(wide -> wide.contains(narrow)))
                .isPresent();
    }

    private boolean contains(ValueSet other) {
        return subject.equals(other.subject) && new HashSet<>(values).containsAll(other.values);
    }

    /** Sorted, so that equal sets are equal predicates. */
    public Expr predicate() {
        List<Expr> distinct = values.stream()
                .distinct()
                .sorted(Comparator.comparing(ExprText::of))
                .toList();
        return distinct.size() == 1
                ? new Expr.Compare(Expr.Comparison.EQUAL, subject, distinct.getFirst())
                : new Expr.In(subject, distinct);
    }
}
