package reckon.sql.lower;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.sql.Nodes;
import reckon.sql.Untranslatable;
import reckon.sql.database.Types;
import tools.jackson.databind.JsonNode;

/** Lowers DuckDB's unoptimised plan of one statement to our operators. Whatever it does not know is refused by name. */
public final class PlanReader {
    private static final String CORRELATED_ROWS = "__duckdb_delim_";
    public static final String CORRELATED_VALUES = "__duckdb_delim_dedup_";

    private final Context context;
    private final String statement;
    private final Function<String, Relation> tables;
    private final Map<Long, Steps.Shared> commonTables = new HashMap<>();
    private final Correlations correlations;

    /** @param tables gives a new reading of a source or an earlier statement, by the name of its stand-in */
    public PlanReader(Context context, String statement, Function<String, Relation> tables) {
        this.context = context;
        this.statement = statement;
        this.tables = tables;
        this.correlations = new Correlations(context);
    }

    public Relation read(JsonNode node) {
        String type = Nodes.type(node).replace("LOGICAL_", "");
        return switch (type) {
            case "GET" ->
                Nodes.function(node).equals("seq_scan")
                        ? scan(node)
                        : generators().function(node);
            case "DUMMY_SCAN" -> generators().oneRow();
            case "EMPTY_RESULT" -> generators().noRows(node);
            case "EXPRESSION_GET" -> generators().values(node);
            case "UNNEST" -> generators().unnest(node, input(node));
            case "PROJECTION" -> project(Nodes.list(node, "expressions"), input(node));
            case "FILTER" -> filter(node, input(node));
            case "ORDER_BY" -> order(node, input(node));
            case "LIMIT" -> limit(node, input(node));
            case "DISTINCT" -> distinct(node, input(node));
            case "AGGREGATE_AND_GROUP_BY" -> new AggregateReader(context, node).read(input(node), statement);
            case "WINDOW" -> new WindowReader(context, node).read(input(node));
            case "CROSS_PRODUCT", "COMPARISON_JOIN", "ANY_JOIN" ->
                new JoinReader(context, correlations).read(node, input(node), read(Nodes.child(node, 1)));
            case "UNION" -> new SetOperations(context).union(node, inputs(node));
            case "EXCEPT" -> new SetOperations(context).match(node, Rel.JoinKind.ANTI, inputs(node));
            case "INTERSECT" -> new SetOperations(context).match(node, Rel.JoinKind.SEMI, inputs(node));
            case "MATERIALIZED_CTE" -> withCommonTable(node);
            case "CTE_REF" ->
                context.steps()
                        .read(Objects.requireNonNull(
                                commonTables.get(node.path("cte_index").asLong())));
            case "RECURSIVE_CTE" -> throw new Untranslatable("a recursive CTE");
            case "ASOF_JOIN" ->
                new AsOfJoin(context, node).read(node, input(node), read(Nodes.child(node, 1)), statement);
            default -> throw new Untranslatable(type.replace('_', ' '));
        };
    }

    private Generators generators() {
        return new Generators(context, this::read);
    }

    private Relation input(JsonNode node) {
        return read(Nodes.child(node, 0));
    }

    private List<Relation> inputs(JsonNode node) {
        return Nodes.list(node, "children").stream().map(this::read).toList();
    }

    public static String table(JsonNode scan) {
        return Nodes.text(scan.path("function_data"), "table");
    }

    /** New columns for a table that the plan scans. */
    public static List<Column> columnsOf(JsonNode plan, String table, ColumnFactory columns) {
        JsonNode scan = Nodes.all(plan).stream()
                .filter(node -> table(node).equals(table))
                .findFirst()
                .orElseThrow();
        return Lists.map(Nodes.list(scan, "returned_types"), type -> columns.create(table, Types.read(type)));
    }

    private Relation scan(JsonNode node) {
        Relation scanned = Generators.scanned(node, tables.apply(table(node)));
        List<Column> needed = List.copyOf(scanned.needed());
        return scanned.with(
                switch (scanned.rel()) {
                    case Rel.Scan scan -> new Rel.Scan(scan.source(), needed);
                    case Rel.Read read ->
                        new Rel.Read(
                                read.step(),
                                needed,
                                needed.stream()
                                        .map(column -> read.origins()
                                                .get(read.columns().indexOf(column)))
                                        .toList());
                    default -> scanned.rel();
                });
    }

