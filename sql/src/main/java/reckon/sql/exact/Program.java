package reckon.sql.exact;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A formula as words in postfix order, where each {@code ?} is the next operand: {@code ? ? / ? round}. A rounding takes a
 * value and its digits. One that ends in {@code _units} gives a whole number of units, as a cast needs. The words for sums are those of {@link Totals}.
 */
public final class Program {
    public static final String OPERAND = "?";

    /** It reads a DOUBLE as the decimal that it prints as. */
    public static final String DIGITS = "digits";

    /** What each row gives to a total. {@code sum} and {@code avg} take the sums of these, and then the total in DOUBLEs. */
    public static final List<String> PARTS = List.of("whole", "rest", "tally");

    /** The values of many rows. Null is SQL's NULL. */
    public interface Values {
        @Nullable
        Amount at(int row);
    }

    private Program() {}

    public static Values of(String words, List<Values> operands) {
        Iterator<Values> next = operands.iterator();
        Deque<Values> stack = new ArrayDeque<>();
        for (String word : words.split(" ", -1)) {
            stack.push(
                    switch (word) {
                        case OPERAND -> next.next();
                        case "negate" -> unary(stack.pop(), Amount::negated);
                        case "abs" -> unary(stack.pop(), a -> a.signum() < 0 ? a.negated() : a);
                        case "whole" -> unary(stack.pop(), Totals::whole);
                        case "rest" -> unary(stack.pop(), Totals::rest);
                        case "tally" -> unary(stack.pop(), Totals::tally);
                        case DIGITS -> unary(stack.pop(), Amount::byDigits);
                        case "sign" ->
                            unary(stack.pop(), a -> Amount.decimal(Double.isNaN(a.toDouble()) ? 0 : a.signum(), 0));
                        case "sum", "avg" -> {
                            Values plain = stack.pop();
                            Values tallies = stack.pop();
                            Values rests = stack.pop();
                            Values wholes = stack.pop();
                            boolean isMean = word.equals("avg");
                            yield row ->
                                    Totals.of(wholes.at(row), rests.at(row), tallies.at(row), plain.at(row), isMean);
                        }
                        default -> {
                            Values right = stack.pop();
                            yield binary(word, stack.pop(), right);
                        }
                    });
        }
        return stack.pop();
    }

    private static Values unary(Values operand, UnaryOperator<Amount> step) {
        return row -> {
            Amount a = operand.at(row);
            return a == null ? null : step.apply(a);
        };
    }

    private static Values binary(String word, Values left, Values right) {
        return switch (word) {
            case "+" -> strict(left, right, Amount::plus);
            case "-" -> strict(left, right, (a, b) -> a.plus(b.negated()));
            case "*" -> strict(left, right, Amount::times);
            case "/" -> strict(left, right, Amount::over);
            case "%" -> strict(left, right, Amount::remainder);
            case "//" -> strict(left, row -> nullIf(right.at(row), Amount.decimal(0, 0)), Amount::over);
            case "least" -> row -> extreme(left.at(row), right.at(row), -1);
            case "greatest" -> row -> extreme(left.at(row), right.at(row), 1);
            default -> {
                Rounding rounding = Rounding.valueOf(word.replace("_units", "").toUpperCase(Locale.ROOT));
                yield word.endsWith("_units")
                        ? strict(left, right, (a, digits) -> a.units(rounding, (int) digits.toDouble()))
                        : strict(left, right, (a, digits) -> a.rounded(rounding, (int) digits.toDouble()));
            }
        };
    }

    private static Values strict(Values left, Values right, BinaryOperator<Amount> step) {
        return row -> {
            Amount a = left.at(row);
            Amount b = right.at(row);
            return a == null || b == null ? null : step.apply(a, b);
        };
    }

    private static @Nullable Amount nullIf(@Nullable Amount a, @Nullable Amount b) {
        return a != null && b != null && a.compare(b) == 0 ? null : a;
    }

    private static @Nullable Amount extreme(@Nullable Amount a, @Nullable Amount b, int side) {
        return a == null || (b != null && b.compare(a) * side > 0) ? b : a;
    }
}
