package reckon.sql.lower;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Untranslatable;
import tools.jackson.databind.JsonNode;

/**
 * Turns an ASOF join into operators that can be spread, also when one key has most rows or there is no key.
 *
 * <pre>
 * left ASOF JOIN right ON k = rk AND t >= rt
 *   =>  Window(left UNION ALL right, by k, order t, nearest := max(rt)) JOIN Dedup(right, rk, rt) ON k = rk AND nearest = rt
 * </pre>
 */
public final class AsOfJoin {
    public static final String ADVICE =
            "write an inner or left one, and add the unmatched right rows by UNION ALL and ANTI JOIN";

    private static final Set<Comparison> EQUALITIES = Set.of(Comparison.EQUAL, Comparison.NOT_DISTINCT);

    private final Context context;
    /** The equalities, and last the inequality. */
    private final List<JsonNode> conditions = new ArrayList<>();

    private final Comparison inequality;

    AsOfJoin(Context context, JsonNode node) {
        this.context = context;
        List<JsonNode> others = new ArrayList<>();
        for (JsonNode condition : node.path("conditions")) {
            if (!condition.path("right").isObject()) {
                throw furtherCondition(node);
            }
            (EQUALITIES.contains(comparison(condition)) ? conditions : others).add(condition);
        }
        if (others.size() != 1 || node.path("predicate").isObject()) {
            throw furtherCondition(node);
        }
        conditions.addAll(others);
        inequality = comparison(others.getFirst());
    }

    private static RuntimeException furtherCondition(JsonNode node) {
        return keepsRightRows(node)
                ? new Refusal("an ASOF RIGHT or FULL JOIN takes only equalities and one inequality; " + ADVICE)
                : new Untranslatable("an ASOF join with a further condition");
    }

    Relation read(JsonNode node, Relation left, Relation right, String statement) {
        String kind = Nodes.text(node, "join_type");
        if (!kind.matches("INNER|LEFT") && !keepsRightRows(node)) {
            throw new Untranslatable("an ASOF SEMI or ANTI join");
        }
        Steps.Shared shared = context.steps().share(statement + ".asof rows", right.unordered());
        Relation candidates = context.steps().read(shared);
        Side found = side(candidates, "right");
        Side near = side(left, "left");
        List<Column> kept = near.rel().columns();
        List<Column> copies = kept.stream().map(context.columns()::copy).toList();
        Side probes = withNearest(near, copies, side(context.steps().read(shared), "right"));
        List<Rel.JoinKey> keys = IntStream.range(0, conditions.size())
                .mapToObj(i -> new Rel.JoinKey(
                        probes.operands().get(i),
                        found.operands().get(i),
                        comparison(conditions.get(i)) == Comparison.NOT_DISTINCT))
                .toList();
        Rel onePerTime = new Rel.Dedup(found.rel(), Lists.distinct(found.operands()), List.of(), List.of());
        return new Relation(
                keepsRightRows(node)
                        ? withUnmatched(probes.rel(), found, keys, !kind.equals("RIGHT"))
                        : new Rel.Join(
                                Rel.JoinKind.valueOf(kind), probes.rel(), onePerTime, keys, Expr.Literal.TRUE, null),
                Lists.join(
                        left.select(node.path("left_projection_map")).slots().stream()
                                .map(slot -> kept.contains(slot) ? copies.get(kept.indexOf(slot)) : slot)
                                .toList(),
                        candidates.select(node.path("right_projection_map")).slots()),
                List.of());
    }

    /** DuckDB's own join then loses the right rows of keys that no left row has, or never ends. */
    public static boolean keepsRightRows(JsonNode node) {
        return Nodes.type(node).equals("LOGICAL_ASOF_JOIN")
                && Nodes.text(node, "join_type").matches("RIGHT|FULL|OUTER");
    }

    /** Of the right rows with one key and time, only the first can match. */
    private Rel withUnmatched(Rel probes, Side right, List<Rel.JoinKey> keys, boolean isFull) {
        Column place = context.columns().create("place", Type.BIGINT);
        Rel numbered = new Rel.Window(
                right.rel(),
                Lists.distinct(right.operands()),
                List.of(),
                List.of(),
                List.of(WindowCall.of(place, "row_number")));
        Scope asking = new Scope(context, Relation.of(probes));
        List<Rel.JoinKey> all =
                Lists.join(keys, List.of(new Rel.JoinKey(asking.column(Expr.bigint(1), "first"), place, false)));
        List<Rel.JoinKey> swapped = Lists.map(all, Rel.JoinKey::swapped);
        return isFull
                ? new Rel.Join(Rel.JoinKind.FULL, asking.rel(), numbered, all, Expr.Literal.TRUE, null)
                : new Rel.Join(Rel.JoinKind.LEFT, numbered, asking.rel(), swapped, Expr.Literal.TRUE, null);
    }

    /** @param operands one for each condition */
    private record Side(Rel rel, List<Column> operands) {}

    private Side side(Relation rows, String which) {
        Scope scope = new Scope(context, rows);
        List<Column> operands = conditions.stream()
                .map(condition -> scope.column(condition.path(which)))
                .toList();
        return new Side(scope.rel(), operands);
    }

    /** The left rows with their columns as {@code copies}. Their last operand is the time of their match. */
    private Side withNearest(Side left, List<Column> copies, Side right) {
        Type type = right.operands().getLast().type();
        Column isLeft = context.columns().create("is_left", Type.BOOLEAN);
        Column rightTime = context.columns().create("right_time", type);
        List<Column> kept = left.rel().columns();
        List<Column> operands =
                left.operands().stream().map(context.columns()::copy).toList();
        List<Expr> probe = new ArrayList<>(List.of(Expr.Literal.TRUE, new Expr.Literal(type, null)));
        List<Expr> candidate = new ArrayList<>(
                List.of(Expr.Literal.FALSE, right.operands().getLast().ref()));
        left.operands().forEach(column -> probe.add(column.ref()));
        right.operands().forEach(column -> candidate.add(column.ref()));
        kept.forEach(column -> probe.add(column.ref()));
        kept.forEach(column -> candidate.add(new Expr.Literal(column.type(), null)));
        List<Column> columns = Lists.join(List.of(isLeft, rightTime), operands, copies);
        Rel both = new Rel.Union(List.of(branch(left, columns, probe), branch(right, columns, candidate)), columns);

        boolean looksBack = inequality == Comparison.GREATER || inequality == Comparison.GREATER_OR_EQUAL;
        boolean strict = inequality == Comparison.GREATER || inequality == Comparison.LESS;
        // A left row without a time comes first, so it finds nothing.
        List<SortKey> order =
                List.of(new SortKey(operands.getLast(), !looksBack, true), new SortKey(isLeft, strict, false));
        Column nearest = context.columns().create("nearest", type);
        List<Column> keys = operands.subList(0, operands.size() - 1);
        Rel window = new Rel.Window(
                both,
                keys,
                order,
                List.of(),
                List.of(WindowCall.of(nearest, looksBack ? "max" : "min", rightTime.ref())));
        return new Side(new Rel.Filter(window, isLeft.ref()), Lists.join(keys, List.of(nearest)));
    }

    private Rel branch(Side side, List<Column> columns, List<Expr> values) {
        return new Rel.Project(
                side.rel(),
                IntStream.range(0, columns.size())
                        .mapToObj(i -> new Assignment(context.columns().copy(columns.get(i)), values.get(i)))
                        .toList());
    }

    private static Comparison comparison(JsonNode condition) {
        return ExprReader.comparison(Nodes.text(condition, "comparison"));
    }
}
