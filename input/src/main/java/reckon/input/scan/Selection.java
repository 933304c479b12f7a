package reckon.input.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.RowFilter;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.input.format.FileRows;
import reckon.input.format.PieceTest;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** Applies a scan's filters to a window one after the other. Each column is read as late, and so as thinly, as it can. */
public final class Selection implements PieceTest {
    public static final int MAX_WINDOW_ROWS = 1 << 17;

    private final List<RowFilter> filters;
    private final @Nullable RowFilter later;
    private final List<Column> columns = new ArrayList<>();
    /** How many of the first filters may spare a row its {@link FileRows#check}. */
    private final int fixedFilters;

    private final int[] outputs;
    private final List<int[]> filterInputs = new ArrayList<>();
    /** By column: the last filter that reads it, or their count if it is an output. */
    private final int[] lastUses;

    public Selection(List<Column> outputs, List<RowFilter> all) {
        filters = BothFilters.joinNeighbours(Lists.filter(all, filter -> !filter.comesLater()));
        later = all.stream().filter(RowFilter::comesLater).findFirst().orElse(null);
        fixedFilters = (int) filters.stream().takeWhile(RowFilter::isFixed).count();
        filters.forEach(filter -> filterInputs.add(register(filter.columns())));
        this.outputs = register(outputs);
        if (later != null) {
            register(later.columns());
        }
        lastUses = new int[columns.size()];
        for (int use = 0; use <= filters.size(); use++) {
            for (int column : use < filters.size() ? filterInputs.get(use) : this.outputs) {
                lastUses[column] = use;
            }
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
        try (Scratch scratch = Scratch.open()) {
            Candidates candidates = new Candidates(window, windowRows, lastUses, scratch);
            for (int filter = 0; filter < filters.size(); filter++) {
                if (filter == fixedFilters) {
                    candidates.check(asked -> keptLater(window, asked));
                }
                if (!candidates.keep(filter, filters.get(filter), filterInputs.get(filter))) {
                    return null;
                }
            }
            Batch batch = candidates.read(outputs);
            if (fixedFilters == filters.size()) {
                candidates.check(asked -> keptLater(window, asked));
            }
            return batch;
        }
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
}
