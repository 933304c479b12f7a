package reckon.input.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.input.lines.TextFile;
import reckon.input.text.PointDoubt;
import reckon.input.text.TextType;
import reckon.plan.Type;

/**
 * What the start of a file shows about the point in {@code 1.250}. Only a valid value of the column itself settles that it
 * marks decimals, and none does against a column with decimal commas. A type without room for three decimals always needs an option.
 */
record PointEvidence(CsvDialect dialect, TextFile.Head head, HeadRecords records, CsvOptions options) {
    private static final Predicate<String> DECIMAL_POINT = field("-?\\d+\\.\\d+");
    private static final Predicate<String> DECIMAL_COMMA = field("-?[\\d.]+,\\d+");
    private static final Predicate<String> WITH_POINT = field("[-+]?(0|[1-9]\\d*)?(\\.\\d+)?");
    private static final Predicate<String> WITH_COMMA =
            field("[-+]?(0|[1-9]\\d*|[1-9]\\d{0,2}(\\.\\d{3}){1,12})(,\\d+)?");
    private static final Predicate<String> BELOW_THOUSAND = field("-?[1-9]\\d{0,2}");
    private static final Predicate<String> DOTTED_DATE = field("\\d\\d?\\.\\d\\d?\\.(\\d\\d){1,2}( .*)?");
    private static final Predicate<String> CLOCK_OR_MONTH =
            field("(1?\\d|2[0-4])\\.[0-5]\\d|\\d\\d?\\.(0\\d|1[0-2]|(19|20)\\d\\d)|(19|20)\\d\\d\\.[0-5]?\\d");
    private static final Pattern QUOTED_COMMA = Pattern.compile("\"-?[\\d.]+,\\d\\d?\"");

    private static Predicate<String> field(String regex) {
        Predicate<String> matches = Pattern.compile(regex).asMatchPredicate();
        return text -> matches.test(text.strip());
    }

    /** By a column's position. */
    IntFunction<PointDoubt> doubts() {
        String delimiter = dialect.syntax().delimiter();
        if (options.namesPoint()) {
            PointDoubt doubt = hasOtherCustomsDelimiter() ? PointDoubt.ALWAYS : PointDoubt.NONE;
            return _ -> doubt;
        }
        if (delimiter.equals(",") && dialect.columns().size() > 1 && !hasQuotedComma()) {
            return position -> typeOf(position)
                                    .filter(type -> type.isExact() && type.scale() == 0)
                                    .isPresent()
                            && hasSmallWholeNumber(position)
                    ? PointDoubt.ALWAYS
                    : PointDoubt.IF_IT_WOULD_FIT;
        }
        if (inAnyColumn(position -> shows(position, WITH_COMMA, _ -> true))) {
            return _ -> PointDoubt.ALWAYS;
        }
        boolean hasPoints = inAnyColumn(position -> shows(position, WITH_POINT, CLOCK_OR_MONTH.negate()));
        boolean mayHaveCommas = hasAny(DECIMAL_COMMA);
        boolean mayGroup = delimiter.equals(";") || hasAny(DOTTED_DATE);
        return position -> {
            TextType own = TextType.of(typeOf(position).orElse(Type.DOUBLE), options.spelling(), true);
            if (shows(position, WITH_POINT, text -> own.read(text).isPresent())) {
                return PointDoubt.IF_IT_WOULD_FIT;
            }
            // Weights in grams have three decimals throughout, and such a type says that they are expected.
            boolean expected = typeOf(position)
                    .filter(type -> type.scale() >= 3 || (type.isFloatingPoint() && !mayGroup))
                    .isPresent();
            return (hasPoints || (expected && !mayHaveCommas)) && !hasSmallWholeNumber(position)
                    ? PointDoubt.WITH_FEW_DECIMALS
                    : PointDoubt.ALWAYS;
        };
    }

    /** The options hold for all files, and one file may not follow them. */
    private boolean hasOtherCustomsDelimiter() {
        String thousands = options.spelling().thousands();
        return options.delimiters().size() > 1
                && switch (dialect.syntax().delimiter()) {
                    case "," -> thousands.equals(".") && !hasQuotedComma();
                    case ";" -> thousands.equals(",") && !hasAny(DECIMAL_POINT);
                    default -> false;
                };
    }

    /** Whether a column is mostly numbers of one custom, and a value that counts is none of the other. */
    private boolean shows(int position, Predicate<String> custom, Predicate<String> counts) {
        List<String> texts = records.texts(position).toList();
        return texts.stream()
                        .filter(text -> text.contains(".") || text.contains(","))
                        .anyMatch(text -> custom.test(text) && !PointDoubt.mayBeGrouped(text) && counts.test(text))
                && 2 * texts.stream().filter(custom).count()
                        >= texts.stream()
                                .filter(text -> text.chars().anyMatch(Character::isDigit))
                                .count();
    }

    private Optional<Type> typeOf(int position) {
        return options.fixedType(dialect.columns().get(position), position);
    }

    private boolean hasSmallWholeNumber(int position) {
        return records.texts(position).anyMatch(BELOW_THOUSAND);
    }

    private boolean hasAny(Predicate<String> test) {
        return inAnyColumn(position -> records.texts(position).anyMatch(test));
    }

    private boolean inAnyColumn(IntPredicate test) {
        return IntStream.range(0, dialect.columns().size()).anyMatch(test);
    }

    /** As in {@code "3,50"}. It makes no texts of fields, since it is asked of every usual file. */
    private boolean hasQuotedComma() {
        String text = new String(head.text(), ISO_8859_1);
        Matcher number = QUOTED_COMMA.matcher(text);
        for (int at = text.indexOf('"'); at >= 0; at = text.indexOf('"', at + 1)) {
            if (number.region(at, text.length()).lookingAt()) {
                return true;
            }
        }
        return false;
    }
}
