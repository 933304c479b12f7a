package reckon.planner.stage;

import static reckon.plan.WindowCall.Frame.WHOLE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.plan.WindowCall.Bound;
import reckon.planner.SplitCall;

/**
 * How a window's results follow from local results and from what other tasks hold.
 *
 * <p>The rows of one key lie in <em>pieces</em>, in order. A piece is in one task, and either holds whole groups of
 * peers or is part of one group that a cut runs through. Each task runs the {@link #local} calls on each of its pieces.
 * Each piece is {@link #summaries summarised} in one row, and windows over those rows give each piece its
 * <em>carries</em>: what the other pieces add to its frame. A key that lies in one piece has NULL carries.
 */
final class WindowFormulas {
    /** A lag or lead, which near the ends of a piece takes its value from {@code across}. */
    record Neighbour(WindowCall across, long distance) {}

    /**
     * A value of each key's first row in an order.
     *
     * @param mark NULL for a key that lies in one piece
     */
    record EndRow(List<SortKey> order, Assignment value, Column mark) {}

    /** Both ends of each piece go to one task, this many rows of them at most. */
    private static final long FURTHEST_NEIGHBOUR = 1000;

    private static final WindowCall.Frame SO_FAR = WindowCall.Frame.rowsUpTo(WindowCall.BoundKind.CURRENT_ROW);

    /** Spelled without an exclusion, for which every worker would have to open a database. */
    private static final WindowCall.Frame EARLIER = new WindowCall.Frame(
            WindowCall.Unit.ROWS,
            SO_FAR.start(),
            new WindowCall.Bound(WindowCall.BoundKind.PRECEDING, Expr.bigint(1)),
            WindowCall.Exclusion.NO_OTHERS);

    private static final Set<String> PICK_AN_END = Set.of("first_value", "last_value");

    private final Graph graph;
    private final List<WindowCall> local = new ArrayList<>();
    private final List<AggregateCall> summaries = new ArrayList<>();
    private final List<WindowCall> carriesByRow = new ArrayList<>();
    private final List<WindowCall> carriesByPeer = new ArrayList<>();
    private final List<Neighbour> neighbours = new ArrayList<>();
    private final List<EndRow> endRows = new ArrayList<>();
    private final List<SortKey> fullOrder;
    private final List<Assignment> results = new ArrayList<>();
    private final Map<AggregateCall, Column> summarised = new HashMap<>();
    private final Map<WindowCall, Column> computed = new HashMap<>();
    private final Column anyCount;
    private final boolean everyPieceIsSummarised;
    private boolean mindsPeers;
    private boolean summarisesLocalResults;

    private WindowFormulas(Graph graph, Rel.Window window) {
        this.graph = graph;
        everyPieceIsSummarised = window.keys().isEmpty();
        fullOrder = Cuts.withoutRepeats(Lists.join(window.orderBy(), SortKey.allAscending(window.ties())));
        anyCount = graph.column("rows", Type.BIGINT);
    }

    /** Empty if one of the calls needs all the rows of a key in one task. */
    static Optional<WindowFormulas> of(Rel.Window window, Graph graph) {
        WindowFormulas formulas = new WindowFormulas(graph, window);
        for (WindowCall call : window.calls()) {
            Optional<Expr> value = formulas.formula(call);
            if (value.isEmpty()) {
                return Optional.empty();
            }
            formulas.results.add(new Assignment(
                    call.result(), Build.cast(value.get(), call.result().type())));
        }
        return Optional.of(formulas);
    }

    private Optional<Expr> formula(WindowCall call) {
        if (!call.call().orderBy().isEmpty()) {
            return Optional.empty();
        }
        if (PICK_AN_END.contains(call.function())) {
            return end(call);
        }
        if (call.ignoreNulls()) {
            return Optional.empty();
        }
        return switch (call.function()) {
            case "row_number" -> Optional.of(rowNumber());
            case "rank" -> Optional.of(rank());
            case "dense_rank", "rank_dense" -> Optional.of(denseRank());
            case "ntile" -> Optional.of(tile(Build.cast(call.call().arguments().getFirst(), Type.BIGINT)));
            case "percent_rank" -> Optional.of(percentRank());
            case "cume_dist" -> Optional.of(Build.divide(count(WindowCall.Frame.DEFAULT), count(WHOLE)));
            case "lag", "lead" -> neighbour(call);
            default -> isOpenEnded(call.frame()) ? aggregate(call.call(), call.frame()) : Optional.empty();
        };
    }

