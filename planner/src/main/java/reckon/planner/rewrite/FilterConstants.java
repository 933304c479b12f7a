package reckon.planner.rewrite;

import static reckon.plan.Expr.Comparison.EQUAL;
import static reckon.plan.Expr.Comparison.GREATER;
import static reckon.plan.Expr.Comparison.GREATER_OR_EQUAL;
import static reckon.plan.Expr.Comparison.LESS;
import static reckon.plan.Expr.Comparison.LESS_OR_EQUAL;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/**
 * The constants by which a rewritten pipeline chooses rows. A variable is a constant by then, so one whose value changes none
 * of them only labels the run, or prices its rows.
 */
public final class FilterConstants {
    private final BiPredicate<Integer, Integer> areOneSource;
    /** Those that each column is computed from. */
    private final Map<Column, SortedSet<String>> origins = new HashMap<>();

    /** The sources that each column is computed from. */
    private final Map<Column, Set<Integer>> sources = new HashMap<>();
    /** By the sources that their test reads. A test that reads none may choose among the rows of any. */
    private final Map<Set<Integer>, SortedSet<String>> bySources = new HashMap<>();
    /** The terms of filters whose source's sample may have only rows that pass them. */
    private final Set<Expr> seen = new HashSet<>();

    private boolean hidesBounds;

    private final SortedSet<String> all = new TreeSet<>();
    private final SortedSet<String> unsampled = new TreeSet<>();
    private final SortedSet<String> lower = new TreeSet<>();
    private final SortedSet<String> upper = new TreeSet<>();
    private final SortedSet<String> rest = new TreeSet<>();
    private final SortedMap<String, SortedSet<String>> hidden = new TreeMap<>();

    /** @param areOneSource whether the scans of two sources, or of one, add the rows that pass to one sample */
    public FilterConstants(Pipeline rewritten, BiPredicate<Integer, Integer> areOneSource) {
        this.areOneSource = areOneSource;
        rewritten.steps().stream()
                .filter(step -> step.role() != Pipeline.Role.CHECK)
                .flatMap(step -> step.body().operators().toList().reversed().stream())
                .forEach(this::visit);
        unsampled.addAll(rest);
        all.addAll(unsampled);
        noteHiddenFilters(rewritten);
    }

    /** A source has one sample of all its scans, so that of a check or a report hides what a filter keeps from the numbers. */
    private void noteHiddenFilters(Pipeline rewritten) {
        List<Rel> operators = rewritten.steps().stream()
                .flatMap(step -> step.body().operators())
                .toList();
        List<Rel> before = beforeNumbers(rewritten);
        List<Rel.Filter> sampled = filtersAmong(operators, FilterConstants::isPlain);
        for (Rel.Filter filter : filtersAmong(before, FilterConstants::isPlain)) {
            for (Expr term : filter.predicate().conjuncts()) {
                if (term instanceof Expr.Compare compare && !isInEveryScan(term, filter, sampled, operators)) {
                    hidesBounds |= isBound(compare);
                    if (compare.comparison() == EQUAL) {
                        term.reads()
                                .forEach(column -> hidden.computeIfAbsent(column.name(), _ -> new TreeSet<>())
                                        .addAll(in(term)));
                    }
                }
            }
        }
        List<Rel.Filter> atScans = filtersAmong(operators, _ -> true);
        filtersAmong(before, _ -> true)
                .forEach(filter -> filter.predicate().conjuncts().stream()
                        .filter(term -> isInEveryScan(term, filter, atScans, operators))
                        .forEach(seen::add));
    }

    /** Whether as many of the filters test its source with its constants as there are scans of that source. */
    private boolean isInEveryScan(Expr term, Rel.Filter filter, List<Rel.Filter> filters, List<Rel> operators) {
        Predicate<Rel> ofItsSource = rel -> rel instanceof Rel.Scan scan
                && filter.operators()
                        .anyMatch(own -> own instanceof Rel.Scan its && areOneSource.test(its.source(), scan.source()));
        Set<String> values = in(term);
        return filters.stream()
                        .filter(other -> other.operators().anyMatch(ofItsSource)
                                && in(other.predicate()).containsAll(values))
                        .count()
                >= operators.stream().filter(ofItsSource).count();
    }

