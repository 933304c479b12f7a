package reckon.task;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.plan.Column;
import reckon.plan.Type;

/**
 * Ways to combine streams. Within a task every stream is read to its end and frees what it holds there, so these do
 * not pass on {@code close}; after a failure, the task frees everything at once.
 */
final class Streams {
    private Streams() {}

    static void forEach(BatchStream rows, Consumer<Batch> action) {
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            action.accept(batch);
        }
    }

    static void drain(BatchStream rows) {
        forEach(rows, _ -> {});
    }

    /** Skips the batches that are left without rows. */
    static BatchStream map(BatchStream input, UnaryOperator<Batch> step) {
        return () -> {
            for (Batch batch = input.next(); batch != null; batch = input.next()) {
                Batch result = step.apply(batch);
                if (result.rows() > 0) {
                    return result;
                }
            }
            return null;
        };
    }

    /** Like {@link #map}, but from the first batch for which the step throws {@link ArithmeticException}, another takes over. */
    static BatchStream untilDeclined(BatchStream input, UnaryOperator<Batch> step, UnaryOperator<BatchStream> other) {
        List<Batch> declined = new ArrayList<>();
        BatchStream taken = map(() -> declined.isEmpty() ? input.next() : null, batch -> {
            try {
                return step.apply(batch);
            } catch (ArithmeticException _) {
                declined.add(batch);
                return new Batch(0, List.of());
            }
        });
        return followedBy(
                taken,
                lazy(() -> declined.isEmpty() ? () -> null : other.apply(followedBy(Batches.stream(declined), input))));
    }

    static BatchStream pick(BatchStream input, List<Column> layout, List<Column> wanted) {
        int[] positions = Batches.positions(wanted, layout);
        return wanted.equals(layout) ? input : map(input, batch -> Batches.pick(batch, positions));
    }

    /** Does nothing before its first batch is asked for, and lets go of the stream at its end. */
    static BatchStream lazy(Supplier<BatchStream> open) {
        return concatenate(List.of(open));
    }

    static BatchStream concatenate(List<Supplier<BatchStream>> parts) {
        Queue<Supplier<BatchStream>> left = new ArrayDeque<>(parts);
        return flatten(() -> left.isEmpty() ? null : left.remove().get());
    }

    /** @param parts is asked for the next when one has ended, and gives null when there is none */
    static BatchStream flatten(Supplier<@Nullable BatchStream> parts) {
        return new BatchStream() {
            private @Nullable BatchStream current;

            @Override
            public @Nullable Batch next() {
                Batch batch = current == null ? null : current.next();
                while (batch == null) {
                    // The part that has ended must not stay in memory while the next is made.
                    current = null;
                    current = parts.get();
                    if (current == null) {
                        return null;
                    }
                    batch = current.next();
                }
                return batch;
            }
        };
    }

    /** Cuts the rows into runs that end once they have the size, and gives each to a step that reads it to its end. */
    static BatchStream inRuns(
            BatchStream rows, long mostBytes, ToLongFunction<Batch> size, UnaryOperator<BatchStream> step) {
        return flatten(() -> {
            Batch first = rows.next();
            if (first == null) {
                return null;
            }
            BatchStream rest = followedBy(Batches.stream(List.of(first)), rows);
            return step.apply(new BatchStream() {
                private long bytes;

                @Override
                public @Nullable Batch next() {
                    Batch batch = bytes < mostBytes ? rest.next() : null;
                    bytes += batch == null ? 0 : size.applyAsLong(batch);
                    return batch;
                }
            });
        });
    }

    static BatchStream followedBy(BatchStream first, BatchStream second) {
        return concatenate(List.of(() -> first, () -> second));
    }

    /** Runs the action once, when the rows have ended. */
    static BatchStream atEnd(BatchStream input, Runnable action) {
        return concatenate(List.of(() -> input, () -> {
            action.run();
            return () -> null;
        }));
    }

    static List<Type> types(List<Column> columns) {
        return columns.stream().map(Column::type).toList();
    }
}
