package reckon.planner.rewrite;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;

/** How some steps look their rows up in one source: by which fields, and among which of its rows. */
final class Lookups {
    private final int source;
    /** The source's fields that each column is computed from. */
    private final Map<Column, Set<String>> fields = new HashMap<>();
    /** What the columns that are mere copies were copied from. */
    private final Map<Column, Column> originals = new HashMap<>();

    private final Map<Column, Expr> computed = new HashMap<>();
    private final Set<Column> scanned = new HashSet<>();
    /** For the steps that are made from the source alone, the test that a row of it must pass to be in them. */
    private final Map<String, Expr> windowsOfSteps = new HashMap<>();

    private final List<Expr> windows = new ArrayList<>();
    private final Set<String> equated = new HashSet<>();
    private final Set<String> bounded = new HashSet<>();
    private final Set<String> keyFields = new HashSet<>();
    private final Set<String> strictFields = new HashSet<>();
    private final List<Rel.JoinKey> keys = new ArrayList<>();
    private boolean hasCondition;

    Lookups(List<Step> steps, int source) {
        this.source = source;
        steps.forEach(step -> visit(step.body()).ifPresent(window -> windowsOfSteps.put(step.name(), window)));
    }

    /** The fields of its joins' keys. */
    Set<String> keyFields() {
        return keyFields;
    }

    /** Those in which a NULL matches nothing. */
    Set<String> strictFields() {
        return strictFields;
    }

    boolean tests(String field) {
        return equated.contains(field) || bounded.contains(field);
    }

    /** Whether the field only sets the bounds of a window, and so is no part of what a row is known by. */
    boolean onlyBounds(String field) {
        return bounded.contains(field) && !equated.contains(field);
    }

    boolean isConstant(Column column) {
        return expanded(column.ref()).reads().isEmpty();
    }

    /** Whether all rows are searched for just the values that are written to these columns, which are by field. */
    boolean searchesAllFor(Map<String, Column> written) {
        return !hasCondition && searchesFor(written);
    }

    /** Whether the joins' keys are the very values that are written to these columns. */
    boolean searchesFor(Map<String, Column> written) {
        return keys.stream().allMatch(key -> {
            Column field = originalOf(key.right());
            Column own = written.get(field.name());
            return scanned.contains(field) && own != null && originalOf(own).equals(originalOf(key.left()));
        });
    }

    /** The test for a row that is sure to be outside the windows of all lookups, if there can be one. */
    Optional<Expr> hidden(Function<String, Column> columnOfField) {
        if (windows.isEmpty() || windows.contains(Expr.Literal.TRUE)) {
            return Optional.empty();
        }
        Expr seen = Expr.or(windows)
                .substitute(column -> columnOfField.apply(column.name()).ref());
        return Optional.of(new Expr.Compare(Expr.Comparison.DISTINCT, seen, Expr.Literal.TRUE));
    }

    /** Returns the operator's window, if its rows are made from the source alone. */
    private Optional<Expr> visit(Rel rel) {
        List<Optional<Expr>> inputs = Lists.map(rel.inputs(), this::visit);
        List<Expr> ofInputs = inputs.stream().flatMap(Optional::stream).toList();
        boolean alone = !inputs.isEmpty() && ofInputs.size() == inputs.size();
        if (!alone) {
            windows.addAll(ofInputs);
        }
        switch (rel) {
            case Rel.Scan scan
            when scan.source() == source -> {
                scanned.addAll(scan.columns());
                scan.columns().forEach(column -> fields.put(column, Set.of(column.name())));
                return Optional.of(Expr.Literal.TRUE);
            }
            case Rel.Read read -> {
                read.assignments().forEach(this::define);
                return Optional.ofNullable(windowsOfSteps.get(read.step()));
            }
            case Rel.Project project -> project.assignments().forEach(this::define);
            case Rel.Aggregate aggregate ->
                aggregate.calls().forEach(call -> fields.put(call.result(), fieldsIn(call.arguments().stream())));
            case Rel.Union union ->
                union.columns()
                        .forEach(column -> fields.put(
                                column,
                                fieldsIn(union.branches().stream()
                                        .map(branch -> branch.columns()
                                                .get(union.columns().indexOf(column))
                                                .ref()))));
            case Rel.Filter filter
            when alone -> {
                test(filter.predicate());
                return Optional.of(narrowed(ofInputs.getFirst(), filter.predicate()));
            }
            case Rel.Filter(Rel.Join join, Expr predicate)
            when join.keys().isEmpty() && join.kind() == Rel.JoinKind.INNER -> visitCorrelation(predicate);
            case Rel.Join join -> visitJoin(join);
            default -> {}
        }
        return Optional.of(ofInputs.contains(Expr.Literal.TRUE) ? Expr.Literal.TRUE : Expr.or(ofInputs))
                .filter(_ -> alone);
    }

