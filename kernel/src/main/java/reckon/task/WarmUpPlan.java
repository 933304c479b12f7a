package reckon.task;

import static reckon.plan.Type.BIGINT;
import static reckon.plan.Type.VARCHAR;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.Stage;
import reckon.plan.Stage.Sink;
import reckon.plan.Stage.Step;
import reckon.plan.StagePlan;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/**
 * A plan with one of each common operator, over common kinds of columns: scan, filter, exchange, dedup, aggregate,
 * joins, a computed column, a window and a write.
 */
final class WarmUpPlan {
    static final String ROWS = """
            SELECT (hash(i // 2) >> 20)::BIGINT AS id, (hash(i) % 900)::INTEGER AS small,
                   (hash(i + 1) % 5000 * 7919)::BIGINT AS sparse, 'kind ' || (hash(i + 2) % 7) AS word,
                   md5(i::VARCHAR) AS text, (nullif(hash(i + 3) % 99999, 7) / 100)::DECIMAL(9, 2) AS price,
                   make_timestamp((hash(i + 4) >> 28)::BIGINT) AS moment,
                   CASE WHEN i % 3 = 0 THEN i END AS sometimes
            FROM range(60000) t(i)""";
    private static final int TASKS = 2;

    private final Source source;
    private final ColumnFactory factory = new ColumnFactory(0);
    private final List<Column> fields;
    private final List<Edge> edges = new ArrayList<>();
    private final List<Stage> stages = new ArrayList<>();

    WarmUpPlan(Source source) {
        this.source = source;
        this.fields = source.fields().stream()
                .map(field -> factory.create(field.name(), field.type()))
                .toList();
    }

    StagePlan plan() {
        Expr someWords = new Expr.In(
                field("word").ref(), List.of(new Expr.Literal(VARCHAR, "kind 1"), new Expr.Literal(VARCHAR, "kind 2")));
        Rel scan = new Rel.Filter(new Rel.Scan(0, fields), someWords);
        Rel hashed = send(scan, new Edge.Routing.Hash(List.of(field("id"))), TASKS);
        Expr mostRows =
                new Expr.Compare(Expr.Comparison.GREATER, field("small").ref(), new Expr.Literal(Type.INTEGER, "20"));
        Rel newest = new Rel.Filter(
                new Rel.Dedup(hashed, List.of(field("id"), field("word")), order("moment"), List.of(field("text"))),
                mostRows);
        Rel joined = join(Rel.JoinKind.INNER, join(Rel.JoinKind.LEFT, newest, "sparse"), "small");
        Column doubled = factory.create("doubled", BIGINT);
        Assignment computed =
                new Assignment(doubled, Expr.call("*", BIGINT, field("id").ref(), Expr.bigint(2)));
        Rel extended = new Rel.Project(
                joined,
                Stream.concat(joined.columns().stream().map(Assignment::keep), Stream.of(computed))
                        .toList());
        WindowCall number = WindowCall.of(factory.create("number", BIGINT), "row_number");
        Rel numbered = new Rel.Window(
                send(extended, new Edge.Routing.Forward(), TASKS),
                List.of(field("small")),
                order("moment"),
                List.of(field("id")),
                List.of(number));
        stage(numbered, new Sink.Write("rows"));
        return new StagePlan(
                List.of(source), stages, edges, List.of(), List.of(new StagePlan.Table("rows", numbered.columns())));
    }

    /** Joins the rows with a broadcast sum for each value of the key. */
    private Rel join(Rel.JoinKind kind, Rel left, String key) {
        Column right = factory.copy(field(key));
        Column price = factory.copy(field("price"));
        Column total = factory.create("total " + key, Type.decimal(38, 2));
        Rel sums = new Rel.Aggregate(
                new Rel.Scan(0, List.of(right, price)),
                List.of(right),
                List.of(AggregateCall.of(total, "sum", price.ref())));
        Rel unique =
                new Rel.Dedup(send(sums, new Edge.Routing.Broadcast(), 1), List.of(right), List.of(), List.of(total));
        return new Rel.Join(
                kind, left, unique, List.of(new Rel.JoinKey(field(key), right, false)), Expr.Literal.TRUE, null);
    }

    private Rel send(Rel rows, Edge.Routing routing, int partitions) {
        int edge = edges.size();
        edges.add(new Edge(edge, stages.size(), rows.columns(), routing, partitions, Edge.Mode.STREAM, 0, 0));
        stage(rows, new Sink.Send(edge));
        return new Rel.Receive(edge, rows.columns());
    }

    private void stage(Rel body, Sink sink) {
        List<List<Split>> splits = Collections.nCopies(TASKS, List.of(new Split(0, 0, 1)));
        stages.add(new Stage(
                stages.size(), "warm-up", TASKS, splits, List.of(new Step("warm-up", body, List.of(sink))), 0));
    }

    private List<SortKey> order(String name) {
        return List.of(new SortKey(field(name), true, false));
    }

    private Column field(String name) {
        return fields.stream()
                .filter(field -> field.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