    private Relation project(List<JsonNode> expressions, Relation input) {
        Scope scope = new Scope(context, input);
        Map<Column, Assignment> assignments = new LinkedHashMap<>();
        List<Column> slots = new ArrayList<>();
        for (JsonNode expression : expressions) {
            if (isUnusedRowId(expression, input)) {
                slots.add(Relation.ROW_ID);
                continue;
            }
            Expr value = scope.read(expression);
            Column column = value instanceof Expr.Ref(Column kept)
                    ? kept
                    : context.columns().create(Scope.label(expression), value.type());
            assignments.put(column, new Assignment(column, value));
            slots.add(column);
        }
        input.order().forEach(key -> assignments.putIfAbsent(key.column(), Assignment.keep(key.column())));
        Rel rel = scope.rel();
        boolean changesNothing = assignments.values().stream().allMatch(Assignment::isKept)
                && (assignments.isEmpty() || assignments.size() == rel.columns().size());
        return new Relation(
                changesNothing ? rel : new Rel.Project(rel, List.copyOf(assignments.values())), slots, input.order());
    }

    /** A user's reference has its name; those that DuckDB adds around a subquery have none. */
    private static boolean isUnusedRowId(JsonNode expression, Relation input) {
        return Nodes.type(expression).equals("BOUND_REF")
                && Nodes.text(expression, "alias").isEmpty()
                && input.slots().get(expression.path("index").asInt(0)).equals(Relation.ROW_ID);
    }

    private Relation filter(JsonNode node, Relation input) {
        Scope scope = new Scope(context, input);
        List<Expr> terms = Nodes.list(node, "expressions").stream()
                .flatMap(term -> scope.read(term).conjuncts().stream())
                .toList();
        return input.with(terms.isEmpty() ? scope.rel() : new Rel.Filter(scope.rel(), Expr.and(terms)))
                .select(node.path("projection_map"));
    }

    private Relation order(JsonNode node, Relation input) {
        Scope scope = new Scope(context, input);
        List<SortKey> order = scope.order(node.path("orders"));
        return new Relation(scope.rel(), input.slots(), order).select(node.path("projections"));
    }

    private Relation limit(JsonNode node, Relation input) {
        long count = bound(node.path("limit_val")).orElse(Long.MAX_VALUE);
        long offset = bound(node.path("offset_val")).orElse(0L);
        return input.with(new Rel.Limit(input.rel(), input.order(), List.of(), count, offset));
    }

    private static Optional<Long> bound(JsonNode bound) {
        return switch (Nodes.type(bound)) {
            case "UNSET" -> Optional.empty();
            case "CONSTANT_VALUE" -> Optional.of(bound.path("constant_integer").asLong(0));
            default -> throw new Untranslatable("a LIMIT that is a percentage or a subquery");
        };
    }

    private Relation distinct(JsonNode node, Relation input) {
        Scope scope = new Scope(context, input);
        List<Column> keys = scope.distinctColumns(Nodes.list(node, "distinct_targets"));
        if (keys.containsAll(input.slots())) {
            return new Relation(new Rel.Aggregate(scope.rel(), keys, List.of()), input.slots(), List.of());
        }
        List<SortKey> written = scope.order(node.path("order_by").path("orders"));
        List<SortKey> order =
                Lists.filter(Lists.distinct(Lists.join(written, input.order())), key -> !keys.contains(key.column()));
        return input.with(new Rel.Dedup(scope.rel(), keys, order, List.of()));
    }

    private Relation withCommonTable(JsonNode node) {
        String name = Nodes.text(node, "ctename");
        String part = name.startsWith(CORRELATED_VALUES)
                ? "subquery arguments"
                : name.startsWith(CORRELATED_ROWS) ? "outer rows" : name;
        Steps.Shared shared = context.steps().share(statement + "." + part, input(node));
        if (name.startsWith(CORRELATED_VALUES)) {
            correlations.addDomain(shared);
        }
        commonTables.put(node.path("table_index").asLong(0), shared);
        return read(Nodes.child(node, 1));
    }
}
