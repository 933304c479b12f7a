package reckon.planner.rewrite;

import static reckon.plan.Expr.Literal.FALSE;
import static reckon.plan.Expr.Literal.TRUE;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Lists;
import reckon.plan.Raising;
import reckon.plan.Type;

/** Rewrites an expression into a simpler one with the same value on every row, NULL included, and no new error. */
public final class Simplifier {
    private static final String MIDNIGHT = " 00:00:00";

    private Simplifier() {}

    public static Expr simplify(Expr original) {
        // Two equal calls of random() are different values.
        return original.makesChoice() ? original : simplifyAll(original);
    }

    private static Expr simplifyAll(Expr original) {
        Expr expr = original.mapOperands(Simplifier::simplifyAll);
        return switch (expr) {
            case Expr.And and -> and(and.terms());
            case Expr.Or or -> or(or.terms());
            case Expr.Not not -> not(not.input());
            case Expr.Compare compare -> compare(compare);
            case Expr.In in -> in(in);
            case Expr.Case choice -> choice(choice);
            case Expr.Cast cast -> cast.input().type().equals(cast.to()) ? cast.input() : cast;
            case Expr.IsNull test ->
                test.input() instanceof Expr.Literal literal ? truth(literal.text() == null) : test;
            case Expr.Ref _, Expr.Literal _, Expr.Call _, Expr.Template _, Expr.TaskIndex _ -> expr;
        };
    }

    private static Expr and(List<Expr> terms) {
        List<Expr> flat = terms.stream()
                .flatMap(term -> term.conjuncts().stream())
                .distinct()
                .toList();
        return flat.contains(FALSE) ? FALSE : Expr.and(flat);
    }

    /** {@code (a AND b) OR (a AND c)} becomes {@code a AND (b OR c)}, unless a can raise: b may be its guard. */
    private static Expr or(List<Expr> terms) {
        List<Expr> flat = mergeValueSets(terms.stream()
                .flatMap(term -> term instanceof Expr.Or or ? or.terms().stream() : Stream.of(term))
                .filter(term -> !term.equals(FALSE))
                .distinct()
                .toList());
        if (flat.contains(TRUE)) {
            return TRUE;
        }
        if (flat.size() < 2) {
            return Expr.or(flat);
        }
        List<Expr> common = flat.getFirst().conjuncts().stream()
                .filter(candidate -> !Raising.canRaise(candidate)
                        && flat.stream().allMatch(term -> term.conjuncts().contains(candidate)))
                .toList();
        if (common.isEmpty()) {
            return Expr.or(flat);
        }
        List<Expr> rest = flat.stream()
                .map(term -> Expr.and(term.conjuncts().stream()
                        .filter(part -> !common.contains(part))
                        .toList()))
                .toList();
        return and(Lists.join(common, List.of(or(rest))));
    }

    private static List<Expr> mergeValueSets(List<Expr> terms) {
        Map<Expr, List<ValueSet>> bySubject = terms.stream()
                .flatMap(term -> ValueSet.of(term).stream())
                .collect(Collectors.groupingBy(ValueSet::subject, HashMap::new, Collectors.toList()));
        List<Expr> merged = new ArrayList<>();
        for (Expr term : terms) {
            Optional<ValueSet> set = ValueSet.of(term);
            if (set.isEmpty()) {
                merged.add(term);
                continue;
            }
            List<ValueSet> sets = bySubject.remove(set.get().subject());
            if (sets != null) {
                List<Expr> values =
                        sets.stream().flatMap(each -> each.values().stream()).toList();
                merged.add(sets.size() == 1 ? term : new ValueSet(set.get().subject(), values).predicate());
            }
        }
        return merged;
    }

    private static Expr not(Expr input) {
        if (input.equals(TRUE) || input.equals(FALSE)) {
            return truth(input.equals(FALSE));
        }
        return input instanceof Expr.Not not ? not.input() : new Expr.Not(input);
    }

