package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.List;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.planner.rewrite.NumberTags.Verdict;

/**
 * The verdicts on some published values, and the numbers that those show. A value shows none if it also stands for another
 * number, which takes a shuffle to find. But if the digits of every value exceed its number by the same amount, usually
 * zero, it is <em>evident</em> that no two look alike. One total tells, and the shuffle then gets no rows.
 */
final class Sightings {
    private final ColumnFactory columns;
    private final Rel.Read verdicts;
    /** Has a row unless it is evident. */
    private final Rel.Read doubt;

    private Sightings(List<Rel> parts, Context.Site site, ColumnFactory columns) {
        this.columns = columns;
        verdicts = site.share(new Rel.Union(parts, Lists.map(parts.getFirst().columns(), columns::copy)), "sightings");
        doubt = site.share(doubt(), "doubt");
    }

    static Sightings inColumn(
            Rel output, Column column, List<NumberPath> paths, Context.Site site, ColumnFactory columns) {
        List<Rel> parts = Lists.map(paths, path -> {
            List<Assignment> given = new ArrayList<>();
            Verdict verdict = path.verdictOn(path.placeOf(column.ref()).orElseThrow(), value -> {
                given.add(new Assignment(columns.create("given", value.type()), value));
                return given.getLast().column().ref();
            });
            return rowsOf(Rel.Project.extend(output, given), verdict, columns);
        });
        return new Sightings(parts, site, columns);
    }

    /** @param texts each has one column, with several sightings in a text */
    static Sightings inTexts(List<Rel> texts, Context.Site site, ColumnFactory columns) {
        Column all = columns.create("sightings", Type.VARCHAR);
        Column one = columns.create("sighting", Type.VARCHAR);
        Expr parts = Expr.call("string_split", Type.listOf(Type.VARCHAR), all.ref(), NumberTags.SEPARATOR);
        Rel each = new Rel.Unnest(new Rel.Union(texts, List.of(all)), List.of(new Assignment(one, parts)));
        return new Sightings(List.of(rowsOf(each, Verdict.in(one.ref()), columns)), site, columns);
    }

    private static Rel rowsOf(Rel input, Verdict verdict, ColumnFactory columns) {
        return new Rel.Project(
                input,
                List.of(
                        new Assignment(columns.create("digits", Type.VARCHAR), verdict.digits()),
                        new Assignment(columns.create("value_hash", NumberTags.HASH), verdict.hash()),
                        new Assignment(columns.create("number_tag", Type.VARCHAR), verdict.tag())));
    }

    private Rel doubt() {
        Rel each = read(verdicts);
        Column excess = columns.create("excess", Type.HUGEINT);
        Expr ifShown = new Expr.Case(
                List.of(new Expr.IsNull(hashOf(each).ref())),
                List.of(new Expr.Literal(Type.HUGEINT, null)),
                NumberTags.excess(digitsOf(each).ref(), tagOf(each).ref()));
        Column all = columns.create("judged", Type.BIGINT);
        Column shown = columns.create("shown", Type.BIGINT);
        Column least = columns.copy(excess);
        Column most = columns.copy(excess);
        Rel total = new Rel.Aggregate(
                new Rel.Project(each, List.of(new Assignment(excess, ifShown), Assignment.keep(tagOf(each)))),
                List.of(),
                List.of(
                        AggregateCall.of(all, "count", tagOf(each).ref()),
                        AggregateCall.of(shown, "count", excess.ref()),
                        AggregateCall.of(least, "min", excess.ref()),
                        AggregateCall.of(most, "max", excess.ref())));
        return new Rel.Filter(total, Expr.or(List.of(differ(all.ref(), shown.ref()), differ(least.ref(), most.ref()))));
    }

    Rel ifInDoubt(Rel rows) {
        return joinedToDoubt(Rel.JoinKind.SEMI, rows);
    }

    Rel tagsIfEvident() {
        Rel each = joinedToDoubt(Rel.JoinKind.ANTI, read(verdicts));
        return Rel.Project.keep(each, List.of(tagOf(each)));
    }

    /** Those of the numbers that were sighted, but for those whose value also stands for another number. */
    Rel tagsIfInDoubt() {
        Rel each = ifInDoubt(read(verdicts));
        Column value = hashOf(each);
        Column digits = digitsOf(each);
        Column first = columns.create("first_tag", Type.VARCHAR);
        Column last = columns.create("last_tag", Type.VARCHAR);
        Rel byDigits = new Rel.Aggregate(
                new Rel.Filter(each, new Expr.Not(new Expr.IsNull(value.ref()))),
                List.of(value, digits),
                List.of(
                        AggregateCall.of(first, "min", tagOf(each).ref()),
                        AggregateCall.of(last, "max", tagOf(each).ref())));
        Column clear = columns.create("clear", Type.BOOLEAN);
        Expr showOneNumber = Expr.and(List.of(
                differ(digits.ref(), NumberTags.text("")),
                new Expr.Compare(Expr.Comparison.EQUAL, first.ref(), last.ref())));

        Column allClear = columns.create("all_clear", Type.BOOLEAN);
        Rel byValue = new Rel.Window(
                Rel.Project.extend(byDigits, List.of(new Assignment(clear, showOneNumber))),
                List.of(value),
                List.of(),
                List.of(),
                List.of(WindowCall.of(allClear, "bool_and", clear.ref())));
        return Rel.Project.keep(new Rel.Filter(byValue, allClear.ref()), List.of(first));
    }

    private Rel joinedToDoubt(Rel.JoinKind kind, Rel rows) {
        return new Rel.Join(kind, rows, read(doubt), List.of(), Expr.Literal.TRUE, null);
    }

    private Rel read(Rel.Read step) {
        return new Rel.Read(step.step(), Lists.map(step.columns(), columns::copy), step.columns());
    }

    private static Expr differ(Expr one, Expr other) {
        return new Expr.Compare(Expr.Comparison.NOT_EQUAL, one, other);
    }

    private static Column digitsOf(Rel verdicts) {
        return verdicts.columns().get(0);
    }

    private static Column hashOf(Rel verdicts) {
        return verdicts.columns().get(1);
    }

    private static Column tagOf(Rel verdicts) {
        return verdicts.columns().get(2);
    }
}
