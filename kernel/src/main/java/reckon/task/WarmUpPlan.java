package reckon.task;

import static reckon.plan.Type.BIGINT;
import static reckon.plan.Type.INTEGER;
import static reckon.plan.Type.VARCHAR;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Lists;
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
 * A plan over {@link WarmUpRows} with each common operator: scan, filter, exchange, dedup, aggregate, join, computed
 * columns, ranges from a sample, windows, numbering and a write. Keys and the share of rows that pass vary with the pass.
 */
final class WarmUpPlan {
    /** Edges have more partitions than this, so that pages are as small as on a large cluster. */
    static final int TASKS = 2;

    private static final int MOST_PARTITIONS = 200;
    private static final List<String> KEYS =
            List.of("id", "skewed", "id word tiny", "small word", "code", "sparse tiny steady", "id");
    private static final List<String> ORDERS =
            List.of("moment id", "steady instant code", "price word id", "state tiny id", "fee ratio");

    private final Source source;
    private final int pass;
    private final ColumnFactory factory = new ColumnFactory(0);
    private final List<Column> fields;
    private final List<Edge> edges = new ArrayList<>();
    private final List<Stage> stages = new ArrayList<>();

    WarmUpPlan(Source source, int pass) {
        this.source = source;
        this.pass = pass;
        this.fields = source.fields().stream()
                .map(field -> factory.create(field.name(), field.type()))
                .toList();
    }

    StagePlan plan() {
        List<Column> keys = choose(KEYS, 0);
        Rel scan = new Rel.Filter(new Rel.Scan(0, fields), someWords(1 + pass % 4 * (pass % 4)));
        Rel hashed = send(scan, new Edge.Routing.Hash(keys), pass % 3 == 2 ? TASKS : MOST_PARTITIONS);
        Rel newest =
                new Rel.Filter(new Rel.Dedup(hashed, fields("id word tiny"), order(0), fields("name")), mostRows());
        Rel joined = join(Rel.JoinKind.INNER, join(Rel.JoinKind.LEFT, newest, choose(KEYS, 1)), keys);
        Rel ranked = rank(inRanges(compute(joined), order(1)), choose(KEYS, 3));
        stage(ranked, new Sink.Write("rows"));
        return new StagePlan(
                List.of(source), stages, edges, List.of(), List.of(new StagePlan.Table("rows", ranked.columns())));
    }

    private Expr someWords(int count) {
        return new Expr.In(
                field("word").ref(),
                IntStream.range(0, count)
                        .<Expr>mapToObj(word -> new Expr.Literal(VARCHAR, "kind " + word))
                        .toList());
    }

    private Expr mostRows() {
        Column moment = field("moment");
        return Expr.and(List.of(
                new Expr.Compare(Expr.Comparison.EQUAL, field("state").ref(), new Expr.Literal(VARCHAR, "usual")),
                new Expr.Compare(Expr.Comparison.GREATER, field("small").ref(), new Expr.Literal(INTEGER, "20")),
                new Expr.Compare(
                        Expr.Comparison.LESS, moment.ref(), new Expr.Literal(moment.type(), "2021-01-01 00:00:00")),
                Expr.or(List.of(
                        new Expr.Not(field("flag").ref()),
                        new Expr.IsNull(field("fee").ref())))));
    }

    /** Joins the rows with broadcast totals, which most values of the keys have. */
    private Rel join(Rel.JoinKind kind, Rel left, List<Column> keys) {
        List<Column> rightKeys = keys.stream().map(factory::copy).toList();
        Column price = factory.copy(field("price"));
        Column total = factory.create("total " + kind, Type.decimal(38, 2));
        Column count = factory.create("count " + kind, BIGINT);
        Rel some = new Rel.Sample(new Rel.Scan(0, Lists.join(rightKeys, List.of(price))), List.of(), 0.9);
        Rel totals = new Rel.Aggregate(
                some,
                rightKeys,
                List.of(AggregateCall.of(total, "sum", price.ref()), AggregateCall.of(count, "count_star")));
        Rel unique = new Rel.Dedup(send(totals, new Edge.Routing.Broadcast(), 1), rightKeys, List.of(), List.of(total));
        List<Rel.JoinKey> pairs = Rel.JoinKey.pairs(keys, rightKeys, false);
        Rel join = new Rel.Join(kind, left, unique, pairs, Expr.Literal.TRUE, null);
        return Rel.Project.keep(join, Lists.join(left.columns(), List.of(total, count)));
    }

    /** The first is computed in Java, and the others by DuckDB. */
    private Rel compute(Rel rows) {
        Rel doubled = Rel.Project.extend(
                rows,
                List.of(assign("doubled", Expr.call("*", BIGINT, field("id").ref(), Expr.bigint(2)))));
        Column price = field("price");
        return Rel.Project.extend(
                doubled,
                List.of(
                        assign("size", Expr.call("abs", price.type(), price.ref())),
                        assign("loud", Expr.call("upper", VARCHAR, field("word").ref()))));
    }

    private Rel inRanges(Rel unsent, List<SortKey> order) {
        Rel rows = send(unsent, new Edge.Routing.Forward(), TASKS);
        List<Column> sorted = SortKey.columnsOf(order);
        Rel sample = new Rel.Sample(Rel.Project.keep(rows, sorted), List.of(), 0.02);
        Rel few = new Rel.Limit(sample, List.of(), sorted, MOST_PARTITIONS / TASKS - 1, 0);
        Column range = factory.create("range", INTEGER);
        Rel ranged = new Rel.AssignRange(rows, order, send(few, new Edge.Routing.Broadcast(), 1), range);
        return send(ranged, new Edge.Routing.Direct(range), MOST_PARTITIONS);
    }

    private Rel rank(Rel rows, List<Column> keys) {
        Column number = factory.create("number", BIGINT);
        Column rank = factory.create("rank", BIGINT);
        WindowCall second = pass % 2 == 0 ? WindowCall.of(rank, "rank") : WindowCall.of(rank, "ntile", Expr.bigint(7));
        Rel window = new Rel.Window(
                rows, keys, order(2), fields("name"), List.of(WindowCall.of(number, "row_number"), second));
        return new Rel.Numbering(window, 0, field("word"), number, factory.create("drawn", BIGINT));
    }

    private Assignment assign(String name, Expr value) {
        return new Assignment(factory.create(name, value.type()), value);
    }

    private Rel send(Rel rows, Edge.Routing routing, int partitions) {
        int edge = edges.size();
        edges.add(new Edge(edge, stages.size(), rows.columns(), routing, partitions, Edge.Mode.STREAM, 0, 0));
        stage(rows, new Sink.Send(edge));
        return new Rel.Receive(edge, rows.columns());
    }

    private void stage(Rel body, Sink sink) {
        List<List<Split>> splits = Collections.nCopies(
                TASKS, List.of(new Split(0, 0, source.files().getFirst().pieces())));
        stages.add(new Stage(
                stages.size(), "warm-up", TASKS, splits, List.of(new Step("warm-up", body, List.of(sink))), 0));
    }

    private List<SortKey> order(int shift) {
        return choose(ORDERS, shift).stream()
                .map(column -> new SortKey(column, pass % 2 == 0, false))
                .toList();
    }

    private List<Column> choose(List<String> choices, int shift) {
        return fields(choices.get((pass + shift) % choices.size()));
    }

    private List<Column> fields(String names) {
        return Arrays.stream(names.split(" ")).map(this::field).toList();
    }

    private Column field(String name) {
        return fields.stream()
                .filter(field -> field.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
