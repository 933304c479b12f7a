package reckon.planner.rewrite;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;

/**
 * Which of a row's numbers a formula still shows. {@code 'INV-' || n} always does, and {@code n % 10} or
 * {@code lpad(n, 6, '0')} only while the number's digits stand in its result.
 *
 * @param tag names the numbers that the columns show, as in {@link NumberTrail.Path}
 */
record ShownNumbers(Column tag, List<Column> showing) {
    static final Expr NONE = new Expr.Literal(Type.VARCHAR, null);

    /** Each argument stands whole in the result. */
    private static final Set<String> ASSEMBLING = Set.of("concat", "row", "list_value", "to_json");

    /**
     * A single number may stand anywhere in the text. Each of several must stand apart from other digits, but for leading
     * zeros, or 12 would show 1 and 2 as well. The lists of one element keep a text from being computed for each tag.
     */
    private static final List<String> TAGS_IN_TEXT = List.of("""
        nullif(array_to_string(list_transform([{'text': CAST(@ AS VARCHAR), 'tags': string_split(@, ',')}], \
        lambda shown: CASE WHEN len(shown.tags) = 1 \
        THEN list_filter(shown.tags, lambda tag: contains(shown.text, split_part(tag, ' ', 1))) \
        ELSE list_transform([regexp_replace(' ' || shown.text || ' ', '[^0-9]+0*', ' ', 'g')], lambda runs: \
        list_filter(shown.tags, lambda tag: contains(runs, ' ' || split_part(tag, ' ', 1) || ' ')))[1] \
        END)[1], ','), '')""".split("@", -1));

    /** The tag of the numbers in the value: the row's own if it shows them in every row, and {@link #NONE} if in none. */
    Expr in(Expr value) {
        if (Collections.disjoint(value.reads(), showing)) {
            return NONE;
        }
        return switch (value) {
            case Expr.Ref _ -> tag.ref();
            case Expr.Case choice -> inBranches(choice.conditions(), choice.results(), choice.otherwise());
            case Expr.Cast cast ->
                keepsDigits(cast) ? in(cast.input()) : inText(cast, cast.tryCast() ? tag.ref() : in(cast.input()));
            case Expr.Call call -> inCall(call);
            case Expr.Template template ->
                template.parts().getFirst().startsWith("\"struct_pack\"(")
                        ? inAny(template.arguments())
                        : inText(template, tag.ref());
            case Expr.Compare _, Expr.And _, Expr.Or _, Expr.Not _, Expr.IsNull _, Expr.In _ -> NONE;
            case Expr.Literal _, Expr.TaskIndex _ -> NONE;
        };
    }

    /** Of the tags, those whose digits stand in the value's text. */
    static Expr inText(Expr value, Expr tags) {
        return tags.equals(NONE) ? NONE : new Expr.Template(TAGS_IN_TEXT, List.of(value, tags), Type.VARCHAR);
    }

    private Expr inCall(Expr.Call call) {
        List<Expr> arguments = call.arguments();
        if (call.function().equals("coalesce")) {
            List<Expr> earlier = arguments.subList(0, arguments.size() - 1);
            return inBranches(
                    Lists.map(earlier, each -> new Expr.Not(new Expr.IsNull(each))), earlier, arguments.getLast());
        }
        if (call.function().equals("try")) {
            return inText(call, tag.ref());
        }
        Expr tags = inAny(arguments);
        boolean neverNull = call.function().equals("||")
                && arguments.stream()
                        .anyMatch(part -> part instanceof Expr.Literal(Type _, String text) && text != null);
        return neverNull || ASSEMBLING.contains(call.function()) ? tags : inText(call, tags);
    }

    private Expr inAny(List<Expr> values) {
        List<Expr> tags = Lists.distinct(Lists.filter(Lists.map(values, this::in), each -> !each.equals(NONE)));
        if (tags.contains(tag.ref())) {
            return tag.ref();
        }
        return tags.size() < 2
                ? tags.stream().findFirst().orElse(NONE)
                : new Expr.Call("coalesce", tags, Type.VARCHAR, false);
    }

    /** A random condition cannot be asked a second time. */
    private Expr inBranches(List<Expr> conditions, List<Expr> results, Expr otherwise) {
        List<Expr> tags = Lists.map(results, this::in);
        Expr last = in(otherwise);
        if (tags.stream().allMatch(last::equals)) {
            return last;
        }
        return conditions.stream().anyMatch(Expr::makesChoice) ? NONE : new Expr.Case(conditions, tags, last);
    }

    private static boolean keepsDigits(Expr.Cast cast) {
        return cast.to().equals(Type.VARCHAR)
                || (!cast.tryCast()
                        && cast.to().isExact()
                        && cast.input().type().equals(Type.BIGINT));
    }
}
