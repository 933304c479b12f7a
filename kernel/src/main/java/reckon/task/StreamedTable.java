package reckon.task;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Deferred;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.task.JoinTable.Span;

/** Builds {@link DirectKeys} from rows of numbers that do not fit in memory. It reads them twice: first for their ranges. */
final class StreamedTable {
    private static final long MOST_PLACES = 1 << 30;

    private final Supplier<BatchStream> rows;
    private final List<Column> keys;
    private final Canonical canonical;
    private final List<Column> others;
    private final int[] otherPositions;

    StreamedTable(Supplier<BatchStream> rows, List<Column> layout, List<Column> keys) {
        this.rows = () -> Streams.map(rows.get(), Deferred::make);
        this.keys = keys;
        canonical = new Canonical(keys, layout);
        others = Lists.filter(layout, column -> !Layouts.contains(keys, column));
        otherPositions = Batches.positions(others, layout);
    }

    /** Empty if the rows have no such table, or none of this size. Most show that in their first batch. */
    Optional<JoinTable> build(long mostBytes) {
        if (keys.stream().anyMatch(key -> key.type().hidesDifferences())) {
            return Optional.empty();
        }
        Span[] keySpans = emptySpans(keys.size());
        Span[] otherSpans = emptySpans(others.size());
        Optional<Places> places = Optional.empty();
        try (BatchStream all = rows.get()) {
            for (Batch batch = all.next(); batch != null; batch = all.next()) {
                Batch ownKeys = canonical.of(batch);
                boolean suits = ownKeys.vectors().stream().allMatch(key -> key.nulls() == null)
                        && widen(keySpans, ownKeys)
                        && widen(otherSpans, Batches.pick(batch, otherPositions))
                        && Places.of(endsOf(otherSpans), DirectKeys.MOST_VALUES).isPresent();
                places = suits ? Places.of(endsOf(keySpans), MOST_PLACES) : Optional.empty();
                if (places.isEmpty()) {
                    break;
                }
            }
        }
        return places.flatMap(known -> DirectKeys.Builder.of(known, endsOf(otherSpans), mostBytes))
                .filter(this::fill)
                .map(DirectKeys.Builder::build)
                .map(index -> new JoinTable(index.values(), others, index, List.of(keySpans)));
    }

    private boolean fill(DirectKeys.Builder index) {
        try (BatchStream all = rows.get()) {
            for (Batch batch = all.next(); batch != null; batch = all.next()) {
                if (!index.add(canonical.of(batch), Batches.pick(batch, otherPositions))) {
                    return false;
                }
            }
        }
        return true;
    }

    private static Span[] emptySpans(int count) {
        Span[] spans = new Span[count];
        Arrays.fill(spans, new Span(Long.MAX_VALUE, Long.MIN_VALUE));
        return spans;
    }

    /** Returns whether all columns are numbers. */
    private static boolean widen(Span[] spans, Batch batch) {
        for (int i = 0; i < spans.length; i++) {
            if (!(batch.vector(i) instanceof Vector.Longs longs)) {
                return false;
            }
            Span own = Span.of(new Vector.Longs(longs.values(), null), batch.rows());
            spans[i] = new Span(Math.min(spans[i].least(), own.least()), Math.max(spans[i].greatest(), own.greatest()));
        }
        return true;
    }

    private static Batch endsOf(Span[] spans) {
        return new Batch(
                2,
                Arrays.stream(spans)
                        .<Vector>map(span -> new Vector.Longs(new long[] {span.least(), span.greatest()}, null))
                        .toList());
    }
}
