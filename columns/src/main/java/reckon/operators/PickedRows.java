package reckon.operators;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vectors;
import reckon.operators.Frames.Edge;
import reckon.operators.Frames.Shape;
import reckon.plan.AggregateCall;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/**
 * The functions that give the value of the nth row from one end of a frame. A {@code lag} counts from the end of the rows
 * before its own, and a {@code lead} from the start of those after it.
 */
final class PickedRows implements FrameFunction {
    static final Set<String> FUNCTIONS = Set.of("lag", "lead", "first_value", "last_value", "nth_value");

    private static final int NONE = -1;

    private final Vector values;
    private final @Nullable Vector defaults;
    /** From the start if it is positive, else from the end. */
    private final int nth;

    /** With IGNORE NULLS: how many rows before each have a value, and which those are. */
    private int @Nullable [] presentBefore;

    private int[] present = {};
    private int row;

    private PickedRows(Batch arguments, int nth, boolean ignoresNulls) {
        this.values = arguments.vector(0);
        this.defaults = arguments.vectors().size() > 2 ? arguments.vector(2) : null;
        this.nth = nth;
        if (ignoresNulls && values.nulls() != null) {
            presentBefore = new int[arguments.rows() + 1];
            present = new int[arguments.rows()];
            for (int i = 0; i < present.length; i++) {
                present[presentBefore[i]] = i;
                presentBefore[i + 1] = presentBefore[i] + (values.isNull(i) ? 0 : 1);
            }
        }
    }

    static Optional<Plan> of(WindowCall windowCall, Rel.Window window) {
        AggregateCall call = windowCall.call();
        List<Expr> arguments = call.arguments();
        Type type = call.result().type();
        if (!call.filter().equals(Expr.Literal.TRUE)
                || !arguments.getFirst().type().equals(type)
                || (arguments.size() > 2 && !arguments.getLast().type().equals(type))) {
            return Optional.empty();
        }
        Optional<Shape> shape = switch (call.function()) {
            case "lag" -> Optional.of(new Shape(Edge.PARTITION, new Edge(Frames.Kind.ROWS, -1), null));
            case "lead" -> Optional.of(new Shape(new Edge(Frames.Kind.ROWS, 1), Edge.PARTITION, null));
            default -> Shape.of(windowCall.frame(), window);
        };
        return nthOf(call)
                .flatMap(nth -> shape.map(frames -> new Plan(
                        frames,
                        rows -> new PickedRows(rows.argumentsOf(call).arguments(), nth, windowCall.ignoreNulls()),
                        Long.BYTES * (arguments.size() - (windowCall.ignoreNulls() ? 0L : 1L)))));
    }

    static Optional<Integer> nthOf(AggregateCall call) {
        int sign = call.function().equals("lag") || call.function().equals("last_value") ? -1 : 1;
        return (call.arguments().size() > 1 ? Frames.integer(call.arguments().get(1)) : Optional.of(1L))
                .filter(count -> count > 0 && count < Integer.MAX_VALUE)
                .map(count -> sign * count.intValue());
    }

    /** Negative if the frame is too short. */
    static int pick(int nth, int start, int end) {
        return Math.abs(nth) > end - start ? NONE : nth > 0 ? start + nth - 1 : end + nth;
    }

    @Override
    public Vector next(int[] starts, int[] ends) {
        int[] before = presentBefore;
        int[] picked = new int[starts.length];
        for (int i = 0; i < picked.length; i++) {
            int start = before == null ? starts[i] : before[starts[i]];
            int end = before == null ? ends[i] : before[ends[i]];
            int position = pick(nth, start, end);
            picked[i] = before == null || position == NONE ? position : present[position];
        }
        row += picked.length;
        Vector found = at(values, picked);
        return defaults == null
                ? found
                : orElse(found, picked, Vectors.slice(defaults, row - picked.length, picked.length));
    }

    /** NULL for a negative position. A text that many rows in a run pick is copied once. */
    static Vector at(Vector values, int[] positions) {
        if (!(values instanceof Bytes)) {
            return Vectors.gatherOrNull(values, positions, positions.length);
        }
        int[] runs = new int[positions.length];
        int[] codes = new int[positions.length];
        int count = 0;
        for (int i = 0; i < positions.length; i++) {
            if (i == 0 || positions[i] != positions[i - 1]) {
                runs[count++] = positions[i];
            }
            codes[i] = count - 1;
        }
        Bytes words = (Bytes) Vectors.gatherOrNull(values, runs, count);
        return count == positions.length
                ? words
                : new Dictionary(
                        codes,
                        new Bytes(words.data(), words.offsets(), null),
                        count,
                        Vectors.nullsWhere(codes.length, i -> words.isNull(codes[i])));
    }

    static Vector orElse(Vector found, int[] picked, Vector otherwise) {
        int rows = picked.length;
        int[] positions = new int[rows];
        Arrays.setAll(positions, i -> picked[i] == NONE ? rows + i : i);
        Batch both = Batches.concatenate(List.of(new Batch(rows, List.of(found)), new Batch(rows, List.of(otherwise))));
        return Vectors.gather(both.vector(0), positions, rows);
    }
}
