package reckon.planner.estimate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.Statistics;

/**
 * A join in which a smaller source picks a few of a larger one's rows, as a quiet night's events do of the customers. It
 * is one only if the larger has each key once, which a sample of stretches cannot show.
 *
 * @param by the smaller source
 * @param keys fields of the larger
 */
public record Lookup(int by, List<String> keys) {
    public static Optional<Lookup> into(int source, Pipeline pipeline, Statistics statistics) {
        Map<String, Rel> steps = new HashMap<>();
        pipeline.steps().forEach(step -> steps.put(step.name(), step.body()));
        JoinedFields fields = new JoinedFields(pipeline, steps);
        return pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .flatMap(rel -> rel instanceof Rel.Join join ? sidesOf(join, fields) : Stream.empty())
                .filter(sides -> sides.pick(source, pipeline, statistics))
                .findFirst()
                .map(sides -> new Lookup(
                        sides.asking.getFirst().source(),
                        sides.asked.stream().map(key -> key.column().name()).toList()));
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
            case INNER -> Stream.of(new Sides(left, right), new Sides(right, left));
            case LEFT, SINGLE -> Stream.of(new Sides(left, right));
            case FULL, SEMI, ANTI, MARK -> Stream.empty();
        };
    }

    private record Sides(List<JoinedFields.Field> asking, List<JoinedFields.Field> asked) {
        boolean pick(int source, Pipeline pipeline, Statistics statistics) {
            int by = asking.getFirst().source();
            if (by == source
                    || asked.stream().anyMatch(key -> key.source() != source)
                    || asking.stream().anyMatch(key -> key.source() != by)) {
                return false;
            }
            List<Expr> keys = asking.stream()
                    .map(JoinedFields.Field::column)
                    .<Expr>map(Column::ref)
                    .toList();
            double keysPerRow = statistics
                    .keys(by, keys, Expr.Literal.TRUE)
                    .map(sample -> sample.distinct() / Math.max(1.0, sample.rows()))
                    .orElse(1.0);
            return 2 * keysPerRow * pipeline.sources().get(by).rows()
                    <= pipeline.sources().get(source).rows();
        }
    }
}
