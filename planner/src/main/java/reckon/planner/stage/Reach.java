package reckon.planner.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.plan.WindowCall.Bound;
import reckon.plan.WindowCall.BoundKind;

/** How far beyond a row's peers one of a window's calls looks, in one direction of the order. */
sealed interface Reach {
    /** Every task that has rows of a key may send this many to each range of that key. */
    long MOST_ROWS = 1000;

    record ByRows(boolean back, long rows) implements Reach {}

    record ByValue(boolean back, Expr offset) implements Reach {
        /** The furthest value that is seen from this one, or from any on its other side. */
        Expr from(Expr value, SortKey key) {
            String sign = back == key.descending() ? "+" : "-";
            Expr shifted = Build.infix(value, sign, offset);
            if (offset.type().kind() != Type.Kind.INTERVAL) {
                return shifted;
            }
            // A month before 31 March 01:00 is earlier than a month before 30 March 23:00. Clock changes do the same.
            String uneven = value.type().kind() == Type.Kind.TIMESTAMPTZ ? "'year', 'month', 'day'" : "'year', 'month'";
            List<String> slack = List.of(
                    "CASE WHEN list_max(list_transform([" + uneven + "], lambda part: abs(date_part(part, ",
                    ")))) > 0 THEN INTERVAL 2 DAYS ELSE INTERVAL 0 DAYS END");
            return Build.infix(shifted, sign, new Expr.Template(slack, List.of(offset), offset.type()));
        }
    }

    /** Empty if a call can look arbitrarily far. */
    static Optional<List<Reach>> of(Rel.Window window) {
        List<Optional<Reach>> all = new ArrayList<>();
        for (WindowCall call : window.calls()) {
            if (call.function().equals("lag") || call.function().equals("lead")) {
                all.add(ofNeighbour(call));
            } else if (WindowCall.BY_PEERS.contains(call.function())
                    || WindowCall.BY_POSITION.contains(call.function())) {
                all.add(Optional.empty());
            } else {
                for (Bound bound : List.of(call.frame().start(), call.frame().end())) {
                    if (bound.kind() != BoundKind.CURRENT_ROW) {
                        all.add(ofBound(bound, call.frame().unit(), window));
                    }
                }
            }
        }
        return all.contains(Optional.<Reach>empty())
                ? Optional.empty()
                : Optional.of(Lists.distinct(Lists.map(all, Optional::orElseThrow)));
    }

    private static Optional<Reach> ofNeighbour(WindowCall call) {
        List<Expr> arguments = call.call().arguments();
        return call.ignoreNulls() || !call.call().orderBy().isEmpty()
                ? Optional.empty()
                : byRows(call.function().equals("lag"), arguments.size() > 1 ? arguments.get(1) : Expr.bigint(1));
    }

    private static Optional<Reach> ofBound(Bound bound, WindowCall.Unit unit, Rel.Window window) {
        boolean back = bound.kind() == BoundKind.PRECEDING;
        Expr offset = bound.offset();
        return switch (unit) {
            case ROWS -> byRows(back, offset);
            case RANGE ->
                offset != null && offset.reads().isEmpty() && shiftsExactly(window, offset.type())
                        ? Optional.of(new ByValue(back, offset))
                        : Optional.empty();
            case GROUPS -> Optional.empty();
        };
    }

    private static Optional<Reach> byRows(boolean back, @Nullable Expr count) {
        if (count instanceof Expr.Cast cast) {
            return byRows(back, cast.input());
        }
        return count instanceof Expr.Literal(Type _, String text)
                        && text != null
                        && text.matches("\\d{1,9}")
                        && Long.parseLong(text) <= MOST_ROWS
                ? Optional.of(new ByRows(back, Long.parseLong(text)))
                : Optional.empty();
    }

    private static boolean shiftsExactly(Rel.Window window, Type offset) {
        SortKey key = window.orderBy().getFirst();
        Type type = key.column().type();
        boolean isTime = type.kind() == Type.Kind.TIMESTAMP || type.kind() == Type.Kind.TIMESTAMPTZ;
        boolean counts = type.isExact() || type.kind() == Type.Kind.DATE;
        return !window.keys().contains(key.column())
                && (isTime
                        ? offset.kind() == Type.Kind.INTERVAL
                        : counts && offset.isExact() && offset.scale() <= type.scale());
    }
}
