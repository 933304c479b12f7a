package reckon.planner.rewrite.numbering;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Type;

/**
 * The formulas that decide from a value's digits whether it shows a drawn number. They know nothing of how the value was
 * computed.
 *
 * <p>A <em>tag</em> names a number and its series, as {@code 17 494E56}. A value's <em>shadow</em> is what it would be if
 * every number were one higher. A value shows a number if a run of its digits ends in the number, and is one higher in the
 * shadow. So a count of parcels that happens to be 17 does not show invoice 17.
 *
 * <p>A <em>sighting</em> is the verdict on one number in one value, as {@code digits:hash:tag}. The digits are that run
 * without leading zeros, and are empty if there is none. The hash is of the value, and finds numbers that look alike. A
 * text holds several sightings with commas between them.
 */
final class NumberTags {

    static final Expr SEPARATOR = text(",");

    private static final Type HASH = Type.of(Type.Kind.UBIGINT);

    private static final String HOLE = "#";
    private static final Pattern NAMED_HOLE = Pattern.compile("#(\\w+)");

    /**
     * The first case is the usual one, in which the number alone tells the value from its shadow. It spares the search of
     * every run. The successor of 999 needs another digit. It may carry into those before it, lose one at either end, or not
     * fit its type.
     */
    private static final String DIGITS = """
            CASE WHEN NOT #may_show OR #text IS NULL OR #text = #shadow THEN '' \
            WHEN replace(#text, #number, #next) = #shadow \
            AND ascii(substr(#text, length(#head) + strlen(#number) + 1, 1)) NOT BETWEEN 48 AND 57 \
            THEN CASE WHEN ascii(replace(#head, '0', '')[-1]) NOT BETWEEN 48 AND 57 THEN #number \
            ELSE regexp_extract(right(#head || #number, 38), '[1-9][0-9]*$') END \
            ELSE concat(list_min(list_transform(\
            regexp_extract_all(#text, '[0-9]+'), lambda run: CASE WHEN suffix(run, #number) \
            AND coalesce(list_has_any(regexp_extract_all(#shadow, '0*([0-9]+)', 1), list_transform(\
            [left(run, -length(#number)) || #next] || CASE WHEN length(#next) > length(#number) \
            THEN [CAST(TRY_CAST(run AS UHUGEINT) + 1 AS VARCHAR), left(run, -length(#number)) || left(#next, -1), \
            left(run, -length(#number)) || right(#next, -1)] ELSE [] END, \
            lambda digits: coalesce(nullif(ltrim(digits, '0'), ''), '0'))), length(#next) > length(#number)) \
            THEN CAST(right(run, 38) AS HUGEINT) END))) END""";

    /** Where several numbers share a value, the runs of the value and of its shadow are compared in their order. */
    private static final String COUNTING_RUNS = """
            list_transform(list_filter(list_zip(regexp_extract_all(#, '[0-9]+'), regexp_extract_all(#, '[0-9]+')), \
            lambda runs: CASE WHEN suffix(runs[1], '9') THEN runs[1] <> runs[2] \
            ELSE runs[2] = left(runs[1], -1) || chr(ascii(right(runs[1], 1)) + 1) END), \
            lambda runs: ltrim(runs[1], '0'))""";

    private static final String ALL_RUNS = "regexp_extract_all(#, '[1-9][0-9]*')";

    /** Each number needs a run of its own. All but the last case spare a long list a search for each. */
    private static final String STILL_SIGHTED = """
            CASE WHEN list_sort(#runs) = list_sort(list_transform(string_split(#seen, ','), lambda one: split_part(one, ':', 1))) THEN #seen \
            ELSE list_transform(list_transform([{'runs': #runs, 'seen': list_sort(list_distinct(string_split(#seen, ',')))}], \
            lambda given: struct_insert(given, digits := list_transform(given.seen, lambda one: split_part(one, ':', 1)))), \
            lambda given: list_aggr(CASE WHEN list_sort(given.runs) = list_sort(given.digits) THEN given.seen \
            WHEN list_unique(given.digits) = len(given.digits) AND list_has_all(given.runs, given.digits) THEN given.seen \
            ELSE list_filter(given.seen, lambda one: prefix(one, ':') OR \
            len(list_filter(given.runs, lambda run: prefix(one, run || ':'))) \
            >= len(list_filter(given.digits, lambda run: prefix(one, run || ':')))) END, 'string_agg', ','))[1] END""";

