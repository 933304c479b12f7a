package reckon.input.text;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Lists;

/**
 * How a column that stays text writes the truth values, numbers or dates which DuckDB would detect in it. As texts, equal
 * values differ if their notations do.
 *
 * @param example one value in it: true for flags, and one for numbers. It is empty for NaN, which shows no notation.
 */
public record Notation(Kind kind, String example) {
    public enum Kind {
        FLAG,
        NUMBER,
        /** In another order or with another mark than a cast reads. */
        DATE
    }

    public static final Notation NAN = new Notation(Kind.NUMBER, "");
    public static final Notation PLAIN_NUMBER = new Notation(Kind.NUMBER, "1");

    private static final List<String> TRUE = List.of("t", "true", "yes", "y", "1");
    private static final List<String> FALSE = List.of("f", "false", "no", "n", "0");
    private static final List<UnaryOperator<String>> CASES = List.of(
            word -> word.toLowerCase(Locale.ROOT),
            word -> word.toUpperCase(Locale.ROOT),
            word -> word.substring(0, 1).toUpperCase(Locale.ROOT) + word.substring(1));

    private static final Pattern DETECTED_FLAG = Pattern.compile("(?i)t|f|true|false|yes|no");
    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d{0,37})(\\.\\d{1,38})?");
    private static final Pattern NO_NUMBER = Pattern.compile("(?i)[-+]?(nan|inf|infinity)");
    private static final Pattern DATE =
            Pattern.compile("(?!\\d{4}[-/])\\d{1,4}([-./])\\d\\d?\\1\\d\\d?(\\d\\d)?([ T]\\d\\d?:.*)?");

    /** None unless all of the texts are of one kind. */
    public static List<Notation> allIn(Collection<String> texts) {
        if (texts.stream().allMatch(DETECTED_FLAG.asMatchPredicate())) {
            return distinct(texts.stream().map(Notation::ofFlag));
        }
        List<String> others =
                texts.stream().filter(NO_NUMBER.asMatchPredicate().negate()).toList();
        if (others.size() < texts.size() && others.stream().allMatch(NUMBER.asMatchPredicate())) {
            // 7.5 may have been padded to one decimal or to none.
            return distinct(Stream.concat(
                    Stream.of(NAN),
                    others.stream()
                            .filter(text -> text.endsWith("0") || !text.contains("."))
                            .map(text -> new Notation(Kind.NUMBER, padded(BigDecimal.ONE, text)))));
        }
        List<Optional<Notation>> dates = texts.stream()
                .filter(text -> text.chars().anyMatch(letter -> letter >= '1' && letter <= '9'))
                .map(Notation::ofDate)
                .toList();
        return dates.contains(Optional.<Notation>empty())
                ? List.of()
                : distinct(dates.stream().flatMap(Optional::stream));
    }

    /** How it writes the value that a cast would read in the text. Empty if there is none. */
    public Optional<String> respelt(String text) {
        String word = text.toLowerCase(Locale.ROOT);
        return switch (kind) {
            case FLAG ->
                TRUE.contains(word)
                        ? Optional.of(example)
                        : Optional.of(inCaseOf(example, FALSE.get(TRUE.indexOf(example.toLowerCase(Locale.ROOT)))))
                                .filter(_ -> FALSE.contains(word));
            case NUMBER ->
                Optional.of(text).filter(NUMBER.asMatchPredicate()).map(_ -> padded(new BigDecimal(text), example));
            case DATE -> Optional.empty();
        };
    }

    /** That of the column after a function such as {@code upper}. */
    public Notation after(UnaryOperator<String> changeOfCase) {
        return new Notation(kind, changeOfCase.apply(example));
    }

    private static Notation ofFlag(String text) {
        String word = text.toLowerCase(Locale.ROOT);
        return new Notation(Kind.FLAG, inCaseOf(text, TRUE.get(Math.max(TRUE.indexOf(word), FALSE.indexOf(word)))));
    }

    private static Optional<Notation> ofDate(String text) {
        Matcher date = DATE.matcher(text);
        return date.matches() && OtherSpellings.mayBeDate(text)
                ? Optional.of(new Notation(Kind.DATE, String.join(date.group(1), "11", "11", "11")))
                : Optional.empty();
    }

    private static String inCaseOf(String model, String word) {
        return CASES.stream()
                .filter(change -> change.apply(model.toLowerCase(Locale.ROOT)).equals(model))
                .findFirst()
                .map(change -> change.apply(word))
                .orElse(word);
    }

    private static String padded(BigDecimal number, String model) {
        BigDecimal bare = number.stripTrailingZeros();
        return bare.setScale(Math.max(bare.scale(), new BigDecimal(model).scale()))
                .toPlainString();
    }

    private static List<Notation> distinct(Stream<Notation> notations) {
        return Lists.distinct(notations.toList());
    }
}
