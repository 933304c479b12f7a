package reckon.sql.write;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.OrderSensitivity;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.plan.WindowCall.Bound;
import reckon.plan.WindowCall.BoundKind;
import reckon.plan.WindowCall.Exclusion;
import reckon.plan.WindowCall.Frame;
import reckon.plan.WindowCall.Unit;
import reckon.sql.Sql;

/**
 * Writes a window. SQL has one order where the plan has two: adding the ties to it orders peers, but also makes them
 * stop being peers. So each call gets the order that it depends on, and one that depends on both gets its frame
 * restated in rows, or shares the sort of a call that has the full order.
 */
record WindowWriter(Rel.Window window, ExprWriter expressions) {
    String write(String input) {
        String calls = Sql.commas(window.calls(), call -> SqlWriter.as(inTurn(call), call.result()));
        List<String> helpers = new ArrayList<>();
        String rows = input;
        for (SequencedMap<String, String> level : List.of(places(), edges())) {
            if (!level.isEmpty()) {
                helpers.addAll(level.keySet());
                rows = "SELECT *, "
                        + Sql.commas(List.copyOf(level.keySet()), name -> level.get(name) + " AS " + name) + " FROM ("
                        + rows + ")";
            }
        }
        String kept = helpers.isEmpty() ? "*" : "* EXCLUDE (" + String.join(", ", helpers) + ")";
        return "SELECT " + kept + ", " + calls + " FROM (" + rows + ")";
    }

    /** The columns that say where a row stands, each with its SQL. */
    private SequencedMap<String, String> places() {
        SequencedMap<String, String> places = new LinkedHashMap<>();
        String peers = " OVER (" + amongPeers() + ")";
        if (window.calls().stream().anyMatch(call -> needsPeerOffsets(call) || isRestatedInGroups(call))) {
            places.put("place", "row_number() OVER (" + inFullOrder() + ")");
        }
        if (window.calls().stream().anyMatch(this::needsPeerOffsets)) {
            places.put("peers_before", "place - rank()" + peers);
            places.put("peers_after", "count(*)" + peers + " - place");
        }
        if (window.calls().stream().anyMatch(this::isRestatedInGroups)) {
            places.put("peer_group", "dense_rank()" + peers);
        }
        return places;
    }

    /** The first and last group of each restated frame. Where there is none, it is one beyond the partition. */
    private SequencedMap<String, String> edges() {
        SequencedMap<String, String> edges = new LinkedHashMap<>();
        List<Frame> frames = framesInGroups();
        for (int i = 0; i < frames.size(); i++) {
            Frame frame = frames.get(i);
            if (frame.start().offset() != null) {
                String beyond = groupIn("last_value", Frame.WHOLE.start(), Frame.WHOLE.end()) + " + 1";
                String first = groupIn("first_value", frame.start(), Frame.WHOLE.end());
                edges.put("start_" + i, "coalesce(" + first + ", " + beyond + ")");
            }
            if (frame.end().offset() != null) {
                edges.put("end_" + i, "coalesce(" + groupIn("last_value", Frame.WHOLE.start(), frame.end()) + ", 0)");
            }
        }
        return edges;
    }

    private String groupIn(String function, Bound start, Bound end) {
        Frame range = new Frame(Unit.RANGE, start, end, Exclusion.NO_OTHERS);
        return function + "(peer_group) OVER (" + amongPeers() + frame(range) + ")";
    }

    static String specification(List<Column> keys, List<SortKey> order) {
        return partitionBy(keys) + ExprWriter.orderBy(order);
    }

    static String totalSpecification(List<Column> keys, List<SortKey> order) {
        return partitionBy(keys) + ExprWriter.totalOrderBy(keys, order);
    }

    private static String partitionBy(List<Column> keys) {
        return keys.isEmpty() ? "" : "PARTITION BY " + SqlWriter.names(keys);
    }

    private String amongPeers() {
        return specification(window.keys(), window.orderBy());
    }

    private String inFullOrder() {
        return totalSpecification(window.keys(), fullOrder());
    }

    static List<SortKey> withTies(List<SortKey> order, List<Column> ties) {
        return Stream.concat(order.stream(), ties.stream().map(SortKey::ascending))
                .toList();
    }

    private String inTurn(WindowCall call) {
        return FirstOccurrences.needsTurns(call)
                ? sortedAs(FirstOccurrences.inTurn(window, window.keys()), call(call))
                : call(call);
    }

    private String call(WindowCall call) {
        Frame frame = call.frame();
        List<SortKey> inner = FrameCalls.innerOrder(call);
        if (isRestatedInGroups(call)) {
            int index = framesInGroups().indexOf(frame);
            String byGroup = partitionBy(window.keys()) + " ORDER BY peer_group";
            String groups = frame(
                    Unit.GROUPS,
                    inGroups(frame.start(), "start_" + index),
                    inGroups(frame.end(), "end_" + index),
                    frame.exclusion());
            return sortedAs(byGroup + ", place", over(call, withOwnTies(call), byGroup + groups));
        }
        if (!needsTies(call)) {
            return over(call, inner, amongPeers() + frame(frame));
        }
        // With an order of its own, a call such as row_number looks only at its frame.
        boolean ignoresFrame = WindowCall.BY_POSITION.contains(call.function()) && inner.isEmpty();
        if (ignoresFrame || (frame.unit() == Unit.ROWS && !excludesPeers(frame))) {
            return over(call, inner, inFullOrder() + frame(frame));
        }
        if (isRestatedInRows(call)) {
            String start = usesPeers(frame.start()) ? "peers_before" : "UNBOUNDED";
            String end = usesPeers(frame.end()) ? "peers_after" : "UNBOUNDED";
            String rows = " ROWS BETWEEN " + start + " PRECEDING AND " + end + " FOLLOWING";
            // A second sort could swap rows that are equal in the full order, and each has offsets for its own place.
            return needsPeerOffsets(call)
                    ? over(call, inner, partitionBy(window.keys()) + " ORDER BY place" + rows)
                    : over(call, inner, inFullOrder() + rows);
        }
        String value = over(call, withOwnTies(call), amongPeers() + frame(frame));
        return frame.unit() == Unit.ROWS || followsRows(call) ? sortedAs(inFullOrder(), value) : value;
    }

