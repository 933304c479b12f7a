package reckon.operators;

import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reckon.columns.Vector;
import reckon.plan.AggregateCall;
import reckon.plan.Rel;
import reckon.plan.Statistic;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/** A window function of the rows in a frame. It is asked about all rows in their order. */
public interface FrameFunction {
    /** For the next rows, whose frames these are. */
    Vector next(int[] starts, int[] ends);

    /** @param bytesPerRow what to allow for it, beside a copy of its arguments */
    record Plan(Frames.Shape shape, Function<SortedRows, FrameFunction> function, long bytesPerRow) {
        public Plan {
            bytesPerRow += shape.bytesPerRow();
        }

        /** Gives the results of so many more rows. */
        IntFunction<Vector> open(SortedRows rows) {
            Frames frames = new Frames(rows, shape);
            FrameFunction results = function.apply(rows);
            return count -> {
                int[] starts = new int[count];
                int[] ends = new int[count];
                frames.next(starts, ends);
                return results.next(starts, ends);
            };
        }
    }

    /** Whether it is an aggregate, and {@link Frames} has its frames. */
    static boolean isAggregateOverKnownFrames(WindowCall call, Rel.Window window) {
        return Stream.of(WindowCall.BY_PEERS, WindowCall.BY_POSITION, PickedRows.FUNCTIONS)
                        .noneMatch(names -> names.contains(call.function()))
                && Frames.Shape.of(call.frame(), window).isPresent();
    }

    /** Empty for a call that is left to DuckDB, and for a {@link Ranking}. */
    static Optional<Plan> of(WindowCall windowCall, Rel.Window window) {
        AggregateCall call = windowCall.call();
        if (!call.orderBy().isEmpty() || Arguments.of(call, call.reads()).isEmpty()) {
            return Optional.empty();
        }
        if (call.distinct()) {
            Type type = call.arguments().getFirst().type();
            return Frames.Shape.of(windowCall.frame(), window)
                    .filter(_ ->
                            call.function().equals("count") && type.children().isEmpty())
                    .map(shape -> new Plan(
                            shape,
                            rows -> new FrameDistincts(type, rows.argumentsOf(call)),
                            FrameDistincts.BYTES_PER_ROW));
        }
        if (call.function().equals("mode")) {
            return FrameModes.of(windowCall, window);
        }
        if (PickedRows.FUNCTIONS.contains(call.function())) {
            return PickedRows.of(windowCall, window);
        }
        return Frames.Shape.of(windowCall.frame(), window).flatMap(shape -> aggregate(call, shape));
    }

    private static Optional<Plan> aggregate(AggregateCall call, Frames.Shape shape) {
        Optional<Statistic> statistic = Statistic.of(call);
        if (statistic.isPresent()) {
            return Optional.of(new Plan(
                    shape,
                    rows -> new FrameStatistics(statistic.get(), rows.argumentsOf(call)),
                    FrameStatistics.bytesPerRow(statistic.get())));
        }
        return Accumulator.of(call).map(Supplier::get).flatMap(accumulator -> switch (call.function()) {
            case "count", "count_star", "count_if", "countif", "sum", "avg", "mean" ->
                Optional.of(new Plan(shape, rows -> new FrameSums(accumulator, rows.argumentsOf(call)), 1));
            case "min", "bool_and", "max", "bool_or" ->
                Optional.of(new Plan(shape, rows -> new FrameExtremes(call, rows.argumentsOf(call)), Long.BYTES));
            default -> Optional.empty();
        });
    }
}
