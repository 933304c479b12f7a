package reckon.input.text;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/**
 * What to advise for a column. No value is ever read by it, until the pipeline says so.
 *
 * @param choices options of read_csv, under each of which the type reads the column. Several give different values.
 * @param nulls the texts that must stand for NULL
 * @param mayBeCodes whether the type would be wrong for codes that the samples may well be, such as 1.1 and 1.10, or NO
 */
public record Declaration(Type type, List<Map<String, String>> choices, List<String> nulls, boolean mayBeCodes) {
    private static final List<Map<String, String>> NO_OPTION = List.of(Map.of());

    private static final List<String> DAYS = List.of(
            "%d/%m/%Y",
            "%m/%d/%Y",
            "%d-%m-%Y",
            "%m-%d-%Y",
            "%d/%m/%y",
            "%m/%d/%y",
            "%y/%m/%d",
            "%d-%m-%y",
            "%m-%d-%y",
            "%y-%m-%d",
            "%d.%m.%y",
            "%Y.%m.%d",
            "%d-%b-%Y",
            "%d-%b-%y",
            "%d %b %Y",
            "%b %d, %Y");
    private static final List<String> CLOCKS = List.of(" %H:%M:%S", " %H:%M", " %I:%M:%S %p", " %I:%M %p");

    /** The first that fits all samples with the options that are given, or else with more of them. */
    public static Declaration of(List<String> samples, Spelling given, Type otherwise) {
        List<String> nulls = Lists.filter(samples, text -> Content.NO_VALUE.test(text.strip()));
        List<String> values = Lists.filter(samples, text -> !nulls.contains(text));
        if (values.isEmpty()) {
            return new Declaration(otherwise, NO_OPTION, nulls, false);
        }
        for (List<Map<String, String>> options : List.of(NO_OPTION, otherSpellings(given))) {
            List<Map<String, String>> fitting = Lists.filter(
                    options, each -> typeOf(values, with(given, each)).isPresent());
            // Marks of thousands that no value has would all fit.
            List<Map<String, String>> choices = Lists.map(
                    Lists.grouped(fitting, each -> each.getOrDefault("decimal_separator", each.toString())),
                    List::getFirst);
            if (!choices.isEmpty()) {
                Spelling spelling = with(given, choices.getFirst());
                Type type = typeOf(values, spelling).orElseThrow();
                return new Declaration(
                        type, choices, nulls, mayBeCodes(Lists.map(values, String::strip), type, spelling));
            }
        }
        return asItIs(otherwise);
    }

    private static boolean mayBeCodes(List<String> values, Type type, Spelling spelling) {
        if (type.equals(Type.BOOLEAN)) {
            return values.stream()
                            .map(text -> text.matches("(?i)[ty1].*"))
                            .distinct()
                            .count()
                    < 2;
        }
        if (!type.isFloatingPoint() && type.scale() == 0) {
            return false;
        }
        List<String> digits = Lists.distinct(Lists.filter(values, text -> text.matches("\\d+(E\\d+)?")));
        return Padding.of(values, spelling.point()).isEmpty()
                || (digits.stream().anyMatch(text -> text.contains("E"))
                        && digits.stream().map(Double::valueOf).distinct().count() < digits.size());
    }

    public static Declaration asItIs(Type type) {
        return new Declaration(type, NO_OPTION, List.of(), false);
    }

    public boolean needsOptions() {
        return !choices.equals(NO_OPTION) || !nulls.isEmpty();
    }

    /** None of them changes an option that is given. */
    private static List<Map<String, String>> otherSpellings(Spelling given) {
        Stream<Map<String, String>> numbers = Stream.of(",", ".")
                .filter(point -> given.thousands().isEmpty() && (given.point() == '.' || point.equals(",")))
                .flatMap(point -> OtherSpellings.THOUSANDS.stream()
                        .filter(mark -> !mark.equals(point))
                        .map(mark -> mark.isEmpty()
                                ? Map.of("decimal_separator", point)
                                : Map.of("decimal_separator", point, "thousands", mark)));
        Stream<Map<String, String>> days =
                DAYS.stream().filter(_ -> given.dateFormat().isEmpty()).map(day -> Map.of("dateformat", day));
        Stream<Map<String, String>> times = DAYS.stream()
                .filter(_ -> given.timestampFormat().isEmpty())
                .flatMap(day -> CLOCKS.stream().map(clock -> Map.of("timestampformat", day + clock)));
        return Stream.of(numbers, days, times).flatMap(options -> options).toList();
    }

    private static Spelling with(Spelling given, Map<String, String> options) {
        return new Spelling(
                options.getOrDefault("decimal_separator", String.valueOf(given.point()))
                        .charAt(0),
                options.getOrDefault("thousands", given.thousands()),
                options.getOrDefault("dateformat", given.dateFormat()),
                options.getOrDefault("timestampformat", given.timestampFormat()),
                DayOrder.UNKNOWN,
                PointDoubt.NONE);
    }

    private static Optional<Type> typeOf(List<String> values, Spelling spelling) {
        NumberText numbers = new NumberText(Type.DOUBLE, spelling, Strictness.DECLARED);
        int scale = values.stream()
                .map(text -> numbers.number(text.strip()))
                .filter(Objects::nonNull)
                .mapToInt(BigDecimal::scale)
                .max()
                .orElse(0);
        int decimals = Math.clamp(scale, 2, 30);
        Stream<Type> exact = scale <= 0
                ? Stream.of(Type.BIGINT, Type.HUGEINT)
                : Stream.of(Type.decimal(decimals <= 6 ? 18 : 38, decimals), Type.decimal(38, decimals));
        // Midnight shows a timestamp.
        Stream<Type> others = Stream.of(
                        Kind.DOUBLE, Kind.BOOLEAN, Kind.DATE, Kind.TIME, Kind.TIMESTAMP, Kind.TIMESTAMPTZ)
                .filter(kind -> kind != Kind.DATE || values.stream().noneMatch(text -> text.contains(":")))
                .map(Type::of);
        return Stream.concat(exact, others)
                .filter(type -> {
                    TextType reader = TextType.of(type, spelling, true);
                    return values.stream().allMatch(text -> reader.read(text).isPresent());
                })
                .findFirst();
    }
}
