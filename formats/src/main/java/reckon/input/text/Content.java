package reckon.input.text;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import reckon.plan.Lists;
import reckon.plan.Type;

/** What an undeclared column holds, unless that is plain integers, ISO times or true and false. From the most doubtful. */
public enum Content {
    /** Mostly numbers, which would be read as text and so put 9 above 10. Every pipeline must declare them. */
    NUMBERS,
    /** Flags, amounts with signs or dates that would be read as text. Every pipeline must declare a file's. */
    UNREAD_VALUES,
    /** Fractions, or dates in other spellings that are read as dates. A pipeline that bills must declare them. */
    VALUES,
    NOTHING,
    CODES,
    WORDS;

    /** Marks that stand for no value, among them a date of zeros. */
    static final Predicate<String> NO_VALUE = whole("(?i)#?n/?a|null|none|nil|\\\\N|-*|\\?|0+[-./]0+[-./]0+( [0:]+)?");

    private static final Predicate<String> FLAG = whole("t|f|y|n|true|false|yes|no");

    /** A single letter is a code. */
    private static final Predicate<String> WORD = whole("(?!\\p{L}$)\\D*");

    /** 007 and +4930 would lose something as numbers. */
    private static final Predicate<String> PADDED = whole("[-+]?0\\d+([.,]\\d*)?|\\+\\d+");

    /** Such as 1E2, among texts that all have its length. */
    private static final Predicate<String> CODE_WITH_E = whole("\\d+E\\d+");

    private static final String DIGITS = "(0|[1-9]\\d{0,2}([.,'’\\h]\\d{3}){1,9}|[1-9]\\d*)([.,]\\d+)?";

    /** As people or programs write one: 1.250,00, .5e3, 1_000 or 0x10. */
    private static final Predicate<String> NUMBER =
            whole("(?i)[-+]?(" + DIGITS + "|(\\d[\\d_]*[.,]?\\d*|[.,]\\d+)(e[-+]?\\d+)?|0x\\p{XDigit}+|0b[01]+)");

    private static final Predicate<String> NOT_FINITE = whole("(?i)[-+]?(nan|inf|infinity)");

    /** Such as (45.10), $5 or 5 kg. */
    private static final Predicate<String> AMOUNT =
            whole("[-( ]*\\p{Sc}? ?-?" + DIGITS + "(\\h?[-)%\\p{Sc}]|\\h\\p{L}{1,4})?");

    private static final Predicate<String> ISO_DATE = whole("\\d{4}-\\d\\d-\\d\\d.*");

    /** A day, month or time in any spelling: 04.01.27, Jan 4, 2027, Jan-27, 12/2026 or 25:10. */
    private static final Predicate<String> DATE = whole(
            ("(?i)([0-3]?\\d[-./ ]+([0-3]?\\d|\\p{L}{3,9})[-./ ]+YEAR|(\\p{L}{3},? )?MONTH [0-3]?\\d,?( YEAR)?|\\d{4}[-./]\\d\\d?[-./]\\d\\d?)"
                            + "([ T,]+\\d\\d?[:.].*)?|MONTH[- ]YEAR|(0\\d\\.|[01]?\\d/)20\\d\\d|\\d+(:[0-5]\\d){1,2}")
                    .replace("YEAR", "(19|20)?\\d\\d")
                    .replace("MONTH", "(jan|feb|m[aä]r|apr|ma[iy]|ju[nl]|aug|sep|o[ck]t|nov|de[cz])\\p{L}{0,6}\\.?"));

    /** Among fewer numbers, a text such as 12a shows that they are codes too. */
    private static final int VALUES_FOR_AN_ODD_ONE = 10;

    private static Predicate<String> whole(String regex) {
        return Pattern.compile(regex).asMatchPredicate();
    }

    /** In any spelling, but no code such as 007. */
    public static boolean isNumber(String text) {
        return NUMBER.test(text) && !PADDED.test(text);
    }

    /** @param texts those in which this type was detected */
    static Optional<Content> of(Collection<String> texts, Type type, Spelling spelling) {
        if (type.equals(Type.VARCHAR)) {
            return Optional.of(ofText(
                    texts.stream()
                            .map(String::strip)
                            .filter(NO_VALUE.negate())
                            .distinct()
                            .toList(),
                    texts.stream().map(String::strip).anyMatch(NO_VALUE)));
        }
        boolean isOddDate = TextType.hasDate(type)
                && TimeText.missingFormat(type, spelling).isPresent()
                && !texts.stream().map(String::strip).allMatch(ISO_DATE);
        return Optional.of(VALUES).filter(_ -> isOddDate || type.isFloatingPoint() || type.scale() > 0);
    }

    private static Content ofText(List<String> texts, boolean hasGaps) {
        List<String> lower = Lists.distinct(Lists.map(texts, text -> text.toLowerCase(Locale.ROOT)));
        if (Lists.filter(lower, FLAG).size() * 2 > lower.size()) {
            // Norway's code is a right text in a report.
            return texts.equals(List.of("NO")) ? VALUES : UNREAD_VALUES;
        }
        int numbers = 0;
        int others = 0;
        int words = 0;
        int odd = 0;
        for (String text : Lists.filter(texts, NOT_FINITE.negate())) {
            if (DATE.test(text)) {
                others++;
            } else if (PADDED.test(text)) {
                return CODES;
            } else if (NUMBER.test(text)) {
                numbers++;
            } else if (AMOUNT.test(text)) {
                others++;
            } else if (WORD.test(text)) {
                words++;
            } else {
                odd++;
            }
        }
        if (odd * VALUES_FOR_AN_ODD_ONE > numbers + others) {
            return CODES;
        }
        if (words > numbers + others || numbers + others == 0) {
            return WORDS;
        }
        if (others > numbers) {
            return UNREAD_VALUES;
        }
        return areCodesWithE(texts) || (!hasGaps && sortAsNumbers(texts)) ? VALUES : NUMBERS;
    }

    /** As the bays 1E2 and 100, which spell one number, but not as 1E3 beside 900. */
    private static boolean areCodesWithE(List<String> texts) {
        int withE = Lists.filter(texts, CODE_WITH_E).size();
        return texts.stream().map(String::length).distinct().count() == 1
                && texts.stream().allMatch(whole("\\d+(E\\d+)?"))
                && (withE == texts.size()
                        || (withE * 2 >= texts.size()
                                && texts.stream()
                                                .map(Double::valueOf)
                                                .distinct()
                                                .count()
                                        < texts.size()));
    }

    /** As the tariffs 1.1, 1.10 and 2.5 do, whose points stand in one place. */
    private static boolean sortAsNumbers(List<String> texts) {
        int point = texts.getFirst().indexOf('.');
        return point > 0 && texts.stream().allMatch(whole("\\d{" + point + "}\\.\\d+"));
    }
}