    /** The order inside the call's parentheses, where the window's own cannot part the peers. */
    private List<SortKey> withOwnTies(WindowCall call) {
        List<SortKey> inner = FrameCalls.innerOrder(call);
        return !needsTies(call)
                        || followsRows(call)
                        || call.call().distinct()
                        || OrderSensitivity.takesNoTies(call.call())
                ? inner
                : Lists.join(inner, fullOrder());
    }

    /** For a call that needs both peers and places. DuckDB sorts once for two calls if one's order extends the other's. */
    private static String sortedAs(String longerSpecification, String call) {
        return "CASE WHEN row_number() OVER (" + longerSpecification + ") > 0 THEN " + call + " END";
    }

    /** Whether sorted rows settle its value. Which of two modes DuckDB shows also depends on the frames before. */
    private static boolean followsRows(WindowCall call) {
        return FrameCalls.innerOrder(call).isEmpty() && !call.function().equals("mode");
    }

    /**
     * DuckDB may cast the key of a RANGE with an offset, and then shares no sort. And where one ends at {@code 0
     * PRECEDING}, it drops some of the row's peers, by their order of arrival.
     */
    private boolean isRestatedInGroups(WindowCall call) {
        Frame frame = call.frame();
        boolean hasOffset = frame.start().offset() != null || frame.end().offset() != null;
        boolean mayEndAtPeers = frame.end().kind() == BoundKind.PRECEDING
                && mayBeZero(frame.end().offset());
        return frame.unit() == Unit.RANGE && (mayEndAtPeers || (hasOffset && needsTies(call) && followsRows(call)));
    }

    private static boolean mayBeZero(@Nullable Expr offset) {
        return offset instanceof Expr.Cast cast
                ? mayBeZero(cast.input())
                : !(offset instanceof Expr.Literal(Type _, String text) && text != null && text.matches(".*[1-9].*"));
    }

    private List<Frame> framesInGroups() {
        return Lists.distinct(Lists.map(Lists.filter(window.calls(), this::isRestatedInGroups), WindowCall::frame));
    }

    /** @param edge the frame's first or last group */
    private String inGroups(Bound bound, String edge) {
        return switch (bound.kind()) {
            case PRECEDING -> "peer_group - " + edge + " PRECEDING";
            case FOLLOWING -> edge + " - peer_group FOLLOWING";
            case UNBOUNDED_PRECEDING, CURRENT_ROW, UNBOUNDED_FOLLOWING -> bound(bound);
        };
    }

    private String over(WindowCall call, List<SortKey> inner, String specification) {
        return new FrameCalls(expressions).write(call, inner, " OVER (" + specification + ")");
    }

    private boolean needsTies(WindowCall call) {
        boolean peersLookAlike = window.ties().isEmpty() && inFullOrder().equals(amongPeers());
        // fill interpolates over its one sort key, and accepts no other.
        if (peersLookAlike || call.function().equals("fill")) {
            return false;
        }
        return call.frame().unit() == Unit.ROWS || OrderSensitivity.dependsOnOrder(call.call());
    }

    private boolean isRestatedInRows(WindowCall call) {
        Frame frame = call.frame();
        return needsTies(call)
                && !WindowCall.BY_POSITION.contains(call.function())
                && frame.unit() != Unit.ROWS
                && frame.exclusion() == Exclusion.NO_OTHERS
                && frame.start().offset() == null
                && frame.end().offset() == null;
    }

    private boolean needsPeerOffsets(WindowCall call) {
        return isRestatedInRows(call)
                && (usesPeers(call.frame().start()) || usesPeers(call.frame().end()));
    }

    private boolean usesPeers(Bound bound) {
        return bound.kind() == BoundKind.CURRENT_ROW && !window.orderBy().isEmpty();
    }

    private static boolean excludesPeers(Frame frame) {
        return frame.exclusion() == Exclusion.GROUP || frame.exclusion() == Exclusion.TIES;
    }

    private List<SortKey> fullOrder() {
        return withTies(window.orderBy(), window.ties());
    }

    private String frame(Frame frame) {
        return frame.equals(Frame.DEFAULT)
                ? ""
                : frame(frame.unit(), bound(frame.start()), bound(frame.end()), frame.exclusion());
    }

    private static String frame(Unit unit, String start, String end, Exclusion exclusion) {
        return " " + unit + " BETWEEN " + start + " AND " + end
                + (exclusion == Exclusion.NO_OTHERS ? "" : " EXCLUDE " + words(exclusion));
    }

    private String bound(Bound bound) {
        return switch (bound.kind()) {
            case PRECEDING, FOLLOWING -> expressions.write(Objects.requireNonNull(bound.offset())) + " " + bound.kind();
            case UNBOUNDED_PRECEDING, CURRENT_ROW, UNBOUNDED_FOLLOWING -> words(bound.kind());
        };
    }

    private static String words(Enum<?> keyword) {
        return keyword.name().replace('_', ' ');
    }
}
