package reckon.planner.revise;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import reckon.plan.Expr;
import reckon.planner.Counts;
import reckon.planner.Statistics;
import reckon.planner.estimate.Signatures;

/**
 * What the sample has answered, by a hash of each question. Later plans ask nearly the same, so they need neither the
 * sample nor the input, and any leader makes the same ones.
 */
record Answers(
        SortedMap<Long, Double> numbers,
        SortedMap<Long, Statistics.KeySample> keys,
        SortedMap<Long, List<Expr>> common) {
    private record Question(String kind, int source, List<Expr> values, Expr predicate) {
        long hash() {
            long hash = Signatures.mix(kind.hashCode(), source);
            for (Expr value : values) {
                hash = Signatures.mix(hash, hashOf(value));
            }
            return hash
                    + predicate.conjuncts().stream().mapToLong(Question::hashOf).sum();
        }

        private static long hashOf(Expr value) {
            return Signatures.hash(value, column -> column.name().hashCode());
        }
    }

    static Answers none() {
        return new Answers(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    }

    /** Gives the answers that it has. It puts other questions to the sample, and keeps the answers. */
    Statistics asking(Statistics sample, Counts counts, double error) {
        Map<Question, Long> hashes = new HashMap<>();
        return new Statistics() {
            @Override
            public OptionalDouble selectivity(int source, Expr predicate) {
                return number(
                        new Question("selectivity", source, List.of(), predicate),
                        () -> sample.selectivity(source, predicate));
            }

            @Override
            public Optional<KeySample> keys(int source, List<Expr> values, Expr predicate) {
                return Optional.ofNullable(keys.computeIfAbsent(
                        hashes.computeIfAbsent(new Question("keys", source, values, predicate), Question::hash),
                        _ -> sample.keys(source, values, predicate).orElse(null)));
            }

            @Override
            public List<Expr> commonValues(int source, Expr value, Expr predicate, double share) {
                return common.computeIfAbsent(
                        new Question("common above " + share, source, List.of(value), predicate).hash(),
                        _ -> sample.commonValues(source, value, predicate, share));
            }

            @Override
            public OptionalDouble textBytes(int source, String field) {
                return number(
                        new Question("bytes of " + field, source, List.of(), Expr.Literal.TRUE),
                        () -> sample.textBytes(source, field));
            }

            @Override
            public OptionalDouble mean(int source, Expr value, Expr predicate) {
                return number(
                        new Question("mean", source, List.of(value), predicate),
                        () -> sample.mean(source, value, predicate));
            }

            @Override
            public OptionalDouble matchingShare(Values rows, Values others) {
                return number(
                        new Question(
                                "matches in " + others.source(),
                                rows.source(),
                                List.of(rows.value(), others.value(), others.predicate()),
                                rows.predicate()),
                        () -> sample.matchingShare(rows, others));
            }

            @Override
            public OptionalDouble clusteredSpan(int source, Expr value) {
                return number(
                        new Question("clustered span", source, List.of(value), Expr.Literal.TRUE),
                        () -> sample.clusteredSpan(source, value));
            }

            @Override
            public Counts counts() {
                return counts;
            }

            @Override
            public double error() {
                return error;
            }

            private OptionalDouble number(Question question, Supplier<OptionalDouble> ask) {
                Double answer = numbers.computeIfAbsent(
                        hashes.computeIfAbsent(question, Question::hash),
                        _ -> ask.get().stream().boxed().findFirst().orElse(null));
                return answer == null ? OptionalDouble.empty() : OptionalDouble.of(answer);
            }
        };
    }
}