    /** Makes of texts like {@code key=value} one text for each key, in their order, with a comma before each value. */
    private static final String GROUPED = """
            list_transform([list_sort(#)], lambda pairs: string_split(list_aggr(list_transform(\
            list_zip(pairs, list_prepend('none', pairs), true), lambda two: \
            CASE WHEN split_part(two[1], '=', 1) = split_part(two[2], '=', 1) THEN ',' ELSE ';,' END \
            || split_part(two[1], '=', 2)), 'string_agg', ''), ';')[2:])[1]""";

    /** Each sighting, and each element's place as {@code @7}, under their digits. Those without any go to the first. */
    private static final String BY_DIGITS = """
            list_concat(['=@1'], list_transform(list_distinct(string_split(#, ',')), lambda one: split_part(one, ':', 1) || '=' || one), \
            flatten(list_transform(#, lambda element, place: list_transform(\
            list_distinct(regexp_extract_all(CAST(element AS VARCHAR), '[1-9][0-9]*')), lambda run: run || '=@' || place))))""";

    /** The sightings of each such group under each of its places, and nothing under every place. */
    private static final String BY_PLACE = """
            list_concat(flatten(list_transform(\
            list_transform(#, lambda alike: {'seen': regexp_replace(alike, ',@[0-9]+', '', 'g'), \
            'places': regexp_extract_all(alike, '@([0-9]+)', 1)}), \
            lambda alike: list_transform(alike.places, lambda place: lpad(place, 10, '0') || '=' || alike.seen))), \
            list_transform(generate_series(1, len(#)), lambda place: lpad(CAST(place AS VARCHAR), 10, '0') || '='))""";

    private static final String WITHOUT_EMPTY = """
            list_transform(#, lambda own: nullif(trim(regexp_replace(own, ',+', ',', 'g'), ','), ''))""";

    private NumberTags() {}

    static Expr of(Column number, Column series) {
        return Expr.call("concat", Type.VARCHAR, number.ref(), text(" "), Expr.call("hex", Type.VARCHAR, series.ref()));
    }

    /** The tag of a number's row in one branch of a union. */
    static Expr inBranch(Expr tag, int branch) {
        return Expr.call("||", Type.VARCHAR, tag, text(" " + branch));
    }

    static Expr withoutBranches(Expr tag) {
        return Expr.call("concat", Type.VARCHAR, numberOf(tag), text(" "), part(tag, " ", 2));
    }

    /** As "17 of series INV". */
    static Expr describe(Expr tag) {
        return sql("concat(#, ' of series ', decode(unhex(#)))", Type.VARCHAR, numberOf(tag), part(tag, " ", 2));
    }

    /** Of the plain number, which can look like no other. */
    static Expr plainSighting(Expr tag) {
        return new Verdict(numberOf(tag), tag, tag, numberOf(tag)).sighting();
    }

    /** The parts of a sighting, and the number in its tag. */
    record Verdict(Expr digits, Expr hash, Expr tag, Expr number) {
        static Verdict in(Expr sighting) {
            Expr tag = part(sighting, ":", 3);
            return new Verdict(part(sighting, ":", 1), part(sighting, ":", 2), tag, numberOf(tag));
        }

