package reckon.planner.rewrite;

import static reckon.planner.rewrite.Spelling.literal;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.plan.Expr;
import reckon.plan.Type;

/**
 * Reads a call of {@code printf} or {@code format}.
 *
 * @param arguments the format, and then the values
 */
record Formats(String function, List<Expr> arguments, ShownNumbers numbers) {
    private static final Pattern PRINTF =
            Pattern.compile("%%|%(?:(?<index>\\d{1,4})\\$)?(?<form>[^a-zA-Z]*[hl]*[a-zA-Z])");
    private static final Pattern FORMAT = Pattern.compile("\\{\\{|\\{(?<index>\\d{1,4})?:?(?<form>(\\{}|[^}])*)}");

    /** In decimal digits, uncut, and with no padding that could be read as a part of the number. */
    private static final Pattern PRINTF_WHOLE = Pattern.compile("(-[1-9])?\\d*\\*?(s|(\\.\\d+)?[hl]*[diu])");

    private static final Pattern FORMAT_WHOLE = Pattern.compile("([^1-9]?>0?|\\D?[<^]|0)?([1-9]\\d*|\\{\\})?[ds]?");

    private static final Pattern WIDTH = Pattern.compile("[1-9]\\d*");

    /** @param position of its argument, from 1 */
    private record Field(int position, String form, int start, int end) {
        boolean takesWidthFromArgument() {
            return form.contains("{") || form.matches(".*\\*(?![<>^]).*");
        }
    }

    /** What the result shows of the numbers in one argument. */
    Optional<Shown> from(int position, Shown shown) {
        if (!(arguments.getFirst() instanceof Expr.Literal)) {
            return position == 0 ? Optional.empty() : Optional.of(inColumnOfFormats(position, shown));
        }
        String format = NumberForms.text(arguments.getFirst()).orElse("");
        List<Field> fields = fields(format);
        List<Shown> kept = new ArrayList<>();
        for (Field field : fields) {
            if (field.position == position
                    && (isPrintf() ? PRINTF_WHOLE : FORMAT_WHOLE)
                            .matcher(field.form)
                            .matches()) {
                Expr value = arguments.get(position);
                Shown padded = width(field)
                        .map(width -> Spelling.padded(value, shown, width))
                        .orElse(shown);
                Shown placed = Spelling.preceded(padded, before(field, fields, format));
                kept.add(Spelling.followed(value, placed, after(field, fields, format), numbers));
            }
        }
        return kept.isEmpty() ? Optional.empty() : Optional.of(Shown.merge(kept));
    }

    /** Each row's format must have the arguments up to this one whole and in turn. */
    private Shown inColumnOfFormats(int position, Shown shown) {
        String text = isPrintf() ? "([^%]|%%)*" : "([^{]|\\{\\{)*";
        String field = isPrintf() ? "%" + PRINTF_WHOLE : "\\{(:" + FORMAT_WHOLE + ")?\\}";
        String before = "^(" + text + field + "){" + (position - 1) + "}" + text;
        Expr format = arguments.getFirst();
        Expr own = extracted(without(format, before), "^" + field);
        Expr rest = without(format, before + field);
        Expr value = arguments.get(position);
        Expr next = new Expr.Case(
                List.of(NumberForms.matches(rest, isPrintf() ? "^%[^%]" : "^\\{[^{]")),
                List.of(new Expr.Cast(argument(position + 1), Type.VARCHAR, false)),
                rest);
        Shown padded = Spelling.padded(value, shown, extracted(own, WIDTH.pattern()));
        return Spelling.followed(value, padded, List.of(next), numbers)
                .onlyIf(Expr.and(List.of(
                        NumberForms.matches(format, before + field),
                        new Expr.Not(NumberForms.matches(rest, "^0+([^\\d%{]|$)")))));
    }

    private Optional<Expr> width(Field field) {
        return field.takesWidthFromArgument()
                ? Optional.of(argument(field.position + (isPrintf() ? -1 : 1)))
                        .filter(width -> !numbers.isMadeFromThem(width))
                : WIDTH.matcher(field.form)
                        .results()
                        .findFirst()
                        .map(MatchResult::group)
                        .map(Spelling::literal);
    }

    /** The value and the text that stand just before a field. */
    private List<Expr> before(Field field, List<Field> fields, String format) {
        int index = fields.indexOf(field);
        if (index == 0) {
            return List.of(literal(format.substring(0, field.start)));
        }
        Field earlier = fields.get(index - 1);
        return List.of(argument(earlier.position), literal(format.substring(earlier.end, field.start)));
    }

    /** The parts of the result that follow a field. */
    private List<Expr> after(Field field, List<Field> fields, String format) {
        List<Expr> parts = new ArrayList<>();
        int end = field.end;
        for (Field later : fields.subList(fields.indexOf(field) + 1, fields.size())) {
            parts.add(literal(format.substring(end, later.start)));
            Expr value = argument(later.position);
            Expr alone = literal(isPrintf() ? "%" + later.form : "{:" + later.form + "}");
            parts.add(
                    later.takesWidthFromArgument() || later.form.matches("(0\\d*)?[hl]*[dius]?")
                            ? value
                            : Expr.call(function, Type.VARCHAR, alone, value));
            end = later.end;
        }
        parts.add(literal(format.substring(end)));
        return parts;
    }

    private List<Field> fields(String format) {
        List<Field> fields = new ArrayList<>();
        int next = 1;
        for (Matcher field = (isPrintf() ? PRINTF : FORMAT).matcher(format); field.find(); ) {
            String form = field.group("form");
            if (form == null) {
                continue;
            }
            String index = field.group("index");
            next += (int) form.chars().filter(c -> isPrintf() && c == '*').count();
            int position = index == null ? next++ : Integer.parseInt(index) + (isPrintf() ? 0 : 1);
            next += !isPrintf() && form.contains("{}") ? 1 : 0;
            fields.add(new Field(position, form, field.start(), field.end()));
        }
        return fields;
    }

    private boolean isPrintf() {
        return function.equals("printf");
    }

    private Expr argument(int position) {
        return position > 0 && position < arguments.size() ? arguments.get(position) : literal("");
    }

    private static Expr without(Expr text, String pattern) {
        return Expr.call("regexp_replace", Type.VARCHAR, text, literal(pattern), literal(""));
    }

    private static Expr extracted(Expr text, String pattern) {
        return Expr.call("regexp_extract", Type.VARCHAR, text, literal(pattern));
    }
}
