package reckon.sql.lower;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Untranslatable;
import tools.jackson.databind.JsonNode;

/** Reads joins, also those that DuckDB makes of subqueries. */
record JoinReader(Context context, Correlations correlations) {
    Relation read(JsonNode node, Relation left, Relation right) {
        refuseNumberingInSubquery(node);
        String type = Nodes.text(node, "join_type");
        List<Expr> terms = terms(node, left, right);
        List<Column> leftSlots = left.select(node.path("left_projection_map")).slots();
        List<Column> rightSlots =
                right.select(node.path("right_projection_map")).slots();
        List<Column> both = Lists.join(leftSlots, rightSlots);
        return switch (type) {
            case "", "INNER" -> join(JoinKind.INNER, left, right, terms).withSlots(both);
            case "LEFT" -> join(JoinKind.LEFT, left, right, terms).withSlots(both);
            case "RIGHT" ->
                join(JoinKind.LEFT, /* kept= */ right, /* other= */ left, terms).withSlots(both);
            case "FULL", "OUTER" -> join(JoinKind.FULL, left, right, terms).withSlots(both);
            case "SINGLE" -> join(JoinKind.SINGLE, left, right, terms).withSlots(both);
            case "SEMI", "ANTI" ->
                join(JoinKind.valueOf(type), left, right, terms).withSlots(leftSlots);
            case "MARK" -> {
                Relation marked = join(JoinKind.MARK, left, right, Lists.map(terms, MarkJoins::fieldByField));
                yield marked.withSlots(
                        Lists.join(leftSlots, List.of(marked.rel().columns().getLast())));
            }
            default -> throw new Untranslatable("a " + type + " join");
        };
    }

    /**
     * Outer rows with equal values share one run of a correlated subquery, so a number drawn once would go to them all.
     * Only a join that DuckDB has made of a subquery has {@code mark_types}.
     */
    private static void refuseNumberingInSubquery(JsonNode join) {
        if (!join.path("mark_types").isEmpty()
                && Nodes.list(join, "conditions").stream()
                        .anyMatch(
                                condition -> Nodes.text(condition, "comparison").endsWith("NOT_DISTINCT_FROM"))
                && Nodes.all(Nodes.child(join, 1)).stream().anyMatch(ExprReader::isNextNumber)) {
            throw new Refusal("next_number cannot stand inside a subquery that uses columns of the outer query;"
                    + " look its arguments up with the subquery or a join, and call it outside");
        }
    }

    private List<Expr> terms(JsonNode node, Relation left, Relation right) {
        ExprReader both = context.reader(Lists.join(left.slots(), right.slots()));
        List<Expr> terms = new ArrayList<>();
        for (JsonNode condition : node.path("conditions")) {
            terms.add(
                    condition.path("right").isObject()
                            ? new Expr.Compare(
                                    ExprReader.comparison(Nodes.text(condition, "comparison")),
                                    context.reader(left.slots()).read(condition.path("left")),
                                    context.reader(right.slots()).read(condition.path("right")))
                            : both.read(condition.path("left")));
        }
        for (String field : List.of("condition", "predicate")) {
            if (node.path(field).isObject()) {
                terms.add(both.read(node.path(field)));
            }
        }
        if (terms.stream().anyMatch(Expr::makesChoice)) {
            throw new Untranslatable("a random value in a join condition");
        }
        return Expr.and(terms).conjuncts();
    }

    /** The order of the left rows is kept, as when DuckDB streams them past the right side. Nobody wrote a join with a domain, so it ends no order. */
    private Relation join(JoinKind kind, Relation kept, Relation other, List<Expr> terms) {
        return correlations.remove(kind, kept, other, terms).orElseGet(() -> {
            boolean repeatsNoRow = kind != JoinKind.INNER && kind != JoinKind.LEFT && kind != JoinKind.FULL;
            boolean keepsOrder = repeatsNoRow
                    || isOneRow(other.rel())
                    || correlations.isDomain(other.rel())
                    || terms.stream().anyMatch(JoinReader::correlates);
            return new Relation(
                    join(context, kind, kept.rel(), other.rel(), terms),
                    List.of(),
                    correlations.isDomain(kept.rel()) ? other.order() : keepsOrder ? kept.order() : List.of());
        });
    }

    /** DuckDB brings a correlated subquery's results back with such terms, also in an inner or left join. */
    private static boolean correlates(Expr term) {
        return term instanceof Expr.Compare compare && compare.comparison() == Expr.Comparison.NOT_DISTINCT;
    }

    private static boolean isOneRow(Rel rel) {
        return (rel instanceof Rel.Aggregate aggregate && aggregate.keys().isEmpty())
                || (rel instanceof Rel.Project project && isOneRow(project.input()));
    }

    /** Each equality between the sides becomes a key. */
    static Rel join(Context context, JoinKind kind, Rel left, Rel right, List<Expr> terms) {
        Set<Column> leftColumns = Set.copyOf(left.columns());
        Set<Column> rightColumns = Set.copyOf(right.columns());
        Scope leftSide = new Scope(context, Relation.of(left));
        Scope rightSide = new Scope(context, Relation.of(right));
        List<Rel.JoinKey> keys = new ArrayList<>();
        List<Expr> rest = new ArrayList<>();
        for (Expr term : terms) {
            Expr.Compare equality = equality(term, leftColumns, rightColumns);
            if (equality == null) {
                rest.add(term);
            } else {
                keys.add(new Rel.JoinKey(
                        leftSide.column(equality.left(), "key"),
                        rightSide.column(equality.right(), "key"),
                        equality.comparison() == Expr.Comparison.NOT_DISTINCT));
            }
        }
        Column mark = kind == JoinKind.MARK ? context.columns().create("found", Type.BOOLEAN) : null;
        boolean needsNoCheck = kind == JoinKind.SINGLE
                && isUnique(right, keys.stream().map(Rel.JoinKey::right).toList());
        return new Rel.Join(
                needsNoCheck ? JoinKind.LEFT : kind,
                leftSide.rel(),
                rightSide.rel(),
                List.copyOf(keys),
                Expr.and(rest),
                mark);
    }

    private static boolean isUnique(Rel rel, List<Column> keys) {
        return switch (rel) {
            case Rel.Aggregate aggregate -> keys.containsAll(aggregate.keys());
            case Rel.Project project -> isUnique(project.input(), keys);
            case Rel.Filter filter -> isUnique(filter.input(), keys);
            default -> false;
        };
    }

    /** The term with its left operand from the left side, if it is an equality that a hash table can test. */
    static Expr.@Nullable Compare equality(Expr term, Set<Column> left, Set<Column> right) {
        if (!(term instanceof Expr.Compare(Expr.Comparison comparison, Expr first, Expr second))
                || (comparison != Expr.Comparison.EQUAL && comparison != Expr.Comparison.NOT_DISTINCT)
                || first.reads().isEmpty()
                || second.reads().isEmpty()
                || !first.type().equals(second.type())) {
            return null;
        }
        if (left.containsAll(first.reads()) && right.containsAll(second.reads())) {
            return new Expr.Compare(comparison, first, second);
        }
        return left.containsAll(second.reads()) && right.containsAll(first.reads())
                ? new Expr.Compare(comparison, second, first)
                : null;
    }
}
