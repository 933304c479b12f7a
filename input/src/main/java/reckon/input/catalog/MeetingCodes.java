package reckon.input.catalog;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.WindowCall;

/**
 * Finds two guessed fractions that are filled with zeros differently, and whose values a pipeline tells apart or takes for equal.
 * The tariff 1.1 of one would be the tariff 1.10 of the other. A value that is computed from them is an amount, and no code.
 */
final class MeetingCodes {
    record Padded(Source source, String column, int padding) {}

    private static final Set<Expr.Comparison> EQUALITIES = Set.of(
            Expr.Comparison.EQUAL, Expr.Comparison.NOT_EQUAL, Expr.Comparison.DISTINCT, Expr.Comparison.NOT_DISTINCT);

    /** Each gives a value of its first argument. */
    private static final Set<String> PICKS = Set.of(
            "min",
            "max",
            "any_value",
            "first",
            "last",
            "mode",
            "arg_min",
            "arg_max",
            "min_by",
            "max_by",
            "lag",
            "lead",
            "first_value",
            "last_value",
            "nth_value",
            "list");

    /** For each column, one of each padding among those whose values it has. */
    private final Map<Column, SortedMap<Integer, Padded>> codes = new HashMap<>();

    private final Pipeline pipeline;
    private final BiFunction<Source, String, Optional<Integer>> paddings;
    private List<Padded> found = List.of();

    private MeetingCodes(Pipeline pipeline, BiFunction<Source, String, Optional<Integer>> paddings) {
        this.pipeline = pipeline;
        this.paddings = paddings;
    }

    /**
     * @param paddings gives that of a column, if it is a guessed fraction
     * @return the first that meet, or none
     */
    static List<Padded> in(Pipeline pipeline, BiFunction<Source, String, Optional<Integer>> paddings) {
        MeetingCodes search = new MeetingCodes(pipeline, paddings);
        pipeline.steps()
                .forEach(step -> step.body().operators().toList().reversed().forEach(search::follow));
        return search.found;
    }

    private void follow(Rel rel) {
        if (rel instanceof Rel.Scan scan) {
            Source source = pipeline.sources().get(scan.source());
            for (Column column : scan.columns()) {
                paddings.apply(source, column.name())
                        .map(padding -> new TreeMap<>(Map.of(padding, new Padded(source, column.name(), padding))))
                        .ifPresent(own -> codes.put(column, own));
            }
        } else if (!codes.isEmpty()) {
            followCodes(rel);
        }
    }

    private void followCodes(Rel rel) {
        switch (rel) {
            case Rel.Read read -> read.assignments().forEach(this::assign);
            case Rel.Project project -> project.assignments().forEach(this::assign);
            case Rel.Unnest unnest -> unnest.lists().forEach(this::assign);
            case Rel.Union union ->
                union.branches()
                        .forEach(branch -> Assignment.pairs(union.columns(), branch.columns())
                                .forEach(this::assign));
            case Rel.Filter filter -> compare(filter.predicate());
            case Rel.Join join -> {
                compare(join.condition());
                join.keys().forEach(key -> compare(key.equality()));
            }
            case Rel.Aggregate groups -> group(groups.keys(), groups.calls());
            case Rel.Window window -> group(window.keys(), Lists.map(window.calls(), WindowCall::call));
            case Rel.Dedup dedup -> group(dedup.keys(), List.of());
            // Its text is not followed, so columns of one name are taken to meet.
            case Rel.Opaque whole ->
                Lists.grouped(
                                whole.tables().stream()
                                        .flatMap(table -> table.columns().stream())
                                        .toList(),
                                Column::name)
                        .forEach(namesakes -> meet(Lists.map(namesakes, Column::ref)));
            default -> {}
        }
    }

    private void group(List<Column> keys, List<AggregateCall> calls) {
        keys.forEach(key -> meet(List.of(key.ref())));
        for (AggregateCall call : Lists.filter(calls, each -> !each.arguments().isEmpty())) {
            if (call.distinct()) {
                meet(call.arguments().subList(0, 1));
            }
            if (PICKS.contains(call.function())) {
                assign(new Assignment(call.result(), call.arguments().getFirst()));
            }
        }
    }

    private void assign(Assignment assignment) {
        compare(assignment.value());
        SortedMap<Integer, Padded> all = codesIn(List.of(assignment.column().ref(), assignment.value()));
        if (!all.isEmpty()) {
            codes.put(assignment.column(), all);
        }
    }

    private void compare(Expr value) {
        if (value instanceof Expr.In
                || (value instanceof Expr.Compare test && EQUALITIES.contains(test.comparison()))) {
            meet(value.operands());
        }
        value.operands().forEach(this::compare);
    }

    private void meet(Collection<? extends Expr> values) {
        SortedMap<Integer, Padded> all = codesIn(values);
        if (found.isEmpty() && all.size() > 1) {
            found = List.copyOf(all.values());
        }
    }

    private SortedMap<Integer, Padded> codesIn(Collection<? extends Expr> values) {
        SortedMap<Integer, Padded> all = new TreeMap<>();
        values.stream().flatMap(this::copied).forEach(code -> all.putIfAbsent(code.padding(), code));
        return all;
    }

    private Stream<Padded> copied(Expr value) {
        return switch (value) {
            case Expr.Ref ref -> Stream.ofNullable(codes.get(ref.column())).flatMap(own -> own.values().stream());
            case Expr.Cast cast -> copied(cast.input());
            case Expr.Case choice ->
                Lists.join(choice.results(), List.of(choice.otherwise())).stream()
                        .flatMap(this::copied);
            case Expr.Call call
            when call.function().matches("coalesce|try|list_value") ->
                call.arguments().stream().flatMap(this::copied);
            default -> Stream.empty();
        };
    }
}
