package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;

/**
 * The functions of texts and numbers that pass a drawn number on. {@code 'INV-' || n} always does, {@code lpad(n, 6, '0')}
 * and {@code 2027000000 + n} while it fits, and any function that is not named here never.
 */
record NumberForms(ShownNumbers numbers, Expr call, String function, List<Expr> arguments) {
    private static final Pattern POWER_OF_TEN = Pattern.compile("10+");
    private static final Pattern BACK_REFERENCE = Pattern.compile("\\\\\\d");

    /** What the result shows of the numbers in one argument. */
    Optional<Shown> from(int position, Shown shown) {
        Expr given = arguments.get(position);
        if (function.matches("to_json|json_(quote|array|object)")) {
            return Optional.of(shown.at(Route.WHOLE));
        }
        if (function.matches("map(_from_entries)?")) {
            return Optional.of(shown.at(Route.WHOLE).onlyIf(isNotNull(call)));
        }
        if (!shown.route().isWhole()) {
            return Optional.empty();
        }
        return switch (function) {
            case "concat" -> Optional.of(joined(position, Spelling.literal(""), shown));
            case "concat_ws" ->
                position == 0
                        ? Optional.empty()
                        : Optional.of(joined(
                                position, arguments.getFirst(), unlessNull(List.of(arguments.getFirst()), shown)));
            case "||" -> Optional.of(joined(position, Spelling.literal(""), unlessNull(others(position), shown)));
            case "printf", "format" ->
                new Formats(function, arguments, numbers).from(position, unlessNull(others(position), shown));
            case "upper", "ucase", "lower", "lcase", "strip_accents", "nfc_normalize", "json" -> Optional.of(shown);
            case "lpad", "rpad" ->
                when(
                        position == 0 && addsNone(function.equals("lpad") ? "1-9" : "0-9"),
                        padded(shown.onlyIf(compare(Expr.Comparison.LESS_OR_EQUAL, length(given), length(call)))));
            case "trim", "ltrim", "rtrim" -> when(position == 0, edited(given, shown));
            case "left", "split_part" -> when(position == 0, uncut(given, shown));
            case "right", "substr", "substring", "array_slice" ->
                when(position == 0 && given.type().kind() == Type.Kind.VARCHAR, shown)
                        .map(whole -> tail(uncut(given, whole)));
            case "replace" -> replaced(position, shown);
            case "regexp_replace", "translate" -> when(position == 0 && addsNone("0-9"), edited(given, shown));
            case "+" ->
                when(
                        others(position).stream().noneMatch(numbers::isReadBy),
                        shown.onlyIf(Expr.call("suffix", Type.BOOLEAN, asText(call), asText(given)))
                                // Digits before the number, as in 2027000000 + n, fix its width.
                                .withWidthIf(new Expr.Not(sameText(call, given))));
            case "%" -> when(position == 0 && isPowerOfTen(arguments.getLast()), unchanged(given, shown));
            case "abs", "round", "trunc", "floor", "ceil", "greatest", "least" -> Optional.of(unchanged(given, shown));
            default -> Optional.empty();
        };
    }

    /** {@code n * 100 + 98 - n % 97} shows n. Without digits that are made from n, the product would be just another number. */
    List<Shown> beforeCheckDigits() {
        List<Expr> terms = termsOf(call);
        List<Shown> shown = new ArrayList<>();
        for (Expr term : terms) {
            if (term instanceof Expr.Call product
                    && product.function().equals("*")
                    && terms.stream().skip(terms.indexOf(term) + 1L).anyMatch(numbers::isReadBy)
                    && numbers.isMadeFromThem(Expr.call("-", call.type(), call, product))) {
                for (List<Expr> factors :
                        List.of(product.arguments(), product.arguments().reversed())) {
                    if (isPowerOfTen(factors.getLast())) {
                        Expr leading = asText(Expr.call("//", call.type(), call, factors.getLast()));
                        Expr fits = Expr.call("suffix", Type.BOOLEAN, leading, asText(factors.getFirst()));
                        numbers.in(factors.getFirst())
                                .forEach(number -> shown.add(number.onlyIf(fits).withCheckDigits()));
                    }
                }
            }
        }
        return shown;
    }

    private static List<Expr> termsOf(Expr value) {
        return value instanceof Expr.Call sum
                        && sum.function().matches("[-+]")
                        && sum.arguments().size() == 2
                ? Lists.join(
                        termsOf(sum.arguments().getFirst()),
                        termsOf(sum.arguments().getLast()))
                : List.of(value);
    }

    private Shown joined(int position, Expr separator, Shown shown) {
        Expr earlier = arguments.get(Math.max(position - 1, 0));
        // As in repeat('0', 6 - length(n::VARCHAR)) || n.
        Shown padded = position > 0 && numbers.isMadeFromThem(earlier)
                ? shown.withWidthIf(matches(asText(earlier), "^0*$"))
                : shown;
        List<Expr> after = arguments.stream()
                .skip(position + 1L)
                .flatMap(value -> Stream.of(separator, value))
                .toList();
        List<Expr> before = arguments.stream()
                .limit(position)
                .flatMap(value -> Stream.of(value, separator))
                .toList();
        return Spelling.followed(arguments.get(position), Spelling.preceded(padded, before), after, numbers);
    }

