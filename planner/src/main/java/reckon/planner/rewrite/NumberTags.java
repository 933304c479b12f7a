package reckon.planner.rewrite;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;

/**
 * Formulas on tags. A tag names a drawn number and its series, and a text holds the tags of all numbers that a value
 * shows, or is NULL. A number that enters a list is stamped with the hash of its leaf, by which it is found there again.
 * A number that other digits may follow, as {@link Spelling} says, is marked with a letter after the space.
 */
final class NumberTags {
    static final Expr NONE = text(null);
    static final Expr SEPARATOR = text(",");

    /** Stands before a value in a filled template. */
    static final Expr SEAM = character(1);
    /** Stands before a value that is made from the numbers. */
    static final Expr OWN_SEAM = character(2);
    /** Stands for a value that may be any digits. */
    static final Expr UNKNOWN = character(3);
    /** Stands for a value that is empty in this row. */
    static final Expr BLANK = character(4);

    private static final String HOLE = "\0";
    private static final String DIGITS = "split_part(split_part(tag, ':', -1), ' ', 1)";
    private static final String STAMP = "split_part(tag, ':', 1)";
    private static final String FIXED_WIDTH = "w";
    private static final String CHECK_DIGITS = "c";
    /** Other digits stand before its padding, so that stays when leading zeros go. */
    private static final String PREFIXED = "p";

    private static final String IS_MARKED = "regexp_matches(tag, '[" + FIXED_WIDTH + CHECK_DIGITS + "]')";

    private NumberTags() {}

    static Expr of(Rel.Numbering numbering) {
        Expr series = Expr.call("hex", Type.VARCHAR, numbering.series().ref());
        return Expr.call("concat", Type.VARCHAR, numbering.result().ref(), text(" "), series);
    }

    /** As it was drawn, without stamps and marks. */
    static Expr bare(Expr tag) {
        Expr unstamped = Expr.call("split_part", Type.VARCHAR, tag, text(":"), Expr.bigint(-1));
        return Expr.call("translate", Type.VARCHAR, unstamped, text(FIXED_WIDTH + CHECK_DIGITS + PREFIXED), text(""));
    }

    static Expr withCheckDigits(Expr tags) {
        return replaced(tags, text(" "), text(" " + CHECK_DIGITS));
    }

    static Expr withWidthIf(Expr condition, Expr tags) {
        return markedIf(condition, FIXED_WIDTH, tags);
    }

    static Expr prefixedIf(Expr condition, Expr tags) {
        return markedIf(condition, PREFIXED, tags);
    }

    private static Expr markedIf(Expr condition, String mark, Expr tags) {
        return replaced(tags, text(" "), new Expr.Case(List.of(condition), List.of(text(" " + mark)), text(" ")));
    }

    static Expr withoutWidth(Expr tags) {
        return replaced(tags, text(FIXED_WIDTH), text(""));
    }

    /** In a filled template, a number loses its width before constant zeros, and ends at a value that is made from it. */
    static Expr markedAtSeams(Expr seamed, Expr tags) {
        String zeros = "'(\\d)\\x01+0[0\\x01]*([^\\d\\x01-\\x04]|$)'";
        String text = "translate(regexp_replace(" + HOLE + ", " + zeros
                + ", '\\1' || chr(5) || '\\2', 'g'), chr(1) || chr(4), '')";
        String each = ("lambda tag: CASE WHEN contains(given.text, %1$s || chr(2)) THEN replace(tag, ' ', ' %2$s')"
                        + " WHEN contains(given.text, %1$s || chr(5)) THEN replace(tag, '%3$s', '') ELSE tag END")
                .formatted(DIGITS, CHECK_DIGITS, FIXED_WIDTH);
        return sql(
                let("'text': " + text, joined("list_transform(given.tags, " + each + ")")), Type.VARCHAR, seamed, tags);
    }

    static Expr onlyIf(Expr condition, Expr tags) {
        return new Expr.Case(List.of(condition), List.of(tags), NONE);
    }

    static Expr all(List<Expr> tags) {
        return tags.size() == 1
                ? tags.getFirst()
                : new Expr.Call("concat_ws", Lists.join(List.of(SEPARATOR), tags), Type.VARCHAR, false);
    }

    static Expr stamped(Expr tags, Expr value, Route route) {
        return route.entersList()
                ? tags
                : sql(
                        "substr(replace(',' || " + HOLE + ", ',', ',' || " + route.hashes(HOLE) + "[1] || ':'), 2)",
                        Type.VARCHAR,
                        tags,
                        value);
    }

    /** Of stamped tags, those whose leaf the value has. */
    static Expr foundIn(Expr value, Route route, Expr tags) {
        return sql(
                let("'leaves': " + route.hashes(HOLE), where("list_contains(given.leaves, " + STAMP + ")")),
                Type.VARCHAR,
                value,
                tags);
    }

    /** For each element of a list, the stamped tags whose leaf it has. */
    static Expr ofElements(Expr list, Route route, Expr tags) {
        String leaves =
                "list_transform(" + HOLE + ", lambda element: " + route.rest().hashes("element") + ")";
        return sql(
                let(
                        "'leaves': " + leaves,
                        "list_transform(given.leaves, lambda leaves: " + where("list_contains(leaves, " + STAMP + ")")
                                + ")"),
                Type.listOf(Type.VARCHAR),
                list,
                tags);
    }