    private static Expr compare(Expr.Compare compare) {
        Comparison comparison = compare.comparison();
        if (!(compare.right() instanceof Expr.Literal right)) {
            return compare.left() instanceof Expr.Literal
                    ? compare(new Expr.Compare(mirrored(comparison), compare.right(), compare.left()))
                    : compare;
        }
        String text = right.text();
        if (isPlain(compare.left())
                && isPlain(right)
                && (comparison == Comparison.EQUAL || comparison == Comparison.NOT_EQUAL)) {
            return truth(compare.left().equals(right) == (comparison == Comparison.EQUAL));
        }
        // Without the cast, the test can run inside the scan.
        if (text != null && compare.left() instanceof Expr.Cast cast && !cast.tryCast()) {
            return inSourceType(text, cast)
                    .<Expr>map(narrow -> new Expr.Compare(
                            comparison,
                            cast.input(),
                            new Expr.Literal(cast.input().type(), narrow)))
                    .orElse(compare);
        }
        return compare;
    }

    /** The one value that the cast turns into the given one, for casts that keep the order and merge no values. */
    private static Optional<String> inSourceType(String text, Expr.Cast cast) {
        Type from = cast.input().type();
        if (from.kind() == Type.Kind.DATE && cast.to().kind() == Type.Kind.TIMESTAMP && text.endsWith(MIDNIGHT)) {
            return Optional.of(text.substring(0, text.length() - MIDNIGHT.length()));
        }
        if (from.kind() != Type.Kind.DECIMAL
                || cast.to().kind() != Type.Kind.DECIMAL
                || cast.to().scale() < from.scale()
                || !text.matches("-?[0-9]*[.]?[0-9]+")) {
            return Optional.empty();
        }
        return Optional.of(new BigDecimal(text).stripTrailingZeros())
                .filter(value -> value.scale() <= from.scale())
                .map(value -> value.setScale(from.scale()))
                .filter(value -> value.precision() <= from.width())
                .map(BigDecimal::toPlainString);
    }

    private static Comparison mirrored(Comparison comparison) {
        return switch (comparison) {
            case LESS -> Comparison.GREATER;
            case LESS_OR_EQUAL -> Comparison.GREATER_OR_EQUAL;
            case GREATER -> Comparison.LESS;
            case GREATER_OR_EQUAL -> Comparison.LESS_OR_EQUAL;
            case EQUAL, NOT_EQUAL, DISTINCT, NOT_DISTINCT -> comparison;
        };
    }

    private static Expr in(Expr.In in) {
        if (isPlain(in.input()) && in.candidates().stream().allMatch(Simplifier::isPlain)) {
            return truth(in.candidates().contains(in.input()));
        }
        return ValueSet.of(in).map(ValueSet::predicate).orElse(in);
    }

    /** A literal that equals another of its type exactly when their texts do. */
    private static boolean isPlain(Expr expr) {
        return expr instanceof Expr.Literal(Type type, String text)
                && text != null
                && (type.equals(Type.VARCHAR)
                        || ((type.equals(Type.INTEGER) || type.equals(Type.BIGINT))
                                && text.matches("0|-?[1-9][0-9]*")));
    }

    private static Expr choice(Expr.Case choice) {
        List<Expr> conditions = new ArrayList<>();
        List<Expr> results = new ArrayList<>();
        Expr otherwise = choice.otherwise();
        for (int i = 0; i < choice.conditions().size(); i++) {
            Expr condition = choice.conditions().get(i);
            if (condition.equals(TRUE)) {
                otherwise = choice.results().get(i);
                break;
            }
            if (!condition.equals(FALSE)) {
                conditions.add(condition);
                results.add(choice.results().get(i));
            }
        }
        if (!otherwise.type().equals(choice.type())) {
            return choice;
        }
        return conditions.isEmpty() ? otherwise : new Expr.Case(conditions, results, otherwise);
    }

    private static Expr truth(boolean value) {
        return value ? TRUE : FALSE;
    }
}
