package reckon.input.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.RowFilter;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** Applies a scan's filters to a window one after the other. Each column is read as late, and so as thinly, as it can. */
public final class Selection implements PieceTest {
    public static final int MAX_WINDOW_ROWS = 1 << 17;

    private static final int[] ALL_ROWS = IntStream.range(0, MAX_WINDOW_ROWS).toArray();

    private final List<RowFilter> filters;
    private final @Nullable RowFilter later;
    private final List<Column> columns = new ArrayList<>();
    /** How many of the first filters may spare a row its {@link FileRows#check}. */
    private final int fixedFilters;

    private final int[] outputs;
    private final List<int[]> filterInputs = new ArrayList<>();
    private int[] passing = new int[0];

    public Selection(List<Column> outputs, List<RowFilter> all) {
        filters = Lists.filter(all, filter -> !filter.comesLater());
        later = all.stream().filter(RowFilter::comesLater).findFirst().orElse(null);
        fixedFilters = (int) filters.stream().takeWhile(RowFilter::isFixed).count();
        filters.forEach(filter -> filterInputs.add(register(filter.columns())));
        this.outputs = register(outputs);
        if (later != null) {
            register(later.columns());
        }
    }

    private int[] register(List<Column> wanted) {
        wanted.stream()
                .distinct()
                .filter(column -> !columns.contains(column))
                .toList()
                .forEach(columns::add);
        return wanted.stream().mapToInt(columns::indexOf).toArray();
    }

    /** What it reads, in the order in which it first does. */
    public List<Column> columns() {
        return columns;
    }

    /** The columns of the batches that it gives. */
    List<Column> outputs() {
        return Arrays.stream(outputs).mapToObj(columns::get).toList();
    }

    @Override
    public boolean mayPass(IntFunction<Optional<Vector>> bounds) {
        for (int filter = 0; filter < filters.size(); filter++) {
            int[] inputs = filterInputs.get(filter);
            List<Vector> known = Arrays.stream(inputs)
                    .mapToObj(bounds)
                    .flatMap(Optional::stream)
                    .toList();
            if (known.size() == inputs.length && !filters.get(filter).mayPass(new Batch(2, known))) {
                return false;
            }
        }
        return true;
    }

    /** The passing rows of the current window, or null if there are none. */
    public @Nullable Batch apply(FileRows window, int windowRows) {
        @Nullable Vector[] vectors = new Vector[columns.size()];
        int[] rows = windowRows <= MAX_WINDOW_ROWS
                ? ALL_ROWS
                : IntStream.range(0, windowRows).toArray();
        int count = windowRows;
        if (passing.length < count && !filters.isEmpty()) {
            passing = new int[count];
        }
        for (int filter = 0; filter < filters.size(); filter++) {
            if (filter == fixedFilters) {
                window.check(rows, count, asked -> keptLater(window, asked));
            }
            RowFilter test = filters.get(filter);
            int[] inputs = filterInputs.get(filter);
            int passed =
                    filter == 0 && inputs.length == 1 && test.isFixed() ? window.select(inputs[0], test, passing) : -1;
            if (passed < 0) {
                passed = test.select(read(window, inputs, vectors, rows, count), passing);
            }
            if (passed == 0) {
                return null;
            }
            if (passed < count) {
                rows = narrow(vectors, rows, passed);
                count = passed;
            }
        }
        Batch batch = read(window, outputs, vectors, rows, count);
        if (fixedFilters == filters.size()) {
            window.check(rows, count, asked -> keptLater(window, asked));
        }
        return batch;
    }

    private Supplier<int[]> keptLater(FileRows window, int[] rows) {
        if (later == null) {
            return () -> rows;
        }
        Batch values;
        try {
            values = new Batch(
                    rows.length,
                    Lists.map(later.columns(), column -> window.read(columns.indexOf(column), rows, rows.length)));
        } catch (ReckonException misfit) {
            // It is for the reading of the passing rows to say whether that matters.
            return () -> rows;
        }
        return () -> {
            int[] kept = new int[rows.length];
            return Arrays.stream(kept, 0, later.select(values, kept))
                    .map(at -> rows[at])
                    .toArray();
        };
    }

    private int[] narrow(@Nullable Vector[] vectors, int[] rows, int passed) {
        for (int column = 0; column < vectors.length; column++) {
            Vector vector = vectors[column];
            vectors[column] = vector == null ? null : Vectors.gather(vector, passing, passed);
        }
        int[] narrowed = Arrays.copyOf(passing, passed);
        for (int i = 0; i < passed; i++) {
            narrowed[i] = rows[narrowed[i]];
        }
        return narrowed;
    }

    private static Batch read(FileRows window, int[] wanted, @Nullable Vector[] vectors, int[] rows, int count) {
        List<Vector> batch = new ArrayList<>(wanted.length);
        for (int column : wanted) {
            Vector vector = vectors[column];
            if (vector == null) {
                vector = window.read(column, rows, count);
                vectors[column] = vector;
            }
            batch.add(vector);
        }
        return new Batch(count, batch);
    }
}
