package reckon.planner.estimate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.TaskReport;

/**
 * Names an operator's rows by what they are made from: the sources, the filters and the joined columns, in whatever order
 * and under whatever ids. So a count made under one plan serves the next. Two that share a name by chance cost only time.
 */
public final class Signatures {
    /** A sieve changes the count until the join that it works for. */
    private record Sieved(List<Long> keys, long term) {}

    /** @param terms the sum of a hash for each source and each filter */
    private record Shape(long terms, Set<Long> joined, List<Sieved> sieves, Map<Column, Long> columns) {
        Shape plus(long term) {
            return new Shape(terms + term, joined, sieves, columns);
        }

        Shape with(Map<Column, Long> others) {
            return new Shape(terms, joined, sieves, others);
        }

        long unsieved() {
            return terms + joined.stream().mapToLong(Signatures::mix).sum();
        }

        long signature() {
            return unsieved() + sieves.stream().mapToLong(Sieved::term).sum();
        }

        long of(Column column) {
            return columns.getOrDefault(column, (long) column.name().hashCode());
        }

        long of(List<Column> keys) {
            return keys.stream()
                    .mapToLong(this::of)
                    .distinct()
                    .map(Signatures::mix)
                    .sum();
        }

        long of(Expr value) {
            return hash(value, this::of);
        }
    }

    private final Map<String, Rel> steps;
    private final IdentityHashMap<Rel, Shape> known = new IdentityHashMap<>();

    Signatures(Map<String, Rel> steps) {
        this.steps = steps;
    }

    long of(Rel rel) {
        return shape(rel).signature();
    }

    /** That of an aggregate or a dedup of the rows by these keys. */
    long ofGroups(Rel rel, List<Column> keys) {
        return groups(shape(rel), keys).signature();
    }

    /** That of one side of a join with the join's keys, whatever else the other side has been joined with. */
    long ofSide(Rel.Join join, Rel side) {
        return mix(
                of(side),
                shape(join.left()).of(join.leftKeys()) + shape(join.right()).of(join.rightKeys()));
    }

    /** The same in every process, which {@code hashCode} is not. */
    public static long hash(Expr value, ToLongFunction<Column> columns) {
        if (value instanceof Expr.Ref ref) {
            return columns.applyAsLong(ref.column());
        }
        long hash = switch (value) {
            case Expr.Literal literal -> Objects.hashCode(literal.text());
            case Expr.Call call -> call.function().hashCode();
            case Expr.Compare compare -> compare.comparison().ordinal();
            case Expr.Template template -> template.parts().hashCode();
            default ->
                value.getClass().getName().hashCode() + value.type().kind().ordinal();
        };
        for (Expr operand : value.operands()) {
            hash = mix(hash, hash(operand, columns));
        }
        return mix(hash);
    }

    public static long mix(long first, long second) {
        return mix(mix(first) + second);
    }

    private static long mix(long value) {
        return TaskReport.Drawn.digestOf(value + 1);
    }

    private Shape shape(Rel rel) {
        Shape shape = known.get(rel);
        if (shape == null) {
            shape = derive(rel);
            known.put(rel, shape);
        }
        return shape;
    }

    private Shape derive(Rel rel) {
        return switch (rel) {
            case Rel.Scan scan -> source(mix(scan.source()), scan.columns());
            case Rel.Read read -> assign(shape(Objects.requireNonNull(steps.get(read.step()))), read.assignments());
            case Rel.Project project -> assign(shape(project.input()), project.assignments());
            case Rel.Filter filter -> filter(shape(filter.input()), filter.predicate());
            case Rel.Join join -> join(join);
            case Rel.Aggregate aggregate -> groups(shape(aggregate.input()), aggregate.keys());
            case Rel.Dedup dedup -> groups(shape(dedup.input()), dedup.keys());
            case Rel.Window _, Rel.Numbering _, Rel.AssignRange _ ->
                shape(rel.inputs().getFirst());
            case Rel.Unnest unnest -> {
                Shape input = shape(unnest.input());
                yield input.plus(mix(1, input.of(unnest.lists().getFirst().value())));
            }
            case Rel.Lookup lookup -> shape(lookup.input()).plus(mix(4, lookup.source()));
            case Rel.Limit limit -> shape(limit.input()).plus(mix(2, limit.count()));
            case Rel.Sieve sieve -> sieve(sieve);
            case Rel.Values values -> source(mix(3, values.rows().size()), values.columns());
            case Rel.Opaque opaque -> source(mix(opaque.sql().hashCode(), inputsOf(rel)), rel.columns());
            case Rel.Union _, Rel.SieveBits _, Rel.Sample _, Rel.Receive _ ->
                source(mix(rel.getClass().getName().hashCode(), inputsOf(rel)), rel.columns());
        };
    }

    private long inputsOf(Rel rel) {
        return rel.inputs().stream().mapToLong(input -> mix(of(input))).sum();
    }

    private static Shape source(long term, List<Column> columns) {
        Map<Column, Long> named = new HashMap<>();
        columns.forEach(column -> named.put(column, mix(term, column.name().hashCode())));
        return new Shape(term, Set.of(), List.of(), named);
    }

    private static Shape assign(Shape input, List<Assignment> assignments) {
        Map<Column, Long> columns = new HashMap<>();
        assignments.forEach(made -> columns.put(made.column(), input.of(made.value())));
        return input.with(columns);
    }

    private static Shape filter(Shape input, Expr predicate) {
        return input.plus(predicate.conjuncts().stream().mapToLong(input::of).sum());
    }

    private static Shape groups(Shape input, List<Column> keys) {
        return new Shape(mix(input.unsieved(), input.of(keys)), Set.of(), input.sieves(), input.columns());
    }

    private Shape sieve(Rel.Sieve sieve) {
        Shape input = shape(sieve.input());
        var sieved = new Sieved(Lists.map(sieve.keys(), input::of), mix(input.of(sieve.keys()), of(sieve.bits())));
        return new Shape(input.terms(), input.joined(), Lists.join(input.sieves(), List.of(sieved)), input.columns());
    }

    private Shape join(Rel.Join join) {
        Shape left = shape(join.left());
        Shape right = shape(join.right());
        List<Long> keys = Lists.join(Lists.map(join.leftKeys(), left::of), Lists.map(join.rightKeys(), right::of));
        List<Sieved> sieves = new ArrayList<>(Lists.join(left.sieves(), right.sieves()));
        sieves.removeIf(sieve -> keys.containsAll(sieve.keys()));
        Map<Column, Long> columns = new HashMap<>(left.columns());
        columns.putAll(right.columns());
        Shape both = new Shape(left.terms(), left.joined(), sieves, columns);
        return switch (join.kind()) {
            case INNER -> {
                Set<Long> joined = new TreeSet<>(Lists.join(left.joined(), right.joined(), keys));
                yield filter(new Shape(left.terms() + right.terms(), joined, sieves, columns), join.condition());
            }
            case MARK, SINGLE -> left.with(columns);
            case LEFT, FULL, SEMI, ANTI ->
                both.plus(mix(
                        mix(join.kind().ordinal(), right.unsieved()),
                        mix(left.of(join.leftKeys()), both.of(join.condition()))));
        };
    }
}
