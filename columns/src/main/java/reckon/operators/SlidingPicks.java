package reckon.operators;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/** {@link PickedRows} of values that do not fit. Frames never move back, and so neither does the row that is picked. */
public final class SlidingPicks implements FrameFunction {
    /** Reads one argument forwards, and holds one batch of it. */
    private final class Cursor {
        private final BatchStream unread;
        private final int argument;
        private final boolean skipsNulls;
        private Vector values = Vectors.nulls(type, 0);
        private int rows;
        private int position;
        private int passedRows;
        /** Without those that are skipped. */
        private int passedValues;

        Cursor(BatchStream unread, int argument, boolean skipsNulls) {
            this.unread = unread;
            this.argument = argument;
            this.skipsNulls = skipsNulls;
        }

        int valuesBefore(int row) {
            while (skipsNulls && passedRows < row) {
                pass();
            }
            return skipsNulls ? passedValues : row;
        }

        /** @param numbers of values, which never fall, or negative for NULL */
        Vector at(int[] numbers) {
            List<Batch> found = new ArrayList<>(List.of(new Batch(1, List.of(Vectors.nulls(type, 1)))));
            int[] places = new int[numbers.length];
            for (int i = 0; i < numbers.length; i++) {
                if (numbers[i] >= 0 && (found.size() == 1 || numbers[i] > passedValues)) {
                    while (!isAtValue() || passedValues < numbers[i]) {
                        pass();
                    }
                    found.add(new Batch(1, List.of(Vectors.gather(values, new int[] {position}, 1))));
                }
                places[i] = numbers[i] < 0 ? 0 : found.size() - 1;
            }
            return PickedRows.at(Batches.concatenate(found).vector(0), places);
        }

        private void pass() {
            passedValues += Vectors.bit(isAtValue());
            passedRows++;
            position++;
        }

        private boolean isAtValue() {
            while (position == rows) {
                Batch batch = Objects.requireNonNull(unread.next());
                values = arguments.of(batch).vector(argument);
                rows = batch.rows();
                position = 0;
            }
            return !(skipsNulls && values.isNull(position));
        }
    }

    private final Type type;
    private final Arguments arguments;
    private final int nth;
    private final Cursor first;
    private final Cursor last;
    private final Cursor picked;
    private final @Nullable Cursor defaults;
    private int row;

    /** @param rows gives what the call reads, in the window's order */
    public SlidingPicks(WindowCall call, Supplier<BatchStream> rows) {
        type = call.call().result().type();
        arguments = Arguments.of(call.call(), call.call().reads()).orElseThrow();
        nth = PickedRows.nthOf(call.call()).orElseThrow();
        first = new Cursor(rows.get(), 0, call.ignoreNulls());
        last = new Cursor(rows.get(), 0, call.ignoreNulls());
        picked = new Cursor(rows.get(), 0, call.ignoreNulls());
        defaults = call.call().arguments().size() > 2 ? new Cursor(rows.get(), 2, false) : null;
    }

    public static boolean suits(WindowCall call, Rel.Window window) {
        return PickedRows.FUNCTIONS.contains(call.function())
                && FrameFunction.of(call, window).isPresent();
    }

    @Override
    public Vector next(int[] starts, int[] ends) {
        int[] numbers = new int[starts.length];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = PickedRows.pick(nth, first.valuesBefore(starts[i]), last.valuesBefore(ends[i]));
        }
        int[] own = IntStream.range(row, row + numbers.length).toArray();
        row += numbers.length;
        Vector found = picked.at(numbers);
        return defaults == null ? found : PickedRows.orElse(found, numbers, defaults.at(own));
    }
}