    /** A width such as {@code greatest(6, length(no))} is fixed as far as its constant goes. */
    private Shown padded(Shown shown) {
        Expr width = arguments.get(1) instanceof Expr.Cast cast ? cast.input() : arguments.get(1);
        boolean isAtLeast = width instanceof Expr.Call most && most.function().equals("greatest");
        return (isAtLeast ? width.operands() : List.of(width))
                .stream()
                        .filter(fixed -> !numbers.isMadeFromThem(fixed))
                        .findFirst()
                        .map(fixed -> Spelling.padded(arguments.getFirst(), shown, fixed))
                        .orElse(shown);
    }

    /** The last characters of a text that has enough of them are a fixed width, as in {@code right('000000' || n, 6)}. */
    private Shown tail(Shown shown) {
        String sign = function.equals("right") ? "" : "-";
        Expr length = Expr.call("concat", Type.VARCHAR, Spelling.literal(sign), length(call));
        if (arguments.size() < 2) {
            return shown;
        }
        // As in substr('000000' || n, length(n::VARCHAR) + 1).
        return numbers.isMadeFromThem(arguments.get(1))
                ? shown.withWidthIf(new Expr.Not(matches(arguments.getFirst(), "^[1-9]")))
                : shown.withWidthIf(sameText(length, arguments.get(1)));
    }

    /** A placeholder such as <code>{year}</code> is no part of a number, whatever is put in its place. */
    private Optional<Shown> replaced(int position, Shown shown) {
        Expr given = arguments.get(position);
        if (position == 2) {
            Shown placed = shown.onlyIf(compare(Expr.Comparison.NOT_EQUAL, call, arguments.getFirst()));
            return Optional.of(Spelling.followed(given, placed, List.of(afterPlaceholder()), numbers));
        }
        if (!fillsPlaceholder(call)) {
            return when(position == 0 && addsNone("0-9"), edited(given, shown));
        }
        return when(position == 0, unlessNull(others(position), shown));
    }

    static boolean fillsPlaceholder(Expr value) {
        return value instanceof Expr.Call replace
                && replace.function().equals("replace")
                && text(replace.arguments().get(1))
                        .filter(sought -> sought.matches("\\D{2,}"))
                        .isPresent();
    }

    private Expr afterPlaceholder() {
        Expr template = arguments.getFirst();
        Expr sought = arguments.get(1);
        return text(template)
                .flatMap(whole -> text(sought).map(each -> whole.split(Pattern.quote(each), 2)))
                .filter(parts -> parts.length == 2)
                .map(parts -> Spelling.literal(parts[1]))
                .orElseGet(() -> Expr.call("split_part", Type.VARCHAR, template, sought, Expr.bigint(2)));
    }

    static Expr matches(Expr text, String pattern) {
        return Expr.call("regexp_matches", Type.BOOLEAN, text, Spelling.literal(pattern));
    }

    static Optional<String> text(Expr value) {
        return value instanceof Expr.Literal literal ? Optional.ofNullable(literal.text()) : Optional.empty();
    }

    static Expr isNotNull(Expr value) {
        return new Expr.Not(new Expr.IsNull(value));
    }

    private List<Expr> others(int position) {
        return Lists.join(arguments.subList(0, position), arguments.subList(position + 1, arguments.size()));
    }

    /** Whether the third argument, which the function puts in, is without these digits. */
    private boolean addsNone(String digits) {
        return text(arguments.get(2))
                .map(added -> BACK_REFERENCE.matcher(added).replaceAll(""))
                .filter(added -> added.matches("[^" + digits + "]*"))
                .isPresent();
    }

    private Shown uncut(Expr given, Shown shown) {
        return shown.narrowed(NumberTags.uncut(given, call, shown.tags()));
    }

    private Shown edited(Expr given, Shown shown) {
        return shown.narrowed(
                NumberTags.stillEnded(given, call, uncut(given, shown).tags()));
    }

    private Shown unchanged(Expr given, Shown shown) {
        return shown.onlyIf(sameText(call, given));
    }

    private static Shown unlessNull(List<Expr> operands, Shown shown) {
        List<Expr> doubtful = Lists.filter(operands, operand -> !isNeverNull(operand));
        return doubtful.isEmpty() ? shown : shown.onlyIf(Expr.and(Lists.map(doubtful, NumberForms::isNotNull)));
    }

    /** A random value cannot be asked, so a call on one is trusted as far as its other operands are. */
    private static boolean isNeverNull(Expr value) {
        return text(value).isPresent()
                || (value.makesChoice()
                        && (value instanceof Expr.Call || (value instanceof Expr.Cast cast && !cast.tryCast()))
                        && value.operands().stream().allMatch(NumberForms::isNeverNull));
    }

    private static boolean isPowerOfTen(Expr value) {
        return text(value).filter(POWER_OF_TEN.asMatchPredicate()).isPresent();
    }

    private static Optional<Shown> when(boolean condition, Shown shown) {
        return condition ? Optional.of(shown) : Optional.empty();
    }

    private static Expr sameText(Expr left, Expr right) {
        return compare(Expr.Comparison.EQUAL, asText(left), asText(right));
    }

    private static Expr compare(Expr.Comparison comparison, Expr left, Expr right) {
        return new Expr.Compare(comparison, left, right);
    }

    private static Expr length(Expr text) {
        return Expr.call("length", Type.BIGINT, text);
    }

    private static Expr asText(Expr value) {
        return new Expr.Cast(value, Type.VARCHAR, false);
    }
}