    /** Other tests are passed over, which can only widen it. */
    private Expr narrowed(Expr window, Expr predicate) {
        return Expr.and(Lists.join(
                window.conjuncts(),
                predicate.conjuncts().stream()
                        .filter(test -> test instanceof Expr.Compare && LeavesOutBilled.keepsAPeriod(test))
                        .map(this::expanded)
                        .filter(test -> test.isSameInEveryTask() && scanned.containsAll(test.reads()))
                        .toList()));
    }

    private void visitJoin(Rel.Join join) {
        Set<String> all = fieldsIn(join.keys().stream().map(Rel.JoinKey::equality));
        for (Rel.JoinKey key : join.keys()) {
            Set<String> names = fieldsOf(key.equality());
            if (!names.isEmpty()) {
                keys.add(key);
            }
            if (!key.nullsEqual()
                    && (scanned.contains(originalOf(key.left())) || scanned.contains(originalOf(key.right())))) {
                strictFields.addAll(names);
            }
        }
        equated.addAll(all);
        keyFields.addAll(all);
        test(join.condition());
    }

    /** A subquery that computes a value has its keys in a filter above a cross join. */
    private void visitCorrelation(Expr predicate) {
        keyFields.addAll(fieldsIn(predicate.conjuncts().stream()
                .filter(test -> test instanceof Expr.Compare compare
                        && compare.comparison() == Expr.Comparison.EQUAL
                        && test.reads().stream()
                                .anyMatch(column -> fieldsOf(column.ref()).isEmpty()))));
        test(predicate);
    }

    private void test(Expr predicate) {
        for (Expr test : predicate.conjuncts()) {
            Set<String> names = fieldsOf(test);
            boolean bounds = test instanceof Expr.Compare compare && compare.comparison() != Expr.Comparison.EQUAL;
            (bounds ? bounded : equated).addAll(names);
            hasCondition |= !names.isEmpty();
        }
    }

    private void define(Assignment assignment) {
        fields.put(assignment.column(), fieldsOf(assignment.value()));
        if (assignment.value() instanceof Expr.Ref ref) {
            originals.put(assignment.column(), originalOf(ref.column()));
        } else if (!assignment.value().reads().contains(assignment.column())) {
            computed.put(assignment.column(), assignment.value());
        }
    }

    private Expr expanded(Expr value) {
        return value.substitute(column -> computed.containsKey(originalOf(column))
                ? expanded(Objects.requireNonNull(computed.get(originalOf(column))))
                : originalOf(column).ref());
    }

    private Column originalOf(Column column) {
        return originals.getOrDefault(column, column);
    }

    private Set<String> fieldsOf(Expr value) {
        return fieldsIn(Stream.of(value));
    }

    private Set<String> fieldsIn(Stream<Expr> values) {
        return values.flatMap(value -> value.reads().stream())
                .flatMap(column -> fields.getOrDefault(column, Set.of()).stream())
                .collect(toSet());
    }
}
