package reckon.acceptance.fuzz;

import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.planner.Statistics;

/** Statistics that are made up, so that the planner meets hot keys, rare keys and selective filters everywhere. */
record Lies(long seed) implements Statistics {
    @Override
    public OptionalDouble selectivity(int source, Expr predicate) {
        return OptionalDouble.of(about(predicate).pick(List.of(0.002, 0.03, 0.3, 0.6, 1.0)));
    }

    @Override
    public Optional<KeySample> keys(int source, List<Expr> keys, Expr predicate) {
        return Optional.of(about(keys)
                .pick(List.of(
                        new KeySample(1000, 1000, 1000, 1000, 0, 1, Double.POSITIVE_INFINITY),
                        new KeySample(1000, 1000, 990, 980, 10, 2, Double.POSITIVE_INFINITY),
                        new KeySample(1000, 1000, 500, 480, 10, 400, Double.POSITIVE_INFINITY),
                        new KeySample(1000, 1000, 10, 0, 0, 150, 10))));
    }

    @Override
    public List<Expr> commonValues(int source, Expr value, Expr predicate, double share) {
        return List.of(new Expr.Literal(value.type(), value.type().equals(Type.BOOLEAN) ? "true" : "1"));
    }

    @Override
    public OptionalDouble textBytes(int source, String field) {
        return OptionalDouble.of(about(field).pick(List.of(1, 20, 500)));
    }

    @Override
    public OptionalDouble clusteredSpan(int source, Expr value) {
        return OptionalDouble.of(about(value).pick(List.of(1.0, 1.0, 1e4, 1e5)));
    }

    @Override
    public OptionalDouble matchingShare(Values rows, Values others) {
        return selectivity(others.source(), others.predicate());
    }

    private Dice about(Object question) {
        return new Dice(seed * 31 + question.toString().hashCode());
    }
}