    private Expr rowNumber() {
        return Build.infix(position().ref(), "+", Build.orZero(carriedRows(EARLIER, WindowCall.Exclusion.NO_OTHERS)));
    }

    private Expr rank() {
        return Build.infix(
                localRank("rank").ref(),
                "+",
                Build.orZero(carriedRows(WindowCall.Frame.DEFAULT, WindowCall.Exclusion.GROUP)));
    }

    /** The pieces of one group of peers count as one value between them, so each adds its values less one. */
    private Expr denseRank() {
        summarisesLocalResults = true;
        Column local = localRank("dense_rank");
        Column values = summary(AggregateCall.of(anyCount, "max", local.ref()));
        Expr earlierValues = carry(sum(values), WindowCall.Frame.DEFAULT, WindowCall.Exclusion.GROUP);
        Expr earlierPieces = carry(countAll(), WindowCall.Frame.DEFAULT, WindowCall.Exclusion.GROUP);
        Expr group = carry(
                AggregateCall.of(graph.column("group", Type.BIGINT), "dense_rank"),
                WindowCall.Frame.DEFAULT,
                WindowCall.Exclusion.NO_OTHERS);
        Expr extraValues = Build.infix(Build.orZero(earlierValues), "-", Build.orZero(earlierPieces));
        return Build.infix(Build.infix(local.ref(), "+", extraValues), "+", Build.orZero(lessOne(group)));
    }

    /** The first {@code rows % tiles} tiles have one row more. */
    private Expr tile(Expr tiles) {
        Expr rows = count(WHOLE);
        Expr index = lessOne(rowNumber());
        Expr size = Build.infix(rows, "//", tiles);
        Expr largeSize = Build.infix(size, "+", Expr.bigint(1));
        Expr largeTiles = Build.infix(rows, "%", tiles);
        Expr tile = Build.when(
                Build.atMost(Build.infix(largeTiles, "*", largeSize), index),
                Build.infix(Build.infix(index, "-", largeTiles), "//", size),
                Build.infix(index, "//", largeSize));
        Expr refusal = new Expr.Template(
                List.of("error('Argument for ntile must be greater than zero, not ' || ", ")"),
                List.of(tiles),
                Type.BIGINT);
        return Build.when(Build.atMost(tiles, Expr.bigint(0)), refusal, Build.infix(tile, "+", Expr.bigint(1)));
    }

    private Expr percentRank() {
        Expr rows = count(WHOLE);
        return Build.when(
                Build.atMost(rows, Expr.bigint(1)),
                new Expr.Literal(Type.DOUBLE, "0"),
                Build.divide(lessOne(rank()), lessOne(rows)));
    }

    private Expr count(WindowCall.Frame frame) {
        return aggregate(AggregateCall.of(anyCount, "count_star"), frame).orElseThrow();
    }

    private Optional<Expr> aggregate(AggregateCall call, WindowCall.Frame frame) {
        return SplitCall.of(call, graph::column)
                .map(split -> split.finish().apply(Lists.map(split.partials(), partial -> overFrame(partial, frame))));
    }

    /** The frame over the pieces is the frame over the rows, without the piece itself, which the local call covers. */
    private Expr overFrame(SplitCall.Partial partial, WindowCall.Frame frame) {
        AggregateCall merging = partial.merging(summary(partial.call()), graph::column);
        if (everyPieceIsSummarised && isWhole(frame)) {
            return Build.cast(
                    carry(merging, frame, WindowCall.Exclusion.NO_OTHERS),
                    partial.call().result().type());
        }
        Column own = local(new WindowCall(partial.call(), frame, false));
        return partial.plus(own.ref(), carry(merging, frame, WindowCall.Exclusion.CURRENT_ROW));
    }

