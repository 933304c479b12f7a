package reckon.planner.rewrite;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Lists;

/** Tries a formula of whole numbers on many values. Whatever else it holds, such as a column or a call, is a variable. */
final class Arithmetic {
    private static final Set<String> OPERATORS = Set.of("+", "-", "*", "//", "%");
    private static final int TRIALS = 256;
    private static final int MOST_BITS = 48;

    private Arithmetic() {}

    static boolean isOperation(Expr value) {
        boolean operates = value instanceof Expr.Call call
                ? OPERATORS.contains(call.function()) && call.arguments().size() == 2
                : value instanceof Expr.Cast cast && !cast.tryCast();
        return operates && isWhole(value) && value.operands().stream().allMatch(Arithmetic::isWhole);
    }

    /** Whether the result changes with some of the chosen variables. That of {@code n * 10 % 10 + k} does not with n. */
    static boolean variesWith(Expr formula, Predicate<Expr> isChosen) {
        List<Expr> variables = variablesOf(formula).distinct().toList();
        List<Expr> chosen = Lists.filter(variables, isChosen);
        // Every coordinator must reach the same verdict.
        Random random = new Random(0);
        Map<Expr, BigInteger> values = new HashMap<>();
        return !chosen.isEmpty()
                && IntStream.range(0, TRIALS).anyMatch(_ -> {
                    variables.forEach(variable -> values.put(variable, draw(random)));
                    Optional<BigInteger> before = valueOf(formula, values);
                    chosen.forEach(variable -> values.put(variable, draw(random)));
                    return !before.equals(valueOf(formula, values));
                });
    }

    private static BigInteger draw(Random random) {
        return new BigInteger(1 + random.nextInt(MOST_BITS), random);
    }

    private static boolean isWhole(Expr value) {
        return value.type().isExact() && value.type().scale() == 0;
    }

    private static Optional<BigInteger> constant(Expr value) {
        return NumberForms.text(value).filter(text -> text.matches("-?\\d+")).map(BigInteger::new);
    }

    private static Stream<Expr> variablesOf(Expr value) {
        return isOperation(value)
                ? value.operands().stream().flatMap(Arithmetic::variablesOf)
                : Stream.of(value).filter(leaf -> constant(leaf).isEmpty());
    }

    /** Empty for NULL. */
    private static Optional<BigInteger> valueOf(Expr value, Map<Expr, BigInteger> values) {
        if (!isOperation(value)) {
            return constant(value).or(() -> Optional.ofNullable(values.get(value)));
        }
        Optional<BigInteger> first = valueOf(value.operands().getFirst(), values);
        return value instanceof Expr.Call call
                ? first.flatMap(
                        left -> valueOf(call.arguments().getLast(), values).flatMap(right -> apply(call, left, right)))
                : first;
    }

    private static Optional<BigInteger> apply(Expr.Call call, BigInteger left, BigInteger right) {
        Optional<BigInteger> divisor = Optional.of(right).filter(each -> each.signum() != 0);
        return switch (call.function()) {
            case "+" -> Optional.of(left.add(right));
            case "-" -> Optional.of(left.subtract(right));
            case "*" -> Optional.of(left.multiply(right));
            case "//" -> divisor.map(left::divide);
            default -> divisor.map(left::remainder);
        };
    }
}
