package reckon.operators;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.columns.WordTable;
import reckon.plan.NewSeries;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.TaskReport.Drawn;

/** Adds each series' last published number to its ordinals, and records them so that the run can prove no gap. */
public final class Numbering {
    private final Rel.Numbering rel;
    private final SortedMap<String, Long> lastNumbers;
    private final int[] positions;
    private final NewSeries newSeries;
    private final WordTable names = new WordTable();
    private final List<Series> seriesByCode = new ArrayList<>();

    /** @param lastNumbers a series that is not here starts at zero */
    public Numbering(Rel.Numbering rel, SortedMap<String, Long> lastNumbers) {
        this.rel = rel;
        this.lastNumbers = lastNumbers;
        newSeries = new NewSeries(lastNumbers.keySet());
        positions = Batches.positions(
                List.of(rel.series(), rel.ordinal()), rel.input().columns());
    }

    public Batch apply(Batch batch) {
        Vector.Bytes series = Vectors.plain(batch.vector(positions[0]), batch.rows());
        Vector.Longs ordinals = (Vector.Longs) batch.vector(positions[1]);
        long[] numbers = new long[batch.rows()];
        for (int row = 0; row < numbers.length; row++) {
            if (series.isNull(row)) {
                throw failure("its series is NULL");
            }
            Series drawing = seriesAt(series, row);
            if (ordinals.isNull(row)) {
                throw failure("a row number of series '" + drawing.name + "' is NULL");
            }
            numbers[row] = drawing.draw(ordinals.values()[row]);
        }
        return Batches.extend(batch, List.of(new Vector.Longs(numbers, null)));
    }

    /** In the order of the series' names. */
    public List<Drawn> drawn() {
        return seriesByCode.stream()
                .map(each -> new Drawn(rel.id(), each.name, each.count, each.lowest, each.highest, each.digest))
                .sorted(Comparator.comparing(Drawn::series))
                .toList();
    }

    private Series seriesAt(Vector.Bytes series, int row) {
        int code = names.codeOf(series, row);
        if (code == seriesByCode.size()) {
            String name = Vectors.text(series, row);
            newSeries.add(name);
            newSeries.requireRoom();
            seriesByCode.add(new Series(name));
        }
        return seriesByCode.get(code);
    }

    private ReckonException failure(String cause) {
        return new ReckonException(
                ReckonException.Kind.DATA,
                "next_number cannot give " + rel.result().name() + ": " + cause);
    }

    private final class Series {
        private final String name;
        private final long last;
        private long count;
        private long lowest = Long.MAX_VALUE;
        private long highest = Long.MIN_VALUE;
        private long digest;

        Series(String name) {
            this.name = name;
            last = lastNumbers.getOrDefault(name, 0L);
        }

        long draw(long ordinal) {
            count++;
            lowest = Math.min(lowest, ordinal);
            highest = Math.max(highest, ordinal);
            digest += Drawn.digestOf(ordinal);
            try {
                return Math.addExact(last, ordinal);
            } catch (ArithmeticException _) {
                throw failure("series '" + name + "' has passed the largest BIGINT");
            }
        }
    }
}
