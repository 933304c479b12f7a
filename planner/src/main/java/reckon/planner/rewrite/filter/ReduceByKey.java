package reckon.planner.rewrite.filter;

import static java.util.stream.Collectors.joining;
import static reckon.plan.SieveShape.USUAL;

import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.ExprText;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Prices;
import reckon.planner.rewrite.Rels;

/**
 * Where a filter may not pass a dedup or a keyed window, drops the keys that have no passing row: whatever such a key
 * yields, the filter drops. The other keys keep all of their rows with all of their columns, so no winner changes.
 *
 * <pre>
 * Filter(p, Dedup(X))  =>  Filter(p, Dedup(Sieve(X, keys of Filter(p, X))))
 * </pre>
 *
 * Every worker must hold that sieve, so {@link PassingKeys} makes it small. When it is still too large, the keys of the failing rows are sent to meet those of the
 * passing ones, and the sieve holds only the contested keys, which have both.
 *
 * <pre>
 * Filter(p, Dedup(X))  =>  Filter(p, Dedup(Filter(p, X) UNION ALL Sieve(Filter(NOT p, X), contested keys)))
 * </pre>
 */
public final class ReduceByKey {

    private record Choice(String name, double seconds, Supplier<Rel> input) {}

    private final Prices prices;
    private final Estimator estimator;
    private final Sieves sieves;
    private final Context.Site site;
    private final Rel input;
    private final List<Column> keys;
    private final Expr test;

    private ReduceByKey(Sieves sieves, Rel input, List<Column> keys, Expr test) {
        this.prices = sieves.prices();
        this.estimator = prices.estimator();
        this.sieves = sieves;
        this.site = sieves.site();
        this.input = input;
        this.keys = keys;
        this.test = test;
    }

    public static Pipeline apply(Pipeline pipeline, Context context) {
        Prices prices = context.prices(pipeline);
        return context.mapOperators(
                pipeline,
                (rel, site) ->
                        rel instanceof Rel.Filter filter ? reduce(filter, new Sieves(context, site, prices)) : rel);
    }

    private static Rel reduce(Rel.Filter filter, Sieves sieves) {
        Rel grouping = filter.input();
        List<Column> keys = keysOfGroups(grouping);
        if (keys.isEmpty()) {
            return filter;
        }
        Rel input = grouping.inputs().getFirst();
        Expr test = MovingFilter.weakened(filter.predicate(), part -> Rels.covers(input, part));
        if (test.equals(Expr.Literal.TRUE) || !Sieves.isRescannable(input)) {
            return filter;
        }
        Rel reduced = new ReduceByKey(sieves, input, keys, test).cheapest(grouping);
        return new Rel.Filter(grouping.mapInputs(_ -> reduced), filter.predicate());
    }

    /** None unless it is a dedup or a window. */
    static List<Column> keysOfGroups(Rel rel) {
        return rel instanceof Rel.Dedup dedup
                ? dedup.keys()
                : rel instanceof Rel.Window window ? window.keys() : List.of();
    }

    private Rel cheapest(Rel grouping) {
        double rows = estimator.rows(input);
        Rel passing = new Rel.Filter(input, test);
        double passingRows = estimator.rows(passing);
        double passingKeys = estimator.distinct(passing, keys);
        double rivals = Math.min(rows - passingRows, passingKeys * estimator.rivalsPerKey(input, keys));
        PassingKeys.Design design = new PassingKeys(prices, input, keys).cheapest(test);
        List<Choice> choices = List.of(
                new Choice("sending every row", prices.exchange(input), () -> input),
                new Choice("a sieve of the passing keys", design.seconds(), () -> byPassingKeys(design)),
                new Choice(
                        "a sieve of the contested keys",
                        prices.rescan(input, Lists.join(keys, test.reads()))
                                + prices.rescan(input, input.columns())
                                + prices.exchange(passingRows + rivals, estimator.rowBytes(input))
                                + prices.exchange(rows, estimator.rowBytes(input, keys))
                                + prices.sieve(Math.min(passingKeys, rivals) * USUAL.bitsPerKey() / Byte.SIZE, rows),
                        this::byContestedKeys));
        Choice best = choices.stream()
                .min(Comparator.comparingDouble(Choice::seconds))
                .orElseThrow();
        site.note(
                Rule.REDUCE_BY_KEY.label(),
                !best.equals(choices.getFirst()),
                "Only keys with a row where " + ExprText.of(test) + " matter to " + Rels.describe(grouping) + ". Chose "
                        + best.name() + ", from: "
                        + choices.stream()
                                .map(choice -> choice.name() + " (" + Prices.text(choice.seconds()) + ")")
                                .collect(joining(", ")));
        return best.input().get();
    }

    private Rel byPassingKeys(PassingKeys.Design design) {
        Rel passing = sieves.copy(new Rel.Filter(input, design.test()));
        return Sieves.place(input, keys, sieves.summarise(passing, keysOf(passing), design.shape()));
    }

    /** The passing rows are a step, read for their keys and for the dedup; the failing ones are scanned twice. */
    private Rel byContestedKeys() {
        Rel passing = sieves.share(new Rel.Filter(input, test), "passing");
        Rel failing = new Rel.Filter(input, new Expr.Compare(Expr.Comparison.DISTINCT, test, Expr.Literal.TRUE));
        Rel failingKeys = sieves.copy(failing);
        Rel passingKeys = sieves.copy(passing);
        List<Rel.JoinKey> equal = IntStream.range(0, keys.size())
                .mapToObj(i -> new Rel.JoinKey(
                        keysOf(failingKeys).get(i), keysOf(passingKeys).get(i), true))
                .toList();
        Rel contested = new Rel.Join(Rel.JoinKind.SEMI, failingKeys, passingKeys, equal, Expr.Literal.TRUE, null);
        Sieves.Summary summary = sieves.summarise(contested, keysOf(failingKeys), USUAL);
        Rel rivals = failing.mapInputs(rows -> Sieves.place(rows, keys, summary));
        return new Rel.Union(List.of(sieves.copy(passing), sieves.copy(rivals)), input.columns());
    }

    private List<Column> keysOf(Rel copy) {
        return keys.stream().map(Sieves.counterparts(input, copy)).toList();
    }
}
