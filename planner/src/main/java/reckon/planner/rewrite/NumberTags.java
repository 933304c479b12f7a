package reckon.planner.rewrite;

import java.util.List;
import reckon.plan.Expr;
import reckon.plan.Rel;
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

    private static final String HOLE = "#";

    /** The successor of 999 needs another digit. It may carry into those before it, lose one at either end, or not fit its type. */
    private static final String SIGHTING = """
            list_transform([{'text': #, 'shadow': #, 'number': #, 'next': CAST(CAST(# AS UBIGINT) + 1 AS VARCHAR), \
            'place': #, 'tag': #, 'may_show': #}], lambda given: \
            CASE WHEN given.text IS NOT NULL AND given.text IS DISTINCT FROM given.shadow THEN concat(list_min(list_transform(\
            regexp_extract_all(given.text, '[0-9]+'), lambda run: CASE WHEN given.may_show AND suffix(run, given.number) \
            AND coalesce(list_has_any(regexp_extract_all(given.shadow, '0*([0-9]+)', 1), list_transform(\
            [left(run, -length(given.number)) || given.next] || CASE WHEN length(given.next) > length(given.number) \
            THEN [CAST(TRY_CAST(run AS UHUGEINT) + 1 AS VARCHAR), left(run, -length(given.number)) || left(given.next, -1), \
            left(run, -length(given.number)) || right(given.next, -1)] ELSE [] END, \
            lambda digits: coalesce(nullif(ltrim(digits, '0'), ''), '0'))), length(given.next) > length(given.number)) \
            THEN CAST(right(run, 38) AS HUGEINT) END)), ':', hash(given.text, given.place), ':') || given.tag END)[1]""";

    /** Where several numbers share a value, the runs of the value and of its shadow are compared in their order. */
    private static final String COUNTING_RUNS = """
            list_transform(list_filter(list_zip(regexp_extract_all(#, '[0-9]+'), regexp_extract_all(#, '[0-9]+')), \
            lambda runs: CASE WHEN suffix(runs[1], '9') THEN runs[1] <> runs[2] \
            ELSE runs[2] = left(runs[1], -1) || chr(ascii(right(runs[1], 1)) + 1) END), \
            lambda runs: ltrim(runs[1], '0'))""";

    private static final String ALL_RUNS = "regexp_extract_all(#, '[1-9][0-9]*')";

    /** Each number needs a run of its own. The first two cases spare a long list a search for each. */
    private static final String STILL_SIGHTED = """
            list_transform(list_transform([{'runs': #, 'seen': list_sort(list_distinct(string_split(#, ',')))}], \
            lambda given: struct_insert(given, digits := list_transform(given.seen, lambda one: split_part(one, ':', 1)))), \
            lambda given: list_aggr(CASE WHEN list_sort(given.runs) = list_sort(given.digits) THEN given.seen \
            WHEN list_unique(given.digits) = len(given.digits) AND list_has_all(given.runs, given.digits) THEN given.seen \
            ELSE list_filter(given.seen, lambda one: prefix(one, ':') OR \
            len(list_filter(given.runs, lambda run: prefix(one, run || ':'))) \
            >= len(list_filter(given.digits, lambda run: prefix(one, run || ':')))) END, 'string_agg', ','))[1]""";

    private NumberTags() {}

    static Expr of(Rel.Numbering numbering) {
        Expr series = Expr.call("hex", Type.VARCHAR, numbering.series().ref());
        return Expr.call("concat", Type.VARCHAR, numbering.result().ref(), text(" "), series);
    }

    /** Of the plain number, which can look like no other. */
    static Expr plainSighting(Expr tag) {
        return sql("(# || ':' || # || ':' || #)", Type.VARCHAR, part(tag, " ", 1), tag, tag);
    }

    /**
     * NULL if the value does not depend on the number in this row.
     *
     * @param place tells the value's column from others
     */
    static Expr sighting(Expr tag, Expr value, Expr shadow, int place) {
        Expr mayShow = value.type().isExact() || value.type().isFloatingPoint()
                ? new Expr.Compare(Expr.Comparison.GREATER_OR_EQUAL, value, new Expr.Literal(value.type(), "0"))
                : Expr.Literal.TRUE;
        Expr number = part(tag, " ", 1);
        Expr inSeries = Expr.call("concat", Type.VARCHAR, text(place + " "), part(tag, " ", 2));
        return sql(SIGHTING, Type.VARCHAR, asText(value), asText(shadow), number, number, inSeries, tag, mayShow);
    }

    /** Of the sightings in an aggregate's values, those that hold for its result. */
    static Expr stillSighted(Expr sightings, Expr result) {
        return sql(STILL_SIGHTED, Type.VARCHAR, sql(ALL_RUNS, Type.listOf(Type.VARCHAR), asText(result)), sightings);
    }

    /** Likewise for a value that is computed from the result. */
    static Expr stillSighted(Expr sightings, Expr value, Expr shadow) {
        Expr runs = sql(COUNTING_RUNS, Type.listOf(Type.VARCHAR), asText(value), asText(shadow));
        return sql(STILL_SIGHTED, Type.VARCHAR, runs, sightings);
    }

    static Expr digitsOf(Expr sighting) {
        return part(sighting, ":", 1);
    }

    static Expr hashOf(Expr sighting) {
        return part(sighting, ":", 2);
    }

    static Expr tagOf(Expr sighting) {
        return part(sighting, ":", 3);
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

    private static Expr sql(String text, Type type, Expr... operands) {
        return new Expr.Template(List.of(text.split(HOLE, -1)), List.of(operands), type);
    }
}