        /**
         * The hash is NULL if the value does not depend on the number in this row.
         *
         * @param place tells the value's column from others
         * @param once gives a column for a formula that is needed several times
         */
        static Verdict on(Expr tag, Expr value, Expr shadow, int place, UnaryOperator<Expr> once) {
            Expr mayShow = value.type().isExact() || value.type().isFloatingPoint()
                    ? new Expr.Compare(Expr.Comparison.GREATER_OR_EQUAL, value, new Expr.Literal(value.type(), "0"))
                    : Expr.Literal.TRUE;
            Expr text = once.apply(asText(value));
            Expr number = once.apply(numberOf(tag));
            Map<String, Expr> given = Map.of(
                    "text", text,
                    "shadow", once.apply(asText(shadow)),
                    "number", number,
                    "next", once.apply(sql("CAST(CAST(# AS UBIGINT) + 1::UBIGINT AS VARCHAR)", Type.VARCHAR, number)),
                    "head", once.apply(sql("split_part(#, #, 1)", Type.VARCHAR, text, number)),
                    "series", part(tag, " ", 2),
                    "may_show", mayShow);
            String hash = "CASE WHEN #text IS NOT NULL AND #text IS DISTINCT FROM #shadow AND #number IS NOT NULL"
                    + " THEN hash(#text, #series, " + place + ") END";
            return new Verdict(sql(DIGITS, Type.VARCHAR, given), sql(hash, HASH, given), tag, number);
        }

        /** By how much the digits exceed the number, as 2027000017 does 17. NULL if there are none. */
        Expr excess(UnaryOperator<Expr> once) {
            return sql(
                    "CASE WHEN #digits = #number THEN 0 ELSE CAST(nullif(#digits, '') AS HUGEINT) - CAST(#number AS BIGINT) END",
                    Type.HUGEINT,
                    Map.of("digits", once.apply(digits), "number", number));
        }

        Expr sighting() {
            return sql("(# || ':' || # || ':' || #)", Type.VARCHAR, digits, hash, tag);
        }
    }

    /** Of the sightings in an aggregate's values, those that hold for its result. */
    static Expr stillSighted(Expr sightings, Expr result) {
        Expr runs = sql(ALL_RUNS, Type.listOf(Type.VARCHAR), asText(result));
        return sql(STILL_SIGHTED, Type.VARCHAR, Map.of("runs", runs, "seen", sightings));
    }

    /** Likewise for a value that is computed from the result. */
    static Expr stillSighted(Expr sightings, Expr value, Expr shadow) {
        Expr runs = sql(COUNTING_RUNS, Type.listOf(Type.VARCHAR), asText(value), asText(shadow));
        return sql(STILL_SIGHTED, Type.VARCHAR, Map.of("runs", runs, "seen", sightings));
    }

    /** For each element of a list, those of the list's sightings whose digits it has. It takes two sorts, and no search. */
    static Expr dealtOut(Expr sightings, Expr list) {
        Type texts = Type.listOf(Type.VARCHAR);
        Expr byDigits = sql(GROUPED, texts, sql(BY_DIGITS, texts, sightings, list));
        return sql(WITHOUT_EMPTY, texts, sql(GROUPED, texts, sql(BY_PLACE, texts, byDigits, list)));
    }

    private static Expr numberOf(Expr tag) {
        return part(tag, " ", 1);
    }

    static Expr text(String text) {
        return new Expr.Literal(Type.VARCHAR, text);
    }

    private static Expr part(Expr whole, String separator, int position) {
        return Expr.call("split_part", Type.VARCHAR, whole, text(separator), Expr.bigint(position));
    }

    private static Expr asText(Expr value) {
        return new Expr.Cast(value, Type.VARCHAR, false);
    }

    private static Expr sql(String text, Type type, Map<String, Expr> byName) {
        return new Expr.Template(
                List.of(NAMED_HOLE.split(text, -1)),
                NAMED_HOLE
                        .matcher(text)
                        .results()
                        .map(hole -> Objects.requireNonNull(byName.get(hole.group(1))))
                        .toList(),
                type);
    }

    private static Expr sql(String text, Type type, Expr... operands) {
        return new Expr.Template(List.of(text.split(HOLE, -1)), List.of(operands), type);
    }
}
