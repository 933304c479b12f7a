package reckon.planner.rewrite.join;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;

/**
 * Orders inner joins greedily: of all pairs of parts that a key connects, the one with the smallest result is joined
 * next, with its smaller side on the right. With the rule off the order written stays, except to avoid a cross product.
 */
public record OrderJoins(Estimator estimator, boolean byCost, Context.Site site) {
    /** The greedy search estimates every pair at every step, so longer lists keep their order. */
    private static final int MAX_TABLES_BY_COST = 24;

    public static Pipeline apply(Pipeline pipeline, Context context) {
        Estimator estimator = context.estimator(pipeline);
        boolean byCost = context.options.enabled(Rule.ORDER_JOINS);
        return context.mapSteps(pipeline, (body, site) -> new OrderJoins(estimator, byCost, site).visit(body));
    }

    private Rel visit(Rel rel) {
        if (!JoinGraph.isReorderable(rel)) {
            return rel.mapInputs(this::visit);
        }
        JoinGraph graph = new JoinGraph(rel);
        if (!byCost && !graph.hasKeylessJoin()) {
            return rel.mapInputs(this::visit);
        }
        List<Rel> parts = new ArrayList<>(graph.leaves(this::visit));
        boolean estimated = byCost && parts.size() <= MAX_TABLES_BY_COST;
        List<String> order = new ArrayList<>();
        while (parts.size() > 1) {
            Rel.Join next = next(graph, parts, estimated);
            parts.set(parts.indexOf(next.left()), next);
            parts.remove(next.right());
            order.add(Rels.describe(next));
        }
        if (estimated && order.size() > 1) {
            site.applied(Rule.ORDER_JOINS, "Smallest results first: " + String.join(", then ", order));
        }
        return graph.finish(parts.getFirst());
    }

    private Rel.Join next(JoinGraph graph, List<Rel> parts, boolean estimated) {
        List<Rel.Join> pairs = new ArrayList<>();
        for (int i = 0; i < parts.size(); i++) {
            for (Rel later : parts.subList(i + 1, parts.size())) {
                boolean swap = estimated && estimator.bytes(later) > estimator.bytes(parts.get(i));
                pairs.add(swap ? graph.join(later, parts.get(i)) : graph.join(parts.get(i), later));
            }
        }
        Comparator<Rel.Join> order = Comparator.comparingInt(OrderJoins::looseness);
        int tightest = looseness(pairs.stream().min(order).orElseThrow());
        return pairs.stream()
                .filter(pair -> looseness(pair) == tightest)
                .min(Comparator.comparingDouble(pair -> estimated ? estimator.bytes(pair) : 0))
                .orElseThrow();
    }

    private static int looseness(Rel.Join join) {
        if (!join.keys().isEmpty()) {
            return 0;
        }
        return join.condition().equals(Expr.Literal.TRUE) ? 2 : 1;
    }
}
