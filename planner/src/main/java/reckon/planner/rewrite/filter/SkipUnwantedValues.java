package reckon.planner.rewrite.filter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Step;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.Growth;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Liveness;
import reckon.planner.rewrite.Rels;

/**
 * Computes a formula that takes only some values, such as a cast of text, just for the rows in which it is read. A filter
 * that has moved below it does the same, but that of one reader cannot move into a view that has others.
 *
 * <pre>
 * v = Project(x := ln(qty));  Filter(kind = 'weight', Read(v))  =>  v = Project(x := CASE WHEN kind = 'weight' THEN ln(qty) END)
 * </pre>
 */
public final class SkipUnwantedValues {
    private static final int MAX_WEIGHT = 64;
    private static final Set<String> PARTIAL_FUNCTIONS = Set.of(
            "ln",
            "log",
            "log2",
            "log10",
            "sqrt",
            "asin",
            "acos",
            "atanh",
            "gamma",
            "lgamma",
            "cot",
            "strptime",
            "make_date");

    /** For each column of a view that is read, a condition that cannot raise and holds wherever its value matters. */
    private final Map<String, Map<Column, Expr>> wantedOfViews = new HashMap<>();

    private SkipUnwantedValues() {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        if (pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .noneMatch(SkipUnwantedValues::hasPartial)) {
            return pipeline;
        }
        SkipUnwantedValues pass = new SkipUnwantedValues();
        List<Step> steps = new ArrayList<>();
        for (Step step : pipeline.steps().reversed()) {
            boolean isView = step.role() == Pipeline.Role.VIEW && !Rels.makesChoice(step.body());
            Map<Column, Expr> wanted = isView
                    ? pass.wantedOfViews.getOrDefault(step.name(), Map.of())
                    : always(step.body().columns());
            steps.add(step.withBody(pass.visit(step.body(), wanted)));
        }
        return context.withSteps(pipeline, steps.reversed());
    }

    private Rel visit(Rel rel, Map<Column, Expr> wanted) {
        if (rel instanceof Rel.Read read) {
            passDown(
                    read.assignments(), wanted, wantedOfViews.computeIfAbsent(read.step(), _ -> new LinkedHashMap<>()));
            return read;
        }
        if (rel instanceof Rel.Project project && !Raising.callsError(project)) {
            Map<Column, Expr> below = new LinkedHashMap<>();
            List<Assignment> assignments = passDown(project.assignments(), wanted, below);
            return new Rel.Project(visit(project.input(), below), assignments);
        }
        if (rel instanceof Rel.Filter filter && !Raising.callsError(filter)) {
            Map<Column, Expr> below = new LinkedHashMap<>(wanted);
            for (Expr term : filter.predicate().conjuncts().reversed()) {
                below.replaceAll((_, where) -> safe(Expr.and(Lists.join(List.of(term), where.conjuncts()))));
                term.reads().forEach(column -> below.put(column, Expr.Literal.TRUE));
            }
            return filter.mapInputs(input -> visit(input, below));
        }
        Set<Column> needed = Liveness.needs(rel, Set.copyOf(rel instanceof Rel.Join ? wanted.keySet() : rel.columns()));
        return rel.mapInputs(input -> visit(input, always(Lists.filter(input.columns(), needed::contains))));
    }

    /** Adds where the values' own columns are wanted, and returns the assignments with their guards. */
    private static List<Assignment> passDown(
            List<Assignment> assignments, Map<Column, Expr> wanted, Map<Column, Expr> below) {
        UnaryOperator<Expr> inlining = Rels.inlining(assignments);
        List<Assignment> guarded = new ArrayList<>();
        for (Assignment each : assignments) {
            Expr value = each.value();
            Expr where = safe(inlining.apply(wanted.getOrDefault(each.column(), Expr.Literal.FALSE)));
            value.reads().forEach(column -> below.merge(column, where, SkipUnwantedValues::either));
            guarded.add(
                    isPartial(value) && !where.equals(Expr.Literal.TRUE)
                            ? new Assignment(
                                    each.column(),
                                    new Expr.Case(List.of(where), List.of(value), new Expr.Literal(value.type(), null)))
                            : each);
        }
        return guarded;
    }

    private static Expr either(Expr one, Expr other) {
        return one.equals(other) ? one : safe(Expr.or(List.of(one, other)));
    }

    private static Expr safe(Expr where) {
        Expr weaker = MovingFilter.weakened(where, _ -> true);
        return Growth.weight(weaker) <= MAX_WEIGHT ? weaker : Expr.Literal.TRUE;
    }

    private static Map<Column, Expr> always(List<Column> columns) {
        Map<Column, Expr> wanted = new LinkedHashMap<>();
        columns.forEach(column -> wanted.put(column, Expr.Literal.TRUE));
        return wanted;
    }

    private static boolean hasPartial(Rel rel) {
        return rel instanceof Rel.Project project
                && project.assignments().stream().anyMatch(each -> isPartial(each.value()));
    }

    /** Arithmetic is left out: it fails only on an overflow, and a guard would slow nearly every plan. */
    private static boolean isPartial(Expr value) {
        return (value instanceof Expr.Cast cast
                        && !cast.tryCast()
                        && cast.input().type().kind() == Type.Kind.VARCHAR
                        && !cast.to().equals(Type.VARCHAR)
                        && !cast.reads().isEmpty())
                || (value instanceof Expr.Call call && PARTIAL_FUNCTIONS.contains(call.function()))
                || value.operands().stream().anyMatch(SkipUnwantedValues::isPartial);
    }
}
