package reckon.sql.bind;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Session;
import reckon.sql.lower.PlanReader;
import reckon.sql.lower.Relation;
import reckon.sql.lower.Untranslatable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds the calls of {@code error} in a bound plan. */
public final class ErrorCalls {
    /** DuckDB raises these of its own accord. */
    private static final Pattern BUILT_IN =
            Pattern.compile("More than one row returned by a subquery|json_group_object key cannot be NULL");

    private static final String MARKER = "reckon error";

    private final Map<Column, List<Expr>> sources = new HashMap<>();
    private final Deque<Expr> needed = new ArrayDeque<>();

    private ErrorCalls() {}

    public static boolean anyIn(JsonNode plan) {
        return Nodes.all(plan).stream().anyMatch(ErrorCalls::isOne);
    }

    static boolean isOne(JsonNode node) {
        return Nodes.function(node).equals("error")
                && !BUILT_IN.matcher(Nodes.text(Nodes.child(node, 0).path("value"), "value"))
                        .lookingAt();
    }

    /**
     * Whether the result needs one. A call in an unread column, or in an order that nothing follows, is never computed.
     *
     * @param session computes constants
     */
    static boolean anyNeededBy(JsonNode plan, Session session) {
        if (!anyIn(plan)) {
            return false;
        }
        Context context = Context.forConstants(session);
        try {
            JsonNode marked = plan.deepCopy();
            mark(marked);
            Relation rows = new PlanReader(
                            context,
                            "check",
                            name -> Relation.of(
                                    new Rel.Values(PlanReader.columnsOf(plan, name, context.columns()), List.of())))
                    .read(marked);
            ErrorCalls calls = new ErrorCalls();
            context.steps().assemble(new Step("check", Role.CHECK, rows.rel(), 0)).stream()
                    .flatMap(step -> step.body().operators())
                    .forEach(calls::note);
            calls.need(rows.slots());
            return calls.reachesError();
        } catch (Untranslatable _) {
            return isSelected(plan, _ -> true) || Nodes.all(plan).stream().anyMatch(ErrorCalls::filtersByError);
        }
    }

    /** DuckDB gives {@code error} the type NULL, and so binds most calls on it to NULL. */
    static void refuseDropped(JsonNode plan, String query, Session session) {
        if (!query.toLowerCase(Locale.ROOT).contains("error")) {
            return;
        }
        Set<String> nulls = Nodes.all(plan).stream()
                .filter(node -> Nodes.flag(node.path("value"), "is_null"))
                .map(Nodes::position)
                .collect(Collectors.toSet());
        for (JsonNode call : Nodes.all(session.syntaxTree(query, 0))) {
            if (call.has("function_name")
                    && call.path("query_location").canConvertToInt()
                    && nulls.contains(Nodes.position(call))
                    && Nodes.all(call).stream()
                            .anyMatch(part -> Nodes.text(part, "function_name").equalsIgnoreCase("error"))) {
                throw new Refusal("error(...) is an operand of " + Nodes.text(call, "function_name")
                        + ", which would be NULL and raise nothing; put the whole message inside its brackets");
            }
        }
    }

    /** For a statement that runs whole, whose columns can be followed only through its last projections. */
    private static boolean isSelected(JsonNode node, IntPredicate isRead) {
        return switch (Nodes.type(node)) {
            case "LOGICAL_PROJECTION" -> {
                List<JsonNode> all = Nodes.list(node, "expressions");
                List<JsonNode> read = IntStream.range(0, all.size())
                        .filter(isRead)
                        .mapToObj(all::get)
                        .toList();
                Set<Integer> slots = read.stream()
                        .flatMap(expression -> Nodes.all(expression).stream())
                        .filter(part -> Nodes.type(part).equals("BOUND_REF"))
                        .map(part -> part.path("index").asInt(0))
                        .collect(Collectors.toSet());
                yield read.stream().anyMatch(ErrorCalls::anyIn) || isSelected(Nodes.child(node, 0), slots::contains);
            }
            case "LOGICAL_LIMIT" -> isSelected(Nodes.child(node, 0), isRead);
            case "LOGICAL_MATERIALIZED_CTE" -> isSelected(Nodes.child(node, 1), isRead);
            case "LOGICAL_ORDER_BY" -> {
                JsonNode kept = node.path("projections");
                Set<Integer> slots = IntStream.range(0, kept.size())
                        .filter(isRead)
                        .mapToObj(slot -> kept.get(slot).asInt())
                        .collect(Collectors.toSet());
                yield isSelected(Nodes.child(node, 0), kept.isEmpty() ? isRead : slots::contains);
            }
            default -> false;
        };
    }