    /**
     * For a function that can only leave characters out or add others than digits. The number's digits may stand in the
     * text several times, and which of them is the number is not known. So all must stay, or one that has a zero before
     * it and no digit after it, as a padded number has.
     */
    static Expr uncut(Expr before, Expr after, Expr tags) {
        String count = "len(string_split(given.%s, " + DIGITS + "))";
        // As in substr((1000000 + n)::VARCHAR, 2).
        String isTail = "(regexp_full_match(given.before, '10*' || " + DIGITS
                + ") AND suffix(given.before, given.after)" + " AND ltrim(given.after, '0') = " + DIGITS + ")";
        // This spares a text of many numbers a search for each.
        String hasAllDigits =
                "regexp_replace(given.before, '\\D', '', 'g') = regexp_replace(given.after, '\\D', '', 'g')";
        String isPadded = "regexp_matches(given.after, '0' || " + DIGITS + " || '(\\D|$)')";
        return sql(
                let(
                        "'before': CAST(" + HOLE + " AS VARCHAR), 'after': CAST(" + HOLE + " AS VARCHAR)",
                        "CASE WHEN " + hasAllDigits + " THEN " + joined("given.tags") + " ELSE "
                                + where(count.formatted("after") + " >= " + count.formatted("before") + " OR " + isTail
                                        + " OR " + isPadded)
                                + " END"),
                Type.VARCHAR,
                before,
                after,
                tags);
    }

    /** Those that still have an end once the rest is written after the text. */
    static Expr endedIn(Expr text, Expr rest, Expr tags) {
        String hasEnd = "CASE WHEN " + IS_MARKED + " OR NOT suffix(given.text, " + DIGITS
                + ") THEN true ELSE regexp_matches(given.text, " + DIGITS + " || '\\D') END";
        return sql(
                let(
                        "'text': CAST(" + HOLE + " AS VARCHAR), 'runs_on': regexp_matches(" + HOLE + ", '^\\d')",
                        where("CASE WHEN given.runs_on THEN " + hasEnd + " ELSE true END")),
                Type.VARCHAR,
                text,
                rest,
                tags);
    }

    /** For a function that can take out a number's padding, or what stood between it and other digits. */
    static Expr stillEnded(Expr before, Expr after, Expr tags) {
        String fewer = "len(regexp_extract_all(given.after, '%1$s')) < len(regexp_extract_all(given.before, '%1$s'))";
        String isUnpadded = "(" + fewer.formatted("0") + " AND " + fewer.formatted("(^|\\D)0") + ") OR "
                + fewer.formatted("^ +[1-9]");
        String unpadded = "list_transform(given.tags, lambda tag: CASE WHEN contains(tag, '" + PREFIXED
                + "') THEN tag ELSE replace(tag, '" + FIXED_WIDTH + "', '') END)";
        Expr marked = sql(
                let(
                        "'before': CAST(" + HOLE + " AS VARCHAR), 'after': CAST(" + HOLE + " AS VARCHAR)",
                        joined("CASE WHEN strlen(given.after) = strlen(given.before) THEN given.tags WHEN " + isUnpadded
                                + " THEN " + unpadded + " ELSE given.tags END")),
                Type.VARCHAR,
                before,
                after,
                tags);
        return notJoined(before, after, marked);
    }

    /** For a function that can only bring other digits up to a number's end. */
    static Expr notJoined(Expr before, Expr after, Expr tags) {
        String runs = "regexp_replace(' ' || CAST(" + HOLE + " AS VARCHAR) || ' ', '\\D+', ' ', 'g')";
        String hasEnd = "CASE WHEN " + IS_MARKED + " THEN true ELSE contains(given.after, " + DIGITS + " || ' ') END";
        return sql(
                let(
                        "'before': " + runs + ", 'after': " + runs,
                        "CASE WHEN given.before = given.after THEN " + joined("given.tags") + " ELSE " + where(hasEnd)
                                + " END"),
                Type.VARCHAR,
                before,
                after,
                tags);
    }

    /** For a lambda, whose body is not known: what it makes of a number must have the digits, apart from any other. */
    static Expr transformed(Expr before, Expr after, Expr tags) {
        Route elements = Route.WHOLE.under(Route.ELEMENT);
        String made = "given.after[list_position(given.leaves, " + STAMP + ")]";
        String shows = "contains(regexp_replace(' ' || " + made + " || ' ', '[^0-9]+0*', ' ', 'g'), ' ' || " + DIGITS
                + " || ' ')";
        String restamped = "CASE WHEN " + shows + " THEN " + Route.WHOLE.hashes(made) + "[1] || ':' || tag END";
        return sql(
                let(
                        "'leaves': " + elements.hashes(HOLE) + ", 'after': CAST(" + HOLE + " AS VARCHAR[])",
                        joined("list_transform(given.tags, lambda tag: " + restamped + ")")),
                Type.VARCHAR,
                before,
                after,
                tags);
    }

    /** The list of one element keeps the fields from being computed again for each tag. The tags are the last operand. */
    private static String let(String fields, String body) {
        return "list_transform([{" + fields + ", 'tags': string_split(" + HOLE + ", ',')}], lambda given: " + body
                + ")[1]";
    }

    private static String where(String condition) {
        return joined("list_filter(given.tags, lambda tag: " + condition + ")");
    }

    private static String joined(String tags) {
        return "list_aggr(" + tags + ", 'string_agg', ',')";
    }

    private static Expr replaced(Expr tags, Expr sought, Expr replacement) {
        return Expr.call("replace", Type.VARCHAR, tags, sought, replacement);
    }

    private static Expr sql(String text, Type type, Expr... operands) {
        return new Expr.Template(List.of(text.split(HOLE, -1)), List.of(operands), type);
    }

    private static Expr character(int code) {
        return Expr.call("chr", Type.VARCHAR, new Expr.Literal(Type.INTEGER, Integer.toString(code)));
    }

    private static Expr text(@Nullable String text) {
        return new Expr.Literal(Type.VARCHAR, text);
    }
}
