package reckon.operators;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reckon.columns.Expressions;
import reckon.columns.Vector.Longs;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.plan.WindowCall.Bound;
import reckon.plan.WindowCall.BoundKind;
import reckon.plan.WindowCall.Frame;
import reckon.plan.WindowCall.Unit;

/** Walks over sorted rows and gives each one's frame. Neither end of the frames ever moves back. */
final class Frames {
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final Pattern FIXED_INTERVAL =
            Pattern.compile("(?:(\\d{1,7}) days? ?)?(?:(\\d{1,8}):(\\d\\d):(\\d\\d(?:\\.\\d{1,6})?))?");

    enum Kind {
        PARTITION,
        PEERS,
        ROWS,
        VALUES
    }

    /** @param offset in the direction of the order, in rows or in the units that the sort key is stored in */
    record Edge(Kind kind, long offset) {
        static final Edge PARTITION = new Edge(Kind.PARTITION, 0);
    }

    /** @param key what an offset in values is measured on, or null for the number of a row's group of peers */
    record Shape(Edge start, Edge end, @Nullable SortKey key) {
        /** Empty for a frame that is left to DuckDB. */
        static Optional<Shape> of(Frame frame, Rel.Window window) {
            SortKey key = window.orderBy().isEmpty() ? null : window.orderBy().getFirst();
            return edge(frame.start(), frame.unit(), key)
                    .filter(_ -> frame.exclusion() == WindowCall.Exclusion.NO_OTHERS)
                    .flatMap(start -> edge(frame.end(), frame.unit(), key)
                            .map(end -> new Shape(start, end, frame.unit() == Unit.RANGE ? key : null)));
        }

        List<Column> reads() {
            return key != null && has(Kind.VALUES) ? List.of(key.column()) : List.of();
        }

        long bytesPerRow() {
            return key == null && has(Kind.VALUES) ? Long.BYTES : 0;
        }

        boolean has(Kind kind) {
            return start.kind == kind || end.kind == kind;
        }
    }

    private final SortedRows rows;
    private final Shape shape;
    private final boolean mindsPeers;
    private final Longs key;
    /** Makes the keys ascend. */
    private final long flip;

    private final boolean nullsFirst;
    /** The size of the stored value that no offset moves, or -1. */
    private final long infinity;

    private int row;
    private int partitionStart;
    private int partitionEnd;
    private int peersStart;
    private int peersEnd;
    private int start;
    private int end;

    Frames(SortedRows rows, Shape shape) {
        this.rows = rows;
        this.shape = shape;
        SortKey by = shape.has(Kind.VALUES) ? shape.key : null;
        mindsPeers = shape.has(Kind.VALUES) || shape.has(Kind.PEERS);
        key = by != null
                ? (Longs) rows.column(by.column())
                : shape.has(Kind.VALUES) ? rows.peerNumbers() : new Longs(new long[0], null);
        flip = by != null && by.descending() ? -1 : 0;
        nullsFirst = by != null && by.nullsFirst();
        Type type = by == null ? Type.BIGINT : by.column().type();
        infinity = type.isExact() ? -1 : type.kind() == Type.Kind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
    }

    private static Optional<Edge> edge(Bound bound, Unit unit, @Nullable SortKey key) {
        Expr offset = bound.offset();
        if (offset == null) {
            return Optional.of(
                    bound.kind() != BoundKind.CURRENT_ROW
                            ? Edge.PARTITION
                            : new Edge(unit == Unit.ROWS ? Kind.ROWS : Kind.PEERS, 0));
        }
        Optional<Long> size = switch (unit) {
            case ROWS, GROUPS -> integer(offset).map(count -> Math.min(count, Integer.MAX_VALUE));
            case RANGE -> distance(offset, Objects.requireNonNull(key).column().type());
        };
        return size.filter(steps -> steps >= 0)
                .map(steps -> new Edge(
                        unit == Unit.ROWS ? Kind.ROWS : Kind.VALUES,
                        bound.kind() == BoundKind.PRECEDING ? -steps : steps));
    }

    /** The value of a whole constant that is not NULL. */
    static Optional<Long> integer(Expr value) {
        return inUnitsOf(value, Type.BIGINT);
    }

    private static Optional<Long> inUnitsOf(Expr value, Type type) {
        return value.type().isExact() && value.type().scale() <= type.scale()
                ? Expressions.constant(new Expr.Cast(value, type, false))
                        .filter(row -> !row.isNull(0))
                        .map(row -> ((Longs) row).values()[0])
                : Optional.empty();
    }

    /** Months, and days in a time zone, are of no one length. */
    private static Optional<Long> distance(Expr offset, Type key) {
        if (offset.type().kind() != Type.Kind.INTERVAL) {
            return key.kind() == Type.Kind.DATE
                    ? integer(offset).filter(days -> days < 1 << 24)
                    : key.isExact() && !Vectors.isWide(key) ? inUnitsOf(offset, key) : Optional.empty();
        }
        Matcher parts = FIXED_INTERVAL.matcher(
                offset instanceof Expr.Literal(Type _, String text) && text != null ? text : "?");
        if (!parts.matches()) {
            return Optional.empty();
        }
        long days = parts.group(1) == null ? 0 : Long.parseLong(parts.group(1));
        long micros = parts.group(2) == null
                ? 0
                : Duration.parse("PT%sH%sM%sS".formatted(parts.group(2), parts.group(3), parts.group(4)))
                        .dividedBy(ChronoUnit.MICROS.getDuration());
        return switch (key.kind()) {
            case DATE -> Optional.of(days).filter(_ -> micros == 0);
            case TIMESTAMP -> Optional.of(days * MICROS_PER_DAY + micros);
            case TIMESTAMPTZ -> Optional.of(micros).filter(_ -> days == 0);
            default -> Optional.empty();
        };
    }

    /** The frames of the next rows, each from its start up to, and without, its end. */
    void next(int[] starts, int[] ends) {
        for (int i = 0; i < starts.length; i++, row++) {
            if (row == partitionEnd) {
                partitionStart = row;
                partitionEnd = rows.partitionEnd(row);
                start = row;
                end = row;
            }
            if (mindsPeers && row == peersEnd) {
                peersStart = row;
                peersEnd = rows.peersEnd(row);
            }
            start = position(shape.start, start, 0);
            end = position(shape.end, end, 1);
            starts[i] = start;
            ends[i] = Math.max(start, end);
        }
    }

    /** @param past 1 for the end of a frame, else 0 */
    private int position(Edge edge, int before, int past) {
        return switch (edge.kind) {
            case PARTITION -> past == 0 ? partitionStart : partitionEnd;
            case PEERS -> past == 0 ? peersStart : peersEnd;
            case ROWS -> Math.clamp(row + edge.offset + past, partitionStart, partitionEnd);
            case VALUES -> {
                long own = key.values()[row];
                boolean stays = key.isNull(row) || (infinity > 0 && Math.abs(own) == infinity);
                yield stays ? (past == 0 ? peersStart : peersEnd) : seek(own ^ flip, edge.offset, before, past);
            }
        };
    }

    private int seek(long own, long offset, int from, int past) {
        long[] values = key.values();
        long target = own + offset;
        boolean overflows = ((own ^ target) & (offset ^ target)) < 0;
        int position = from;
        while (position < partitionEnd
                && (key.isNull(position)
                        ? nullsFirst
                        : overflows ? offset > 0 : Long.compare(values[position] ^ flip, target) < past)) {
            position++;
        }
        return position;
    }
}