    /** A {@code first_value} or {@code last_value}. */
    private Optional<Expr> end(WindowCall call) {
        WindowCall.Frame frame = call.frame();
        boolean first = call.function().equals("first_value");
        if (!isOpenEnded(frame)) {
            return Optional.empty();
        }
        if (call.ignoreNulls()) {
            return frame.unit() == WindowCall.Unit.ROWS || isWhole(frame)
                    ? Optional.of(endOfValues(call, first))
                    : Optional.empty();
        }
        // An order that is turned round still parts 0.0 and -0.0 as before.
        boolean reachesEnd = first
                ? frame.start().equals(WHOLE.start())
                : frame.end().equals(WHOLE.end())
                        && fullOrder.stream()
                                .noneMatch(key -> key.column().type().hidesDifferences());
        if (!reachesEnd) {
            return Optional.empty();
        }
        List<SortKey> order = first
                ? fullOrder
                : Lists.map(fullOrder, key -> new SortKey(key.column(), !key.descending(), !key.nullsFirst()));
        EndRow end = new EndRow(
                order,
                new Assignment(
                        graph.column("end", call.result().type()),
                        call.call().arguments().getFirst()),
                graph.column("found", Type.BIGINT));
        endRows.add(end);
        return Optional.of(Build.when(
                new Expr.IsNull(end.mark().ref()),
                local(new WindowCall(call.call(), WHOLE, false)).ref(),
                end.value().column().ref()));
    }

    /** With IGNORE NULLS. Each piece before or after the row's own stands for itself with the same call over all of its rows. */
    private Expr endOfValues(WindowCall call, boolean first) {
        WindowCall.Frame frame = call.frame();
        summarisesLocalResults = true;
        Column ofPiece = local(new WindowCall(call.call(), WHOLE, true));
        Column summary = summary(AggregateCall.of(ofPiece, "min", ofPiece.ref()));
        List<Expr> inOrder = new ArrayList<>(List.of(local(call).ref()));
        if (frame.start().equals(WHOLE.start())) {
            inOrder.addFirst(
                    picked(call, summary, WHOLE.start(), new Bound(WindowCall.BoundKind.PRECEDING, Expr.bigint(1))));
        }
        if (frame.end().equals(WHOLE.end())) {
            inOrder.addLast(
                    picked(call, summary, new Bound(WindowCall.BoundKind.FOLLOWING, Expr.bigint(1)), WHOLE.end()));
        }
        return new Expr.Call("coalesce", List.copyOf(first ? inOrder : inOrder.reversed()), summary.type(), false);
    }

    private Expr picked(WindowCall call, Column summary, Bound start, Bound end) {
        AggregateCall across = AggregateCall.of(graph.column("carry", summary.type()), call.function(), summary.ref());
        carriesByRow.add(new WindowCall(
                across, new WindowCall.Frame(WindowCall.Unit.ROWS, start, end, WindowCall.Exclusion.NO_OTHERS), true));
        return across.result().ref();
    }

    private Optional<Expr> neighbour(WindowCall call) {
        List<Expr> arguments = call.call().arguments();
        long distance = 1;
        if (arguments.size() > 1) {
            if (!(arguments.get(1) instanceof Expr.Literal(Type _, String text))
                    || text == null
                    || !text.matches("\\d{1,9}")) {
                return Optional.empty();
            }
            distance = Long.parseLong(text);
        }
        if (distance > FURTHEST_NEIGHBOUR) {
            return Optional.empty();
        }
        // A lag or lead ignores its frame, and must not be taken for a total.
        WindowCall unframed = new WindowCall(call.call(), WindowCall.Frame.DEFAULT, false);
        WindowCall across =
                withResult(unframed, graph.copies(List.of(call.result())).getFirst());
        neighbours.add(new Neighbour(across, distance));
        Expr nearEnd = call.function().equals("lag") ? nearStart(distance) : nearEnd(distance);
        // The rim's rows carry a mark, since NULL is a value like any other here.
        return Optional.of(Build.when(
                Expr.and(List.of(nearEnd, new Expr.Not(new Expr.IsNull(anyCount.ref())))),
                across.result().ref(),
                local(unframed).ref()));
    }

    private Expr nearStart(long distance) {
        return Build.atMost(position().ref(), Expr.bigint(distance));
    }

    private Expr nearEnd(long distance) {
        Expr after = Build.infix(
                local(new WindowCall(countAll(), WHOLE, false)).ref(),
                "-",
                position().ref());
        return Build.atMost(after, Expr.bigint(distance - 1));
    }

    /** Whether a row is on the rim of its piece, where a lag or lead reaches across, or can be reached. */
    Expr onRim() {
        long distance = neighbours.stream().mapToLong(Neighbour::distance).max().orElseThrow();
        return Expr.or(List.of(nearStart(distance), nearEnd(distance)));
    }

    /** The column that the results expect to be NULL unless the row came back from the rim. */
    Column rimMark() {
        return anyCount;
    }

    /** A row's place in its piece, from 1. */
    Column position() {
        return local(WindowCall.of(anyCount, "row_number"));
    }

