package reckon.planner.rewrite.filter;

import static reckon.plan.SieveShape.USUAL;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.SieveShape;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Prices;
import reckon.planner.rewrite.Rels;

/**
 * Drops at the scan the rows that a selective join would drop only after they were sent, grouped or joined.
 *
 * <pre>a JOIN b ON k  =>  Sieve(a, keys of v) JOIN Read(v),  v = b</pre>
 */
public record SieveJoins(Sieves sieves, Prices prices, Estimator estimator) {
    /** Estimates of joins are rough, so a sieve must promise to save this many times its cost. */
    private static final double MIN_RETURN = 1.5;

    private record Side(Rel rows, List<Column> keys) {
        Side on(List<Integer> positions) {
            return new Side(rows, Lists.map(positions, keys::get));
        }
    }

    private record Offer(Side sieved, Side other, SieveShape shape, double saved, double cost) {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        Prices prices = context.prices(pipeline);
        return context.mapSteps(
                pipeline,
                (body, site) ->
                        new SieveJoins(new Sieves(context, site, prices), prices, prices.estimator()).visit(body));
    }

    /** The last join comes first, so that a table which a sieve has narrowed can narrow those that it is joined to. */
    private Rel visit(Rel rel) {
        Optional<Rel> sieved = Optional.empty();
        if (rel instanceof Rel.Join join && !join.keys().isEmpty()) {
            Side left = new Side(join.left(), join.leftKeys());
            Side right = new Side(join.right(), join.rightKeys());
            sieved = switch (join.kind()) {
                case INNER, SEMI -> sieve(join, left, right).or(() -> sieve(join, right, left));
                case LEFT, SINGLE, ANTI -> sieve(join, right, left);
                // A row without a match shows in the result, or can turn a mark into NULL.
                case FULL, MARK -> Optional.empty();
            };
        }
        return sieved.orElseGet(() -> rel.mapInputs(this::visit));
    }

    private Optional<Rel> sieve(Rel.Join join, Side sieved, Side other) {
        List<Integer> all = IntStream.range(0, join.keys().size()).boxed().toList();
        Stream<List<Integer>> singles = all.stream()
                .filter(key -> all.size() > 1 && sieved.keys().get(key).type().isCounted())
                .map(List::of);
        return Stream.concat(Stream.of(all), singles)
                .flatMap(keys -> offer(join, sieved.on(keys), other.on(keys)).stream())
                .max(Comparator.comparingDouble(offer -> offer.saved() - offer.cost()))
                .map(offer -> take(join, offer));
    }

    private Optional<Offer> offer(Rel.Join join, Side sieved, Side other) {
        Rel trialBits = sieves.bits(other.rows(), other.keys(), USUAL);
        Rel trial = Sieves.place(sieved.rows(), sieved.keys(), new Sieves.Summary(() -> trialBits, USUAL));
        double probedRows = trial.operators()
                .filter(rel -> rel instanceof Rel.Sieve sieve && sieve.bits().equals(trialBits))
                .mapToDouble(sieve -> estimator.rows(sieve.inputs().getFirst()))
                .sum();
        double summarised = prices.sieve(estimator.sieveBytes(other.rows(), other.keys(), USUAL), probedRows)
                + prices.exchange(estimator.rows(other.rows()), estimator.rowBytes(other.rows(), other.keys()));
        double listed =
                other.keys().size() == 1 && other.keys().getFirst().type().isCounted()
                        ? prices.listedSieve(estimator.rows(other.rows()), probedRows)
                        : Double.POSITIVE_INFINITY;
        // The rows of a left side would have streamed through the join. Now they wait for the side that they sieve.
        double saved = prices.work(join)
                - prices.work(join.mapInputs(input -> input.equals(sieved.rows()) ? trial : input))
                - (other.rows().equals(join.left()) ? prices.setAside(other.rows()) : 0);
        return Optional.of(new Offer(
                        sieved,
                        other,
                        listed < summarised ? SieveShape.LISTED : USUAL,
                        saved,
                        Math.min(listed, summarised)))
                .filter(offer -> offer.saved() >= MIN_RETURN * offer.cost());
    }

    private Rel take(Rel.Join join, Offer offer) {
        Side sieved = offer.sieved();
        Side other = offer.other();
        sieves.site()
                .applied(
                        Rule.SIEVE_JOINS,
                        "Rows that cannot match in " + Rels.describe(join) + " are dropped early, which saves "
                                + Prices.text(offer.saved()) + " for " + Prices.text(offer.cost()));
        Rel shared = other.rows() instanceof Rel.Read ? other.rows() : sieves.share(visit(other.rows()), "join side");
        Rel keyRows = sieves.copy(shared);
        List<Column> keys =
                other.keys().stream().map(Sieves.counterparts(shared, keyRows)).toList();
        Rel narrowed =
                visit(Sieves.place(sieved.rows(), sieved.keys(), sieves.summarise(keyRows, keys, offer.shape())));
        return join.mapInputs(input -> input.equals(sieved.rows()) ? narrowed : shared);
    }
}