    private List<Rel.Filter> filtersAmong(List<Rel> operators, Predicate<Expr> isMadeByScan) {
        return operators.stream()
                .filter(rel -> rel instanceof Rel.Filter && isInSampledScan(rel, isMadeByScan))
                .map(Rel.Filter.class::cast)
                .toList();
    }

    private static List<Rel> beforeNumbers(Pipeline rewritten) {
        List<Rel> before = new ArrayList<>();
        Set<String> read = new HashSet<>();
        for (Pipeline.Step step : rewritten.steps().reversed()) {
            if (read.contains(step.name()) || step.body().operators().anyMatch(Rel.Numbering.class::isInstance)) {
                step.body().operators().forEach(rel -> {
                    before.add(rel);
                    if (rel instanceof Rel.Read earlier) {
                        read.add(earlier.step());
                    }
                });
            }
        }
        return before;
    }

    public List<String> all() {
        return List.copyOf(all);
    }

    /** Those whose effect no sample shows, as in a filter after a dedup. */
    public List<String> unsampled() {
        return List.copyOf(unsampled);
    }

    /** Those that a filter takes as least values, whether sampled or not. */
    public List<String> lower() {
        return List.copyOf(lower);
    }

    public List<String> upper() {
        return List.copyOf(upper);
    }

    /** The values that columns must equal, where another scan of their source hides the effect. */
    public SortedMap<String, SortedSet<String>> hidden() {
        return hidden;
    }

    public boolean hidesBounds() {
        return hidesBounds;
    }

    /** Whether the samples may have only rows that pass this term of a filter. */
    public boolean isSeen(Expr term) {
        return seen.contains(term);
    }

