package reckon.planner.rewrite.numbering;

import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Extension;
import reckon.planner.rewrite.numbering.NumberTags.Verdict;

/**
 * The verdicts on some published values, and the numbers that those show. A value shows none if it also stands for another
 * number, which takes a shuffle to find. But if the digits of every value exceed its number by the same amount, usually
 * zero, it is <em>evident</em> that no two look alike. One total tells, and the shuffle then gets no rows.
 */
final class Sightings {
    /** Some rows, and how to judge each. */
    private record Part(Rel rows, Function<UnaryOperator<Expr>, Verdict> judge) {}

    private final ColumnFactory columns;
    private final List<Part> parts;
    /** Has a row unless it is evident. */
    private final Rel.Read doubt;

    private Sightings(List<Part> parts, Context.Site site, ColumnFactory columns) {
        this.columns = columns;
        this.parts = parts;
        doubt = site.share(doubt(), "doubt");
    }

    static Sightings inColumn(
            Rel output, Column column, List<NumberPath> paths, Context.Site site, ColumnFactory columns) {
        return new Sightings(
                Lists.map(
                        paths,
                        path -> new Part(
                                output,
                                once -> path.verdictOn(
                                        path.placeOf(column.ref()).orElseThrow(), once))),
                site,
                columns);
    }

    /** @param texts each has one column, with several sightings in a text */
    static Sightings inTexts(List<Rel> texts, Context.Site site, ColumnFactory columns) {
        Column all = columns.create("sightings", Type.VARCHAR);
        Column one = columns.create("sighting", Type.VARCHAR);
        Expr split = Expr.call("string_split", Type.listOf(Type.VARCHAR), all.ref(), NumberTags.SEPARATOR);
        Rel each = site.share(
                new Rel.Unnest(new Rel.Union(texts, List.of(all)), List.of(new Assignment(one, split))), "sightings");
        return new Sightings(List.of(new Part(each, _ -> Verdict.in(one.ref()))), site, columns);
    }

    /** Some values of the verdict on each row that the gate lets through. */
    private Rel verdicts(
            UnaryOperator<Rel> gate, List<String> names, BiFunction<Verdict, UnaryOperator<Expr>, List<Expr>> pick) {
        List<Rel> branches = Lists.map(parts, part -> {
            Extension rows = new Extension(gate.apply(part.rows()), columns);
            Iterator<String> name = names.iterator();
            List<Assignment> values = Lists.map(
                    pick.apply(part.judge().apply(rows::add), rows::add),
                    value -> new Assignment(columns.create(name.next(), value.type()), value));
            return new Rel.Project(rows.rel(), values);
        });
        return branches.size() == 1
                ? branches.getFirst()
                : new Rel.Union(branches, Lists.map(branches.getFirst().columns(), columns::copy));
    }

    private Rel doubt() {
        Rel each = verdicts(
                rows -> rows,
                List.of("number", "excess"),
                (verdict, once) -> List.of(verdict.number(), verdict.excess(once)));
        Column excess = each.columns().getLast();
        Column all = columns.create("judged", Type.BIGINT);
        Column shown = columns.create("shown", Type.BIGINT);
        Column least = columns.copy(excess);
        Column most = columns.copy(excess);
        Rel total = new Rel.Aggregate(
                each,
                List.of(),
                List.of(
                        AggregateCall.of(all, "count", each.columns().getFirst().ref()),
                        AggregateCall.of(shown, "count", excess.ref()),
                        AggregateCall.of(least, "min", excess.ref()),
                        AggregateCall.of(most, "max", excess.ref())));
        return new Rel.Filter(total, Expr.or(List.of(differ(all.ref(), shown.ref()), differ(least.ref(), most.ref()))));
    }

    Rel ifInDoubt(Rel rows) {
        return joinedToDoubt(Rel.JoinKind.SEMI, rows);
    }

    Rel tagsIfEvident() {
        return verdicts(
                rows -> joinedToDoubt(Rel.JoinKind.ANTI, rows),
                List.of("number_tag"),
                (verdict, _) -> List.of(verdict.tag()));
    }

    /** Those of the numbers that were sighted, but for those whose value also stands for another number. */
    Rel tagsIfInDoubt() {
        Rel each = verdicts(
                this::ifInDoubt,
                List.of("value_hash", "digits", "number_tag"),
                (verdict, _) -> List.of(verdict.hash(), verdict.digits(), verdict.tag()));
        Column value = each.columns().get(0);
        Column digits = each.columns().get(1);
        Column tag = each.columns().get(2);
        Column first = columns.create("first_tag", Type.VARCHAR);
        Column last = columns.create("last_tag", Type.VARCHAR);
        Rel byDigits = new Rel.Aggregate(
                new Rel.Filter(each, new Expr.Not(new Expr.IsNull(value.ref()))),
                List.of(value, digits),
                List.of(AggregateCall.of(first, "min", tag.ref()), AggregateCall.of(last, "max", tag.ref())));
        Column clear = columns.create("clear", Type.BOOLEAN);
        Expr showOneNumber = Expr.and(List.of(
                differ(digits.ref(), NumberTags.text("")),
                new Expr.Compare(Expr.Comparison.EQUAL, first.ref(), last.ref())));

        Column allClear = columns.create("all_clear", Type.BOOLEAN);
        // The list is short, since each of its numbers has digits of its own in the value.
        Column tags = columns.create("tags", Type.listOf(Type.VARCHAR));
        Rel byValue = new Rel.Aggregate(
                Rel.Project.extend(byDigits, List.of(new Assignment(clear, showOneNumber))),
                List.of(value),
                List.of(
                        AggregateCall.of(allClear, "bool_and", clear.ref()),
                        new AggregateCall(tags, "list", List.of(first.ref()), false, clear.ref(), List.of())));
        Column shown = columns.copy(tag);
        return Rel.Project.keep(
                new Rel.Unnest(new Rel.Filter(byValue, allClear.ref()), List.of(new Assignment(shown, tags.ref()))),
                List.of(shown));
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
}