    private static boolean filtersByError(JsonNode node) {
        return Nodes.type(node).equals("LOGICAL_FILTER") && anyIn(node.path("expressions"));
    }

    /** Replaces each formula that has a call by a marker, since reading it would drop a branch that no row can take. */
    private static void mark(JsonNode node) {
        String kind = Nodes.text(node, "expression_class");
        if (kind.isEmpty() || kind.matches("BOUND_(AGGREGATE|WINDOW|UNNEST)")) {
            node.forEach(ErrorCalls::mark);
        } else if (anyIn(node)) {
            ObjectNode cast = ((ObjectNode) node).retain("return_type", "alias").put("type", "OPERATOR_CAST");
            ObjectNode text = cast.putArray("children").addObject().put("type", "VALUE_CONSTANT");
            text.putObject("value").put("value", MARKER).putObject("type").put("id", "VARCHAR");
        }
    }

    private void note(Rel rel) {
        switch (rel) {
            case Rel.Project project -> define(project.assignments());
            case Rel.Read read -> define(read.assignments());
            case Rel.Union union ->
                union.branches().forEach(branch -> define(Assignment.pairs(union.columns(), branch.columns())));
            case Rel.Values values -> values.rows().forEach(needed::addAll);
            case Rel.Filter filter -> needed.add(filter.predicate());
            case Rel.Unnest unnest -> unnest.lists().forEach(list -> needed.add(list.value()));
            case Rel.Join join -> {
                needed.add(join.condition());
                need(Lists.join(join.leftKeys(), join.rightKeys()));
            }
            case Rel.Aggregate aggregate -> {
                need(aggregate.keys());
                aggregate.calls().forEach(call -> define(call, List.of()));
            }
            case Rel.Window window ->
                window.calls()
                        .forEach(call ->
                                define(call.call(), Lists.join(window.keys(), SortKey.columnsOf(window.orderBy()))));
            case Rel.Dedup dedup -> need(Lists.join(dedup.keys(), SortKey.columnsOf(dedup.orderBy())));
            case Rel.Limit limit -> need(SortKey.columnsOf(limit.orderBy()));
            case Rel.Numbering numbering -> need(List.of(numbering.series(), numbering.ordinal()));
            case Rel.Scan _, Rel.Opaque _, Rel.SieveBits _, Rel.Sieve _ -> {}
            case Rel.Receive _, Rel.Lookup _, Rel.AssignRange _, Rel.Sample _ -> {}
        }
    }

    private void define(List<Assignment> assignments) {
        assignments.forEach(assignment -> sourcesOf(assignment.column()).add(assignment.value()));
    }

    private void define(AggregateCall call, List<Column> more) {
        sourcesOf(call.result()).addAll(Lists.join(call.arguments(), Lists.map(more, Column::ref)));
        sourcesOf(call.result()).add(call.filter());
    }

    private List<Expr> sourcesOf(Column column) {
        return sources.computeIfAbsent(column, _ -> new ArrayList<>());
    }

    private void need(List<Column> columns) {
        columns.forEach(column -> needed.add(column.ref()));
    }

    private boolean reachesError() {
        for (Expr value = needed.poll(); value != null; value = needed.poll()) {
            if (value instanceof Expr.Literal literal && MARKER.equals(literal.text())) {
                return true;
            }
            needed.addAll(
                    value instanceof Expr.Ref(Column column)
                            ? Objects.requireNonNullElse(sources.remove(column), List.of())
                            : value.operands());
        }
        return false;
    }
}
