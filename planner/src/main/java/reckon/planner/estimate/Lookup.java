package reckon.planner.estimate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.Statistics;

/**
 * A join in which a smaller source picks some of a larger one's rows, as a quiet night's events do of the customers. It
 * is one only if the larger has few rows for each key, which a sample of stretches cannot show.
 *
 * @param by the smaller source
 * @param keys fields of the larger
 * @param likely whether the kind of join or the sample suggests that the larger is a reference table
 */
public record Lookup(int by, List<String> keys, boolean likely) {
    /** A reference table that keeps its history has up to four versions of each key. */
    private static final double LEAST_KEYS_PER_VERSION = 0.25;

    public static Optional<Lookup> into(int source, Pipeline pipeline, Statistics statistics) {
        return joinsInto(source, pipeline)
                .filter(sides -> sides.isManyToOne(statistics)
                        || 2
                                        * keysPerRow(sides.asking, statistics)
                                        * pipeline.sources().get(sides.by()).rows()
                                <= pipeline.sources().get(source).rows())
                .findFirst()
                .map(sides -> new Lookup(
                        sides.by(),
                        sides.asked.stream().map(key -> key.column().name()).toList(),
                        keysPerRow(sides.asked, statistics) >= (sides.outer ? LEAST_KEYS_PER_VERSION : 1)));
    }

    /** Whether another source's rows are kept without a match in it, or have its keys more often than its own do. */
    public static boolean isAskedOften(int source, Pipeline pipeline, Statistics statistics) {
        return joinsInto(source, pipeline)
                .anyMatch(sides ->
                        sides.outer || keysPerRow(sides.asking, statistics) < keysPerRow(sides.asked, statistics));
    }

    private static Stream<Sides> joinsInto(int source, Pipeline pipeline) {
        Map<String, Rel> steps = new HashMap<>();
        pipeline.steps().forEach(step -> steps.put(step.name(), step.body()));
        JoinedFields fields = new JoinedFields(pipeline, steps);
        return pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .flatMap(rel -> rel instanceof Rel.Join join ? sidesOf(join, fields) : Stream.empty())
                .filter(sides -> sides.by() != source
                        && sides.asked.stream().allMatch(key -> key.source() == source)
                        && sides.asking.stream().allMatch(key -> key.source() == sides.by()));
    }

    private static Stream<Sides> sidesOf(Rel.Join join, JoinedFields fields) {
        List<JoinedFields.Field> left = new ArrayList<>();
        List<JoinedFields.Field> right = new ArrayList<>();
        for (Rel.JoinKey key : join.keys()) {
            fields.trace(join.left(), key.left()).ifPresent(left::add);
            fields.trace(join.right(), key.right()).ifPresent(right::add);
        }
        if (left.isEmpty() || right.isEmpty()) {
            return Stream.empty();
        }
        return switch (join.kind()) {
            case INNER -> Stream.of(new Sides(left, right, false), new Sides(right, left, false));
            case LEFT, SINGLE -> Stream.of(new Sides(left, right, true));
            case FULL, SEMI, ANTI, MARK -> Stream.empty();
        };
    }

    private static double keysPerRow(List<JoinedFields.Field> fields, Statistics statistics) {
        List<Expr> keys =
                fields.stream().<Expr>map(field -> field.column().ref()).toList();
        return statistics
                .keys(fields.getFirst().source(), keys, Expr.Literal.TRUE)
                .filter(sample -> sample.rows() > 0)
                .map(sample -> (double) sample.distinct() / sample.rows())
                .orElse(1.0);
    }

    private record Sides(List<JoinedFields.Field> asking, List<JoinedFields.Field> asked, boolean outer) {
        boolean isManyToOne(Statistics statistics) {
            return keysPerRow(asking, statistics) < 1 && keysPerRow(asked, statistics) == 1;
        }

        int by() {
            return asking.getFirst().source();
        }
    }
}