    private Column localRank(String function) {
        mindsPeers = true;
        return local(WindowCall.of(anyCount, function));
    }

    private Column local(WindowCall call) {
        Column blank = new Column(-1, "", call.result().type());
        return computed.computeIfAbsent(withResult(call, blank), _ -> {
            local.add(withResult(call, graph.column("local_" + call.function(), blank.type())));
            return local.getLast().result();
        });
    }

    private Column summary(AggregateCall call) {
        Column blank = new Column(-1, "", call.result().type());
        return summarised.computeIfAbsent(withResult(call, blank), _ -> {
            summaries.add(withResult(call, graph.column("piece_" + call.function(), blank.type())));
            return summaries.getLast().result();
        });
    }

    private Expr carriedRows(WindowCall.Frame frame, WindowCall.Exclusion exclusion) {
        return carry(sum(summary(countAll())), frame, exclusion);
    }

    private Expr carry(AggregateCall call, WindowCall.Frame frame, WindowCall.Exclusion exclusion) {
        boolean byPeer = frame.unit() != WindowCall.Unit.ROWS
                && (frame.start().kind() == WindowCall.BoundKind.CURRENT_ROW
                        || frame.end().kind() == WindowCall.BoundKind.CURRENT_ROW);
        mindsPeers |= byPeer;
        WindowCall.Unit unit = byPeer ? WindowCall.Unit.RANGE : WindowCall.Unit.ROWS;
        (byPeer ? carriesByPeer : carriesByRow)
                .add(new WindowCall(call, new WindowCall.Frame(unit, frame.start(), frame.end(), exclusion), false));
        return call.result().ref();
    }

    private AggregateCall sum(Column counts) {
        return AggregateCall.of(graph.column("carry", Type.HUGEINT), "sum", counts.ref());
    }

    private AggregateCall countAll() {
        return AggregateCall.of(graph.column("rows", Type.BIGINT), "count_star");
    }

    private static Expr lessOne(Expr value) {
        return Build.infix(value, "-", Expr.bigint(1));
    }

    private static boolean isWhole(WindowCall.Frame frame) {
        return frame.start().equals(WHOLE.start()) && frame.end().equals(WHOLE.end());
    }

    private static boolean isTotal(WindowCall call) {
        return isWhole(call.frame()) && !PICK_AN_END.contains(call.function());
    }

    private static boolean isOpenEnded(WindowCall.Frame frame) {
        return frame.exclusion() == WindowCall.Exclusion.NO_OTHERS
                && frame.start().offset() == null
                && frame.end().offset() == null;
    }

    private static WindowCall withResult(WindowCall call, Column result) {
        return new WindowCall(withResult(call.call(), result), call.frame(), call.ignoreNulls());
    }

    private static AggregateCall withResult(AggregateCall call, Column result) {
        return new AggregateCall(
                result, call.function(), call.arguments(), call.distinct(), call.filter(), call.orderBy());
    }

    /** The local calls that need the piece in order. They run together, so that they put identical rows in one order. */
    List<WindowCall> local() {
        return Lists.filter(local, call -> !runsApart(call));
    }

    /** The local calls over the whole piece. Apart from the others, they leave those to the faster ranking operator. */
    List<WindowCall> localTotals() {
        return Lists.filter(local, this::runsApart);
    }

    /** A second operator holds the rows a second time, and a count is never a reason to leave the faster one. */
    private boolean runsApart(WindowCall call) {
        return isTotal(call)
                && !(call.function().equals("count_star") && !local.stream().allMatch(WindowFormulas::isTotal));
    }

    List<AggregateCall> summaries() {
        return List.copyOf(summaries);
    }

    /** Over the pieces in their order. */
    List<WindowCall> carriesByRow() {
        return List.copyOf(carriesByRow);
    }

    /** Over the pieces, with the parts of one group of peers as peers. */
    List<WindowCall> carriesByPeer() {
        return List.copyOf(carriesByPeer);
    }

    List<Neighbour> neighbours() {
        return List.copyOf(neighbours);
    }

    List<EndRow> endRows() {
        return List.copyOf(endRows);
    }

    List<Assignment> results() {
        return List.copyOf(results);
    }

    /** Whether it matters which rows are peers. If not, all of a key's rows in one task are one piece. */
    boolean mindsPeers() {
        return mindsPeers;
    }

    /** Whether a piece can be summarised only once it is sorted, and not by the tasks that send it. */
    boolean summarisesLocalResults() {
        return summarisesLocalResults;
    }
}
