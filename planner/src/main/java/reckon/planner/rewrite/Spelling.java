package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Type;

/**
 * Where a drawn number ends in a text. It ends at anything but a digit, at check digits that are made from it, or at a
 * fixed width that it fits. Any other digit after it makes another number, as {@code n * 10 + 5} is one. So does a
 * constant of zeros after a fixed width.
 */
final class Spelling {
    private static final Pattern ZEROS = Pattern.compile("(?s)0+(\\D.*)?");

    private Spelling() {}

    /** What a text still shows once these values are written after it. */
    static Shown followed(Expr text, Shown shown, List<Expr> following, ShownNumbers numbers) {
        List<Expr> after = withConstantsJoined(following);
        if (after.isEmpty()) {
            return shown;
        }
        Expr next = after.getFirst();
        if (numbers.isMadeFromThem(next)) {
            return shown.withCheckDigits();
        }
        if (!(next instanceof Expr.Literal)) {
            Expr rest = new Expr.Call("concat", after, Type.VARCHAR, false);
            return shown.narrowed(NumberTags.endedIn(text, rest.makesChoice() ? literal("1") : rest, shown.tags()));
        }
        if (!startsWithDigit(next)) {
            return shown;
        }
        String digits = constant(next).orElseThrow();
        boolean areZeros = ZEROS.matcher(digits).matches() && (after.size() == 1 || !digits.matches("0+"));
        return shown.narrowed(
                NumberTags.endedIn(text, next, areZeros ? NumberTags.withoutWidth(shown.tags()) : shown.tags()));
    }

    /** What a text shows once these values are written before it. */
    static Shown preceded(Shown shown, List<Expr> preceding) {
        List<Expr> before = withConstantsJoined(preceding);
        return before.isEmpty()
                        || constant(before.getLast())
                                .filter(text -> text.matches("(?s).*\\D"))
                                .isPresent()
                ? shown
                : shown.prefixedIf(
                        NumberForms.matches(new Expr.Call("concat", before, Type.VARCHAR, false), "[1-9]\\d*$"));
    }

    /** As in {@code CASE WHEN n < 10 THEN '0' || n ELSE ... END}. */
    static boolean padsByHand(Expr.Case choice, ShownNumbers numbers) {
        return choice.conditions().stream().anyMatch(numbers::isMadeFromThem)
                && Stream.concat(choice.results().stream(), Stream.of(choice.otherwise()))
                        .anyMatch(result -> numbers.isReadBy(result) && hasZeros(result));
    }

    private static boolean hasZeros(Expr text) {
        return (text.type().equals(Type.VARCHAR)
                        && constant(text)
                                .filter(each -> each.matches("(?s)(.*\\D)?0+"))
                                .isPresent())
                || text.operands().stream().anyMatch(Spelling::hasZeros);
    }

    /** What a text shows once it is filled up to this width. A width of one fills nothing. */
    static Shown padded(Expr text, Shown shown, Expr width) {
        Expr length = Expr.call("length", Type.BIGINT, new Expr.Cast(text, Type.VARCHAR, false));
        Expr needed = Expr.call("greatest", Type.BIGINT, length, Expr.bigint(2));
        return shown.withWidthIf(
                new Expr.Compare(Expr.Comparison.LESS_OR_EQUAL, needed, new Expr.Cast(width, Type.BIGINT, true)));
    }

    static boolean startsWithDigit(Expr text) {
        return constant(text).filter(each -> each.matches("(?s)\\d.*")).isPresent();
    }

    static boolean isEmpty(Expr text) {
        return constant(text).equals(Optional.of(""));
    }

    static Expr literal(String text) {
        return new Expr.Literal(Type.VARCHAR, text);
    }

    private static Optional<String> constant(Expr value) {
        return value instanceof Expr.Literal
                ? Optional.of(NumberForms.text(value).orElse(""))
                : Optional.empty();
    }

    /** Constants that stand side by side are one value, and an empty one is none. */
    private static List<Expr> withConstantsJoined(List<Expr> values) {
        List<Expr> joined = new ArrayList<>();
        for (Expr value : values) {
            if (value instanceof Expr.Literal && !joined.isEmpty() && joined.getLast() instanceof Expr.Literal) {
                joined.add(literal(constant(joined.removeLast()).orElseThrow()
                        + constant(value).orElseThrow()));
            } else if (!isEmpty(value)) {
                joined.add(value);
            }
        }
        return joined;
    }
}