    /** Those of the tests that read these sources. */
    public List<String> testing(List<Integer> indexes) {
        return bySources.entrySet().stream()
                .filter(test -> test.getKey().isEmpty() || !Collections.disjoint(test.getKey(), indexes))
                .flatMap(test -> test.getValue().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** The unsampled ones that choose in any other way than as a bound. */
    public List<String> rest() {
        return List.copyOf(rest);
    }

    private void visit(Rel rel) {
        switch (rel) {
            case Rel.Filter filter -> test(filter.predicate(), isInSampledScan(filter, FilterConstants::isPlain));
            case Rel.Join join -> {
                join.keys().forEach(key -> rest.addAll(inTest(key.equality())));
                test(join.condition(), false);
            }
            case Rel.Read read -> read.assignments().forEach(this::define);
            case Rel.Project project -> project.assignments().forEach(this::define);
            case Rel.Unnest unnest -> unnest.lists().forEach(this::define);
            case Rel.Union union ->
                union.branches()
                        .forEach(branch -> Rels.assignments(union, branch).forEach(this::define));
            case Rel.Values values ->
                values.rows().forEach(row -> {
                    for (int index = 0; index < row.size(); index++) {
                        define(values.columns().get(index), row.get(index));
                    }
                });
            case Rel.Aggregate aggregate -> aggregate.calls().forEach(this::define);
            case Rel.Window window -> window.calls().forEach(call -> define(call.call()));
            case Rel.Limit limit -> rest.addAll(note(Set.of(), Set.of(limit.count() + " after " + limit.offset())));
            case Rel.Opaque opaque -> {
                rest.addAll(note(Set.of(), Set.of(opaque.sql())));
                opaque.tables()
                        .forEach(table ->
                                table.columns().forEach(column -> rest.addAll(note(Set.of(), in(column.ref())))));
            }
            case Rel.Scan scan -> scan.columns().forEach(column -> sources.put(column, Set.of(scan.source())));
            case Rel.Dedup _, Rel.Numbering _ -> {}
            case Rel.SieveBits _, Rel.Sieve _, Rel.Receive _, Rel.AssignRange _, Rel.Sample _ -> {}
        }
    }

    private void test(Expr predicate, boolean sampled) {
        for (Expr term : predicate.conjuncts()) {
            (sampled ? all : unsampled).addAll(inTest(term));
            SortedSet<String> others = in(term instanceof Expr.Compare compare ? withoutBound(compare) : term);
            rest.addAll(sampled ? List.of() : others);
        }
    }

    private Set<String> inTest(Expr test) {
        return note(sourcesOf(test), in(test));
    }

    private Set<String> note(Set<Integer> tested, Set<String> constants) {
        bySources.computeIfAbsent(tested, _ -> new TreeSet<>()).addAll(constants);
        return constants;
    }

    private Set<Integer> sourcesOf(Expr value) {
        Set<Integer> read = new HashSet<>();
        value.reads().forEach(column -> read.addAll(sources.getOrDefault(column, Set.of())));
        return read;
    }

    private static boolean isBound(Expr.Compare test) {
        return Set.of(LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL).contains(test.comparison());
    }

    /** Notes the constant side of an inequality as a bound, and returns what else the test has. */
    private Expr withoutBound(Expr.Compare test) {
        boolean less = test.comparison() == LESS || test.comparison() == LESS_OR_EQUAL;
        boolean onTheRight = test.right().reads().isEmpty();
        if (!isBound(test) || onTheRight == test.left().reads().isEmpty()) {
            return test;
        }
        (less == onTheRight ? upper : lower).addAll(in(onTheRight ? test.right() : test.left()));
        return onTheRight ? test.left() : test.right();
    }

    private boolean isInSampledScan(Rel rel, Predicate<Expr> isMadeByScan) {
        return switch (rel) {
            case Rel.Scan scan -> areOneSource.test(scan.source(), scan.source());
            case Rel.Sieve sieve -> isInSampledScan(sieve.input(), isMadeByScan);
            case Rel.Project project -> Rels.onlyRenames(project) && isInSampledScan(project.input(), isMadeByScan);
            case Rel.Filter filter ->
                filter.predicate().conjuncts().stream().allMatch(isMadeByScan)
                        && isInSampledScan(filter.input(), isMadeByScan);
            default -> false;
        };
    }

    /** A scan is sure to make such a test itself. */
    private static boolean isPlain(Expr test) {
        return test instanceof Expr.Not(Expr.IsNull(Expr.Ref _))
                || ((test instanceof Expr.Compare || test instanceof Expr.In)
                        && test.reads().size() == 1
                        && test.operands().stream()
                                .allMatch(operand -> operand instanceof Expr.Ref || operand instanceof Expr.Literal));
    }

    private void define(AggregateCall call) {
        test(call.filter(), false);
        call.arguments().forEach(argument -> define(call.result(), argument));
    }

    private void define(Assignment assignment) {
        define(assignment.column(), assignment.value());
    }

    private void define(Column column, Expr value) {
        SortedSet<String> constants = in(value);
        origins.computeIfAbsent(column, _ -> new TreeSet<>()).addAll(constants);
        Set<Integer> read = sourcesOf(value);
        read.addAll(sources.getOrDefault(column, Set.of()));
        sources.put(column, read);
    }

    /** A sum of a CASE chooses rows as a filter does, so its conditions are noted on the way. */
    private SortedSet<String> in(Expr value) {
        SortedSet<String> constants = new TreeSet<>();
        if (value instanceof Expr.Literal literal && !value.equals(Expr.Literal.TRUE)) {
            constants.add(String.valueOf(literal.text()));
        } else if (value instanceof Expr.Ref ref) {
            constants.addAll(origins.getOrDefault(ref.column(), constants));
        }
        for (Expr operand : value.operands()) {
            boolean chooses = value instanceof Expr.Case choice
                    && choice.conditions().contains(operand)
                    && !(operand instanceof Expr.IsNull || operand instanceof Expr.Not(Expr.IsNull _));
            if (chooses && isFilter(value)) {
                test(operand, false);
            } else if (chooses) {
                rest.addAll(inTest(operand));
            } else {
                constants.addAll(in(operand));
            }
        }
        return constants;
    }

    /** Whether it is a CASE that has nothing for the rows that fail its one condition. */
    private static boolean isFilter(Expr value) {
        return value instanceof Expr.Case choice
                && choice.conditions().size() == 1
                && choice.otherwise() instanceof Expr.Literal nothing
                && Objects.requireNonNullElse(nothing.text(), "0").matches("[0.]+");
    }
}
