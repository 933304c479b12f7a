package reckon.planner.rewrite.filter;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SieveShape;
import reckon.plan.Type;
import reckon.planner.estimate.Costs;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Prices;

/**
 * Finds the cheapest sieve of the keys that have a passing row. Every worker receives all of it, so its price grows with
 * the cluster, while that of the rows which it passes in vain does not. Any sieve that passes more is right too, and there
 * are three ways to be smaller: fewer bits for a key; no bits for a value of a key column whose rows mostly pass anyway;
 * and a first scan without the terms that drop less than their columns cost.
 */
record PassingKeys(Prices prices, Rel input, List<Column> keys) {
    private static final List<Integer> BITS_PER_KEY = List.of(12, 10, 8, 6, 4);
    private static final double LEAST_SPARED_SHARE = 0.1;
    /** A sieve tests a key column alone while it has fewer values than this. */
    private static final int FEW_VALUES = 256;

    /** A sieve compares these with literals by itself. */
    private static final Set<Type> SPARED_TYPES = Set.of(Type.BOOLEAN, Type.INTEGER, Type.BIGINT, Type.VARCHAR);

    /** @param test holds wherever the filter does */
    record Design(Expr test, SieveShape shape, double seconds) {}

    Design cheapest(Expr test) {
        Rel passing = new Rel.Filter(input, test);
        if (prices.rescan(input, keys) + prices.exchange(passing) >= prices.exchange(input)) {
            // No sieve can pay, so the sample is spared the questions.
            return cheapest(test, List.of(SieveShape.USUAL));
        }
        List<SieveShape> shapes = shapes(passing);
        Design best = cheapest(test, shapes);
        for (Expr term : test.conjuncts()) {
            List<Expr> others = Lists.filter(best.test().conjuncts(), each -> !each.equals(term));
            Design weaker = others.isEmpty() ? best : cheapest(Expr.and(others), shapes);
            best = weaker.seconds() < best.seconds() ? weaker : best;
        }
        return best;
    }

    private List<SieveShape> shapes(Rel passing) {
        List<SieveShape> shapes = new ArrayList<>(List.of(SieveShape.USUAL));
        for (int key = 0; key < keys.size() && keys.size() > 1; key++) {
            Column column = keys.get(key);
            List<Expr> common = SPARED_TYPES.contains(column.type())
                    ? prices.estimator().commonValues(passing, column, LEAST_SPARED_SHARE)
                    : List.of();
            for (int count = 1; count <= common.size(); count++) {
                shapes.add(new SieveShape(SieveShape.USUAL.bitsPerKey(), key, List.copyOf(common.subList(0, count))));
            }
        }
        return shapes;
    }

    private Design cheapest(Expr test, List<SieveShape> shapes) {
        return shapes.stream()
                .flatMap(shape -> sizes(test, shape).stream())
                .min(Comparator.comparingDouble(Design::seconds))
                .orElseThrow();
    }

    /** The shape with each number of bits. */
    private List<Design> sizes(Expr test, SieveShape shape) {
        Estimator estimator = prices.estimator();
        Rel passing = new Rel.Filter(input, test);
        Rel summarised = shape.tested(passing, keys);
        Rel tested = shape.tested(input, keys);
        double heldKeys = estimator.distinct(summarised, keys);
        double matching = Math.min(
                estimator.rows(tested), estimator.rows(summarised) + heldKeys * estimator.rivalsPerKey(input, keys));
        double probed = Math.max(matching, estimator.rows(tested) * shareOfKnownValues(summarised, tested));
        double kept = estimator.rows(input) - estimator.rows(tested) + matching;
        double rowBytes = estimator.rowBytes(input);
        double common = prices.rescan(input, Lists.join(keys, test.reads()))
                + prices.exchange(estimator.rows(summarised), estimator.rowBytes(input, keys))
                + prices.exchange(kept, rowBytes);
        List<Design> designs = new ArrayList<>();
        for (int bits : BITS_PER_KEY) {
            SieveShape sized = new SieveShape(bits, shape.sparedKey(), shape.sparedValues());
            double inVain = (probed - matching) * sized.falseShare();
            // Later stages are sized for the rows that are meant to pass.
            if (designs.isEmpty() || inVain <= kept) {
                double sieve = prices.sieve(heldKeys * bits / Byte.SIZE, probed);
                // Rows are packed on their way, and bits cannot be.
                designs.add(new Design(
                        test, sized, common + sieve + prices.exchange(inVain, rowBytes * Costs.PACKED_SHARE)));
            }
        }
        return designs;
    }

    /** The share of rows that the tests of single key columns leave. */
    private double shareOfKnownValues(Rel summarised, Rel tested) {
        double share = 1;
        for (Column key : keys) {
            double known = prices.estimator().distinct(summarised, List.of(key));
            if (known < FEW_VALUES) {
                share = Math.min(share, known / prices.estimator().distinct(tested, List.of(key)));
            }
        }
        return share;
    }
}
