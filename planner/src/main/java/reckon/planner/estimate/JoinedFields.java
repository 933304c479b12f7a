package reckon.planner.estimate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/**
 * The fields that a pipeline joins with each other. A sample of 30 billion events cannot tell how many customers there
 * are, but the table of customers can.
 */
final class JoinedFields {
    record Field(int source, Column column) {
        /** Equal for every scan of the field. */
        static Field of(int source, Column column) {
            return new Field(source, new Column(0, column.name(), column.type()));
        }
    }

    record Partner(int source, List<Expr> fields) {}

    private record StepColumn(String step, Column column) {}

    private final Map<String, Rel> steps;
    private final Map<Field, Set<Field>> partners = new HashMap<>();
    private final Map<StepColumn, Optional<Field>> traced = new HashMap<>();

    JoinedFields(Pipeline pipeline, Map<String, Rel> steps) {
        this.steps = steps;
        pipeline.steps().stream().flatMap(step -> step.body().operators()).forEach(operator -> {
            if (operator instanceof Rel.Join join) {
                join.keys().forEach(key -> link(join, key));
            }
        });
    }

    /** The sources that have a partner for each of the fields. */
    List<Partner> partners(int source, List<Expr> fields) {
        Map<Integer, List<Expr>> found = new TreeMap<>();
        for (Expr field : fields) {
            Set<Field> others = field instanceof Expr.Ref ref
                    ? partners.getOrDefault(Field.of(source, ref.column()), Set.of())
                    : Set.of();
            Set<Integer> seen = new HashSet<>();
            others.stream()
                    .filter(other -> seen.add(other.source()))
                    .forEach(other -> found.computeIfAbsent(other.source(), _ -> new ArrayList<>())
                            .add(other.column().ref()));
        }
        return found.entrySet().stream()
                .filter(entry -> entry.getValue().size() == fields.size())
                .map(entry -> new Partner(entry.getKey(), entry.getValue()))
                .toList();
    }

    private void link(Rel.Join join, Rel.JoinKey key) {
        Optional<Field> left = trace(join.left(), key.left());
        Optional<Field> right = trace(join.right(), key.right());
        if (left.isPresent() && right.isPresent()) {
            // Join order can replace a field by any that is equal to it.
            Set<Field> equal = new LinkedHashSet<>(partners.getOrDefault(left.get(), Set.of(left.get())));
            equal.addAll(partners.getOrDefault(right.get(), Set.of(right.get())));
            equal.forEach(field -> partners.put(field, equal));
        }
    }

    Optional<Field> trace(Rel rel, Column column) {
        if (rel instanceof Rel.Scan scan) {
            return Optional.of(Field.of(scan.source(), column));
        }
        if (rel instanceof Rel.Read read) {
            Column origin = read.origins().get(read.columns().indexOf(column));
            StepColumn key = new StepColumn(read.step(), origin);
            if (!traced.containsKey(key)) {
                traced.put(key, Optional.ofNullable(steps.get(read.step())).flatMap(body -> trace(body, origin)));
            }
            return Objects.requireNonNull(traced.get(key));
        }
        if (rel instanceof Rel.Union union) {
            Rel first = union.branches().getFirst();
            return trace(first, first.columns().get(union.columns().indexOf(column)));
        }
        if (rel instanceof Rel.Project project) {
            Expr value =
                    project.assignments().get(project.columns().indexOf(column)).value();
            return value instanceof Expr.Ref ref ? trace(project.input(), ref.column()) : Optional.empty();
        }
        return rel.inputs().stream()
                .filter(input -> input.columns().contains(column))
                .findFirst()
                .flatMap(input -> trace(input, column));
    }
}
